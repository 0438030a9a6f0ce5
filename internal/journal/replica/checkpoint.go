package replica

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A checkpoint is Raft's snapshot, kept as records on disk rather than as one large value. Taking one
// writes only the records that have changed. A follower that needs one is sent just its position,
// and then pulls the records a page at a time, between heartbeats.

const (
	// checkpointBytes of entries bring on a checkpoint, however few they are.
	checkpointBytes = 4 << 20
	// A checkpoint that is on offer stays until the log is this many times its usual length.
	transferStretch = 16
	// entryOverhead is about the memory that an entry takes beside its data.
	entryOverhead = 200
	// offerTicks is how long a leader waits for a follower to pull, before it makes a new offer.
	offerTicks = 20
	// The time that a page is on its way does not count, unless the follower has been silent for patienceTicks.
	patienceTicks = 5 * greetingTicks
	// installTicks is how long a follower may take over a checkpoint that it has in full.
	installTicks = 30 * greetingTicks
	// blobsPerFetch bounds the list of blobs that a Fetch declines.
	blobsPerFetch = 256
)

// Fetch asks for the next page of a checkpoint.
type Fetch struct {
	Download   uint64 // names the download, since a page holds only for the blobs that were declined in it
	Checkpoint uint64
	From       string   // the first key wanted
	Held       []string // keys of blobs that need not be sent, in order
}

// Page answers a Fetch.
type Page struct {
	Download   uint64 // as in the Fetch, or 0 from a release that does not repeat it
	Checkpoint uint64
	From, Next string // Next is empty on the last page
	Records    []disk.Record
	Dropped    []string // the keys among Held that the checkpoint no longer has
}

// download is a checkpoint on its way here. Each page goes straight to disk, the state into its spare place.
type download struct {
	id      uint64
	source  *peer
	offer   *raftpb.Message
	next    string
	dropped []disk.Record // deletions of blobs
	writing bool          // it waits for the disk
}

func offered(m *raftpb.Message) uint64 { return m.GetSnapshot().GetMetadata().GetIndex() }

// wantCheckpoint follows whatever may have made one due.
func (c *Core) wantCheckpoint() {
	if !c.saving.checkpointWanted {
		c.saving.checkpointWanted = true
		c.whenIdle(c.checkpointIfDue)
	}
}

func (c *Core) checkpointIfDue() {
	s := &c.saving
	s.checkpointWanted = false
	c.store.backups = slices.DeleteFunc(c.store.backups, func(ctx context.Context) bool { return ctx.Err() != nil })
	if s.deadline == 0 && c.checkpointMakesRoom() {
		s.deadline = c.ticks + graceTicks
	}
	overdue := s.deadline != 0 && c.ticks >= s.deadline
	if overdue && !s.installing() {
		c.download = nil
	}
	// A checkpoint could delete blobs that a download has declined or brought.
	if c.download == nil && (overdue || c.checkpointIsDue()) {
		c.checkpoint()
	}
}

// checkpointIsDue lets backups and transfers go first.
func (c *Core) checkpointIsDue() bool {
	entries, bytes := int(c.applied-c.store.checkpoint.Index), c.store.appliedBytes
	stretch := 1
	if slices.ContainsFunc(c.peers, func(p *peer) bool { return p.snapshotDue != 0 && !p.full }) {
		stretch = transferStretch
	}
	switch {
	case c.store.roster.Version > c.store.savedRoster.Version: // A newcomer takes only one that lists it.
		return true
	case len(c.store.backups) > 0 || slices.ContainsFunc(c.peers, c.pulls):
		if bytes+entries*entryOverhead < max(c.cfg.MostLogBytes, transferStretch*checkpointBytes) {
			return false
		}
	}
	return entries >= stretch*c.cfg.CheckpointEvery || bytes >= stretch*checkpointBytes ||
		entries > 0 && (stretch == 1 && c.store.freed || c.isFull() || c.room < bytes)
}

