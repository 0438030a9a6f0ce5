# `tcp=false` rested on a capture that could not show TCP

Found by: tests with public captures and specifications.

**How it showed.** A resolver had no TCP after a truncation at a site that was captured with `udp port 53`, or after a truncated reply to `watch` at its address.

**Cause.** A truncation did not remember its site. Rollcall's own queries were dropped, but not their replies.

**Fix.** A truncation counts only if a file with TCP covers its site and time. Replies to Rollcall's queries are matched by their ids. Unreadable bytes over TCP leave `tcp` open. Not changed: a retry that goes to a site that was not captured still looks like none.

**Test.** `TestNoTCPNeedsACaptureThatWouldHaveShownIt`.

**Cost.** Small files without any TCP leave more sources open.
