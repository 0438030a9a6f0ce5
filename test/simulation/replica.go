package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

var errPowerCut = errors.New("the power failed during a write")

// replicaNode runs a replica.Core, as replica.Node does.
type replicaNode struct {
	*process
	cluster  *cluster
	founders []string
	place    int
	replaced *replicaNode // an earlier process of the same name, which runs on
	bootID   uint64
	booted   time.Duration

	disk   *disk.Memory
	images []*disk.Memory // earlier states of the disk, the empty one first
	bad    bool           // the disk has gone back, and the replica has not caught up since
	// emptied is set if it has lost its journal, and stayed cramped.
	emptied bool
	// hairTrigger makes the power fail just after it has sent something while a write is unsaved.
	hairTrigger bool
	doomed      bool // the power will fail during the next write

	folder       folder
	rememberedBy []string // as its callers have said since it started
	// pasts holds an image of the machine for each roster that it has had.
	pasts map[uint64]*disk.Memory

	// Until then its disk is full, it can send no large message, or it gets none.
	fullUntil, narrowUntil, starvedUntil time.Duration
	// Until crampedUntil, its disk takes only a vote or a small entry, as a real one does from its reserve.
	crampedUntil time.Duration
	// Until slowUntil, each write takes up to slowWrite.
	slowUntil, slowWrite time.Duration
	unsaved              bool // a write has begun, and has not reached the disk

	core     *replica.Core
	machine  *machine
	status   replica.Status
	flushing bool
	watchers []func() bool // each returns true once it has been answered
}

// A folder is what a replica keeps beside its certificate, which outlasts its disk.
type folder struct {
	founded bool
	roster  replica.Roster
}

func newReplicaNode(c *cluster, founders []string, place int) *replicaNode {
	r := &replicaNode{cluster: c, founders: founders, place: place, disk: disk.NewMemory()}
	r.images, r.pasts = append(r.images, disk.NewMemory()), map[uint64]*disk.Memory{0: disk.NewMemory()}
	if len(c.rosters) > 0 {
		r.folder.roster = c.roster()
	}
	r.process = c.newProcess(replicaName(place), r.open)
	return r
}

func (r *replicaNode) open() {
	r.machine = r.cluster.audit.newMachine(r.name)
	r.watchers, r.rememberedBy = nil, nil
	r.flushing, r.booted = false, r.now
	r.doomed = false
	if r.unsaved {
		r.counts["unsynced write lost"]++
	}
	r.unsaved = false
	listen := 0
	if r.cluster.slips {
		listen = replica.ListenTicks
	}
	var err error
	r.core, err = replica.NewCore(replica.CoreConfig{
		Identity:  replica.Identity{Cluster: "simulated", Name: r.name, Members: r.founders},
		Disk:      watchedDisk{r.disk, r},
		Machine:   r.machine,
		Random:    rand.New(rand.NewPCG(r.random.Uint64(), 0)),
		Listen:    listen,
		Founded:   r.folder.founded,
		Send:      r.send,
		Seated:    r.cluster.seated,
		Aside:     r.aside,
		RoundTrip: func(string) time.Duration { return r.roundTrip },

		RememberedBy: func() []string { return r.rememberedBy },

		KnownRoster: r.folder.roster.Version, Listed: r.folder.roster.Names(replica.Voter, replica.Learner),
		// Small values, so that checkpoints are often taken and travel in several pages.
		CheckpointEvery: pick(r.world, []int{2, 8, 32, 256}),
		PageBytes:       pick(r.world, []int{1 << 10, 8 << 10, 1 << 20}),
	})
	if err != nil {
		r.fail(err)
		return
	}
	r.every(replica.TickInterval, func() { r.use(r.core.Tick) })
}

// aside lets time pass before a write reaches the disk, and again before the core hears of it.
// A crash may come in either gap.
func (r *replicaNode) aside(work func() (then func())) {
	longest := time.Millisecond
	if r.now < r.slowUntil {
		longest = r.slowWrite
	}
	r.unsaved = true
	r.after(r.upTo(longest), func() {
		r.unsaved = false
		then := work()
		r.after(r.upTo(longest/4), func() { r.use(then) })
	})
}

// fail crashes the replica for a cause that the schedule brought about. Any other is a violation.
func (r *replicaNode) fail(err error) {
	if !errors.Is(err, errPowerCut) && !errors.Is(err, disk.ErrFull) {
		r.violate("%s stopped: %v", r.name, err)
	}
	r.note("stop", "%s: %v", r.name, err)
	r.cluster.outage(r.process, true, r.span(time.Second))
}

func (r *replicaNode) send(m replica.Message) {
	r.bootID = m.FromBoot
	if r.hairTrigger && r.unsaved && m.Raft != nil && r.chance(20) {
		r.hairTrigger = false
		r.after(0, func() { r.fail(errPowerCut) })
	}
	to := r.cluster.named(m.To)
	if to.replaced != nil && to.replaced.up && to.replaced.bootID == m.ToBoot { // It was heeded last.
		to = to.replaced
	}
	if !r.carries(m, to) {
		return
	}
	r.post(to.process, r.roundTrip/2, func() {
		to.use(func() {
			if err := to.core.Receive(m); err != nil {
				r.violate("%s refused a message: %v", to.name, err)
			}
		})
	})
}

// use calls the core, and flushes it either at once or after other calls have had the time to join in.
func (r *replicaNode) use(call func()) {
	call()
	if r.chance(70) {
		r.flush()
	} else if !r.flushing {
		r.flushing = true
		r.after(r.upTo(2*time.Millisecond), func() {
			r.flushing = false
			r.flush()
		})
	}
}

func (r *replicaNode) flush() {
	if err := r.core.Flush(); err != nil {
		r.fail(err)
		return
	}
	status := r.core.Status()
	if status.CaughtUp && !r.status.CaughtUp {
		r.note("caught up", "%s at entry %d", r.name, status.Applied)
	}
	if status.Leader == r.name && (r.status.Leader != r.name || r.status.Term != status.Term) {
		r.note("leader", "%s in term %d", r.name, status.Term)
	}
	r.status, r.bad = status, r.bad && !status.CaughtUp
	r.folder.founded = r.folder.founded || status.CaughtUp
	if roster := r.core.Roster(); roster.Version > r.folder.roster.Version {
		r.folder.roster, r.pasts[roster.Version] = roster, r.disk.Clone()
	}
	r.watchers = slices.DeleteFunc(r.watchers, func(answered func() bool) bool { return answered() })
}

// watchedDisk tells the audit what is written, and cuts the power just before or after a write.
type watchedDisk struct {
	*disk.Memory
	owner *replicaNode
}

// Write implements disk.Disk.
func (d watchedDisk) Write(batch []disk.Record) error {
	r := d.owner
	if r.doomed && r.chance(50) {
		return errPowerCut
	}
	large := len(batch) > 2 || len(batch) == 2 && len(batch[1].Value) > smallMessage
	if r.now < r.crampedUntil && large && r.now > r.booted { // A new file fits.
		return disk.ErrFull
	}
	if r.chance(3) {
		r.images = append(r.images, d.Clone())
	}
	if err := d.Memory.Write(batch); err != nil {
		r.counts["write refused"]++
		return err
	}
	r.cluster.audit.written(r.place, batch)
	if r.doomed {
		return errPowerCut
	}
	return nil
}
