package replica

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

const (
	// resendTicks is the wait before a message that got no answer is sent again.
	resendTicks = 6
	// requestTicks is the wait before a request fails, so that its client can try another replica.
	requestTicks = 60
	// A proposal waits a tick longer, in both cases, for each bytesPerTick of its size.
	bytesPerTick = 64 << 10
)

// requests holds what this replica's clients are waiting for, oldest first.
type requests struct {
	serial    uint64
	poll      uint64 // the serial as of the latest poll
	proposals []*proposal
	reads     []*read
	marking   bool // one of the proposals is a marker
}

// lastSent says when a request was last sent.
type lastSent struct {
	term uint64 // 0 if there was none
	tick int
}

// proposal is an entry on its way into the log.
//
// It is applied at most once, without any replicated record of past proposals. Each attempt names a term,
// and only the leader of that term appends it, once. A later term is tried only once its leader's log
// is known to lack all earlier attempts.
type proposal struct {
	serial uint64
	kind   entryKind
	data   []byte
	sent   lastSent
	since  int // the tick at which it was made, or at which one ahead of it was last applied
	done   func(any, error)
	// gone returns an error once nobody waits for a blob any more. It is nil for other kinds.
	gone func() error
}

// waited counts the ticks from a given one that neither the proposal's size nor the queue ahead explains.
func (p *proposal) waited(from, now int) int {
	return now - max(from, p.since) - len(p.data)/bytesPerTick
}

func (p *proposal) abandoned() error {
	if p.gone == nil || p.gone() == nil {
		return nil
	}
	return noAnswer(p.gone())
}

func noAnswer(cause error) error { return fault.Unavailablef("the journal did not answer: %w", cause) }

// read waits until this replica has applied all that was committed when the read began.
type read struct {
	serial    uint64
	leader    pollWord // the first answer to a poll from the latest leader
	token     []byte
	sent      lastSent
	confirmed bool
	index     uint64
	since     int
	done      func(error)
}

// Forward carries a proposal to the leader of a term.
type Forward struct {
	Term   uint64
	Oldest uint64 // the sender no longer waits for proposals with a lower serial
	Entry  []byte
}

// admitted is a leader's memory of the proposals that a peer has forwarded in this term.
type admitted struct {
	term, oldest uint64
	serials      map[uint64]bool
}

// Propose appends a command to the log, and calls done once with the state machine's result.
// After an error the command may still be applied, but never twice. done must not call the Core.
func (c *Core) Propose(command []byte, done func(any, error)) { c.propose(commandEntry, command, done) }

// PutBlob is like Propose, but stores the bytes under their SHA-256 hash, for Blob.
// Once ctx has ended it is not sent again, or else a refused upload would take the room that a deletion then makes.
func (c *Core) PutBlob(ctx context.Context, blob []byte, done func(any, error)) {
	if p := c.propose(blobEntry, blob, done); p != nil {
		p.gone = ctx.Err
	}
}

// propose returns nil if it has refused.
func (c *Core) propose(kind entryKind, body []byte, done func(any, error)) *proposal {
	if len(body) > MaxCommand {
		done(nil, fault.BadInputf("a journal entry of %d bytes is over the limit of %d MiB", len(body), MaxCommand>>20))
		return nil
	}
	// Refusing here, before a write fails, keeps the leader in office and reads working.
	if err := c.checkRoom(kind, body); err != nil {
		done(nil, err)
		return nil
	}
	return c.enqueue(kind, body, done)
}

func (c *Core) refusal(cause error) error {
	return fault.Unavailablef("journal replica %s saved nothing: %w", c.cfg.Identity.Name, cause).
		WithFix("free some space and try again")
}

func (c *Core) enqueue(kind entryKind, body []byte, done func(any, error)) *proposal {
	r := &c.requests
	r.serial++
	data := entry{kind: kind, boot: c.boot, serial: r.serial, body: body}.encode()
	p := &proposal{serial: r.serial, kind: kind, data: data, since: c.ticks, done: done}
	r.proposals = append(r.proposals, p)
	return p
}