// checkpoint has the machine encode its changes aside. Meanwhile nothing is applied, and the disk counts as busy.
func (c *Core) checkpoint() {
	s := &c.saving
	s.busy, s.began = true, c.ticks
	s.encoding = true
	c.aside(func() func() {
		c.cfg.Machine.Checkpoint()
		return func() {
			s.busy, s.encoding = false, false
			c.writeCheckpoint()
			for len(s.unapplied) > 0 && c.failure == nil {
				m := s.unapplied[0]
				s.unapplied = s.unapplied[1:]
				c.applyAll(m)
			}
			c.recount()
		}
	})
}

func (c *Core) writeCheckpoint() {
	change, err := c.store.checkpointing(point{c.applied, c.appliedTerm})
	c.stopOn(err)
	if err != nil {
		return
	}
	freed := c.store.freed
	c.store.freed, c.saving.checkpointing = false, true
	c.write(change.batch, func(ok bool) {
		c.saving.checkpointing, c.saving.deadline = false, 0
		if !ok {
			c.store.freed = c.store.freed || freed
			if freed && !c.store.droppedAhead {
				c.dropAhead()
			}
			return
		}
		before := c.store.savedRoster.Version
		c.stopOn(change.done())
		if now := c.store.savedRoster; now.Version > before {
			c.cfg.Log.Info("the members have changed", "voters", now.Names(Voter), "learners", now.Names(Learner))
		}
		c.tidy(nil, freed) // A download may have been given up.
	})
}

// tidy empties the spare place of an idle disk, along with other deletions, and may then give the space back.
func (c *Core) tidy(deletions []disk.Record, shrink bool) {
	c.write(append(c.spare(), deletions...), func(bool) {
		if shrink && c.failure == nil {
			c.aside(func() func() {
				err := c.cfg.Disk.Shrink()
				return func() { c.stopOn(err) }
			})
		}
	})
}

// pulls reports whether a peer is getting on with the checkpoint, or with the long log that has grown behind it.
func (c *Core) pulls(p *peer) bool {
	return c.ticks < p.standing.pullsUntil && !p.full || p.verifying
}

// notePulled follows a peer's first acknowledgement of an entry.
func (c *Core) notePulled(p *peer, index uint64) {
	if p.standing.pullsUntil != 0 && index+uint64(c.cfg.CheckpointEvery) < c.applied {
		p.standing.pullsUntil = c.ticks + patienceTicks + carriage(inflightPages*c.cfg.PageBytes)
	} else {
		p.standing.pullsUntil = 0
	}
}

// spare returns the deletions that empty the place of the state that is not in use.
func (c *Core) spare() []disk.Record {
	keys, err := c.cfg.Disk.Keys(placeOfState(c.store.otherFormat()))
	c.stopOn(err)
	batch := make([]disk.Record, len(keys))
	for i, key := range keys {
		batch[i].Key = key
	}
	return batch
}

// tickTransfers withdraws the offers that nobody is pulling. Raft makes a new one if it is still needed,
// and that also restarts a download which has lost a message.
func (c *Core) tickTransfers() {
	for _, p := range c.peers {
		c.skipLogFor(p)
		switch {
		case p.verifying:
			c.noteHeadway(p)
		case p.snapshotDue == 0:
		case c.awaitsPage(p):
			p.snapshotDue, p.standing.pullsUntil = c.ticks+c.pullTicks(p), c.ticks+p.standing.rest
		case c.ticks >= p.snapshotDue:
			p.snapshotDue = 0
			c.raft.ReportSnapshot(p.id, raft.SnapshotFailure)
		}
	}
	if c.download != nil && offered(c.download.offer) <= c.applied {
		c.download = nil
	}
}

// pullTicks is how long p may take to ask for the next page.
func (c *Core) pullTicks(p *peer) int { return offerTicks + 2*(c.tripTicks()+p.writeTicks) }

// awaitsPage reports whether p is alive, and cannot ask for more because its link is still carrying a page.
func (c *Core) awaitsPage(p *peer) bool {
	return c.ticks-p.heard < patienceTicks && c.cfg.SendingPage != nil && c.cfg.SendingPage(p.name)
}

