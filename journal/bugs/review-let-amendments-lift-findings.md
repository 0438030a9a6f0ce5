# The gate's review let amendments lift saved findings

Found by: a tester of the fix that judges evidence from the whole record.

**How it showed.** An update that cut a client's users, moved it, or added a row lifted a saved lag or jump, and `revoke` needed no reason. A signal with `users` also replaced those of its whole prefix.

**Cause.** The review replaced a saved finding unless one of a few listed amendments had come. The test of orders drew no caches and no large changes of users.

**Fix.** A lag gives way only if all its users still count, or have been observed since. A jump never gives way. A signal with `users` keeps its own row.

**Test.** `TestNoSettingOfAClientLiftsItsCachesLag`, `TestTheUsersOfAnAddressDoNotReplaceThoseOfItsPrefix`.

**Cost.** A jump that was weighed by guessed users stands until newer captures, as it did before. That part of `TestASavedJumpCountsWithUsersThatAreEnteredLater` is a known issue.
