package up

import "halvard.example/rollcall/internal/transport/pki"

const (
	// leastMemory is the smallest budget on which a node of any kind is of use.
	leastMemory = 96 << 20
	// A replica has no use for more than mostForReplica.
	mostForReplica = 1 << 30
	// idleWorker is about what one of a crowd holds while it waits for its turn.
	idleWorker = 16 << 20
)

// share divides the budget among the nodes, and returns that of one of each role. The replicas get a quarter,
// since each must have room to replay a resolver. The rest is halved between the coordinators and those workers
// that compute at once.
func share(budget int64, replicas, coordinators, workers, cores int) map[pki.Role]int64 {
	least := min(budget, leastMemory)
	each := func(bytes int64, nodes int) int64 { return max(bytes/int64(max(nodes, 1)), least) }
	busy := atWork(workers, cores)
	replica := min(each(budget/4, replicas), mostForReplica)
	rest := budget - replica*int64(replicas) - idleWorker*int64(workers-busy)
	worker := each(min(rest/2, rest-least*int64(coordinators)), busy)
	coordinator := each(rest-worker*int64(busy), coordinators)
	return map[pki.Role]int64{pki.Replica: replica, pki.Coordinator: coordinator, pki.Worker: worker}
}

// atWork returns how many of the workers compute at once.
func atWork(workers, cores int) int {
	if workers > crowd*cores {
		return turnsPerCore * cores
	}
	return workers
}
