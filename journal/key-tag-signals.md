# What a key-tag signal proves

**Problem.** An RFC 8145 signal lists the keys that a resolver trusts. A source with only the old key may be in
hold-down or stuck. Imported as automatic, it would learn the new key in the rehearsal, and the report would say go.

In three days of the public 2017 signals (SIDN's RollRollRollYourRoot data), 937 of 3,154 sources had only the old key
when last seen, so the choice decides 30% of the verdicts.

| Option | Result |
|---|---|
| Automatic | A false go for every stuck source. |
| Manual | A false failure for every source in hold-down. |
| Automatic if it has both keys, otherwise opaque | Right for this rollover. But a package can ship both keys, so it is a false go for the next rollover in the same plan. |
| Always opaque, with an automatic and a stuck candidate | A verdict exactly when both agree. **Chosen.** |

The last option also needs no knowledge of which key is the new one. Its cost is two simulations for each source.

Anchor files get the same treatment where they prove nothing: plain records, and state that lacks a key published more
than 15 days before it was saved.