func (c *Core) receiveOffer(p *peer, m *raftpb.Message) {
	if state := c.raft.BasicStatus(); m.GetTerm() < state.GetTerm() || offered(m) <= state.GetCommit() {
		c.step(m) // Raft declines it.
		return
	}
	if d := c.download; d == nil || d.source != p || offered(d.offer) != offered(m) {
		d = &download{id: c.cfg.Random.Uint64() | 1, source: p, next: statePrefix, offer: m}
		c.download = d
		c.writeFor(d, c.spare, c.fetch)
		return
	}
	c.download.offer = m
	if !c.download.writing {
		c.fetch()
	}
}

// writeFor makes a write for a download and then goes on, unless that has been given up.
func (c *Core) writeFor(d *download, batch func() []disk.Record, then func()) {
	d.writing = true
	c.whenIdle(func() {
		if c.download != d {
			return
		}
		c.write(batch(), func(ok bool) {
			d.writing = false
			if c.download == d && ok {
				then()
			} else if c.download == d && d.next == statePrefix { // The spare place may not be empty.
				c.download = nil
			}
		})
	})
}

func (c *Core) fetch() {
	d := c.download
	f := &Fetch{Download: d.id, Checkpoint: offered(d.offer), From: d.next}
	c.stopOn(c.cfg.Disk.Scan(max(d.next, blobPrefix), func(key string, _ []byte) bool {
		f.Held = append(f.Held, key)
		return len(f.Held) < blobsPerFetch
	}))
	c.send(d.source, Message{Fetch: f})
}

func (c *Core) receiveFetch(p *peer, f *Fetch) {
	if f.Checkpoint != c.store.checkpoint.Index || f.From < statePrefix || p.verifying ||
		c.saving.checkpointing || c.saving.installing() { // The disk may already show the next one.
		return
	}
	if f.From != p.standing.fetched {
		p.standing.fetched = f.From
		c.noteHeadway(p)
	}
	page, err := c.store.readPage(f, c.cfg.PageBytes)
	if err != nil || page.Next != "" {
		c.sendPage(p, f, page, err)
		return
	}
	// A scan does not show that a record has gone missing, and the copy would be a sound file without it.
	p.verifying = true
	c.aside(func() func() {
		err := c.cfg.Disk.Verify()
		return func() {
			p.verifying = false
			c.sendPage(p, f, page, err)
		}
	})
}

func (c *Core) sendPage(p *peer, f *Fetch, page *Page, err error) {
	c.stopOn(err)
	if err != nil {
		return
	}
	if p.snapshotDue != 0 {
		p.snapshotDue = c.ticks + c.pullTicks(p)
	}
	p.standing.rest = c.pullTicks(p)
	if page.Next == "" {
		p.standing.rest = installTicks
	}
	page.Download, p.standing.pullsUntil = f.Download, c.ticks+p.standing.rest
	m := Message{Page: page, bulk: true}
	p.standing.page = m.size()
	c.send(p, m)
}

func (s *store) readPage(f *Fetch, limit int) (*Page, error) {
	if f.From >= blobPrefix {
		return readBlobs(s.disk, f, limit)
	}
	page := &Page{Checkpoint: f.Checkpoint, From: f.From, Next: blobPrefix}
	place, size := placeOfState(s.format), 0
	err := s.disk.Scan(moved(f.From, statePrefix, place), func(key string, value []byte) bool {
		if !strings.HasPrefix(key, place) {
			return false
		}
		key = moved(key, place, statePrefix)
		if size >= limit {
			page.Next = key
			return false
		}
		page.Records = append(page.Records, disk.Record{Key: key, Value: slices.Clone(value)})
		size += len(key) + len(value)
		return true
	})
	return page, err
}

// moved gives a key another prefix.
func moved(key, from, to string) string { return to + strings.TrimPrefix(key, from) }

