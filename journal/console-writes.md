# How the console tries changes

The main job is a loop: move a date, rehearse, see who changed. The console could only read.

| Question | Options | Choice |
|---|---|---|
| Where is a draft checked? | In the script, which needs the plan's rules a second time; or by the console, with a request for each change | The console. It draws the whole page, and the script takes over all but the inputs. So the form also works without the script, and its address holds the draft. |
| Which field has the mistake? | Teach each of the plan's errors its field; or find it by trial | By trial: the first change with which the same error appears. The plan's reader stays the only judge. |
| Is a trial a branch? | Always; never; where it can be | Where it can be. A branch has one seed, so its `go` could contradict a run with five. Such a run, and a change of the past, get a rehearsal of their own. |
| Where does a search run? | On a replica, so that it outlasts the console; or in the console | In the console, as it does in a command. Replicas only keep the journal. |
| How is an option taken? | From its files, which only the command has; or from the kept study | From the study, which now holds each option's plan and manifest. Its chunks are the run's own. |
| What does a sweep's page read? | A kept summary; or the sweep's runs | The runs, so that it also shows a sweep that is running, was widened, or came from a command. |

Keeping a study is a write to its run. So what the console finds for a real rollover stays in its memory.

Writes are guarded by the secret address and by Go's `CrossOriginProtection`. A token in each form would add nothing, since whoever can read a page has the address.

## Pages within a second

With 2 million rows, Owners, Resolvers and Compare took up to 1.8 s, and Signals 7 s. These are the console's own processor seconds for a first look, on three cores that it shared with a cluster of six nodes.

| Change | Page | Before | After |
|---|---|--:|--:|
| Keep the last hit that can still be listed, and spell out only those before it | Resolvers, generated | 1.6 | 0.3 |
| The same | Resolvers, inventory | 2.5 | 1.6 |
| Reuse a shard's findings, and name only the resolvers that are ranked | Owners, generated | 1.0 | 0.7 |
| Unpack a chunk's first columns only, and once for both shards that share it | Owners, inventory | 1.8, 1.7 | 1.6, 1.2 |
| The same | Compare, inventory | 2.0, 1.6 | 1.6, 1.3 |

The console also keeps blocks and chunks by their hashes, so a second page or filter asks the cluster for neither. Signals replays every resolver, which is 20 processor seconds, so that page opens at once and fills in.

Collecting garbage a quarter as often gained nothing. Fetching the records when the overview opens was not built: the runs of a sweep keep none, so a mere look would compute them again.
