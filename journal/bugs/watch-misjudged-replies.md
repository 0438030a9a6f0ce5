# `watch` misjudged four kinds of reply

Found by: tests with real servers and public reports.

**How it showed.** One rate-limited reply was a departure, and so was a sound signature with the exponent 2^32+1. A TTL of 0 was none, nor was a whole UDP reply of 1,307 bytes under a limit of 1,232.

**Cause.** The first truncation was believed. The library's `ErrKey` was taken for a bad signature, and a TTL of 0 for one that a file had left out. The limit was never below 1,472 bytes.

**Fix.** Truncation must last three tries. A large exponent is a doubt, like Ed448. A served TTL always counts. The limit is the site's. A tester found a second comparison that kept 1,472 bytes, by which an unsaved step could explain such a reply away.

**Test.** `misjudged_test.go` in `internal/study/watch`.

**Cost.** A server that truncates gets three UDP queries a round.
