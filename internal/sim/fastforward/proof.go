package fastforward

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A proof says that one kind of event changes nothing in some State.
type proof struct {
	// It holds before until, for fetches whose errand the root treats as it did that one.
	until  int64
	errand resolver.Errand

	// A fetch ends so many seconds after it begins, and the next begins a period after it does. That holds before
	// steadyUntil. If it depends on when the fetch falls in a cache's rhythm, it holds only for the one due at onlyAt.
	took, period, steadyUntil, onlyAt int64
	// life is how long a fetch caches the set for, if it renews it.
	life   int64
	renews bool
	// mirrored is the root site whose set a shared cache then hands on, if it asked no other server.
	mirrored *feed
	// postpones holds the keys whose hold-down each fetch starts again. That one change is allowed,
	// since it only moves a deadline away.
	postpones keyset.Keys
	// A Refetch that inherits its TTL from the reader at cache has a lifetime of at most longest.
	// For any other that is zero.
	longest int64
	cache   int
	// spotChecked is set if a spotCheck may take it beyond until.
	spotChecked bool
	// sets says which fetch timers a restart sets.
	sets [resolver.Fetches]bool
}

// proofs follows a resolver's State, and holds the proofs for the last one that had any.
// A resolver often returns to that, after an outage or a slow start.
type proofs struct {
	states [2]resolver.State
	// present and proven are places in states.
	present, proven int
	// node is that of the proven one, or nil if it is not known.
	node *node
	// stale is set after an edge, when the present one has yet to be copied from the resolver.
	stale     bool
	changedAt int64
	proofSet
	// shelf holds the proofs of the State that had any before that. One that fails in each signing cycle has two.
	shelf struct {
		full  bool
		state resolver.State
		proofSet
	}
	// begun holds, for a fetch under way, when it began and until when its beginning would go the same way.
	begun [resolver.Fetches]keyset.Span
	// errands holds that of each such fetch.
	errands [resolver.Fetches]resolver.Errand
	// aligned is the last time for which a cache's expiry set a timer, if every fetch since has been a proof.
	aligned int64
}

type proofSet struct {
	of         [resolver.Life]proof
	spotChecks [resolver.Fetches]spotCheck
}

var nothingBegun = [resolver.Fetches]keyset.Span{{From: keyset.Always}, {From: keyset.Always}}

func (ps *proofs) reset() {
	ps.leave(keyset.Always, true)
	ps.begun = nothingBegun
}

func (ps *proofs) forget() {
	ps.shelf.full = false
	ps.clear()
}

func (ps *proofSet) clear() {
	for event := range ps.of {
		ps.of[event].until, ps.of[event].postpones = keyset.Always, 0
		ps.of[event].spotChecked = false
	}
}

// follow reports whether the State has changed.
func (ps *proofs) follow(state *resolver.State, now int64) bool {
	if identical(state, &ps.states[ps.present]) {
		return false
	}
	ps.changedAt = now
	if ps.present != ps.proven && identical(state, &ps.states[ps.proven]) {
		ps.present = ps.proven
	} else {
		ps.present = 1 - ps.proven
		ps.states[ps.present] = *state
		if ps.shelf.full && identical(state, &ps.shelf.state) {
			ps.shelve()
		}
	}
	return true
}

// makeRoom is claim for a proof of the resolver's own. It shelves any that a spot check could take into another cycle.
func (ps *proofs) makeRoom() {
	if ps.present == ps.proven {
		return
	}
	if ps.of[resolver.Refetch].spotChecked || ps.of[resolver.Probe].spotChecked {
		ps.shelve()
	}
	ps.proven, ps.node = ps.present, nil
	ps.clear()
}

// shelve swaps the proofs for those on the shelf, which become the present State's. Borrowed ones are not kept.
func (ps *proofs) shelve() {
	ps.proofSet, ps.shelf.proofSet = ps.shelf.proofSet, ps.proofSet
	ps.shelf.state, ps.shelf.full = ps.states[ps.proven], ps.node == nil
	ps.proven, ps.node = ps.present, nil
}

// resume takes up a State again after events that were not followed.
func (ps *proofs) resume(state *resolver.State, now int64) {
	ps.follow(state, now)
	ps.changedAt = now
	ps.begun = nothingBegun
	ps.aligned = keyset.Always
}

// claim makes the proofs those of the present State, whose node is given if it is known.
func (ps *proofs) claim(n *node) {
	if ps.present != ps.proven || ps.stale && (ps.node != n || n == nil) {
		ps.proven = ps.present
		ps.forget()
	}
	ps.node = n
}

// leave notes an event that took an edge. The proofs are kept for a return to their node, unless it voids them.
func (ps *proofs) leave(now int64, voids bool) {
	if voids || ps.present != ps.proven {
		ps.proven, ps.node = ps.present, nil
		ps.forget()
	}
	ps.changedAt, ps.aligned = now, keyset.Always
	ps.stale = true
}

