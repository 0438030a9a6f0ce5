# Open weaknesses and leads of model 6

None of these has a test yet. Those that have one are the [known issues](../README.md#known-issues).

**The journal**

- Replicas that an earlier release removed are called only while a survivor's cluster file lists them.
- During an upgrade, revoking a replica counts keys, and not who is up.
- A cold start waits for a replica whose removal was cut short. [Going on seems unsafe](cold-start-during-a-removal.md).
- A replica drops the calls in flight as it takes on a rotated certificate. With round trips of 600 ms between replicas, a small rehearsal did not end in 45 s.
- One of the two largest workloads peaked at 12.8 GiB of 12. A phase's records still travel whole.
- A coordinator that has just started does not wait for a worker of which it has never heard. The seventh restart of a needed worker stops a play.
- A replica that was removed while paused still ran 10 s after it resumed. A coordinator that is added while a console runs the nodes does not start. While only the workers are of an earlier release, coordinators can be added and removed.
- If a local folder of an earlier release loses `nodes/` and `authority/`, and a command then runs there, `backup --force` writes an empty backup.
- An amendment that races its run's deletion said that the journal "holds nothing with the hash".
- Once, on a crowded machine, a newcomer got no vote in 30 s after an upgrade from 2ef3e40e and a killed `cluster add`. 60 such replacements, half of them on its seed, did not repeat that.

**The gate**

- The search for help that came before the bad news is bounded, so it can miss some. Retracting a bad setting before raising that resolver's users also escapes it.
- That search runs on a replica. It plays a small run's overload for as long as a `go` is possible, and may run out of memory on a large update that a `go` may need.
- A posted finding cannot count a resolver that is registered later. Any address of a prefix ends its lack.
- A running `watch` ends the approvals even when its count of jumps falls. One capture without queries for the keys keeps a jump from being lifted.
- Two wrong namings of tags in a row can lift a lag. If only some steps of a postponement are saved, its earlier dates are not tried.
- Among racing writes, an `observe --save` that was repeated after a lost answer once had its note in two entries.
- One random history passed the gate of d9cac0c3 wrongly. It has not repeated, and is not traced.

**Verdicts**

- Over 16,000 resolvers, the bound on the load is statistical. Bad luck that must strike several resolvers at once rests on at most 16 lotteries.
- At 150 connections, 154 queries fail 117 resolvers, but only 4 if a checkpoint splits the burst. A manual BIND that signalled the new key and then became a dnsmasq validates.
- Which failures stand after a play's end is a list of exceptions, and is not proved.
- `resolver.World` sees the whole timeline, so only a random test keeps a phase from depending on more than its key.

**Facts**

- After an upgrade from d9cac0c3 and retractions, some records keep an `assumed`, an opaque row or an observation that a record of this release would lose.
- If two signal imports of d9cac0c3 share a day's sighting, only one can be retracted after the upgrade.
- An undated update that 2ef3e40e merged cannot always be retracted. A change in that format which no update explains has one date for all its settings.
- Three of 1,200 histories keep a `fails` of d9cac0c3 after an upgrade, where a fresh record validates. A harmless older signal makes a dated row without keys `unknown`.
- In about two of 10,000 random histories, [a later row makes an `unknown` phase validate](later-rows.md).

**Files and advice**

- Clipped TCP is counted in packets, and not in queries. TCP that is split across rotated files miscounted 5 of 500 sources. A capture on `any` beside seven slow mirrors gave 110 queries for 102.
- `private-domain` is compared with the names in the hints, which may be stale. A guard that covers one version of IP makes a sound host `unknown`.
- A local console that is killed leaves its sweep "computing". Deleting a trial makes those that follow from it be judged as a whole.
- Hints with the class before the TTL make a BIND or PowerDNS `unknown`, although only Unbound refuses them. TCP that partial captures put in doubt leaves a registered resolver as it was.
- `size` cannot raise a record's `tcp_connections`.
- `report` and the list of runs judge a real rollover's trial as a whole. `sensitivity` can miss two loads that cancel out.

**The tests**

- `TestManyWorkers` passed with 1,000 workers, in one run on 30 nearly idle cores. On 16 to 24 cores that other programs kept busy, no leader of the journal lasted, once after five coordinators were killed. Idle heartbeats alone would take four cores, and each new link costs six handshakes. Resting after failed dials did not help.
- The plain scheduler takes the census's `Terms` from the engine, and its judge what excepted causes hide. Only cases written by hand check those.
- `TestUpgradeUnderLoad` no longer has the old command line update a run of the new model, and writes no more to a run whose step was refused. No test measures the memory of the smallest `up`.
- The start-up rule's model has been searched to its end only for three replicas.
