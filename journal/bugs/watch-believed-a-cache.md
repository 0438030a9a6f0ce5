# `watch` believed an answer that was not authoritative

Found by: reading the code beside RFC 1035.

**How it showed.** A cache's copy of the key set was `ok`, and an echoed query "published no key".

**Cause.** Nothing checked the AA and QR bits, which the DNS library leaves to its caller.

**Fix.** Either is a departure of the kind `unreachable`. A truncated reply needs only QR, since it is believed in nothing else.

**Test.** `TestOnlyAnAuthoritativeAnswerIsBelieved`.
