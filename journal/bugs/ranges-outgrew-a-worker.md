# A worker computed all the ranges of a run at once

Found by: the review of d138f83.

**How it showed.** After many takeovers, workers held dozens of small ranges, grew far beyond their budget, and blamed
the run.

**Cause.** Each range has its own sums. Each that failed also dropped the prepared run, which the next built again
beside the old one. A worker with one thread had nothing to give up.

**Fix.** A worker computes two ranges of a run at a time. Once memory has been short it takes one, in pieces whose
results it keeps for the next try. A prepared run that is still in use is found again.

**Test.** `TestManyRangesOfOneRunWaitForEachOther`, `TestAWorkerThatIsShortOfMemoryComputesInPieces`.

**Cost.** More results to merge while memory is short.
