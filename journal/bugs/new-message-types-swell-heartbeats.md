# The messages that compare blobs made every heartbeat half as large again

Found by: the developer, while fixing revocation. It was never released.

**How it showed.** `TestALateCopyOfARefusedStepIsNotSaved` failed. It holds back posts of over 950 bytes, and so held back
heartbeats.

**Cause.** Each post is a gob stream, which describes every type that a `Message` can hold. A heartbeat went from 646 to
975 bytes.

**Fix.** The new parts travel as bytes. A heartbeat has 694, and the fault test is unchanged.

The test then failed once more on a busy machine. By the sizes, three small messages in one post had just passed 950 bytes, where it used to take four. Posts now leave out each message's sender, which every release takes from the certificate.

That was the right mechanism, but no cure. Four small messages still make 1,000 bytes, and passing runs had posts of up to 113. With a pause of 300 ms before one post in eight, the test failed four times of four, with the same message. It passed four of four once the rig held back only posts with a command in them. So the fault was the rig's: size does not tell a write from heartbeats.

**Test.** `TestAHeartbeatStaysSmall`.

**Cost.** None.
