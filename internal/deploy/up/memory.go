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
	// together, unless zero, is that of one process which runs all the nodes.
	together int64
}

// ofWorkers returns the most that so many may hold at once.
func (b budgets) ofWorkers(workers int) int64 {
	if b.turns > 0 {
		return b.worker*int64(b.turns) + b.resting*int64(workers-b.turns)
	}
	return b.worker * int64(workers)
}

// share divides a budget among the nodes. The replicas get a quarter, since each must have room to replay a resolver.
// Each worker gets a little to exist on. The rest is halved between the coordinators and the workers' computing.
// Replicas that already run have kept their shares.
//
// One node of each kind cannot be made fewer. Where their shares would be too small, they run in one process.
func (s size) share(budget int64, cores int, kept ...int64) (b budgets, err error) {
	whole := budget
	for _, share := range kept {
		budget -= share
	}
	replicas, coordinators := int64(s.replicas-len(kept)), int64(s.coordinators)
	workers, own := int64(s.workers), int64(leastPortion)
	crowded := s.workers > crowd*cores
	if crowded {
		own = leastResting
	}
	computing := min(workers, 1) // The workers together need as much as one node.
	nodes := replicas + coordinators + computing
	least := min((budget-workers*own)/nodes, usefulMemory)
	if least < usefulMemory && max(s.replicas, s.coordinators, s.workers) == 1 {
		if budget < leastMemory {
			return b, s.tooLarge(leastMemory, budget)
		}
		return budgets{together: budget}, nil
	}
	if least < leastMemory {
		return b, s.tooLarge(nodes*leastMemory+workers*own+whole-budget, whole)
	}

	others := least * (coordinators + computing)
	b.replica = min(max(whole/4/int64(s.replicas), least), mostForReplica, (budget-workers*own-others)/max(replicas, 1))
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
