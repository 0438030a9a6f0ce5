# An install that was promised for after the plan's end was never marked

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** A bank promised the new key for July, when the plan ended in June. The switch and the end were then put off, so that the `go` rested on that install. `revoke` needed no reason.

**Cause.** A resolver is drawn without the installs that come after the end, so the first amendment seemed to bring none. The second had the same population.

**Fix.** The search for promises keeps those installs.

**Test.** `TestAnInstallThatIsStillToComeIsAPromise`.

**Cost.** Such an install asks for a reason even if the end never moves.