// Barrier calls done once the state machine reflects every command that was acknowledged,
// by any replica, before this call. done must not call the Core.
func (c *Core) Barrier(done func(error)) {
	if c.alone() {
		done(nil)
		return
	}
	r := &c.requests
	r.serial++
	token := entry{boot: c.boot, serial: r.serial}.encode()
	r.reads = append(r.reads, &read{serial: r.serial, token: token, since: c.ticks, done: done})
}

// submitRequests sends the leader each request that it may not have.
func (c *Core) submitRequests() {
	c.failProposals((*proposal).abandoned)
	c.mark()
	held := c.declineForOlderPeer()
	state := c.raft.BasicStatus()
	if state.Lead == raft.None {
		if c.alone() && len(c.requests.proposals) > 0 && state.RaftState == raft.StateFollower {
			c.campaign() // Left until now, so that a process that only reads writes nothing.
		}
		return
	}
	now, resend := lastSent{term: state.GetTerm(), tick: c.ticks}, resendTicks+2*c.tripTicks()
	lacks := c.leaderLacks(now.term)
	for _, p := range c.requests.proposals {
		lost := p.sent.term < c.appliedTerm || p.sent.term == 0 || lacks(p)
		unanswered := p.sent.term == now.term && state.Lead != c.id && p.waited(p.sent.tick, now.tick) >= resend
		if p.kind == changeEntry && (held || state.Lead == c.id && !c.mayDecide(p.data)) {
			continue
		}
		if (lost || unanswered) && c.maySubmit(state.Lead, p) && (!held || p.kind != commandEntry) {
			p.sent = now
			c.submit(state.Lead, p)
		}
	}
	for _, r := range c.requests.reads {
		if c.caughtUp && !r.confirmed && (r.sent.term != now.term || now.tick >= r.sent.tick+resend) {
			r.sent = now
			c.raft.ReadIndex(r.token)
			if r.serial > c.requests.poll && state.Lead != c.id && c.tripTicks() > 0 {
				c.poll()
			}
		}
	}
}

// maySubmit applies points 6, 11 and 23 to a proposal of this replica's own.
func (c *Core) maySubmit(leader uint64, p *proposal) bool {
	return (c.caughtUp || p.kind == markerEntry) && !c.isEarly(p.kind) && (leader != c.id || c.fits(p.data))
}

// leaderLacks returns a test of whether the log has reached the present term without an earlier attempt of a proposal.
// A new attempt can then be committed only with that very log. It reads the log at most once.
func (c *Core) leaderLacks(term uint64) func(*proposal) bool {
	var logged map[uint64]bool
	return func(p *proposal) bool {
		last := c.store.lastIndex()
		if lastTerm, _ := c.store.Term(last); p.sent.term >= term || lastTerm != term || p.kind == changeEntry {
			return false
		}
		if logged == nil {
			logged = c.ownUnapplied()
		}
		return !logged[p.serial]
	}
}

// ownUnapplied returns the serials of this boot's entries that are in the log, and not applied yet.
func (c *Core) ownUnapplied() map[uint64]bool {
	serials := map[uint64]bool{}
	unapplied, _ := c.store.Entries(c.applied+1, c.store.lastIndex()+1, math.MaxUint64) // None has been compacted.
	for _, e := range unapplied {
		if logged, _ := decodeEntry(e.GetData()); logged.boot == c.boot {
			serials[logged.serial] = true
		}
	}
	return serials
}

func (c *Core) submit(leader uint64, p *proposal) {
	if leader == c.id {
		c.stopOn(c.appendEntry(p.data))
		return
	}
	oldest := c.requests.proposals[0].serial
	c.send(c.peer(leader), Message{Forward: &Forward{Term: p.sent.term, Oldest: oldest, Entry: p.data}, bulk: true})
}

