# Sizing the root's responses without keys

**Problem.** Verdicts depend on the size of each key set's response, which must be that of a real DNS message.
Every worker builds the timeline, and a sweep builds it for each variant, so it must be quick and the same
everywhere. Fresh keys and ECDSA signatures differ between runs.

**Options.**

| Option | Result |
|---|---|
| Generate keys and sign each set | Not built for the timeline: one RSA-2048 key takes 62 ms, and the two-year example has 11 keys. |
| A formula for each algorithm | Not built: a second description of the wire format, beside the messages that the lab must send anyway. |
| Pack a real message around filler of the right length | 0.6 ms for the two-year example (`go test ./internal/root -bench Build`, on a busy Xeon). |

**Choice.** Filler. `Timeline.Response` builds the message from a `Keyring`: the timeline passes filler, and
anything that serves the root passes real keys. A test signs with real RSA, ECDSA and Ed25519 keys and gets the
predicted size. Ed448 is checked only against its stated lengths, because miekg/dns cannot sign with it. The
public root's three ceremony responses for 2017 import to a plan whose response first reaches 1,414 bytes on
2017-09-19, as the real one did.

## Where the plan format left a choice

- **A series' `from` and `until`.** If they always had overlap, a new algorithm would be published before it
  signs. If they never had, a change of size would break every cache. So overlap applies only where one series
  ends exactly as another begins.
- **The pre-publication wait** applies when a signer is dropped, not when a key first signs. Otherwise every
  change of algorithm would be an error, since it must sign from the day it is published.
- **Removing a revoked key drops no signer** for "at risk". Its signature validates nothing, and counting it would
  hide a second rollover's risk behind the first one's removal.
- **Replay-safe waits count a whole signature life**, not what is left of the last signature. That is up to one
  signing cycle more than needed, but the answer does not move with the cycle.

## Mistakes

- The first value parsers used regular expressions, `big.Rat` and one list of some 540 date layouts ("Add error
  kinds and readers for hand-written values", fc1eecb). That suits a plan, but an inventory calls them about 20 million
  times. Rewritten, a duration takes 90 ns and a timestamp 100 ns (`go test ./internal/input -bench ParseTime`).
  The old ones were not timed.
- A limit on file size did not bound a zone file. With 2,000 `$GENERATE` lines, about 60 KB took 118 s to import. The
  reader now counts records.
- The YAML writer dropped the quotes around a key named `null`. The round-trip test caught it.
