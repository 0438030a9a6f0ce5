# The notes of earlier releases

[The changelog](../CHANGELOG.md) has what you must do to upgrade. These are the whole notes of each earlier release, as they were written. A link leads to the manual as it is today.

## d9cac0c3

Versions: model 5. The commands in a replica's log are format 5. Inventories are stored in format 3.

### Upgrading from 2ef3e40e

1. Take a backup. Once this release has written to the journal, that is the only way back.
2. Restart [the replicas one at a time, then coordinators and workers, then clients](../docs/guides/cluster.md#upgrading).
3. Run `rollcall amend RUN --new-model` on each run that you go on with. A seed now gives other verdicts, so renew the digests that you have noted.
4. Import your hosts again, and rehearse again what you rely on. This release fixes [bugs](bugs/README.md) that could give a false `go`: with caches, excepted causes, the order of updates and imported configurations.

Then see which of these changes concern you.

**Plans and populations**

- A site now truncates UDP replies above 1,232 bytes and sends cookies, as real servers do. For the earlier root, give each site `max_reply: 4096` and `cookies: false`.
- Overload is now simulated query by query, so a run with overload [takes longer](../docs/internals/measurements.md#speed), and [may end that simulation early](../docs/concepts/overload.md#how-far-overload-is-played). To prevent that, give `--play-all`.
- A group that restarted together now goes on querying in step, even if that was over 90 days before the start. Give the date a range if they did not all restart at once.
- `amend --update` only adds [facts](../docs/concepts/evidence.md#facts). A row with the same or an earlier date, or with `seen_before: none`, no longer corrects another: use `--retract FILE --reason TEXT`, or `retract` over HTTP. If `observed_at` is a random draw, use `--population`.
- A dated update of `validation`, `tcp` and [the like](../docs/concepts/evidence.md#settings-that-change) no longer replaces an earlier dated value for the past. To correct that value, retract it or leave out the date.
- In an update, a dated row that gives other fields but no keys is no longer an observation of the keys. Add `learned` or `anchors` if it is one.
- The importers write a column `source`, in place of their marks in `assumed`. Keep it when you edit their rows. `import signals` writes no `candidates`, which are now [derived](../docs/reference/population-file.md#what-a-signal-shows), and its table takes `seen_before` only with `learned`.
- A resolver that was in doubt for part of a phase is `unknown` in it, even if it is observed later in that phase. Observe it before the step.

**Scripts and programs**

- `unknown` has two new causes: `timing`, for races that were `opaque`, and `load-not-played`.
- New reports and sweeps have no `load_unconfirmed`, and `played` has no `worst_users` or `overload_seconds`. Read `played_until`. Stored reports keep their fields.
- In Go, `report.UnconfirmedKind` and its values, `HarmFactor`, `Unconfirmed.String`, and a phase's `Caveat`, `BreachInDoubt` and `PlayedDiffers` are gone. Use `Report.Caveats`. `verdict.Failure` has its other causes in `Also` and `Maybe`. For `Timeline.WithHistory` and `Key.BytesBefore` use `keyset.BuildFromOrigin`, and for `Store.Longest` use `Lengths`.
- With several seeds, `owners`, `explain`, `diff` and the console show the worst. For the first, give `--seed`, or `seed` over HTTP.
- Where other seeds would take too long, an option of `remedy` has `seeds_with_room`, and its `seeds_go` and `other_seeds` are 0. To try them, rehearse the option with `--seeds`.
- `lab storm` no longer suggests capacities, since one server on loopback says little about a site.

**Operations**

- A cluster no longer goes on by itself once most replicas have been replaced by empty ones. Run [`cluster recover`](../docs/guides/recover.md#go-on-after-a-lost-majority).
- A member whose `revoked-keys.json` cannot be read no longer starts. Copy that again from `authority/`.
- The console can now start and delete rehearsals. To keep it read-only, give it a viewer's certificate.
- A device that passed the earlier test with `lab serve` may have a fixed anchor. Test it again with `lab device`.
- The API's `verdicts`, `owners` and `diff` need a coordinator of this release.

### New

[Traffic imports](../docs/guides/import.md#importing-traffic), [`watch` and `check --against`](../docs/guides/watch.md), [`lab device`](../docs/guides/device.md), `sweep --screen`, [`size`](../docs/guides/remedy.md#size-the-sites), [changes to a running cluster](../docs/guides/members.md), [approvals](../docs/concepts/gate.md#a-second-person), [stolen keys](../docs/concepts/verdicts.md#a-stolen-key), [limits on connections](../docs/concepts/overload.md#open-connections) and [post-quantum key sizes](../docs/reference/plan-file.md#keys).

## 2ef3e40e

Versions: model 4. The commands in a replica's log are format 4. Measured shares are cut-offs of format 3. Chunks, replica files, backups, exports and verdict blocks keep their formats, but a record may have its time in doubt, a row may have `max_reply`, an entry of `seen_before` may have `learned`, and `assumed`, `tcp` and `forwarding` have more values.

### Fixed

**Saved data and security**

- A replica could lose inventory chunks while it caught up, or miss an upload for good. It now finds such a loss, also one from an earlier release, and mends it from its peers.
- `backup`, `backup --verify` and `restore` passed a journal that lacked a run's inputs. They now name those runs and fail, and `--incomplete` keeps all that is there.
- A replica handed damage in its file on to backups and peers. A damaged file could end it with a panic, hang it, or pass for an empty one. A replica whose disk hung said that it was healthy.
- Replicas that were restored from different journals formed one cluster. A failed restore left an empty journal. A backup or export on standard output was corrupt. Of two backups in one file, the older was restored.
- A revoked replica's key could erase the journal, answer commands and blind a coordinator. `cluster revoke` missed a key whose folder had been moved away. A copied folder let it take the last operator. `cluster init` could replace the authority's key.
- A deletion could take a newer sweep of the same name, runs that another sweep needed, or runs that were only posted with `background`. A slow `amend` could reach a newer run of the same name.
- A finding, an amendment or a `rehearse --actual` that equalled a colleague's lost its note.
- The API ignored parts of a request and repeated fields, so that `?dry_run=true` saved a step, replaced bytes that are not UTF-8, and took posts from other web sites.
- A pause during an upgrade stopped the older replicas.

**A false `go` or `validates`**

- A large run's `go` could rest on an estimate of the load. From the first phase in which a site has less than it `needed`, a `go` now stands only if [every query was played](../docs/concepts/overload.md). `needed` was far too low in several kinds of storm. It also lacked the queries that a dnsmasq cache passes on and the overlap after a cut of the TTL, and a `go` could rest on one lucky lottery. A `no-go` that is too dear to play whole stands if the beginning of a play shows it.
- An amended run could keep a phase that a fresh run decides otherwise.
- A step was a `go` although a fault hid it from every resolver. `check` missed a ZSK takeover just before the start, and a revocation that overtakes a slow site (`revoke-before-propagation`).
- A stored state now outranks the image, and what is dated before the plan's start acts at its date. An observation no longer wakes probes that a clock has put off.
- A later observation could hide a restarted hold-down or a stall, or give a resolver a key that an install had dropped.
- An Unbound validated although the new key signed alone before its hold-down was sure to have ended. It is now `unknown`, and for good if its last anchor is revoked in that time. One that was observed with a pending key came to trust it even if it had seen it only once.
- Clients validated although their cache could hand on an expired set: a Knot that cannot validate (`keeps_unchecked_copy`), a cache with stale fixed anchors, or one that got too long a TTL from the cache above it. So did a BIND that loses fragments and rejects one site's key set, although it does not always turn to TCP.
- A resolver whose slow clock rejects each new key set for a while could validate by luck. A mend that set a clock back did not lengthen the hold-downs that it had dated.
- A cause that the limits except could hide a cache that may fail, a client that would fail by itself, or the loss of every packet.
- The model follows the real programs in what a cache hands on (a dnsmasq passes each query for the key set on), in sites with different zone keys, in timers under a wrong clock, and behind slow or silent servers. [Profiles](../docs/reference/profiles.md) have settings for these rules, and there is a cause `too-many-anchors`.
- `amend --update` lost earlier observations and stored states, and kept settings that an owner had taken out. An undated copy of a host passed for a correction of its last observation. A host that had moved from fixed to tracked anchors could keep `updates: manual`, and fail.
- `import state` passed over settings that it did not know. It now makes such a row opaque, reads only the files that the program would open, and names in `assumed` a missing state or a directory that it takes to be whole. `import signals` put learned keys in the image, and a ceremony's plan could be kinder than its bundles or guess a new signer's age.
- A host whose program would not start, or would misread an anchor file, is now `unknown`. A local relay that turns checking off now fails its host. A cache without signatures or TCP says so in its own row, which reaches its clients in any file.
- `import signals` dropped the days on which a source had other keys, and without `--plan` a running hold-down. A field from `--owners` or `--set` could erase what a signal or a host's files showed, or skip the checks of `--observed`.
- An update from `import signals` took a cache out of the group that its clients forward to, and erased newer observations and the doubts of `import state`. A client's signal passed for the anchors of a cache that does not signal.
- Of XML files that were joined into one, only the first was read.
- Totals and captions in an inventory could become resolvers. Times listed with commas were added up. `state: kept` hid `read_only_from`.

**The gate**

- Erasing evidence passed for newer evidence. Quick amendments, a seed's run, another date or a renamed step could hide a turn.
- A saved lag now stands for each key, and signals from the future do not lift it. Each piece of early evidence stands until it is taken back. A newcomer's install that is still to come is a promise.
- A later observation or a longer log could lift a lag. A wrong date could hide a promise, and one on another seed or after the plan's end was missed.
- A newcomer could hide the users that another resolver lost, and added users could hide a later doubt. Some obsolete forecasts were not marked as superseded.
- `rehearse` and `step` exited 0 for a `no-go` that was amended during the wait.
- Signals that were compared with a mistyped date stayed good news after its correction. `--seal` did not cover a lag that a colleague had just saved.
- While a replica was not upgraded, `amend --new-model` said that it was saved, and the old model's `go` could open the gate.
- `journal --verify` did not hold a report's text to its seal.

**Other answers**

- `sweep --vary` could rehearse something other than what was asked. `remedy` asked for things in the past, `sensitivity` missed turns, and `owners` could charge the wrong owner.
- Every study and the Go API now say which promises and assumptions a `go` rests on.
- `diff` and `backout` called a resolver repaired when it had only become unknown. `backout --at` was refused if it had been asked before the latest step, and took a real rollover's planned revocation for a fact.
- `owners` and `remedy` charged a cache that only relays for the clients that another cache fails.
- The letter of `remedy` to a group without an owner left out its troubles.
- An interrupted command printed no document for `--json`.
- `sweep --earliest` gave up at a later step that `--at` had dated, and `--phase` could crash a sweep.
- With several seeds, the report, the banner, the record, `diff` and the lists give one decision and one step.
- The seconds of failure at a full site were 11 to 40 times too low, and a change of TTL could give a false `no-go`. At the edge of lasting overload, a run of up to 50,000 resolvers now measures its shares.
- The clients of a cache failed of `signature-expired` when one of its tries was dropped. Resolvers that an outage cut off were blamed on `overload`.
- An empty `software` in `--owners` made a host opaque. A response with Ed448 was called damaged.
- A mend's installs, and a second `mean_gap`, have draws of their own. The minute in which a grace ends is outside it.
- Rollcall refused some inventories that it had written, and wrote formulas into them.

**Hangs, crashes and memory**

- Runs that were polled in turn starved, workers stayed with a coordinator that had lost the journal, and a command without workers waited for ever. One that could not call a coordinator at work gave up.
- A plan whose load changes in very many seconds stopped for good, and so did a replica that had to fetch a very large record.
- Readers and writers could take a replica far over its memory budget. `backup`, `restore`, other commands, workers and the nodes of `up` overran theirs. A worker stopped a run that fits, once it had met many shared caches. Work that fits could be blamed for the memory of other work that had just ended.
- Over a slow link, an inventory could never be sent or a large population fetched, and an upload could block other writes with a false "no quorum". A replica that needed a checkpoint might never catch up.
- An amendment of the branch that forecasts a step could block that step, or change its dry run's answer.
- `owners` and `observe` could fail while a colleague amended the run.
- A killed command could leave a part of an output folder. A full or read-only disk gave exit code 1.
- New request ids were turned away after some hundred thousand writes. A repeat of `amend --add-population` or `observe --save` could be refused, or add its mends again.

### Upgrading from d138f83

1. Take a backup. Once every replica is upgraded, d138f83 can neither open the journal nor take a backup of it.
2. Restart [the replicas one at a time, then coordinators and workers, then clients](../docs/guides/cluster.md#upgrading).
3. Take a new backup, and check those that you keep with `backup --verify`. One that was called "Intact" may lack inventory chunks, and `restore` then needs `--incomplete`.
4. Run `rollcall amend RUN --new-model` on each run that you go on with. Add the plan's file if its `published_since` dates a key that signs from the start, since earlier releases did not store that date. The command also restores a saved lag that d138f83 had dropped, marks the promised installs of resolvers that were added, and recalls the dates that were no `go`. Earlier amendments keep the judgement that d138f83 gave them.
5. Import hosts and signals again, and give each run its population's files again with `amend --population`, followed by its updates. Earlier releases stored some rows as more hopeful than they were written.

A run that d138f83 stopped by an alarm stays stopped, even if the alarm was false. Begin it again under another name.

| Break in plans, populations and verdicts | What to do |
|---|---|
| A seed gives other records, and some `go`s no longer are. | Rehearse both sides of a comparison with this release, and renew noted digests. |
| A `go` under overload is played, which takes up to some minutes and 5 GiB for each million resolvers, or else is `undecided`. | Give each site its `needed`, or raise the budget of the coordinators. |
| `needed` counts what the clients of an opaque cache could send through it if it is a dnsmasq. | Give the cache's `software`, or `candidates` without dnsmasq. |
| A switch within a probe interval of a hold-down's end can leave an Unbound `unknown`. | Switch half a day later. |
| A small run in lasting overload may take some seconds more, and a budget of up to 256 MiB. | Raise the budget of the coordinators if it stops. |
| The time of `repair_after` runs on through a set that has expired for at most its TTL, so some resolvers are repaired sooner. | Nothing. |
| A resolver with a slow clock can be `unknown` where it validated. | Correct its clock, or except `clock-error`. |
| `load_unconfirmed` is on every phase in or after a shortage that playing has not borne out, and has [other kinds](../docs/reference/reports.md#load). | Accept the new kinds. The former ones occur only in stored reports. |
| A `no-go` that rests on overload is `undecided` if it is too large to play and [not a clear one](../docs/concepts/overload.md). It exits 3 as before. | Treat it as no `go`. |
| `learned` with an accepted key is all that a resolver trusts. | List every trusted key in it. |
| A BIND, or an Unbound with digests, that has always run must learn a key with `published_since`, even if its image has it. | Give `learned` where its state is known. |
| `check` has the error `revoke-before-propagation`, and `ends-too-soon` counts faults. | Give the step or the end the finding's `earliest`. |
| A resolver's timers count from a restart or install in the 90 days before the plan's start, so one date puts a group in step. | Give such a date a range if the group did not act at once. |
| The units of a duration must fall. | Write `1h30m` for `30m1h`, and lists in brackets. |
| In JSON Lines that name some resolver's `software`, a row without it is opaque. | Write `"software": "rfc5011"`. |
| In JSON Lines, the text `"null"` is a name in `anchors`, `learned`, `site` and `upstream`. | For the default, write `null` without quotes. |
| A written inventory may have the column `# no totals`, and has an apostrophe before a cell such as `-2h`. | Drop both if another program reads it. |
| `import state` writes more columns. It has `tcp: disabled` where it had `false`. Its `tcp: true` replaces a stored `false` in an update. | Pick columns by heading. Keep what stands for a firewall in the `--owners` table. |
| `import state` lists `observed_at` in the `assumed` of an undated row, which then corrects no observation. `import signals` lists `signal` there, and `seen_before` for a source whose keys changed. Earlier releases refuse all three. | Import with the cluster's release, and give `--observed`. |
| An update from `import signals` corrects no later observation, and the group `signals` replaces no other. | To take back a wrong log, give `seen_before`. |
| Without `--plan`, `import signals` allows for a hold-down of each key that `--key` names, so a plan that lacks one refuses the rows. | Give `--plan`, or name only its keys. |
| `--set` refuses an empty value and `null`. `--set`, `--key` and `--upstream` refuse two values for one name. | Leave the extra one out. |
| `import signals` refuses `learned`, `observed_at`, `seen_before` and `candidates` from `--set`, and a table's `observed_at` or `candidates` without `learned`. `import state` refuses an `observed_at` that is drawn, or a duration without `--plan`. | Put observations of your own in the table, with plain dates. |
| `import` refuses a ceremony's responses if they begin after a switch of signers, or nothing shows which signer is new. | Add the earlier responses, or give a `--plan` that dates the new key. |
| The fourth column of a log of signals must be a number. | Put the tags in quotes where that number is also a key's tag. |

| Break in a real rollover | What to do |
|---|---|
| An amendment is exempt as newer evidence only if it keeps the earlier observations. | Use `--update`, or send `seen_before` with the whole population. |
| An update that gives only the `software` of a row that is opaque for want of it is refused. | Give `updates` too. |
| In an update, a copy of a host that lacks its state can make the host worse, but never better. | Send the state too. |
| Moving over a tenth of the users to new resolvers needs `--reason`. | Give one. |
| A new mend may not act before the day of saved signals. | Give it a later `from`. |
| A saved lag changes the seal. After a step is corrected to an earlier date, or entered late with another than planned, the signals of later days must be saved again. | Read the report again, and repeat `observe --save`. |
| A finding may be `inconclusive` for a key, and then lifts no lag. | Save a later log, or give a reason. |
| `report --phase STEP --json` leaves a step that is yet to be taken in `forecast`. | Read both lists. |

| Break in commands and their output | What to do |
|---|---|
| An empty `--ca`, `--head`, `--cluster`, `--data` or `--seal` is refused. So is a rehearsal's `--performed` that is not its planned date. | Leave the flag out. |
| The nodes of `up` [share one budget](../docs/guides/cluster.md#memory), where each replica and coordinator had all of it. It refuses more nodes than fit. | If that happens, a read is refused or a run stops for memory, restart `up` with a larger `GOMEMLIMIT` or fewer coordinators. |
| `observe --save` refuses a log that goes on after the day of the next step, the plan's end or the last complete phase. It saved the older days alone, and now saves only those that lag, with exit code 4. | Save the step, or move it or the `end` with `amend`. |
| `observe` waits for reports that are being computed, and refuses `--note` without `--save`. | Give `--timeout`, and both flags or neither. |
| `serve journal` refuses to start empty in the folder of a whole cluster. | Give it a folder of its own. |
| A flag that takes one value is refused if it is given twice with different ones. | Give it once. |
| A `--note` or `--reason` that is not UTF-8 is refused. It was saved with letters replaced. | Convert it. |
| A reversible step or a correction is refused if its `--seal` is not the run's. | Leave the flag out, or give the present seal. |
| A command whose run is deleted while it waits exits 3, not 2, and prints a report without phases. | Do not take it for "nothing was saved". |
| Without `--timeout`, a command exits 4 once no node could compute its run for 30 s. | Give `--timeout` to outwait an outage of all workers. |
| In `sweep --vary`, a signed value is a shift, and keys and profiles must be in the files. A range has a sign at both ends or at neither. | Write a time before the start as a date. |
| In `sweep --vary`, two options that reach one value are refused, and a position such as `mends.3` counts through all files. | Drop one option, and count as `sensitivity` does. |
| `backup` and `restore` need room under `TMPDIR` for a backup of over a sixteenth of their budget. | Set `TMPDIR`, or raise `GOMEMLIMIT`. |
| A sweep's `blocked_by` is the first phase that has its decision. | Read the run's report for the first that is not a `go`. |
| In `diff --json` and `backout --json`, `changed` counts only resolvers that are unknown in one run. | Add `repaired` and `broken` for the total. |
| A run that is posted with `background` and no `sweep` is listed, and is deleted only by its own name. | Give it a `sweep`. |
| `cluster revoke` does not know a key of an earlier release whose folder was moved out of `members/`. | Put its `cluster.json` and `cert.pem` back first. |
| `cluster issue` keeps names such as `coordinator-3` for nodes. | Choose another name. |
| `cluster revoke` takes a member's name, and not that of a renamed folder. | Revoke the member, which covers all its keys. |
| Replicas that are restored from two backups do not join. | Restore every replica from one file, with one release. |
| HTTP: a query parameter that a route does not take gets 400, and so does a field that is given twice, or text that is not UTF-8. `sweep` must be a name like a run's, `signals` must name keys and a day of the plan, and a `seed` must not contradict `seeds`. A study of a seed's run gives in `of` the `saved` of its own run. | Correct the request. |
| HTTP: a posted inventory or `update` that does not fit [a replica's budget](../docs/guides/cluster.md#memory) gets 409 or 503. | Raise the budget, or use the command line. |
| A lab seed gives other scenarios, and `observed.json` may begin before the plan's start. | Renew what you have noted. |
| Go: `report.Standing` replaces `Signals.Then`. `Report.Ruling` and `RulingAhead` replace `WorstSeed`, `SeedsReason` and `SeedsForecast`, and `JudgeOnSeeds` replaces `SeedOf`. `profile.SupportedByAll` and `Excludes` are gone. | Use the new names. |

## d138f83

Versions: model 3. The commands in a replica's log are format 3, and inventory chunks format 2. Cut-offs are still format 2, and backups, exports and verdict blocks format 1. A replica's file is format 1, but can become format 2 when it receives a checkpoint from a peer.

### New

**Rehearsing**

- A run's load is counted from the resolvers' own timers, and every run checks what each site served against its capacity. A phase whose [load is not confirmed](../docs/reference/reports.md#load) is never a `go`. Where only that stands in its way, the run first tries to correct its shares, which takes further passes.
- A run of up to 20,000 resolvers that may drop queries is also played query by query, for up to 57 days of its plan, and a phase that then breaks the limits gets the finding `played-worse`. Otherwise, a `go` in lasting overload must bear four times its harm, and one with a thin margin the bad luck of a few more resolvers. So `remedy` may ask for a little more capacity.
- The load includes lost tries, the retries of busy and of bogus resolvers, and the other candidates of opaque ones where those could spoil a `go`. Peaks and `needed` carry their times.
- Resolvers that are alike share what the engine learns of their rules, so most large populations are [rehearsed more quickly](past-figures.md#release-d138f83). Short TTLs with nightly restarts no longer take minutes. [A few things take longer](past-figures.md#what-got-slower), among them small populations and importing an inventory.
- `rehearse --seeds` decides by the worst of up to 100 seeds.
- A report fits one screen, and says beside its decision what was promised or assumed.
- There are [profiles for the releases](../docs/reference/profiles.md#releases) of all six programs in Debian 12 and 13, and `lab` runs both.

**Recording a real rollover** ([a walk through one](../docs/guides/record.md))

- `amend --update` brings fresh rows by id. A resolver with fixed anchors keeps its earlier observations in `seen_before`.
- `step --dry-run` says what would be saved, or why it would be refused. `step --correct` gives a saved step another date.
- `observe --save` enters its finding in the journal.
- An amendment is judged by its outcome. If it turns a phase into a `go`, every later report says so, and what it changed.
- The gate [asks for a reason](../docs/concepts/gate.md#when-an-irreversible-step-needs-a-reason) when a `go` rests on such a turn, a promise or an assumption, or when saved signals lag. Its refusal names every cause.

**Describing resolvers**

- A mend is a dated promise. It gains `from`, `add_keys` and `share`, and a later observation outranks it.
- The field `assumed` names the defaults that stand in for missing input. The importers write it, and the report repeats it.
- `import state` and `import signals` take owners, users and other fields from `--owners`. `import state` also reads absolute links, Windows paths, `bind.keys`, `resolv.conf` and Debian's `root.ds`, and names the release if dpkg's status is in the copy.
- A population file can `include` more files of groups. Adding or changing an inventory's row stores a chunk or two, and not the whole inventory again. The chunks are a third smaller.

**Finding what would help**

- `remedy` rehearses each ask on its last allowed day, and sends it only to the owners who need it. An option is a `go` on at least 9 of 10 other seeds. It can offer a later end or, in a real rollover, a checkpoint.
- `sensitivity` varies how many owners keep their promises, and `sweep --vary` takes `mends.`.
- `owners` ranks by the time that users lose, and puts those behind a failing cache on the cache's owner. Its letters give the signing keys' tags and records.
- `explain` begins with the cause that lasts longest. Like `owners`, the console and the HTML record, it includes a real rollover's forecast and marks it.

**Running a cluster**

- Each process has [one memory budget](../docs/guides/cluster.md#memory). Caches give way before any run does, and runs that fit one by one take turns. A replica keeps the runs that are not in use on its disk.
- A coordinator that takes a run over does not solve its load again, and workers keep their work through several lost leaders. Progress moves while the load is solved and checked.
- The leader solves a plan with nightly or weekly restarts on all of its cores, and receives less than half as many bytes.
- The runs of a sweep or a search each go to a part of the workers, and `sweep --parallel` defaults to 8.
- `cancel` also ends a sweep, `remedy` or `sensitivity` between two of its runs. `delete` also removes the inventories of refused or interrupted commands.

### Fixed

- Some storms were a `go` although they are a `no-go` when every query is played, such as that after a TTL is lowered and raised again.
- A resolver that may ask any of several caches or root sites could validate where the real program fails. It now validates only if it would whichever it asks. Rules for dnsmasq, systemd-resolved, Knot, PowerDNS and Unbound behind slow or silent caches were corrected too.
- BIND stops probing until it restarts if the probe that should forget a revoked key gets no reply (`stalls_at_removal`). Such a resolver was said to learn the next key.
- While a root site serves unsound signatures, a client that disables checking behind an Unbound, BIND or Knot is `unknown` (`hands_on_first_reply`), also through further caches. It was said to validate. If the client is a BIND, its hold-down starts again.
- A cache whose path cannot carry the sound site's key set hands on another site's expired one, if that fits. Its clients were said to validate.
- A key that a resolver missed, and has since come to trust, no longer gives the cause `missed-sightings` if it is lost again.
- `import state` filled gaps with hopeful defaults, could take a README for a configuration, and let `--key` turn a wrong digest into the plan's key. Its readers now follow the programs' source in 15 more places.
- An observation that confirmed a forecast put the time before it in doubt. A signal during a hold-down counted as failing, and `observe` counted a cache and its clients as several sources.
- `anchor_refresh` with `every` now follows RFC 5011 for static anchors. A scaled clock drift is the same on every processor.
- A write could be saved after its key was revoked, or although the command exited 3. A waiting command or a late copy of a write could reach a later run of the same name. Two operators could both record one real step with different notes.
- `amend --add-population` was refused when another write changed the run at the same moment. It is now applied to the result. Repeating one that was saved succeeds, and saves nothing new.
- A real rollover of 0.1.0 with steps on one date, or out of order, could not be carried over.
- `journal --verify` accepted a blob under the wrong heading, and refused certificates that were issued by different clocks.
- A coordinator that had been cut off could take a run from a leader that was well.
- A long-lived node stopped healthy runs for want of memory, and runs could interrupt each other for ever.
- `--force` could delete a user's own file in an output folder. A hang-up left a draft behind.

### Upgrading from 76e6ec1

1. Take a backup. After this release's first write, 76e6ec1 cannot open the journal.
2. Restart [the replicas one at a time, then coordinators and workers, then clients](../docs/guides/cluster.md#upgrading). Clients come last because an old replica refuses a new client's inventory. An old client cannot read one either.
3. Run `rollcall amend RUN --new-model` on each run that you go on with. Old reports stay readable, and name their model in `earlier_model`. To resume a run of an inventory with `rehearse`, add `--population FILE` to that amendment.

From 0.1.0, stop every node, upgrade them all and start them again. The breaks of [76e6ec1](#upgrading-from-010) apply too.

| Break in plans, populations and verdicts | What to do |
|---|---|
| A seed gives other records, and some `go`s no longer are. | Rehearse both sides of a comparison with this release, and renew noted digests. Read `reason` and `load_unconfirmed`. |
| `needed` includes a margin for chance and sharp bursts, so it is higher than `peak`. | Read `peak` for the expected load. |
| `limit.margin` counts unknown users in a `no-go` too. | Do not compare it with the margin of a report that was sealed earlier. |
| `check` warns of `ends-too-soon`, and the last phase of such a plan is `undecided`, unless every resolver restarts in time and asks the root itself. | Give an `end` at least propagation and a TTL after the last change. |
| A stale site or cache ends the hold-downs of all who can reach it. | Give a `site` to resolvers that routing keeps from the other sites. |
| `unbound`, `knot`, `dnsmasq` and `resolved` stand for the worse of their releases, which is Debian 13's. | For the former settings, write `unbound-1.17`, `knot-5.6`, `dnsmasq-2.90` or `resolved-252`. |
| Those four names are now built in, and so are `unbound-1.22`, `bind-9.18`, `bind-9.20`, `knot-5.7`, `powerdns-4.8`, `powerdns-5.2`, `dnsmasq-2.91` and `resolved-257`. | Rename a custom profile of such a name. |
| Any `observed_at` outranks a mend without a date. | Give the mend a `from` no earlier than the observation. |
| An inventory's row with an empty `software` and no `updates` is opaque. | Write `rfc5011` or `null` there. |

| Break in importing | What to do |
|---|---|
| `import state` knows a file in a folder only by its name and place. | Give a renamed configuration its usual name, or import it as a single file. |
| Tracked anchors without their state make a row opaque. | Send the state, or give `--set updates=automatic`. |
| So does a forwarder that nobody identified, whatever is mended. | Give `--upstream ADDRESS=ID` or `--upstream ADDRESS=sound`. |
| So does an unread part of a configuration, an empty anchor file or a second resolver, even if you give `updates`. | Send the missing file, or edit the row. |
| `--set` no longer overrules fixed anchors, a stuck state or an identified forwarder. | Give the field by id in `--owners`. |
| A resolver that forwards to another on its own host gives two rows. | Expect `ID` and `ID/PROGRAM`. |

| Break in a real rollover | What to do |
|---|---|
| `rehearse --actual` exits 3 unless the forecast is a `go` too. | Accept exit code 3 if you go on regardless. The record is saved. |
| An irreversible step needs a reason in [more cases](../docs/concepts/gate.md#when-an-irreversible-step-needs-a-reason), also after `--new-model` has turned a phase. | Ask with `step --dry-run` before the ceremony, and give `--reason`. |
| An amendment needs a reason if it replaces over a tenth of the ids, even with equal totals, or takes out the `revoke` or `destroy` of a key. | Give `--reason`, also in a back-out. |
| A new mend that would act in the past is refused. | Give it a `from` after the latest date performed or observed. |
| The journal has entries of the kinds `turn`, `correction`, `signals` and `seed`. | Accept them wherever you list the kinds. |

| Break in commands and their output | What to do |
|---|---|
| `rehearse`, `step`, `amend`, `branch` and `report` print one screen, and headings and sentences have changed, as has the `summary` of `explain`. | Find the tables of causes, limits and load under `report --phase`. Scripts should use `--json`, which keeps its fields. |
| `runs` leaves out the branches that `step` makes for a forecast. | Add `--all`. |
| `--timeout` counts from the start of the command. Reading a population or verifying an export exits 3 if it outgrows the memory budget. | Allow for reading a large inventory, and raise `GOMEMLIMIT` if the message says so. |
| `--force` replaces only a folder that the same command wrote, unedited, as its hidden `.rollcall-output` shows. | Remove a folder of an earlier release yourself. Skip hidden files when you list one. |
| `remedy` writes an option with mends as `population.yaml`, and `inventory.csv` if it has rows, never as `population.csv`. | Rehearse the YAML file. |
| In `remedy --json`, `asks[].by` is the start of the last allowed day, and `past` no longer means that there was no search. `not_enough` leaves out `capacity` where a phase fails before any query is dropped. | Read the options to learn whether any was found. |
| In `sensitivity --json`, `rehearsals` no longer counts the screens. A screen cannot see an assumption that matters only through its load. | Vary such an assumption with `sweep --vary`. |
| `owners` ranks by `user_days`. A finding's `seconds_failing` is the total over the phases, and its cause the one that lasts longest. | Sort the JSON yourself for another order. |
| `backout` follows a back-out to the plan's end, and so takes longer. | For the former `effect`, read `at_end` with `--after 7d`. |
| A command whose certificate is revoked after it has saved something exits 4. One that waits exits 2 if its run is deleted and the name reused. | Do not take either for "nothing was saved". |
| HTTP: status 400 uses up a `request_id`, and an id that is reused for another write gets 400. A request from over 65,536 versions ago gets 500. | Send a corrected request with a new id, and read `since` anew for each write. |
| `backup` exits 4 if over 4,096 entries or 64 MiB are written while it reads the runs. | Repeat it. |
| The systemd units do not restart a node that exits 3. | Read its log, and start it yourself. |
| Go: `population` keeps only `Read`, `Parse` and `Population`, and `populationtest` is gone. So are `Frame`, `NewFrames`, `Tally`, `GroupTally` and `MaxUsers` from `report`, and `AppendBlock`, `ReadBlock` and `ErrDamaged` from `verdict`. Every name that the manual shows is kept. | In place of `Combine`, call `population.Read` with the files' paths, and then `Check`. Take reports and `Records` from `rollcall.Rehearse`. |
| A lab seed gives other scenarios, and the lab must know its programs' release. Results and totals gain `lucky`. | Unpack the programs again with `.ci/install-resolvers`. |
| `go run ./bench` has no `-model1`. | Leave the flag out. |

## 76e6ec1

Versions: model 2. Cut-offs and the commands in a replica's log are format 2. Journal files, backups, exports, inventory chunks and verdict blocks are still format 1.

### New

- A new engine rehearses any plan in two passes, however many storms it holds (`examples/recurring`). Plans without overload usually need less memory than before, but more time.
- `remedy` finds the smallest changes that make a run a `go`, `sensitivity` the guesses that it rests on, and `backout --at` asks about any moment.
- A decision rests on every minute, and comes with its reason and margin. `limits` gains `peak`, `for` and `except`.
- A real rollover takes the dates performed, and forecasts its later phases, which count in its `decision`. Amendments that loosen a run stay visible. `amend --add-population` adds resolvers.
- `import state` reads six programs' configurations and dates its rows. `observe` sets real key-tag signals beside a forecast.
- Populations gain several upstreams, `observed_at`, `anchor_refresh`, `repair_after`, `validation`, `clock_set_after`, `max_ttl`, `mends` and `inventories`. Plans gain `zone.faults`, and sites `frozen` and `changes`. Profiles gain `passes_on_silence`. `lab` tries most of these on real programs.
- `journal --export` writes a signed audit record, which `--verify` checks offline and can rehearse again.
- `cancel`, `delete` and `cluster revoke`. A run that panics or outgrows its memory stops alone, and finished work survives a lost coordinator.
- Reports and the console show the capacity that each site needs.
- A Go API: `rollcall.Rehearse`.

### Fixed

- Verdicts that real Knot, Unbound, BIND and systemd-resolved contradicted, and the load of failing resolvers.
- A refused write could still be saved by an earlier copy, and a replica with an old disk could answer some reads.
- `up` reported ready before its coordinators knew every worker.
- A full disk stopped a replica. An interrupted output left half a file. Some malformed YAML and backups crashed the reader.

### Upgrading from 0.1.0

1. Take a backup. After this release's first write, 0.1.0 cannot open the journal.
2. Restart [the replicas, then coordinators and workers, then clients](../docs/guides/cluster.md#upgrading). `cluster revoke` needs every node upgraded, and cannot revoke a key that 0.1.0's `cluster move` replaced.
3. Run `rollcall amend RUN --new-model` on each run that you go on with. Old reports stay readable, and old exports verify as unsigned.

| Break | What to do |
|---|---|
| A seed gives other records: rules were corrected, restarts at random are drawn differently, and [overload follows a new rule](../docs/concepts/overload.md). | Rehearse both sides of a comparison with this release, and renew noted digests. |
| Load figures are expected values. `fell_back_to_tcp` and `used_tcp` count resolvers that ran, with TCP, while a set larger than their buffer was signed. | Take TCP queries from a site's load. |
| Some `go`s no longer are, and an error of `check` leaves its phase `undecided`. `check` finds more, and warns of fragments above 1,400 bytes. | Read the reason. Set `peak`, `for` or `except` if the harm is acceptable. |
| `limit.at`, `users_failing` and `users_unknown`, and a sweep's `users_at_limit` and `users_allowed`, describe the deciding time. `curve` holds worst minutes. | Read `decision` instead of comparing them. |
| `step` exits 3 when it is saved but the phase is not a `go`. | Use `--json`: a saved write prints the report, even if its run is then stopped. |
| A saved step repeated with another date, or a real rollover's with another note or reason, is refused. | Repeat it exactly. |
| A real rollover's irreversible step needs a `go` in the whole forecast, and amendments together may drop at most a tenth of the resolvers or users. | Otherwise give `--reason`. |
| A date performed must lie between the steps around it. | Move those first, with `amend`. |
| HTTP: a refusal withdraws its `request_id`, and a real rollover's irreversible step needs `seal`. | Ask again with a new id, and send the `seal` that you read. |
| No output replaces a file or goes into the data folder, and `lab --keep` needs an empty folder. | Add `--force`, also for a name from `mktemp`, and write elsewhere. |
| An export holds the whole inventory. | Share `journal RUN --json` for the entries alone. Verify exports with this release. |
| `3M`, `1y6m`, a bare limit above 0.01, and a bare `1` as `loss` or a schedule's `share` are refused. | Write minutes as `3m`, months as days, and add `%`. |
| Inventories with totals, comments, captions, rows above the headings, rows inside a quoted cell, or control characters are refused. | Remove or rename the line that the error names. |
| Groups times phases is limited to 2 million. | Merge groups. |
| `unbound-1.18` is now built in. | Rename a custom profile of that name. |
| `import state` writes more columns. | Pick them by heading. |
| A state file unchanged for 15 days imports as opaque. | Give `--observed DATE` for old copies. |
| A `root.key` or `.keys` file without the program's own marks no longer counts as its state. | Import the host's folder, or `--set` its `software` and `updates`. |
| A host's key that the plan lacks becomes the anchor `other`, which verifies nothing. | Name it with `--key TAG=NAME`. |
| `$GENERATE` in a file of keys is refused. | Remove those lines. |
| A lab seed gives other scenarios. | Pass the plan and population that the old release saved with `--keep`. |
| `lab storm` suggests only the TCP capacity that the storm's UDP leaves. | Read `tcp.per_second` for the figure measured alone. |
| The metric `rollcall_coordinator_rounds_inherited_total` is gone. | Remove it from dashboards. |
| `go run ./bench` needs the names of rows, and has no `-sweep`. | Run it bare for the list, and use `-seeds`. |

## 0.1.0

This is commit 33345c2.

- Rehearsals of plans against generated populations and inventories, embedded or on a cluster.
- `check`, `import`, `explain`, `owners`, `diff`, `backout`, `sweep`, the console and the HTML record.
- `lab`, which compares the model with real resolvers and a real server.

Versions: model 1; format 1 for journals, backups, exports, inventory chunks, cut-offs and verdict blocks.
Stored data of these versions opens in every later release. A run sealed under another model keeps its reports,
and `rollcall amend RUN --new-model` seals new ones beside them.

## Fixed since 2ef3e40e

- A client validated although [one of its caches](../docs/concepts/caches.md#what-a-cache-might-return) could fail it, and the order of `upstream` decided that.
- A cause that the limits except hid any other cause of the same failure, such as a stale anchor during an outage.
- `owners` charged a client's first cache, and now charges the one that fails longest. The worst step could be a `go` beside a `no-go`.
- Imported hosts validated although their cache refuses them, or their program would refuse their configuration.
- The order of updates changed verdicts, also to a false `go`. An update could erase an observation, an outage or a firewall, and each day's signals made the next slower.
- Coordinators that could not hear each other took a run from each other for ever, and some commands waited for ever in a split cluster. Runs that began together could outgrow a budget, cloned workers counted as one, and lost records were rebuilt once for each phase.
- During an upgrade, an HTTP client could get an irreversible step past the older replicas' gate.
- Where a plan started could change a verdict, also to a false `go`.
- One resolver's gain of users hid another's loss from the gate. Losses now count by id, where a `go` rests on them.
- A large resolver's signal counted as one source among many, and another log of the same day lifted a lag. One sender's odd key tag stopped the whole log.
- A correction compared every earlier population of its run again.
- Resolvers validated although [the root's reply could not reach them](../docs/reference/rules.md#the-way-to-the-root): it was truncated by the site, overflowed by a cookie, or a denial larger than the key set. BIND and Knot escaped to TCP after any timeout, and the first retries were too slow. `needs_every_algorithm` did not cover the zone's data.
