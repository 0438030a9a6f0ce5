# A relay that sets the CD bit was left out, although its users get no validation

Found by: a tester (clients).

**How it showed.** On one host, a resolver that does not validate forwards to one that does. The import left the first out, and the host validated. But a real BIND, Knot, or PowerDNS with `process-no-validate` asks with the CD bit, and served a forged record.

**Cause.** Every resolver with validation off counted as a mere relay.

**Fix.** It keeps its row, and so fails with `validation-off`, if its profile sets the bit or it forwards first. PowerDNS with `off` and the `STUB` of Knot 5.6 do not set it, and are still left out.

**Test.** `TestARelayIsLeftOutOnlyIfItsUsersAreProtected`. That a relay which forwards first goes round the validator is from the manuals, and was not tried.

**Cost.** A Knot with `STUB` and no known version fails, although 5.6 would not. `TestACachesRowHasTheWorstLimitsOfItsMachine` had such a BIND as its sound relay, and now has a PowerDNS.
