# Over HTTP/1.0, a cut export looked whole

Found by: tests of the clients.

**How it showed.** With the coordinator killed, curl got 3% of the verdicts and exited 0.

**Cause.** HTTP/1.0 has no chunks, so a whole answer ends with a closed connection too.

**Fix.** Over HTTP/1.0, an answer that is not one JSON document is sent with its length, and refused above 1 MiB. The first fix refused them all, and a tester found that the metrics' handler drops that error, and sent an empty page. Resetting the connection would not cover a replica that is killed. The console gives every answer its length.

**Test.** `TestHTTP10GetsOnlyAnswersWhoseEndShows`.

**Cost.** A proxy must speak HTTP/1.1 for exports.
