# A folder that had missed a rotation could recover a working cluster

Found by: trying other commands with the folder that [`cluster rotate` refuses](rotation-from-a-retired-authority.md).

**How it showed.** With all three replicas at work, `cluster recover --dry-run` passed. The command itself would have begun a second era.

**Cause.** The replicas refuse a retired authority's certificate, so to that folder they all seemed down.

**Fix.** The check of the replicas' authority moved into the one function by which both commands ask.

**Test.** `TestAFolderThatMissedARotationChangesNothing`.

**Limit.** While most replicas are down, neither command can tell.
