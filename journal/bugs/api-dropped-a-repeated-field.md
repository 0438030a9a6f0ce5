# The API dropped a field that was given twice

Found by: a tester (clients).

**How it showed.** JSON with `population` twice, or a form with `Population` and `population`, rehearsed only the last, and was a false `go`.

**Cause.** `encoding/json` takes the last value, and ignores letter case. The form's own check compared names exactly.

**Fix.** Requests, and the files and manifests in them, have one decoder, which refuses a repeated field in any letter case.

**Tests.** `TestNoPartOfARequestIsIgnored` and `TestRehearseFromAForm`.

**Cost.** A program that repeats a field gets 400.
