package up

import (
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

const (
	// A node gets usefulMemory if there is that much for each, and with less than leastMemory it is not started.
	usefulMemory, leastMemory = 96 << 20, 48 << 20
	// A replica has no use for more than mostForReplica.
	mostForReplica = 1 << 30
	// leastPortion is the least for a worker that can borrow, and leastResting for one of a crowd between its turns.
	leastPortion, leastResting = 16 << 20, 6 << 20
)

// size counts a cluster's nodes.
type size struct{ replicas, coordinators, workers int }

// budgets holds that of one node of each kind.
type budgets struct {
	replica, coordinator, worker int64
	// turns is zero unless the workers are a crowd. Then so many compute at once, and the others keep to resting.
	turns   int
	resting int64
}

// share divides a budget among the nodes. The replicas get a quarter, since each must have room to replay a resolver.
// Each worker gets a little to exist on. The rest is halved between the coordinators and the workers' computing.
//
// One node of each kind cannot be made fewer, so those may take more than the budget if the machine can spare it.
func (s size) share(budget, spare int64, cores int) (b budgets, err error) {
	replicas, coordinators := int64(s.replicas), int64(s.coordinators)
	workers, own := int64(s.workers), int64(leastPortion)
	crowded := s.workers > crowd*cores
	if crowded {
		own = leastResting
	}
	computing := min(workers, 1) // The workers together need as much as one node.
	nodes := replicas + coordinators + computing
	least := min((budget-workers*own)/nodes, usefulMemory)
	if each := min(budget, usefulMemory); least < usefulMemory && max(replicas, coordinators, workers) == 1 &&
		each*nodes <= spare {
		each = max(each, budget/nodes)
		return budgets{replica: each, coordinator: each, worker: each}, nil
	}
	if least < leastMemory {
		return b, s.tooLarge(nodes*leastMemory+workers*own, budget)
	}

	others := least * (coordinators + computing)
	b.replica = min(max(budget/4/replicas, least), mostForReplica, (budget-workers*own-others)/replicas)
	rest := budget - replicas*b.replica
	if crowded {
		own = max(own, min(rest/6, rest-others)/workers>>20<<20)
	}
	rest -= workers * own
	computing *= min(max(rest/2, least), rest-least*coordinators)
	b.coordinator = (rest - computing) / coordinators
	if crowded {
		workers = min(max(computing/usefulMemory, 1), int64(turnsPerCore*cores))
		b.turns, b.resting = int(workers), own
	}
	b.worker = own + computing/max(workers, 1)
	return b, nil
}

func (s size) tooLarge(needed, budget int64) error {
	return fault.Refusedf("%s, %s and %s need a memory budget of %d MiB, and there are %d MiB",
		display.Plural(s.replicas, "replica"), display.Plural(s.coordinators, "coordinator"),
		display.Plural(s.workers, "worker"), needed>>20, budget>>20).
		WithFix("ask for fewer with --workers, --coordinators or, in a new folder, --replicas; or raise GOMEMLIMIT")
}
