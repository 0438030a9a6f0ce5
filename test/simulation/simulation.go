// Package simulation runs a whole cluster in one goroutine, on a simulated clock and network,
// under a schedule of faults that follows from a seed. The same seed replays exactly.
//
// The decisions are the product's own: replica.Core, journal.Ledger, lead.Machine and dispatch.Pool.
// The sockets and goroutines around them are replaced, and so is the model of the resolvers.
// Meanwhile replicas join and leave, and operators race their writes, delete runs, reuse names and lose their keys.
// Checkers that share no logic with the product watch every command, and once the faults end every run must finish.
//
// Only tests use this package.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica"
)

const (
	// stormTime is how long new faults keep coming.
	stormTime = 20 * time.Second
	// settleTime is how long the cluster has, after the last fault has ended, to finish every run.
	settleTime = 30 * time.Second
	// settleTrips are added between distant replicas, since an operator takes the steps of all runs one by one.
	settleTrips = 200
)

// Changing is set in the seeds of the schedules in which replicas join and leave.
const Changing = 1 << 32

// Slips is set in those in which running replicas are replaced, and earlier ones return from images in the end.
const Slips = 1 << 33

// Siege is set in those in which faults on a minority outlast the storm, and the others must save writes meanwhile.
const Siege = 1 << 34

// Distant is set in those in which the replicas are 80, 200 or 600 ms apart.
const Distant = 1 << 35

// Cramped is set in those in which a minority of disks have next to no room, through the storm and the siege after it.
const Cramped = 1 << 36

// Outcome describes one schedule.
type Outcome struct {
	// Violation is the first broken promise, or nil.
	Violation error
	// Fingerprint covers the time of every event and all that the trace would show.
	Fingerprint uint64
	// Counts says how often each kind of fault and of progress occurred.
	Counts map[string]int
	// Settled is the simulated time from the end of the last fault until every run had finished.
	Settled time.Duration
}

// Run plays the schedule of a seed. Unless trace is nil, it is told what happens.
func Run(seed uint64, trace io.Writer) (outcome Outcome) {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, digest: xxh3.New(), counts: map[string]int{}}
	defer func() {
		if cause := recover(); cause != nil {
			w.violate("panic: %v\n%s", cause, debug.Stack())
		}
		outcome.Violation = w.violation
		outcome.Fingerprint = w.digest.Sum64()
		outcome.Counts = w.counts
	}()

	if seed&Distant != 0 {
		w.roundTrip = time.Duration(pick(w, []int{80, 200, 600})) * time.Millisecond
	}
	c := newCluster(w, seed&Slips != 0)
	if seed&Changing != 0 {
		c.changeMembers()
	}
	if c.slips {
		c.replaceCutOff()
	}
	c.scheduleFault()
	if seed&Cramped != 0 {
		c.cramp()
	}
	if seed&(Siege|Cramped) != 0 {
		c.demandHeadway()
	}
	w.runUntil(stormTime, nil)
	if seed&Siege != 0 {
		c.besiege()
	}
	w.runUntil(c.calm, nil)
	w.weather = weather{}
	c.stopReplaced()
	w.note("calm", "the faults are over")
	healed := w.now
	c.finishing = true
	patience := settleTime + settleTrips*w.roundTrip
	if !w.runUntil(healed+patience, func() bool { return c.unfinished() == "" }) {
		w.violate("no progress: %s after the last fault, %s", patience, c.unfinished())
	}
	c.audit.compareLedgers(c.members())
	c.audit.compareBlobs(c.members())
	outcome.Settled = w.now - healed
	if c.slips {
		c.reimage()
		c.replaceEveryMachine()
	}
	return outcome
}

// cluster is everybody in one schedule.
type cluster struct {
	*world
	audit        *audit
	replicas     []*replicaNode
	rosters      []replica.Roster // by version
	coordinators []*coordinator
	workers      []*worker
	operators    []*operator

	refusedChanges []string // by their warrants

	slips     bool
	calm      time.Duration // when the last fault so far will end
	finishing bool          // operators only drive the runs to their ends
	deleted   []journal.Run // runs whose names are to be used again
	heldUp    []*write      // answered, and with a copy still on its way
	serial    int           // makes names unique
}

func newCluster(w *world, slips bool) *cluster {
	c := &cluster{world: w, slips: slips}
	size := pick(w, []int{1, 3, 3, 3, 3, 3, 5, 5, 5, 5})
	c.audit = newAudit(w)
	var members []string
	for i := range size {
		members = append(members, replicaName(i))
	}
	for i := range size {
		c.replicas = append(c.replicas, newReplicaNode(c, members, i))
	}
	for i := range 1 + w.random.IntN(3) {
		c.coordinators = append(c.coordinators, newCoordinator(c, fmt.Sprint("coordinator-", i+1)))
	}
	for i := range 1 + w.random.IntN(8) {
		c.workers = append(c.workers, newWorker(c, fmt.Sprint("worker-", i+1)))
	}
	for i := range 3 {
		c.operators = append(c.operators, newOperator(c, fmt.Sprint("operator-", i+1)))
	}
	w.note("cluster", "%d replicas, %d coordinators, %d workers", size, len(c.coordinators), len(c.workers))
	for _, p := range w.processes {
		p.start()
	}
	return c
}

// unfinished says what is still to be done, if anything.
func (c *cluster) unfinished() string {
	for _, r := range c.members() {
		if c.roster().Seat(r.name).Part != replica.Voter {
			return r.name + " has no vote"
		}
		if !r.up || !r.core.Status().CaughtUp || r.machine.applied != len(c.audit.order) {
			return r.name + " has not caught up"
		}
	}
	runs := must.Have(c.audit.ledger.Runs())
	for _, run := range runs {
		if run.Saved < len(run.Phases)-1 && run.SeedOf == "" || !run.Complete() || run.AwaitsSeeds() {
			return fmt.Sprintf("%s stands at step %d in epoch %d of %s",
				run.Name, run.Saved, run.Epoch, run.Coordinator)
		}
	}
	if len(runs) == 0 {
		return "no run is registered"
	}
	return ""
}
