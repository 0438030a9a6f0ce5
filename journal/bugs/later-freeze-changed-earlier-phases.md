# A later freeze changed earlier phases under the same key

Found by: a tester who changed only a plan's last phase and compared the earlier ones on the real program (later-freeze-changes-earlier-phases).

**How it showed.** A branch that froze a site on day 190 kept its parent's `go` for `publish`, where a fresh run of the same plan was `undecided`. Once the cached verdicts were gone, `verdicts` failed for good. With shorter signatures the freeze turned `unknown` clients into `validates`, months earlier.

**Cause.** `World.Expiries` took a clock's error into account only if a site was frozen at *any* time in the plan. The World had eight more such values of the whole plan, and the rules read them freely.

Reading all their uses showed three more faults of the kind:

- A doubt could begin before the sites differed, because they would later.
- With a clock that was ahead, the list of expiries replaced that of a true clock instead of adding to it. The clock's error is only a bound, so that dropped real doubts.
- `LeftBehindIn` walked forward to the next era with a signer, however far away. See [revoking-the-last-signer-panicked.md](revoking-the-last-signer-panicked.md).

**Fix.** See [../foresight.md](../foresight.md). Clocks count from the first second in which a site may be behind.

**Tests.** `TestALaterFreezeReachesNoPhaseThroughAFastClock`, `TestAPhaseIsTheSameWithoutAFutureAndWithAny`, `TestOnlyTheForesightOfAWorldDependsOnItsFuture` and `TestClocksNearTheMarginsAndUnwisePlansAreAsInThePlainScheduler`.

**Cost.** `halvard` keeps its digests, and took 77, 80 and 81 processor seconds against 76, 79 and 77, in turns on a busy machine. Where signatures expire within a TTL of being served at a site that is behind, a resolver with a wrong clock now has the doubts of a true clock too.
