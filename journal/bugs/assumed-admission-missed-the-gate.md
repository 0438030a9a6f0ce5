# A cache was assumed to admit its client, and nobody was told

Found by: a check of the limits that the importer's notes admit.

**How it showed.** A client behind a cache that might refuse it validated. The report named no assumption, and the revocation needed no reason.

**Cause.** One guess was not recorded. The other was marked `upstream`, which counts only in a row that names no upstream.

**Fix.** Both are marked `path`, which no field settles and for which the gate asks a reason.

**Test.** `TestAnAssumedAdmissionReachesTheGate`.

**Cost.** A fleet whose files give no addresses needs a reason, or each `upstream` in `--owners`.
