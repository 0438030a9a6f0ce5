# An accent missed its resolver

**Found by** tests through the command line.

**How it showed.** Bad news with a combining accent in the id added a second resolver, and the gate opened.

**Cause.** Only addresses and host names had a plain form.

**Fix.** That form is also NFC, so the second spelling is refused. Stored names keep their bytes, and so their draws and seals. Groups and owners are still compared as bytes. To read them as NFC would part a stored name in the other form from its own updates and retractions, so that was not done.

**Tests.** `TestAnAccentHasOneSpelling`.
