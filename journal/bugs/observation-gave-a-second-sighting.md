# An observed pending key always counted as seen twice

**Found by:** the developer, who tried Unbounds that are observed with a key pending after its hold-down.

**How it showed.** An Unbound saw the new key once, and was then off until after the switch. It failed for good, in the model and as a real Unbound 1.17.
With a true observation of that pending key, the model's validated. So did one that had been failing ever since a switch that came before its second probe.

**Cause.** After the switch, Unbound trusts a pending key only if it has seen it twice. An observation has no count, and was taken to show two sightings.

**Fix.** It has had two only if a second probe could verify a set before the observation, by its restarts, its outages and the plan's signers. Otherwise its next verified probe is the second.
If the key is pending although a probe was due after the hold-down, something is untold. It is then `unknown` under that key, until a probe verifies with another.

**Tests.** `TestAnObservationGivesNoSecondSighting`, with its healthy twins, and `TestASwitchBeforeTheStartCostsNoSecondSighting`.

**What was guessed wrong.** That a key which is still pending between its hold-down's end and the next probe is in a [race](probe-between-switch-and-hold-down.md). That probe trusts it before it verifies the reply.
Three real Unbounds that were given such a state an hour before or after the switch validated, although the lab restarts them for that.

**Limits.** One whose probes have stopped for a reason that its row does not give is taken to probe again. `import state` doubts such a host after 15 days, and does not read the count.
The lab writes a count of two into every state that it gives, so it cannot show this bug with an observation.

**Cost.** Within model 4.

## The count was guessed where it is open

**Found by:** a tester of the fix.

**How it showed.** A healthy Unbound failed for good if it was observed on the day of its first sighting, in a plan that starts after the switch. That was a regression, and a false `no-go`.
So did one that a hasty switch reached late, through its cache or a slow site. One whose cache was off, or whose root was out, from its first sighting until the switch still validated.

**Cause.** The count was always one or two, by the signer's dates, the host's own outages and the mean gap between probes.

**Fix.** It is one only if no probe can have verified a set that any site served, allowing for the jitter and a cache's TTL. It is two only if the second probe was sure to, at each site that it may ask.
Otherwise the key is unsure until a probe verifies with another, which a healthy host's next one does. A switch before the start is taken to have waited for the hold-down.

**Tests.** `TestASecondSightingGoesByWhatTheHostWasServed` and `TestASwitchBeforeTheStartCostsNoSecondSighting`.

**What was guessed wrong.** That the resolver's own forecast has the count. Until the observation it learns only the keys that it is seen to trust.

**Limits.** What a cache had at the time is not kept, so a client of one is `unknown` if no probe verifies after the observation, even if the cache was sound.
So is a host whose second probe met a fault, although a later one may have verified. Lost packets, overload, the reply's size and the host's clock are not weighed, nor is a cache's outage in a plan that starts after the switch.

**Cost.** Within model 4.
