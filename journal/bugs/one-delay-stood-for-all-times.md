# One time's setting stood for all times

Found by: four testers, on the real program (later-slow-site-passes-check, lapses-count-only-in-first-phase, later-propagation-fails-earlier-roll, later-delay-excuses-stale-server).

**How it showed.**

- `check` passed a revocation that overtakes a slow site, if that site had arrived or turned slow after the start. The gate then asked for no reason.
- Signatures that lapse in every cycle barred a `go` only in the first phase.
- A site that turned slow failed everybody of `stale-zsk` for a roll that had long ended.
- `watch` excused a server that had missed the switch, because its site had since turned slow.

**Cause.** A site's delay depends on when a zone was signed, and `Site.Reaches` and `Site.Newest` say so. But each caller added one number of its own instead: the first layout's, the greatest so far, or today's.

**Fix.** `Timeline.Reach` and `Timeline.Spread` give the moments at which what is signed at some moment gets to the sites. `check`, the ZSK's rules, the hazards and `GoneBy` ask those, and `watch` asks `Newest`.

The same mistake was in four more places:

- `algorithm-not-signing` and `message-size` last, and were also reported only in their first phase. So was `key-size`, which let `revoke` pass on a signer of 768 bits without a reason.
- The warnings on sizes held a reply to a `max_reply` or `cookies` of another time.
- `observe` allowed today's signals the slack of the slowest site that the plan would ever have.
- `import inventory` dated a BIND's state by the first TTL, although a step had changed that. After a rise to 20 days it was nine days too late.

Where a rule needs a length and not a moment, as the leeway of a hold-down does, it still takes the least and the greatest delay so far. That only adds doubt.

**Tests.** Eight rows of `TestRules`, `TestADelayHoldsOnlyForTheRollsInItsTime`, `TestADelayHoldsOnlyForWhatIsSignedInItsTime` and `TestABINDStateIsDatedByTheTTLOfItsTime`.

**Cost.** `check` lists a lasting error once for each phase.
