# The senders of a prefix

**Problem.** A row for a /24 or /64 stands for several addresses, and [the latest signal of any spoke for all](bugs/neighbour-cleared-an-imported-lack.md).

| Option | Result |
|---|---|
| Only a look at the row ends an overdue lack | Stores nothing new, but a mended address could never clear its prefix. Not built. |
| Keep the sender of bad signals only | A good signal that is imported before an older bad one would not count. Not built. |
| Keep every sender, and take the missing key out of the neighbours' signals | A signal after the switch would make the prefix fail, although nobody saw the lack then. Not built. |
| Keep every sender, and leave out the neighbours' good signals | Chosen. The verdict is the one that the lack alone gives. |

**The rule.** A lack counts from 30 days after the key's publication, [at once with fixed anchors](bugs/fixed-anchors-got-a-hold-down.md), or once the held keys no longer verify. A stolen key counts from its revocation. [No time is allowed for probes](bugs/neighbour-hid-missed-probes.md). Either lasts until a later day on which that sender signals other keys, or the row's keys are observed. An address that leaves during its hold-down holds nothing up, since every healthy resolver signals as it did. The rule works when a row is derived, so the order of imports and retractions does not matter.

An address with a row of its own still gives its prefix only bad news. The prefix also notes that it has signalled, which ends its lack. Signals under the prefix's own id, and those that format 5 stored, count as one more sender.

That also holds for what it sent [before it got that row](bugs/prefix-kept-a-late-rows-key.md).

**Storage.** Only a sheet that has a sender is of format 6. No other blob changes, so no record needs to be stored anew.

**Cost,** in processor seconds for a daily update of 200,000 signals:

| The signals go to | Before | After |
|---|---|---|
| 20,000 prefixes | 1.9 | 7.2 |
| 800 prefixes | 0.9 | 7.0 |
| Rows of their own, within 20,000 prefixes | 21.4 | 25.6 |

Most of that is the sheet's dictionary, which now has entries for each address. A first version weighed each signal against every sender of its prefix, and took 18.6 s for 10,000 addresses of one /64.
