# A folder that had missed a rotation gave out keys that nobody accepted

Found by: a test on real processes.

**How it showed.** The authority's folder came back from a backup that predated the last rotation. `cluster rotate` exited 0, and handing out its folders overwrote every member's working key.

**Cause.** The replicas hang up on a retired authority's certificate, and the check took that for their being down.

**Fix.** `rotate` shakes hands with each voter, and refuses if most have a certificate from an authority that the folder does not know. In TLS 1.3 the client has verified the server's certificate before the server looks at the client's. Heeding the replicas' refusals was tried first, and failed: no request gets that far.

**Test.** `TestAFolderThatMissedARotationChangesNothing`.

**Limit.** A rotation while most replicas are down still goes by the folder alone.
