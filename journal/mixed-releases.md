# Replicas of two releases

**Problem.** A replica of 33345c2 ignores a command's unknown fields, so it would apply a new command differently and fork the journal. It does stop, by name, at a command of a newer format.

| Option | During an upgrade |
|---|---|
| Keep format 1 for commands that mean the same, and mark the others | Every change to the ledger must be judged for that, and one slip forks the journal. Not built. |
| Write format 2 at once | The first write stops every older replica, and with them the majority. Not built. |
| Write only format 2, but take no write while an older replica is heard | Clients turn to the older one, as they do from any replica that cannot answer |

**Choice.** The third (6d5a33c). A checkpoint says format 1 until a newer command has been applied, so an older follower can still be sent one. An older replica that was down all along stops when it comes back, and names the format.

Workers and coordinators refuse each other by model and protocol, in both directions. A worker moves on to a coordinator of its own release, and a replica passes over a coordinator that refuses its model.

**Trial.** Three replicas, two coordinators and two workers of 33345c2 were replaced one every 2.5 s, while two of its clients rehearsed without a pause. All 267 commands succeeded, and every digest that they printed was in the journal afterwards: 127 runs of model 1 and 140 of model 2. Two commands waited 5 s, from the last replica's upgrade to the first worker's. The rest took at most 0.2 s. With one coordinator of each release, six exports of six succeeded.

**A wrong step.** An upgraded replica at first reported its wait as a fault of its own, so `/healthz` would have held up a script that upgrades one replica after another. Now `status` names the older nodes instead.

**Format 3.** The same switch-over served again. A cluster of 76e6ec1 with three replicas, two coordinators and two workers was replaced one node every 2.5 s, while two old clients and a new one rehearsed and deleted. All 299 commands succeeded, and the 151 runs that were kept had the digests that had been printed. Each client waited 5 s once. A new client cannot send an inventory to an old replica, so clients are upgraded last.
