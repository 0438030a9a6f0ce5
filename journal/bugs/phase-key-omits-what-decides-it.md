# A phase's key left out things that decide the phase

Found by: the review of d138f83.

**How it showed.** An amended run kept a `go` where a fresh run was a `no-go` (freeze-length-reaches-back). A sound plan was stopped by an alarm (check-error-shapes-later-phase). `verdicts` ended with "damaged verdict block" after a key was renamed (renamed-key-breaks-export).

**Cause.** The key hashes the plan's past, and three rules read more than that:

- Whether sites counted as alike depended on how long a freeze would last in the end.
- A phase's load was settled according to whether the phases before it could be a `go`, which takes in their findings of `check`.
- Records name every trusted key, and its algorithm matters, even before the key is published.

**Fix.** A lag that comes from a freeze now counts from its first second, so the rule reads nothing later. Findings are chained into the keys of later phases. The keys that the population may name are hashed with their names and algorithms, which replaces the list of algorithms that some profile lacks.

**Not taken.** The first proposal was to let every lag be harmless for its first hour. That takes the more hopeful of the two old answers: a frozen site can serve expired signatures in that hour. Computing each phase from a plan that is cut at its end would close the flaw by construction, but a resolver is simulated once for all phases, so it would multiply the time by the number of phases.

**Tests.** `TestTheFutureReachesNoPhaseThatKeepsItsKey` now ends each plan at every step, and also changes periods under way, key names and algorithms. With `-every-future` it tries every change at every step. `TestTheFutureReachesNoPhaseInRareCases` and `TestABrokenRuleChangesTheKeysOfLaterPhases` hold the three cases. One random case in seven now has up to six keys and seven sites, sites without a share, `seen_before`, a start off the minute, and a hold-down of `0s`.

**Cost.** Which keys an inventory names is not known without reading all of it. So with an inventory, an amendment that adds, renames or changes a key computes every phase again. A short freeze can now fail resolvers that would ask the frozen site, as a long one always did.
