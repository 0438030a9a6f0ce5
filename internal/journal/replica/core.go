package replica

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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

// peer is what a replica knows about another one.
type peer struct {
	id   uint64
	name string
	boot uint64 // 0 until it is heard from
	// outlasted holds the earlier boots whose end this replica has led through, since it last stepped down for one.
	outlasted []uint64

	format, heard int     // as of its last message, and the tick of that
	recovering    bool    // likewise
	full          bool    // likewise
	lacking       int     // likewise: how much less room it has than plenty
	writeTicks    int     // likewise
	log           lineage // likewise

	marked uint64 // the latest index at which a process of this name has caught up
	twin   uint64 // the last boot that was ignored for that one's sake

	metIn uint64 // the last term for which this replica let that one stand first, or hurried to be first

	withheld withheld
	standing standing
	admitted admitted
	polled   polled
	// snapshotDue is the tick by which the peer must ask for more of a checkpoint. It is 0 if none is on offer.
	snapshotDue int
	verifying   bool // the last page of its download waits for a check of the disk

	query   *stockQuery // not yet answered
	foreign string      // how its history differs, if it does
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
	if c.diskFull || c.cramped {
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

// Receive handles a message. The caller vouches for its From field.
// An error means that the sender is no member of this cluster, or is broken.
func (c *Core) Receive(m Message) error {
	if err := c.checkSender(m); err != nil || c.removed(m.From) {
		return err
	}
	if m.Group != c.group {
		c.heed(math.MaxUint64) // No log of this era will ever do again.
		return nil
	}
	p, theirs := c.meet(m.From), decodeLineage(m.Lineage)
	said := m.tag()
	c.listened = max(c.listened, 1)
	c.heed(max(theirs.rosters.saved, said.roster))
	if c.outdone(m) {
		c.reportTwin(p, m.FromBoot)
		return nil
	}
	if !c.sharesHistory(p, theirs, said.history) {
		return nil
	}
	p.format, p.heard = m.Format, c.ticks
	p.log, p.marked = theirs, max(p.marked, said.marked)
	p.writeTicks = int(min(said.writeTicks, uint64(stuckTicks)))
	p.hearRoom(said)
	c.learnCommit(theirs.rosters.at)
	if !c.admit(p, m) {
		return nil
	}
	c.hearPoll(p, said)
	switch {
	case m.Raft != nil:
		return c.receiveRaft(p, m)
	case m.Forward != nil:
		return c.receiveForward(p, m.Forward)
	case m.Fetch != nil:
		c.receiveFetch(p, m.Fetch)
	case m.Page != nil:
		c.receivePage(p, m.Page)
	case m.Stock != nil:
		return c.receiveStockTalk(p, m.Stock)
	}
	return nil
}

// checkSender refuses a message that is not meant for this replica. Its sender may have joined since the last entry
// here, so any name will do. It reads nothing that changes, so any goroutine may call it.
func (c *Core) checkSender(m Message) error {
	id := c.cfg.Identity
	switch {
	case m.Group != c.group && !id.precedes(m.Group):
		return fmt.Errorf("%q belongs to cluster %q, but %s to %q", m.From, m.Group, id.Name, c.group)
	case m.To != id.Name:
		return fmt.Errorf("a message for %q reached %s", m.To, id.Name)
	case m.From == "" || m.From == id.Name || c.alone():
		return fmt.Errorf("%q is not a peer of %s", m.From, id.Name)
	}
	return nil
}

func (c *Core) peer(id uint64) *peer { return c.met[id] }

func (c *Core) receiveRaft(p *peer, envelope Message) error {
	m := &raftpb.Message{}
	if err := proto.Unmarshal(envelope.Raft, m); err != nil {
		return fmt.Errorf("message from %s: %w", p.name, err)
	}
	m.From, m.To = new(p.id), new(c.id)
	if isFromLeader(m) && !c.follows(p, m, envelope.tag().history) {
		return nil
	}
	c.noteLeadership(p, m)
	if c.saving.installing() && m.GetType() != raftpb.MsgHeartbeat {
		return nil // The rosters and markers of Raft's log are not known yet.
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		c.step(m)
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp,
		raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		c.screen(p, m, p.recovering)
	case raftpb.MsgSnap:
		c.receiveOffer(p, m)
	default:
		return fmt.Errorf("unexpected %s from %s", m.GetType(), p.name)
	}
	c.hearPledgeWord(p, m, envelope.tag().pledge)
	return nil
}

// step hands Raft a message. Raft's only errors are for messages that it drops, as the network may.
func (c *Core) step(m *raftpb.Message) {
	if !c.saving.restarting {
		_ = c.raft.Step(m)
	}
}

func (c *Core) send(to *peer, m Message) { c.cfg.Send(c.addressed(to, m, 0)) }

func (c *Core) addressed(to *peer, m Message, pledge uint64) Message {
	m.Group = c.group
	m.From = c.cfg.Identity.Name
	m.To = to.name
	m.Format = c.cfg.Format
	m.Lineage = c.store.lineage().encode()
	own := tag{history: c.history(), marked: c.marked, roster: c.cfg.KnownRoster, writeTicks: uint64(c.saving.took)}
	own.poll, own.room, own.pledge = c.pollWordFor(to), c.toldRoom(), pledge
	if c.diskFull || c.cramped {
		own.full = 1
	}
	m.Tag = own.encode()
	m.FromBoot = c.boot
	m.ToBoot = to.boot
	m.Recovering = !c.caughtUp
	return m
}

// Flush sends and applies all that is ready, and begins to save the rest. After an error the Core is of no more use.
func (c *Core) Flush() error {
	c.stopOn(c.store.state.Err())
	for more := true; more && c.failure == nil; {
		c.collect()
		more = c.failure == nil && c.advanceDisk()
	}
	return c.failure
}

// collect takes all that Raft has ready.
func (c *Core) collect() {
	for c.failure == nil && !c.saving.restarting {
		c.submitRequests()
		if !c.raft.HasReady() {
			c.confirmReads(nil)
			return
		}
		c.handle(c.raft.Ready())
	}
}

func (c *Core) handle(ready raft.Ready) {
	if c.raft.BasicStatus().RaftState == raft.StateLeader {
		c.found()
	} else {
		c.underWay = 0
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			c.lineUp(m, ready.MustSync)
		case raft.LocalApplyThread:
			c.applyAll(m)
		case standIn:
		default:
			c.sendRaft(m)
		}
	}
	if c.failure == nil {
		c.confirmReads(ready.ReadStates)
		c.wantCheckpoint()
	}
}

// urgentKinds are the small messages that an election or a commit waits for.
var urgentKinds = []raftpb.MessageType{
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgAppResp,
}

// sendRaft applies point 19. A message that waits says what was true of both ends when Raft made it.
func (c *Core) sendRaft(m *raftpb.Message) {
	to, kind := c.peer(m.GetTo()), m.GetType()
	if kind == raftpb.MsgSnap {
		to.snapshotDue = c.ticks + c.pullTicks(to)
	}
	if c.tooNewFor(to, m) {
		return
	}
	data, err := proto.Marshal(m)
	c.stopOn(err)
	envelope := c.addressed(to, Message{Raft: data, bulk: kind == raftpb.MsgApp}, c.pledgeWord(to, m))
	if envelope.bulk && len(m.GetEntries()) > 0 {
		envelope.entries = cargo{term: m.GetTerm(), after: m.GetIndex(), boot: to.boot}
	}
	envelope.urgent = c.tripTicks() > 0 && !m.GetReject() && slices.Contains(urgentKinds, kind)
	send := func() {
		c.cfg.Send(envelope)
		c.noteElection(m, data)
	}
	if kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp {
		c.onceSaved(send)
	} else {
		send()
	}
}

// applyAll takes a MsgStorageApply. Raft hands out only saved entries, which is point 20.
func (c *Core) applyAll(m *raftpb.Message) {
	if c.saving.encoding {
		c.saving.unapplied = append(c.saving.unapplied, m)
		return
	}
	for _, e := range m.GetEntries() {
		c.store.noteCommit(e.GetIndex())
		c.apply(e)
		if c.failure != nil {
			return
		}
	}
	for _, response := range m.GetResponses() {
		c.step(response)
	}
}

func (c *Core) apply(e *raftpb.Entry) {
	c.reached.Store(e.GetIndex())
	c.applied, c.appliedTerm = e.GetIndex(), e.GetTerm()
	c.store.appliedBytes += len(e.GetData())
	c.underWay = max(c.underWay-len(e.GetData()), 0)
	if e.GetType() == raftpb.EntryConfChange {
		c.applyChange(e)
		return
	}
	p, ok := decodeEntry(e.GetData())
	if !ok {
		return // Each leader starts with an empty entry.
	}
	var result any
	switch p.kind {
	case commandEntry:
		var freed bool
		result, freed = c.store.blobs.dropAfter(func() any { return c.cfg.Machine.Apply(p.body) })
		if freed {
			c.store.freed, c.store.droppedAhead = true, false
		}
	case blobEntry:
		c.store.blobs.add(p.body)
	case declinedEntry:
		result = c.applyDeclined(p.body)
	case markerEntry:
		c.store.applyMarker(string(p.body), c.applied)
	case changeEntry: // It is no plain entry.
	}
	c.stopOn(c.store.state.Err()) // The command may have gone by a record that could not be read.
	if p.boot == c.boot && c.failure == nil {
		c.finishProposal(p.serial, result)
	}
}
