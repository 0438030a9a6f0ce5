# What becomes of a timer that the model lacks

## Problem

Real programs fetch the key set by three timers that the model does not have: a cache that does not validate waits until a client asks, a BIND sends the probe that it had stored before a restart, and a Knot probes for static anchors. Each let a resolver validate that failed in the lab.

Model 6 left those verdicts, and guarded only the `go`, by replaying the 256 largest resolvers with imitations of the timers. The imitation of a plain cache took 270 lines. It missed 400 small caches in step, and restarts that come at random, hourly or with a promise. That of BIND passed over restarts beyond 1,024.

## Options

| Option | Result |
|---|---|
| Add the clients' users of all such caches to the decision's doubt | Closes the false `go`, but each client still `validates`, and the decision needs a pass of its own over the population. Not built. |
| Let a plain cache offer every set of the last TTL | Uses the rule for caches, but changes events, and so the automaton and coasting. It does nothing for the probes. Not built. |
| Enter the doubt in each resolver's account | The verdict is `unknown`, and the decision follows from the records. No event changes, so both schedulers agree by construction. **Chosen.** |

## The rule

`resolver/untimed.go` lists the root's hazards once. Before a resolver is played, its account walks up its caches, and notes the hazards that meet an untimed program. A root without hazards costs one comparison.

A switch that is backed out within a TTL is a hazard. But a phase's report may not depend on the next step, so the rule cannot ask whether the switch will be backed out. It asks whether the *phase* ends within a TTL.

## Wrong guesses

- **Everybody untimed is in doubt through such a switch.** Then a checkpoint on the day after a healthy switch would make every restarted BIND `unknown`. So the account looks at the keys that the resolver trusted as the phase before ended.
- **Only a plain cache can be hurt by a hasty ZSK roll.** In knife-edge scenario 3467, a static Knot's probe prolonged the old set. A first fix for that doubted a BIND which had restarted after the roll, and which really validated. The hazard is now the time in which the old set is served.
- **BIND's doubt can end one probe after its restart.** The stored probe moves the hour of all later ones.

## Price

A restarted BIND or a static Knot is `unknown` for a TTL after any fault, although most recover within minutes. Ten rows of two tests that were a `go` by an exact argument about hours are now `undecided`. Two scenarios about other departures switch these settings off, so that they still check what they did. In a third, an Unbound with one sound and one plain cache is now `unknown`, since the rule does not ask which cache it would end up with.

## The replays of further probes

They stayed at first, since an account did not know a cache's anchors. They are now gone, with their bound of 1,024 restarts.

| Option for a cache that lacks a brief signer | Result |
|---|---|
| Doubt all its clients | A checkpoint a day after a healthy switch would doubt all behind any restarted BIND. Not built. |
| Put its anchors into what it tells its clients | That adds events. Not built. |
| Play the cache once for its own account, and ask that | Only a plan with such a signer pays. **Chosen.** |

Deleting them lost one right `undecided` in 1,000 random inputs: [a further probe can restart a hold-down](bugs/untimed-doubt-fell-short.md). That has a rule of its own now.

## A switch within a TTL of the shortest wait

A plain cache may delay a new key by up to a TTL, which `check` does not wait for. We first took that for a near miss, and left it to the replays of the 256 largest caches. It was a false `go`: with 300 caches in step, a TTL of two days and a switch after 32 days, three of six hours were a `go`, and at the others BIND and Knot clients failed. It takes a second restart at the switch, since a cache that keeps its hour delays the switch as much as the key.

The hazard of a hold-down without leeway closes it, and `TestNoGoRestsOnTheHourOfSmallPlainCachesInStep` fails without that. From 34 days on, each hour is a `go`.
