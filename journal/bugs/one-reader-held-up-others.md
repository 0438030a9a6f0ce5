# A slow reader was cut off, and paused ones held up all others

Found by: tests of the clients.

**How it showed.** curl lost an export that it read at 250 KB a second. Three paused downloads made another operator's `owners` exit 4.

**Cause.** The server's ping waited behind megabytes in the sockets, and had ten seconds. A client's connection had a window of only two streams' worth.

**Fix.** The server waits three minutes for a ping. A client limits each stream, and no longer the connection.

**Test.** `TestAnswersThatNobodyReadsHoldUpNoOther`. The slow reader takes a minute, and was shown only with curl.

**Cost.** A server notices a caller that has vanished without a word after three minutes, where it took 15 seconds.
