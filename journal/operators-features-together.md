# The operators' four features, checked together

[Draws](draws.md), [previews](previewing-amendments.md), [new sites](sites-that-arrive.md), [open items](what-is-still-open.md) and [totals](published-totals.md) were built apart. Only a sweep had no HTTP route.

## A sweep over HTTP

| Option | Why not, or why |
|---|---|
| Sweep a saved run, as the console does | A saved population has no files, so no guess about it can be varied. |
| Answer at once, and let a second route read the share | A replica would own work that nobody waits for, and lose it on a restart. |
| **Send the files, and wait, as for `size`** | Chosen. A sweep's state is its runs, so the same request goes on at any replica, and shares them with the command. |

The first version took one file of population, like `POST /v1/runs`. It could not sweep the tutorial, whose groups stand beside three inventories, so it takes a list. The replica makes the variants within its memory budget, and opens no file.

## What was seen

The first five rows ran on `rollcall up`. All seeds were new.

| Check | Result |
|---|---|
| The tutorial's `go`, with the routers' median from 30 to 68 days and their share from 80% to 99% | 231 of the grid's 400 are a `go`, or 57.8%. 100 draws give 59%, from 49% to 68%. |
| Those draws by the command on 8 workers, and over HTTP on 1 | The same JSON |
| A dry run, a new site, an overdue step, the five statuses and totals | The command and HTTP agree, and a viewer cannot post. Earlier digests stayed. The pages of the sweep, the board, the runs, the record and the owners were read in Chromium. |
| 833 drawn amendments over HTTP, each after its dry run | All agree in refusal, entries, inputs and decisions, and 283 that stood before the gate in its objections. 219 were refused, and 77 changed a decision. |
| 9 bad ranges by both interfaces, and 71 spellings of a table of totals | Each bad one gets its cause. 36 tables read like the clean one, and none was misread. |
| `TestADryRunSaysWhatTheAmendmentThenDoes`, 300 records | 555 saved and 398 refused amendments agree. Two dry runs gave up waiting for the test's coordinator, which shows no progress, at a load of 600. Those records passed on a quieter machine. |
| Sites against the plain scheduler | 139 of 140 inputs are equal, and so are 60 with captured caches, of which 41 had drops. |
| Earlier phases | 220 inputs keep their keys and digests, and 220 with [captured caches](bugs/larger-replies-made-a-cache-opaque.md) their digests. |

The other input, case 9500072, was stopped after some minutes of replaying its caches' witnesses at other hours. Its 942 resolvers take over 100 processor seconds without the new site too.
