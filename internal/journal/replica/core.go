package replica

import (
	"cmp"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// CoreConfig holds everything through which a Core touches the world.
type CoreConfig struct {
	Identity Identity
	Disk     disk.Disk
	Machine  StateMachine
	// Needs lets the replica check and mend its blobs. It is optional.
	Needs Needs
	// Format is that of the commands that this replica proposes, and the newest that it can apply.
	Format int
	// KnownRoster is the version of a roster that is known, from outside the disk, to have been committed.
	KnownRoster uint64
	// Listed names the replicas in that roster.
	Listed []string
	// Founded is set unless it is known, from outside the disk, that the journal has yet to begin.
	Founded bool
	// RememberedBy names the other members who have said so far that it has begun. It is optional.
	RememberedBy func() []string
	// Listen is ListenTicks, or 0 if KnownRoster is sure to be the latest.
	Listen int
	// Random draws the boot ID and the election timeouts. It must differ on every start.
	Random *rand.Rand
	// Send takes a message for another replica. It must not block or call the Core.
	Send func(Message)
	// Seated is told of each roster that takes effect, before any message to its members. It is optional.
	Seated func(Roster)
	// SendingPage reports whether a Page that Send took for this replica has neither arrived nor been given up.
	// It is optional.
	SendingPage func(to string) bool
	Log         *slog.Logger // optional
	// RoundTrip returns the least time that a recent message to a replica and its receipt took. It is optional.
	RoundTrip func(to string) time.Duration
	// Aside runs slow work, such as a write, and then what that returns as it would a method of the Core.
	// Without it, both run at once.
	Aside func(work func() (then func()))
	// Now dates the arrival of blobs, on which nothing in the Core depends. It is optional.
	Now func() time.Time

	// CheckpointEvery is the number of entries between checkpoints (256).
	CheckpointEvery int
	// PageBytes is the size of the pieces in which entries and checkpoints travel (1 MiB).
	PageBytes int
	// MostLogBytes is the memory that the log may take while a transfer or a backup is under way (64 MiB or more).
	MostLogBytes int
}

// Core is one replica's logic. It is not safe for concurrent use.
// Call Flush after any number of calls to the other methods.
type Core struct {
	cfg    CoreConfig
	group  string
	id     uint64 // Raft's name for this replica
	store  *store
	raft   *raft.RawNode
	saving saving
	space

	boot      uint64
	caughtUp  bool
	marked    uint64           // the index of this boot's last marker that was applied
	pledged   point            // the latest entry that this boot has pledged
	peers     []*peer          // the other voters and learners
	met       map[uint64]*peer // those, and any other replica that has been heard of
	changing  changing
	declining uint64 // the term in which this leader has declined a change, until that is applied

	knownRoster uint64 // the latest version that anybody has said is committed
	listened    int    // the ticks since the first message arrived, which counts as one

	ticks      int
	led        int // the last tick at which it knew of a leader
	lastLeader uint64
	timer      electionTimer
	ballot     []byte // its last request for a vote or a pre-vote
	ousting    ousting
	headway    headway
	requests   requests
	download   *download
	mending    mending

	applied, appliedTerm uint64
	reached              atomic.Uint64 // is raised to an entry before anything shows it
	failure              error         // why the replica has stopped for good
}

// NewCore starts a replica from whatever its disk holds.
func NewCore(cfg CoreConfig) (*Core, error) {
	var err error
	cfg.Identity, err = cfg.Identity.normal()
	if err != nil {
		return nil, err
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.CheckpointEvery = cmp.Or(cfg.CheckpointEvery, 256)
	cfg.PageBytes = cmp.Or(cfg.PageBytes, 1<<20)
	if cfg.RememberedBy == nil {
		cfg.RememberedBy = func() []string { return nil }
	}
	if cfg.Now == nil {
		cfg.Now = func() time.Time { return time.Time{} }
	}

	c := &Core{
		cfg: cfg, group: cfg.Identity.group(), id: cfg.Identity.raftID(cfg.Identity.Name),
		boot: cfg.Random.Uint64() | 1, met: map[uint64]*peer{}, knownRoster: cfg.KnownRoster,
	}
	c.store, err = loadStore(cfg.Disk, cfg.Identity, cfg.Machine, cfg.Now)
	if err != nil {
		return nil, err
	}
	c.applied, c.appliedTerm = c.store.checkpoint.Index, c.store.checkpoint.Term
	c.reached.Store(c.applied)
	c.caughtUp = c.alone()
	c.seatPeers()
	c.lookForRoom(1)
	c.doubtBlobs()
	c.restartRaft()
	c.timer.hurry(cfg.Random)
	c.greetAll()
	return c, c.Flush()
}

func (c *Core) alone() bool { return len(c.cfg.Identity.Members) == 1 }

func (c *Core) aside(work func() (then func())) {
	if c.cfg.Aside == nil {
		work()()
		return
	}
	c.cfg.Aside(work)
}

// inflightPages is how much a leader sends to a peer before it waits.
const inflightPages = 4

// restartRaft forgets everything that Raft has not yet asked to have saved, as a crash would. It leaves a follower.
func (c *Core) restartRaft() {
	s := &c.saving
	s.restarting, s.unapplied = s.pending(), nil
	c.underWay = 0
	if !s.restarting {
		c.store.noteAnew(c.applied)
	}
	var err error
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                 c.id,
		Storage:            c.store,
		Applied:            c.applied,
		HeartbeatTick:      1,
		ElectionTick:       quorumCheckTicks,
		PreVote:            true,
		CheckQuorum:        true,
		StepDownOnRemoval:  true,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      uint64(c.cfg.PageBytes),
		MaxInflightMsgs:    256,
		MaxInflightBytes:   inflightPages * uint64(c.cfg.PageBytes),
		Logger:             &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	c.stopOn(err)
	for _, p := range c.met {
		p.withheld, p.snapshotDue = withheld{}, 0
	}
	if s.standAgain && !s.restarting {
		s.standAgain = false
		c.campaign()
	}
}

// stopOn ends the replica's work if err is not nil. Flush reports the first such error.
func (c *Core) stopOn(err error) {
	if c.failure == nil {
		c.failure = err
	}
}

// Status describes the replica.
func (c *Core) Status() Status {
	state := c.raft.BasicStatus()
	s := Status{Name: c.cfg.Identity.Name, Term: state.GetTerm(), Applied: c.applied, CaughtUp: c.caughtUp}
	s.Voter, s.Stalled = c.votesIn(c.store.roster), c.headway.stalled
	switch state.Lead {
	case raft.None:
		s.MajorityLost = c.majorityLost() && c.ticks-c.led > 2*greetingTicks // By then its news of all is fresh.
		s.AllLost = s.MajorityLost && c.allLost()
	case c.id:
		s.Leader = s.Name
	default:
		s.Leader, s.OlderLeader = c.peer(state.Lead).name, c.hasOlderLeader()
	}
	if c.isFull() {
		s.DiskError = disk.ErrFull.Error()
	} else if c.writingTicks() == stuckTicks {
		s.DiskError = silentDisk(time.Duration(c.ticks-c.saving.began) * TickInterval)
	}
	return s
}

// Tick tells the replica that TickInterval has passed.
func (c *Core) Tick() {
	c.ticks++
	if c.listened > 0 {
		c.listened++
	}
	if leader := c.raft.BasicStatus().Lead; leader != raft.None {
		c.led, c.lastLeader = c.ticks, leader
	}
	if c.ticks%greetingTicks == 0 {
		c.greetAll()
		c.wantCheckpoint() // One may have been put off, and Raft have nothing more to say.
	}
	c.lookForRoom(1)
	c.watchHeadway()
	c.tickElection()
	c.oustOlderLeader()
	c.promoteLearner()
	c.tickTransfers()
	if !c.saving.installing() { // The state and the blobs may be ahead of the applied index.
		c.tickMending()
		c.answerStockQueries()
	}
	c.expireRequests()
	c.refuseUnfit()
}
