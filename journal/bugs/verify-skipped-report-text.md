# `--verify --rehearse` passed an export whose reports were rewritten

Found by: the review of d138f83.

**How it showed.** A no-go report's text was changed to a go, and the hashes were made anew. The check exited 0.

**Cause.** Only the seal in the entry was compared with the rehearsal, and nothing with the text that people read.

**Fix.** Reading an export sets each report's step, digest and decision beside its seal, and demands that a safe point repeats a sealed report. `--rehearse` compares the hash of the whole text.

**Test.** `TestAReportsTextMustFitItsSealAndItsInputs`.

**Cost.** A release that changes a report's text must raise the model.
