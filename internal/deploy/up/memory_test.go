package up

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestTheNodesTogetherKeepToTheBudget(t *testing.T) {
	const cores = 32
	for _, c := range []struct{ mebibytes, replicas, coordinators, workers int }{
		{1536, 5, 2, 4}, {1536, 5, 2, 9}, {4096, 5, 2, 8}, {300, 1, 1, 1}, {96 << 10, 3, 1, 0}, {96 << 10, 5, 10, 1000},
	} {
		budget, busy := int64(c.mebibytes)<<20, atWork(c.workers, cores)
		each := share(budget, c.replicas, c.coordinators, c.workers, cores)
		sum := each[pki.Replica]*int64(c.replicas) + each[pki.Coordinator]*int64(c.coordinators) +
			each[pki.Worker]*int64(busy) + idleWorker*int64(c.workers-busy)
		if sum > budget || sum < budget/100*99 {
			t.Errorf("%+v: they get %d MiB", c, sum>>20)
		}
	}
}

func TestAReplicaOnACommonMachineHasRoomToExplainAnOverloadedRun(t *testing.T) {
	const budget, needed = 12 << 30, 512 << 20
	if got := share(budget, DefaultReplicas, DefaultCoordinators, 4, 8)[pki.Replica]; got < needed {
		t.Errorf("a replica gets %d MiB", got>>20)
	}
}

func TestManyNodesKeepToASmallBudget(t *testing.T) {
	const budget, workers = 1536 << 20, 32
	each := share(budget, DefaultReplicas, DefaultCoordinators, workers, workers)
	sum := each[pki.Replica]*DefaultReplicas + each[pki.Coordinator]*DefaultCoordinators + each[pki.Worker]*workers
	var err error
	if sum > budget {
		err = fmt.Errorf("the nodes get %d MiB of %d", sum>>20, budget>>20)
	}
	known.Issue(t, err)
}
