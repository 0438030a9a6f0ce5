# The messages that compare blobs made every heartbeat half as large again

Found by: the developer, while fixing revocation. It was never released.

**How it showed.** `TestALateCopyOfARefusedStepIsNotSaved` failed. It holds back posts of over 950 bytes, and so held back
heartbeats.

**Cause.** Each post is a gob stream, which describes every type that a `Message` can hold. A heartbeat went from 646 to
975 bytes.

**Fix.** The new parts travel as bytes. A heartbeat has 694, and the fault test is unchanged.

The test then failed once more on a busy machine. By the sizes, three small messages in one post had just passed 950 bytes, where it used to take four. Posts now leave out each message's sender, which every release takes from the certificate.

**Test.** `TestAHeartbeatStaysSmall`.

**Cost.** None.
