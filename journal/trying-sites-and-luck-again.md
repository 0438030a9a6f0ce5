# Trying the later fixes of sites and luck

These are the five fixes that [the last tries](trying-the-fixes-of-sites-and-luck.md) led to. Each was tried by somebody who had not written it, with the earlier generators widened.

| Fix | Tried with | Result |
|---|---|---|
| [Small clients](bugs/small-clients-shared-their-caches-luck.md) | 126 inputs in which a few clients have a random life | [Broke](bugs/a-few-of-a-caches-clients-were-not-sampled.md) for 16 |
| [Quiet lives](bugs/a-quiet-life-was-a-short-list.md) | 2,000 mostly quiet lives, 16 draws each, under 40 plans with ZSK rolls, slow sites, checkpoints, revocations and stolen keys | Held. A verdict varied in 87 of their phases, and none of those was a `go`. |
| [Large sets](bugs/a-large-set-was-no-break.md) | 3,000 gaps against eight exact hours, with ZSK rolls, a third key, lost fragments, and narrow paths of caches | Held |
| [Copies at a change](bugs/a-copy-outlasted-its-layout.md) | 400 plans in two spellings | [Broke](bugs/a-retired-sites-bad-data-was-forgotten.md) in two ways |
| [Forwarders](bugs/a-forwarder-outlasted-its-caches-recovery.md) | 150 plays that were cut short, in a test | [Broke](bugs/a-forwarders-client-failed-anyway.md) in one |

## Not followed up

- With one frozen site and one sound, and an overlap of ZSKs that is shorter than the data's TTL, only 3 of 12 BINDs failed with `stale-zsk`. After a thaw all did. A resolver should get the worst site, but here its home seems to decide. No site changes, and `check` calls that overlap an error.
- In four plans or more, clients of a chain of caches were `timing` after a thaw, and validated after a change. None was seen to fail.
- Where a sound site joins a frozen one, the two spellings are different roots. Only two of their differences were read.

[A later trial](trying-the-last-fixes.md) followed up the first two, and tried the fixes that this page led to.