func (c *Core) receiveForward(p *peer, f *Forward) error {
	e, ok := decodeEntry(f.Entry)
	if !ok || e.boot != p.boot {
		return fmt.Errorf("%s forwarded an entry that is not its own", p.name)
	}
	if state := c.raft.BasicStatus(); state.RaftState != raft.StateLeader || state.GetTerm() != f.Term {
		return nil
	}
	a := &p.admitted
	if a.term != f.Term {
		*a = admitted{term: f.Term, serials: map[uint64]bool{}}
	}
	a.oldest = max(a.oldest, f.Oldest)
	maps.DeleteFunc(a.serials, func(serial uint64, _ bool) bool { return serial < a.oldest })
	if e.serial < a.oldest || a.serials[e.serial] || c.tooNewToAppend(p, f.Entry) || c.isEarly(e.kind) {
		return nil
	}
	vetted := c.vet(p, f.Entry)
	if vetted == nil || !c.fits(vetted) || e.kind == changeEntry && !c.mayDecide(vetted) {
		return nil
	}
	a.serials[e.serial] = true
	return c.appendEntry(vetted)
}

func (c *Core) finishProposal(serial uint64, result any) {
	c.requests.proposals = slices.DeleteFunc(c.requests.proposals, func(p *proposal) bool {
		if p.serial > serial {
			p.since = c.ticks
		} else if p.serial == serial {
			p.done(result, nil)
		}
		return p.serial == serial
	})
}

func (c *Core) confirmReads(confirmations []raft.ReadState) {
	c.requests.reads = slices.DeleteFunc(c.requests.reads, func(r *read) bool {
		for _, s := range confirmations {
			if !r.confirmed && bytes.Equal(s.RequestCtx, r.token) {
				r.confirmed, r.index = true, s.Index
			}
		}
		ready := r.confirmed && r.index <= c.applied || c.pollConfirms(r)
		if ready {
			r.done(nil)
		}
		return ready
	})
}

// failProposals ends each proposal for which reason gives an error.
func (c *Core) failProposals(reason func(*proposal) error) {
	c.requests.proposals = slices.DeleteFunc(c.requests.proposals, func(p *proposal) bool {
		err := reason(p)
		if err != nil {
			p.done(nil, err)
		}
		return err != nil
	})
}

// abandonUnsaved follows a failed write. In a cluster, the other replicas may yet commit the proposals.
func (c *Core) abandonUnsaved() {
	if c.alone() && c.diskFull {
		c.failProposals(func(*proposal) error { return c.refusal(disk.ErrFull) })
	}
}

func (c *Core) expireRequests() {
	if c.alone() { // It waits only for its disk.
		return
	}
	removed, patience := c.removed(c.cfg.Identity.Name), requestTicks+c.requestSlack()
	c.failProposals(func(p *proposal) error {
		if p.waited(p.since, c.ticks) < patience && !removed || p.kind == markerEntry {
			return nil
		}
		return c.unavailable()
	})
	c.requests.reads = slices.DeleteFunc(c.requests.reads, func(r *read) bool {
		over := c.ticks-r.since >= patience || removed
		if over {
			r.done(c.unavailable())
		}
		return over
	})
}

func (c *Core) unavailable() error {
	name := c.cfg.Identity.Name
	foreign := slices.IndexFunc(c.peers, func(p *peer) bool { return p.foreign != "" })
	switch {
	case c.removed(name):
		return fault.Unavailablef("journal replica %s has been removed from the cluster", name)
	case c.allLost():
		return Lost(c.cfg.RememberedBy()...)
	case c.majorityLost():
		return ErrMajorityLost
	case foreign >= 0:
		return fault.Unavailablef("journal replica %s", c.peers[foreign].foreign).WithFix(foreignFix)
	case c.diskFull:
		return fault.Unavailablef("journal replica %s cannot write: %w", name, disk.ErrFull).WithFix("free some space")
	case c.mostAreFull(1):
		return fault.Unavailablef("journal replica %s cannot write: %w", name, errMostFull).WithFix("free some space")
	case !c.mostHaveRoom(1):
		return fault.Unavailablef("journal replica %s has no quorum, since replicas are silent or full", name).
			WithFix("start those that are down, or free some space")
	case !c.caughtUp:
		return fault.Unavailablef("journal replica %s has not caught up since it started", name).
			WithFix("it needs a majority of the replicas that have, or else every replica running")
	default:
		return fault.Unavailablef("journal replica %s has no quorum", name)
	}
}
