# An old key counted as learned by a resolver that could fetch nothing

**Found by:** a tester, who moved a publication from 100 to 800 days before the start.

**How it showed.** Resolvers had no TCP, a wrong clock or no path until a mend eight days before the start. With the older date they validated after the switch, which was a `go`.

**Cause.** A key counts as always published once a year without any date has followed, [to save time](../origin.md#what-went-wrong). But a fault that a mend cures has lasted all that time.

**Fix.** If any mend changes a setting, the run is simulated from the publication.

**What was rejected.** Always simulating from there. Of 19 inputs with a key of 1,000 days, 16 took about as long, but one went from 0.9 to 2 seconds and two from 0.2 and 8.5 to over 25 (one run each, on three cores).

**What is left.** Without a mend, such a resolver's hold-down still counts as over. It is failing in the baseline, so that matters only if a step lets it fetch again less than a hold-down before the switch. That is a known issue.

**Test.** `TestAFaultKeepsAKeyOfLongAgoFromAResolverUntilItIsMended`.
