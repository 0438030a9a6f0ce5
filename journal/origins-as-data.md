# Where a sweep's settings and a trial's origin are kept

They were kept in notes and names, which [gave wrong labels](bugs/labels-and-origins-were-notes.md). Log format 7 has them in the run: an `Origin`, and a `Variant` for each of its sweeps. Neither is in the hash chain, since no verdict depends on them.

| Question | Options | Choice |
|---|---|---|
| Where are a variant's settings? | In a record of the sweep; in the run, which no other sweep may share; in the run, for each sweep | The last. A record of its own needs commands, deletion and a place in backups. Unshared runs would change what `cancel` and `delete` do. |
| Is a trial's past looked up or stored? | Follow the origins on each read; store the count | Store it. A lookup changes with whatever happens to the runs on the way, which was the fault. |
| Who says what the past is? | The service, from the two plans; the client | The client, whose draft already cannot change those steps. A branch gets it from the ledger. A wrong count cannot open a gate, and the past phases are still shown. |
| May sweeps with different pasts share a run? | Yes, with a past for each; no | No. The past is in the run's name, so every page judges a run alike. Results are still shared by their keys. |
| What of earlier releases' runs? | Read their notes once; give them no label | No label, and they are judged as a whole. Their notes are what was wrong. |

A run that is amended loses its labels, and its past shrinks to the steps that it has saved.

`report` keeps the worst of all phases as its `decision` and exit code, because scripts rely on that. It adds the ruling from the trial's present on.
