# A restart would bring a stolen key back, and nobody was exposed

Found by: a tester who acted out an emergency rollover on the real program (stolen-fixed-anchor-is-go).

**How it showed.** A BIND with the stolen key as a fixed anchor had dropped it on seeing the revocation, and the plan was a `go`. One listed restart made it a `no-go`.

**Cause.** What a start restores counted only for a resolver that was off.

**Fix.** It always counts, also for a lost or read-only state. The resolver *may* trust the key, so the phase is `undecided`.

**Test.** `TestWhoeverMayStillTrustAStolenKeyCounts`.

**Cost.** None in time. `owners` goes by the records, and still does not list such a resolver.
