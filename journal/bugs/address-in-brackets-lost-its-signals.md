# An address in brackets lost its signals

**Found by** following up [the ids that count as others](../trying-the-last-fixes.md#what-held).

**How it showed.** A resolver with a third of the users was registered as `[2001:db8::1]`, and `2001:db8::1` signalled that it lacked K2. Neither the saved log nor its import reached the row, and `revoke` needed no reason. The same happened with the brackets in the log. An update for `2001:DB8:0::/64` also became a newcomer beside `2001:db8::/64`, so its bad news counted for one user.

**Cause.** `PlainID` knew neither brackets nor prefixes.

**Fix.** It knows both. A prefix keeps its host's bits, since `192.0.2.7/24` and `192.0.2.8/24` may be two hosts.

**Test.** `TestAnAddressOrAPrefixIsOneInEverySpelling`.
