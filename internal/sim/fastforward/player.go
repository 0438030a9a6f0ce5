package fastforward

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Player plays one resolver after another through a scene. Use one for each goroutine.
type Player struct {
	Scene *Scene
	// Account receives the results. It may be left out.
	Account *resolver.Account
	// Watch, unless nil, sees the resolver before the origin, and after each second in which it may have changed.
	Watch func(now int64, r *resolver.Resolver)
	// EveryRestart has none passed over, so that a Watch sees them all. It changes no record, and is off because the
	// work then follows the number of restarts; this switch was not timed alone. Turn it on to tell one resolver's
	// story. See journal/restarts.md.
	EveryRestart bool
	// Eager follows the automaton even for the first members of a class, and has no Runner tell of each life.
	// It is off because learning seldom pays for so few. Turn it on for a sample. See journal/census.md.
	Eager bool
	// Interrupted, unless nil, is called every few milliseconds. An error ends Play.
	Interrupted func() error
	// Allocate, unless nil, is asked to make each large piece of a shared cache's history. An error ends Play.
	Allocate memory.Allocator
	// Steps counts the events and skips that took any work. Of those events, Edges took one of the automaton.
	Steps, Edges int64
	// Strides counts the events and skips of Runners, and Starts the resolvers that it has taken from the origin.
	Strides, Starts int64
	// Legs counts the lulls through which resolvers have coasted, Settled those that settled, Looks
	// those that an observation began, Surveys those that a survey did, and Detours those that the end of one did.
	Legs, Settled, Looks, Surveys, Detours int64
	// SecondStarts counts the landings of hurried resolvers.
	SecondStarts int64

	r      resolver.Resolver
	proofs proofs
	runner Runner
	guide  guide
	track  *resolver.Track
	place
	// classes holds those of the automaton classesOf that it has met, and shape is room for locate.
	classes   map[resolver.Class]*class
	classesOf *automaton
	lastClass *class
	shape     resolver.Shape
	standIn   *resolver.StandIn
	// readers holds the resolver's caches that are not opaque, at their places among upstreams.
	readers   [population.MaxUpstreams]reader
	upstreams [population.MaxUpstreams]resolver.Upstream
	recent    *[recentCaches]recent
	caches    []population.Met
	// legs, course and detours are those of the last lookAhead.
	legs     []leg
	course   course
	detours  []keyset.Span
	passages passages
	// notice is the next second in which any of them changes its service.
	notice int64
	// rehearsed counts the events of the stand-in, and an eighth of those of Runners, since the last Interrupted.
	rehearsed int
	// interruptAt is the Steps at which that is next due.
	interruptAt int64
	// end is the second before which it plays. If final is set, the resolver will never go on from there.
	end   int64
	final bool
	// window is zero outside PlayWindow.
	window window
	// now is the second of the event at hand, and toldUntil where those end that its Wire is being told of.
	now, toldUntil int64
	// history is set when the resolver is played as a shared cache.
	history *history
}

// recent is a history that a Player has used.
type recent struct {
	scene   *Scene
	met     population.Met
	history *history
}

const recentCaches = 1 << 13

// Play takes one behaviour from the start of the plan to the end of the scene.
func (p *Player) Play(key draw.Key, b *population.Behaviour) error {
	return p.playUntil(key, b, p.Scene.Until)
}

// PlayWhileBelieved is Play, but stops a forecast with the phase in which it was replaced.
func (p *Player) PlayWhileBelieved(key draw.Key, b *population.Behaviour) error {
	end := p.Scene.Until
	if date := b.BelievedIn().To; date < end {
		end = min(end, p.Scene.Phases[p.Scene.PhaseAt(date-1)].To)
	}
	return p.playUntil(key, b, end)
}

func (p *Player) playUntil(key draw.Key, b *population.Behaviour, end int64) error {
	if err := p.start(key, b, end, true); err != nil {
		return err
	}
	if err := p.Run(end); err != nil {
		return err
	}
	p.r.Reach(end)
	return p.CompleteHistory()
}

