# An opaque cache never truncated

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Clients that lose fragments surely failed behind an opaque cache, although they validate behind one of its candidates.

**Cause.** The reply that stands in for such a cache had no limit on its size.

**Fix.** It is taken to truncate where that spares the client, which is then `unknown`.

**Test.** `TestAnOpaqueCacheMayTruncateWhatWouldBeFragmented`.

**Cost.** None.