func readBlobs(d disk.Disk, f *Fetch, limit int) (*Page, error) {
	page := &Page{Checkpoint: f.Checkpoint, From: f.From}
	if len(f.Held) == blobsPerFetch { // The peer may hold more, which its next Fetch must list.
		page.Next = f.Held[blobsPerFetch-1] + "\x00"
	}
	size, found := 0, map[string]bool{}
	err := d.Scan(f.From, func(key string, value []byte) bool {
		if page.Next != "" && key >= page.Next {
			return false
		}
		if size >= limit {
			page.Next = key
			return false
		}
		_, found[key] = slices.BinarySearch(f.Held, key)
		if !found[key] {
			page.Records = append(page.Records, disk.Record{Key: key, Value: slices.Clone(value)})
			size += len(key) + len(value)
		}
		return true
	})
	for _, key := range f.Held {
		if !found[key] && (page.Next == "" || key < page.Next) {
			page.Dropped = append(page.Dropped, key)
		}
	}
	return page, err
}

// received returns the records of a page that has travelled.
// An empty value arrives as nil, which on disk would mean a deletion.
func (p *Page) received() []disk.Record {
	records := slices.Clone(p.Records)
	for i, r := range records {
		if r.Value == nil {
			records[i].Value = []byte{}
		}
	}
	return records
}

func (c *Core) receivePage(p *peer, page *Page) {
	d := c.download
	if d == nil || d.writing || d.source != p || page.Checkpoint != offered(d.offer) || page.From != d.next ||
		page.Download != d.id && page.Download != 0 {
		return
	}
	if c.lacksRoomFor(page) {
		c.wrote(disk.ErrFull) // The next offer has it try that page again.
		return
	}
	c.writeFor(d, func() []disk.Record { return c.store.placed(page) }, func() {
		for _, key := range page.Dropped {
			if len(key) == len(blobKey([32]byte{})) {
				d.dropped = append(d.dropped, disk.Record{Key: key})
			}
		}
		d.next = page.Next
		if d.next != "" {
			c.fetch()
			return
		}
		d.writing = true
		c.step(d.offer)
		c.collect()
		if !c.saving.installing() { // Raft no longer wants it.
			c.download = nil
		}
	})
}

// placed returns the records of a page, with the state in its spare place.
func (s *store) placed(page *Page) (batch []disk.Record) {
	for _, r := range page.received() {
		if strings.HasPrefix(r.Key, statePrefix) {
			r.Key = moved(r.Key, statePrefix, placeOfState(s.otherFormat()))
			batch = append(batch, r)
		} else if strings.HasPrefix(r.Key, blobPrefix) {
			batch = append(batch, r)
		}
	}
	return batch
}

// installation makes a finished download this replica's state. restore runs aside, between the write and done.
func (c *Core) installation(hard *raftpb.HardState, d *download) (_ update, restore func() error) {
	at := point{offered(d.offer), d.offer.GetSnapshot().GetMetadata().GetTerm()}
	c.reached.Store(at.Index)
	atOnce := d.dropped
	if c.mends() {
		atOnce = nil // Only the new state can tell whether the source has lost one of them.
	}
	change := c.store.installing(hard, at, atOnce)
	state := disk.NewSection(c.cfg.Disk, placeOfState(c.store.otherFormat()))
	var unneeded []disk.Record
	restore = func() (err error) {
		c.store.blobs.replaced()
		if err := c.cfg.Machine.Restore(state); err != nil {
			return err
		}
		unneeded, err = c.unneeded(d.dropped)
		return err
	}
	return update{change.batch, func() error {
		c.download, c.store.state = nil, state
		c.saving.deadline = 0
		c.applied, c.appliedTerm = at.Index, at.Term
		if err := change.done(); err != nil {
			return err
		}
		c.seatPeers()
		c.doubtBlobs()
		for _, r := range unneeded {
			c.store.blobs.drop(hashIn(r.Key))
		}
		c.tidy(unneeded, true)
		c.cfg.Log.Info("installed a checkpoint", "from", d.source.name, "applied", at.Index)
		c.failProposals(func(p *proposal) error {
			if p.sent.term == 0 {
				return nil
			}
			// The checkpoint may include it, and its result is gone.
			return fault.Unavailablef("journal replica %s fell behind the others", c.cfg.Identity.Name)
		})
		return nil
	}}, restore
}