// surroundings returns those of a resolver with some caches.
func (p *Player) surroundings(caches []population.Met) (resolver.Surroundings, error) {
	around := resolver.Surroundings{
		World: p.Scene.World, Shares: p.Scene.Shares, Upstreams: p.upstreams[:len(caches)], Account: p.Account,
		Leaf: p.history == nil,
	}
	p.caches, p.final = append(p.caches[:0], caches...), false
	for i, met := range caches {
		h, err := p.historyOf(met)
		if err != nil {
			return around, err
		}
		p.readers[i], p.upstreams[i] = (reader{history: h}), nil
		if h != nil {
			p.upstreams[i] = &p.readers[i]
		}
	}
	return around, nil
}

// Start puts a behaviour at the origin, or further on the way to the end of its first Run. It keeps the behaviour.
func (p *Player) Start(key draw.Key, b *population.Behaviour, end int64) error {
	return p.start(key, b, end, false)
}

func (p *Player) start(key draw.Key, b *population.Behaviour, end int64, final bool) error {
	var caches [population.MaxUpstreams]population.Met
	for i := range b.Upstreams {
		caches[i] = b.Met(i)
	}
	around, err := p.surroundings(caches[:len(b.Upstreams)])
	if err != nil {
		return err
	}
	keeperOf := p.keeperOf
	if p.history != nil {
		p.history.cut(&Saved{})
		keeperOf = nil
	}
	if err := p.Account.Expect(p.Scene.World, p.Scene.Shares, key, b, p.Scene.Cache, keeperOf); err != nil {
		return err
	}
	p.final, p.end = final, end
	p.Starts++
	asked := end
	if p.Account != nil || p.Watch != nil || p.history != nil {
		asked = keyset.Always
	}
	now := p.r.StartDormant(&around, key, b, asked)
	p.wake(now)
	p.show(now)
	return nil
}

// Run plays the resolver's events before a second.
func (p *Player) Run(end int64) error {
	r := &p.r
	p.end, p.skippedTo = end, keyset.Always
	p.toldUntil = keyset.Always
	for now := p.Next(); now < p.end; now = p.Next() {
		p.now = now
		if now == p.notice {
			r.Notice(now)
			p.findNotice(now)
		}
		if !p.race(now) {
			p.handle(now)
		}
		p.Steps++
		if (p.Steps >= p.interruptAt || p.rehearsed > stepsPerInterruption/8) && p.Interrupted != nil {
			p.rehearsed, p.interruptAt = 0, p.Steps+stepsPerInterruption
			if err := cmp.Or(p.Interrupted(), p.history.grow(p.Allocate)); err != nil {
				return err
			}
		}
	}
	return nil
}

// handle plays the next event, by an edge if it has one.
func (p *Player) handle(now int64) {
	switch retried := p.r.Retry(now); {
	case retried && p.r.Next() > now:
		p.show(now)
	case !retried && !p.follow(now):
		p.step(now)
	}
}

// Work is in steps.
func (p *Player) Work() int64 { return p.Steps + p.Strides/4 }

// Next returns the second of the resolver's next event.
func (p *Player) Next() int64 { return min(p.r.Next(), p.notice) }

// CompleteHistory makes that of a shared cache ready for its clients.
func (p *Player) CompleteHistory() error {
	r := &p.r
	if p.history != nil {
		p.history.lapses, p.history.renewal = *r.Lapses(), r.Renewal()
		p.history.silences = r.Silences()
		return p.history.complete(p.Scene.Root, p.Scene.Until, p.Allocate)
	}
	return nil
}

// historyOf is Scene.history, which is slow to look one up.
func (p *Player) historyOf(met population.Met) (*history, error) {
	if p.history != nil { // A cache has a Player of its own.
		return p.Scene.history(met, p)
	}
	if p.recent == nil {
		p.recent = new([recentCaches]recent)
	}
	known := &p.recent[met.Index%recentCaches]
	if known.scene != p.Scene || known.met != met {
		h, err := p.Scene.history(met, p)
		if err != nil {
			return nil, err
		}
		*known = recent{p.Scene, met, h}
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
		var offer resolver.UpstreamAnswer
		p.r.Answer(now, &offer)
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
