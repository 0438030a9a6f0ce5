# A large result passed for silence

**Found by:** a run on a busy machine, whose census sent results of 90 to 260 MB.

**How it showed.** Just as one arrived, the coordinator logged "a node has fallen silent" and lost its conductor. That cost only time.

**Cause,** from reading the code. No byte moves while the sender encodes a message, since heartbeats queue behind it. Nor is any read while the receiver decodes it. Either could outlast the 0.8 s of silence.

**Fix.** The sender puts empty messages on the stream while it encodes. The receiver finds silence only while it is waiting in a read.

**Test.** `TestHeartbeatsGoOnWhileAMessageIsEncoded` and `TestAnEndThatIsBusyDecodingFindsNoSilence`, on a simulated clock. The busy machine's run was not repeated.

**Cost.** One timer for each message.
