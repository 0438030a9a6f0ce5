# A step that nobody had met was a `go`

Found by: the review of d138f83. The developer added bad signatures and outages while fixing it.

**How it showed.** With the signer stopped, or the only site frozen, from before the switch until the end, everybody validated on the old key (fault-hides-last-change). And `ends-too-soon` was lifted by nightly restarts of resolvers that were switched off at the time (restart-while-off-lifts-ending).

**Cause.** `ends-too-soon` went by the step's date in the plan without its faults. Its exception went by the schedule of restarts alone.

**Fix.** The rule now asks when the change really reaches the last site, when the older sets have then expired, and when the root next gives a sound answer. The last matters if the limits except `root-outage` or `bad-signatures`. A restart counts only if the change has arrived, the root answers (a tester found that one), and the resolver is on at some time after it.

**Left as it is.** With `except: [root-outage]`, resolvers that alone are cut off until the end, by their `site` or for want of TCP, do not count, whatever their anchors. They are failing of a cause that the limits leave out, as with any other `except`.

**Tests.** `TestAStepThatAFaultHidesFromEverybodyIsNoGo` and `TestAShortPlanIsLongEnoughOnlyIfEverybodyRestartsAfterItsLastChange`.

**Cost.** One site that stays frozen from before the last change until the end leaves the last phase `undecided` at best. That is meant: a resolver that rejects the new set may be served the old one there. The first fix said so even after the old set had expired, which spoiled the healthy twin of fragments-at-another-site.