// catchUp must come before each event that the rules play, with the node that the last edge led to.
func (ps *proofs) catchUp(state *resolver.State, n *node) {
	if ps.stale {
		ps.claim(n)
		ps.states[ps.present], ps.stale = *state, false
	}
}

// settled is how long after a change or a restart an event can be a proof. One that writes
// down the time changes nothing while the resolver's clock still shows the same.
const settled = 3

// learn makes a proof of an event that has just left the State as it was, if it can.
func (p *Player) learn(event resolver.Event, now int64, before *[resolver.Fetches]resolver.Fetch) {
	ps := &p.proofs
	t := &p.r.Timers
	c := &p.r.Consulted
	aligned := ps.aligned
	ps.aligned = keyset.Always
	made := proof{until: c.Until, errand: c.Errand, steadyUntil: keyset.Never, onlyAt: keyset.Never}
	began := now
	if event == resolver.Restart {
		if c.Postponed != 0 || ps.present == ps.proven && now < ps.of[event].until {
			return
		}
		for kind, f := range t.Fetch {
			made.sets[kind] = f.Due != keyset.Never
			if f.Stage != resolver.Idle {
				return
			}
		}
	} else {
		f, other := &t.Fetch[event], 1-event
		switch stage := before[event].Stage; {
		case f.Stage == resolver.Trying && stage == resolver.Idle:
			ps.begun[event], ps.errands[event] = keyset.Span{From: now, To: p.sameUntil(now)}, c.Errand
			return
		case f.Stage == resolver.Trying:
			ps.begun[event].From = keyset.Always
			return
		case f.Stage != resolver.Idle, stage == resolver.Waiting, f.Due == keyset.Never,
			t.Fetch[other] != before[other]:
			return
		case stage == resolver.Trying:
			began, made.until = ps.begun[event].From, min(made.until, ps.begun[event].To)
			made.errand = ps.errands[event]
		}
		made.took = now - began
		made.period = f.Due - began
		made.life = t.Expires - now
		made.renews, made.postpones = c.Renewed, c.Postponed
		made.mirrored = p.mirrored()
	}
	if began < ps.changedAt+settled || made.until <= now {
		return
	}

	made.until = min(made.until, p.sameUntil(now))
	if event != resolver.Restart {
		ps.aligned = aligned
		if c.Inherited != resolver.None {
			if made.errand != (resolver.Errand{}) { // It asks the root in a rhythm that is not its own.
				return
			}
			made.cache = c.Inherited
			if event == resolver.Refetch && made.took == 0 {
				made.longest = c.Longest
			}
			p.followRhythm(&made, c.TTLLeft, now, t.Fetch[event].Due)
		}
	}
	ps.makeRoom()
	made.spotChecked = event != resolver.Restart && p.prepareSpotCheck(&ps.spotChecks[event], &made, now)
	ps.of[event] = made
}

// followRhythm limits a proof to the time in which the cache that it inherited a TTL from keeps its rhythm.
func (p *Player) followRhythm(made *proof, left resolver.Range, now, due int64) {
	reader, aligned := &p.readers[made.cache], p.proofs.aligned
	if left.Least == left.Most {
		// One that keeps a set less long than its cache does makes several fetches for each of the
		// cache's. They repeat as one.
		p.proofs.aligned = due
		if p.history == nil && aligned <= now-made.took && reader.beatsEvery(aligned, due-aligned) {
			made.took, made.period = now-aligned, due-aligned
		}
	}
	made.onlyAt, made.steadyUntil = due, reader.steadyUntil(now, made.period, left)
}

// sameUntil returns until when all that the last event consulted stays as it was, apart from the root's trouble.
func (p *Player) sameUntil(now int64) int64 {
	c, root := &p.r.Consulted, p.Scene.Root
	alike, same := root.sitesUntil(c, now)
	for i, upstream := range p.r.Upstreams {
		if reader := &p.readers[i]; c.Upstreams && upstream != nil {
			alike = min(alike, reader.withinUntil(root.World, now, &c.Ranges))
			same = min(same, reader.stretches[reader.stretch].To)
		}
	}
	// A cache's clients may care about any difference between two sets, so it must be known which it hands on.
	if c.ThisSet || p.history != nil && p.mirrored() == nil {
		return min(c.Until, same)
	}
	return min(c.Until, max(alike, same))
}

// mirrored returns the root site that a shared cache's last event read, if that is the only server that it asked.
func (p *Player) mirrored() *feed {
	sites := p.r.Consulted.Sites
	if p.history == nil || len(p.r.Upstreams) > 0 || bits.OnesCount64(sites) != 1 {
		return nil
	}
	return &p.Scene.sites[bits.TrailingZeros64(sites)]
}
