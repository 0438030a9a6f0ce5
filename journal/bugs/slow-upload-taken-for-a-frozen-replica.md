# Over a slow link an inventory could never be sent

Found by: a tester (core).

**How it showed.** With 2 Mbit/s between the operator and a healthy cluster, `rehearse` of an inventory that packs to 3.9 MB exited 4 after 30 s, at every try.

**Cause.** The probe shares its connection with the upload, waited behind it, and missed its 400 ms. So each batch also went to the other replicas, no probe ever passed, and the call was given up while bytes flowed.

**Fix.** A probe also passes if, while it waited, a slow body to or from that node has moved. The node confirms an upload's progress with `102 Processing`, at most every 100 ms and only to callers that ask. A frozen or cut-off node sends none, and neither does one that has the whole request and is stuck. HTTP/2 frames shrank from 256 KiB to 16 KiB, since a frame is only heard once it is whole. With the kernel's rate limit, the command now ends in 18 s at 2 Mbit/s and in 35 s at 1 Mbit/s, and sends the inventory once.

**Tests.** `TestANodeThatTakesASlowUploadCountsAsWorking`, and for the other side `TestANodeThatFreezesAfterASlowUploadIsPassedOver`.

**Rejected.** Counting what the client has written says little, since buffers take megabytes. Counting any byte from the node would let answers to pings hide a replica without a quorum.

**Cost.** Sixteen times as many frames. A node that freezes in the middle of a slow transfer can be passed over one probe later (0.7 s). Replicas of earlier releases send no receipts, so uploads to them behave as before.
