package up

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
)

// sum returns the most that the nodes may hold at once.
func (s size) sum(b budgets) int64 {
	return b.replica*int64(s.replicas) + b.coordinator*int64(s.coordinators) + b.ofWorkers(s.workers) + b.together
}

func TestTheNodesTogetherKeepToTheBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		s := size{1 + random.IntN(9), 1 + random.IntN(1<<random.IntN(7)), random.IntN(1 << random.IntN(11))}
		budget, cores := (32+random.Int64N(64<<random.IntN(12)))<<20, 1<<random.IntN(7)
		b, err := s.share(budget, cores)
		ample := budget >= int64(s.replicas+s.coordinators+1)*leastMemory+int64(s.workers)*leastPortion
		if err != nil {
			if ample || fault.KindOf(err) != fault.Refused {
				t.Fatalf("%+v with %d MiB: %v", s, budget>>20, err)
			}
			continue
		}
		alone := b.worker // with all that it can borrow
		if b.turns == 0 {
			alone *= int64(max(s.workers, 1))
		}
		sum, least := s.sum(b), min(b.replica, b.coordinator)
		least, alone = least+b.together, alone+b.together
		if sum > budget || sum < budget/100*99 || least < leastMemory || s.workers > 0 && alone < leastMemory {
			t.Fatalf("%+v with %d MiB and %d cores get %d MiB: %+v", s, budget>>20, cores, sum>>20, b)
		}
	}
}

func TestUsualSizesGetTheirWholeBudget(t *testing.T) {
	for _, c := range []struct {
		mebibytes int64
		size
	}{
		{1536, size{5, 2, 4}}, {1536, size{5, 2, 9}}, {4096, size{5, 2, 8}}, {300, size{1, 1, 1}},
		{96 << 10, size{3, 1, 0}}, {96 << 10, size{5, 10, 1000}},
	} {
		budget := c.mebibytes << 20
		if sum := c.sum(must.Have(c.share(budget, 32))); sum > budget || sum < budget/100*99 {
			t.Errorf("%+v: they get %d MiB", c, sum>>20)
		}
	}
}

func TestAReplicaOnACommonMachineHasRoomToExplainAnOverloadedRun(t *testing.T) {
	const budget, needed = 12 << 30, 512 << 20
	if got := must.Have(size{DefaultReplicas, DefaultCoordinators, 4}.share(budget, 8)).replica; got < needed {
		t.Errorf("a replica gets %d MiB", got>>20)
	}
}

func TestManyNodesKeepToASmallBudget(t *testing.T) {
	const budget, machine = 1536 << 20, 1 << 40
	s := size{DefaultReplicas, DefaultCoordinators, 32}
	for _, cores := range []int{2, 32} {
		if sum := s.sum(must.Have(s.share(budget, cores))); sum > budget {
			t.Errorf("on %d cores, the nodes get %d MiB of %d", cores, sum>>20, budget>>20)
		}
	}
	if _, err := s.share(budget/2, 32); err == nil || !strings.Contains(err.Error(), "of 896 MiB") {
		t.Errorf("with half the budget: %v", err)
	}
}

func TestAnAddedNodeLeavesTheReplicasTheirShares(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 5_000 {
		s := size{1 + random.IntN(5), 1 + random.IntN(3), random.IntN(1 << random.IntN(7))}
		budget := (64 + random.Int64N(256<<random.IntN(10))) << 20
		b, err := s.share(budget, 4)
		kept := slices.Repeat([]int64{b.replica}, s.replicas)
		for added := 0; err == nil && added < 4; added++ {
			replicas := random.IntN(2)
			s.replicas, s.coordinators = s.replicas+replicas, s.coordinators+1-replicas
			b, err = s.share(budget, 4, kept...)
			kept = append(kept, slices.Repeat([]int64{b.replica}, replicas)...)
			sum := size{0, s.coordinators, s.workers}.sum(b)
			for _, share := range kept {
				sum += share
			}
			if sum > budget || err != nil && budget >= 4<<30 {
				t.Fatalf("%+v with %d MiB get %d MiB: %v", s, budget>>20, sum>>20, err)
			}
		}
	}
}
