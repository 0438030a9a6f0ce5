package fastforward

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Player plays one resolver after another through a scene. Use one for each goroutine.
type Player struct {
	Scene *Scene
	// Account and Counting receive the results. Each may be left out.
	Account *resolver.Account
	resolver.Counting
	// Watch, unless nil, sees the resolver before second 0, and after each second in which it may have changed.
	Watch func(now int64, r *resolver.Resolver)
	// EveryRestart has none passed over, so that a Watch sees them all. It changes no record, and is off because the
	// work then follows the number of restarts; this switch was not timed alone. Turn it on to tell one resolver's
	// story. See journal/restarts.md.
	EveryRestart bool
	// Interrupted, unless nil, is called every few milliseconds. An error ends Play.
	Interrupted func() error
	// Allocate, unless nil, is asked to make each large piece of a shared cache's history. An error ends Play.
	Allocate memory.Allocator
	// Steps counts the events and skips that took any work. Of those events, Edges took one of the automaton.
	Steps, Edges int64
	// Struggles counts those of the edges that were taken in a struggle.
	Struggles int64
	// Legs counts the lulls through which resolvers have coasted, and Settled those that settled.
	Legs, Settled int64

	r      resolver.Resolver
	proofs proofs
	place
	// classes holds those of the automaton classesOf that it has met, and shape is room for locate.
	classes   map[resolver.Class]*class
	classesOf *automaton
	shape     resolver.Shape
	standIn   *resolver.StandIn
	stations  map[*node]*station
	// readers holds the resolver's caches that are not opaque, at their places among upstreams.
	readers   [population.MaxUpstreams]reader
	upstreams [population.MaxUpstreams]resolver.Upstream
	recent    *[recentCaches]recent
	// legs is room for coast.
	legs []leg
	// notice is the next second in which any of them changes its service.
	notice int64
	// rehearsed counts the events that the stand-in has played since Interrupted was last called.
	rehearsed int
	// survey is nil until it is needed. grave holds those of its risks that are not over.
	survey  *survey
	grave   overload.Risks
	scanned [resolver.Fetches]scanned
	// history is set when the resolver is played as a shared cache.
	history *history
}

// recent is a history that a Player has used.
type recent struct {
	scene   *Scene
	index   int
	history *history
}

const recentCaches = 1 << 11

// Play takes one behaviour from the start of the plan to the end of the scene.
func (p *Player) Play(key draw.Key, b *population.Behaviour) error {
	s, r := p.Scene, &p.r
	around := resolver.Surroundings{
		World: s.World, Shares: s.Shares, Upstreams: p.upstreams[:len(b.Upstreams)], Account: p.Account,
		Counting: p.Counting,
	}
	for i, index := range b.Upstreams {
		h, err := p.historyOf(index)
		if err != nil {
			return err
		}
		p.readers[i], p.upstreams[i] = (reader{history: h}), nil
		if h != nil {
			p.upstreams[i] = &p.readers[i]
		}
	}
	if p.Counter != nil && len(b.Upstreams) > 0 {
		relays, err := s.RelaysOf(b, s.Cache)
		if err != nil {
			return err
		}
		around.Relays = relays
	}
	r.Start(&around, key, b)
	p.proofs.reset()
	p.enrol(0)
	p.findNotice(-1)
	p.show(-1)

	for now := min(r.Next(), p.notice); now < s.Until; now = min(r.Next(), p.notice) {
		if now == p.notice {
			r.Notice(now)
			p.findNotice(now)
		}
		if !p.follow(now) {
			p.step(now)
		}
		p.Steps++
		if (p.Steps%stepsPerInterruption == 0 || p.rehearsed > stepsPerInterruption/8) && p.Interrupted != nil {
			p.rehearsed = 0
			if err := cmp.Or(p.Interrupted(), p.history.grow(p.Allocate)); err != nil {
				return err
			}
		}
	}
	r.Finish(s.Until)
	if p.history != nil {
		p.history.gaps, p.history.lapses = r.Gaps(), *r.Lapses()
		return p.history.complete(s.Root, p.Allocate)
	}
	return nil
}

// Bring plays a behaviour to the end of the scene, and returns the resolver, with which another scheduler can go on.
// It lasts until the Player is next used. A cache is played as one, so that it hands on the very set that it has.
func (p *Player) Bring(key draw.Key, b *population.Behaviour, cache bool) (*resolver.Resolver, error) {
	p.Watch, p.history = func(int64, *resolver.Resolver) {}, nil // The automaton keeps only what verdicts need.
	if cache {
		p.history = newHistory(p.Scene.World)
	}
	return &p.r, p.Play(key, b)
}

// historyOf is Scene.history, which is slow to look one up.
func (p *Player) historyOf(index int) (*history, error) {
	if p.history != nil { // A cache has a Player of its own.
		return p.Scene.history(index, p)
	}
	if p.recent == nil {
		p.recent = new([recentCaches]recent)
	}
	known := &p.recent[index%recentCaches]
	if known.scene != p.Scene || known.index != index {
		h, err := p.Scene.history(index, p)
		if err != nil {
			return nil, err
		}
		*known = recent{p.Scene, index, h}
	}
	return known.history, nil
}

// step has the rules play the next event, and skips what it can after that.
func (p *Player) step(now int64) {
	r := &p.r
	p.proofs.catchUp(&r.State, p.node)
	before, was := r.Timers.Fetch, r.Mark()
	event := r.Step()
	if r.Consulted.Until <= now {
		now = p.walk(now)
		p.proofs.resume(&r.State, now)
	} else {
		p.examine(event, now, &before)
	}
	is := r.Mark()
	if is.Origin != was.Origin && p.proofs.node != nil { // A borrowed proof holds for a shape, and not for a State.
		p.proofs.node = nil
		p.proofs.forget()
	}
	if is.Mends != was.Mends {
		p.enrol(now)
	} else if is != was || p.proofs.changedAt == now {
		p.until = keyset.Always
	}
	if r.Next() > now {
		p.show(now)
		p.skip(now)
	}
}

// examine follows an event that can be repeated, and makes a proof of it if it changed nothing.
func (p *Player) examine(event resolver.Event, now int64, before *[resolver.Fetches]resolver.Fetch) {
	r := &p.r
	if keys := r.Consulted.Postponed; keys != 0 && event < resolver.Fetches {
		r.Postpone(&p.proofs.states[p.proofs.present], keys, now)
	}
	if changed := p.proofs.follow(&r.State, now); changed || event == resolver.Life {
		r.Record(now)
		p.proofs.aligned = keyset.Always
	} else {
		p.learn(event, now, before)
	}
	if r.Consulted.NewSpell {
		p.proofs.forget()
		p.proofs.begun = nothingBegun
	}
	if event == resolver.Restart {
		p.proofs.changedAt = now
	}
}

const stepsPerInterruption = 1 << 15

func (p *Player) findNotice(after int64) {
	p.notice = keyset.Never
	for i, upstream := range p.r.Upstreams {
		if upstream == nil {
			continue
		}
		reader := &p.readers[i]
		for reader.notices[reader.notice] <= after {
			reader.notice++
		}
		p.notice = min(p.notice, reader.notices[reader.notice])
	}
}

func (p *Player) show(now int64) {
	if p.history != nil {
		var offer resolver.Offer
		p.r.Offer(now, &offer)
		// The set that a cache hands on is no part of its State, so a proof from before may be for another.
		stretches := len(p.history.stretches)
		p.history.note(now, &offer)
		if len(p.history.stretches) > stretches {
			p.proofs.forget()
		}
	}
	if p.Watch != nil {
		p.Watch(now, &p.r)
	}
}
