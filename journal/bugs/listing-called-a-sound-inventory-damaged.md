# After an update of one owner, a sound inventory was called damaged

Found by: reading how rows are loaded, and then the command line.

**How it showed.** An update gave one of 150,000 rows another owner. `owners` and `verdicts` then ended with "the stored population is damaged", also in 42831560. Nothing was lost.

**Cause.** A listing decompresses only the first columns of a chunk whose facts do not bear on them. If another chunk of the same shard had to be derived, all columns of both were read. The tests' chunks were so small that their first frames held everything, or else an update had touched them all.

**Fix.** A chunk that needs no deriving is read only for the fields that were asked for.

**Test.** `TestAShardIsListedIfOnlyOneOfItsChunksHasANewOwner`.

**Cost.** None.
