# Signalled keys were taken to be in the image

Found by: a tester (clients and connectors).

**How it showed.** A resolver that loses its state validated once its signals were imported: a false `go`.

**Cause.** The signalled keys were the anchors of every candidate.

**Fix.** The automatic candidates have the initial signers as their image, and the signalled keys as their state.

**Test.** `TestASignalledKeyIsNotTakenToBeInTheImage`.

**Cost.** None.
