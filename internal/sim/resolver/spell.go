package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// This file tells a Counter what a resolver asks of the root. It knows none of the rules, and only watches the timers.
// Each event either does just what the present overload.Spell foretells, or begins another. So the count is right
// whatever a rule does, and a scheduler may pass over any event that repeats one which began no spell.

// Counting says who is told of a resolver's load. The zero value is nobody.
type Counting struct {
	Counter overload.Counter
	// Candidate is the behaviour's place among those of its resolver.
	Candidate int
	// member is room for Wants.
	member overload.Member
}

// Wants reports whether a behaviour is counted.
func (c *Counting) Wants(w *World, key draw.Key, b *population.Behaviour) bool {
	return c.describe(&c.member, w, key, b)
}

func (c *Counting) describe(member *overload.Member, w *World, key draw.Key, b *population.Behaviour) (wanted bool) {
	if c.Counter == nil {
		return false
	}
	home := b.Site
	if len(b.Upstreams) > 0 && !b.ForwardFirst {
		home = overload.AnyHome
	} else if home == population.None {
		home = w.HomeOf(key)
	}
	most := loudest(b)
	if b.ForwardFirst || len(b.Upstreams) > 0 || b.ObservedAt > 0 { // It may come to be in Doubt.
		most += inStep
	}
	*member = overload.NewMember(key, uint8(home), most, c.Candidate)
	return c.Counter.Wants(member)
}

// entry is what the Counter has yet to be told.
type entry struct {
	counted bool
	member  overload.Member
	// demand has held since the second since.
	demand overload.Demand
	since  int64
	spell  overload.Spell
	// others holds the routes that both may as well take.
	others otherRoutes
	// slips holds how each kind of fetch is expected to go.
	slips [Fetches]slip
	// answer is the one that the present event has got from the root.
	answer answer
	// atRandom is set by an event whose second was drawn for this resolver alone.
	atRandom bool
	spread   spread
}

// A slip is how a fetch gets through that its first try does not settle. The zero value is one that it does.
type slip struct {
	took    int64
	site    uint8
	overTCP bool
}

type answer struct {
	slip
	kind Event
	got  bool
	// heeded is set unless it was rejecting every reply anyway, and first if it had no valid set.
	heeded, first bool
	// drawn is set if chance delayed it.
	drawn bool
}

func (r *Resolver) openEntry() {
	e := &r.entry
	e.counted = r.describe(&e.member, r.World, r.key, r.behaviour)
	if e.counted {
		e.demand, e.others = r.Demand(), r.routesBeside(r.forwarding.passage)
		e.spread.set(e.atRandom)
		r.openSpell(0)
	}
	e.atRandom = false
}

// noteAnswer is called before the resolver acts on a reply from the root.
func (r *Resolver) noteAnswer(kind Event, now int64, stage Stage) {
	c := &r.cache
	a := answer{kind: kind, got: true, first: !c.filled || c.trouble != verdict.NoCause}
	a.heeded = !c.bogus() || r.entry.answer.heeded // One event may start it twice.
	if r.standIn != nil {
		r.standIn.answer = a
	}
	r.placeAnswer(&a, now, stage)
	r.entry.answer = a
}

// placeAnswer adds how the answer got through.
func (r *Resolver) placeAnswer(a *answer, now int64, stage Stage) {
	if end := &r.outcomes[a.kind]; stage == Trying {
		a.slip, a.drawn = slip{now - end.began, end.site, end.overTCP}, end.drawn
		a.heeded = a.heeded || end.snag == verdict.RootOutage // All who wait for a site get their answers together.
	}
}

// noteEvent follows an event, given the fetch timers before it.
func (r *Resolver) noteEvent(event Event, now int64, before *[Fetches]Fetch) {
	e := &r.entry
	demand, others := r.Demand(), r.routesBeside(r.forwarding.passage)
	demand.ByChance = e.demand.ByChance
	rerouted := others != e.others
	changed := demand != e.demand || rerouted
	if changed {
		r.tellDemand(now)
		e.demand, e.since = demand, now
		e.demand.ByChance = demand.Period == 0 && r.byChance(event, now)
	}
	// A level that is cut in two dips, and the solver would take those in step to have left. So they are listed anew.
	relisted := rerouted || changed && e.demand.Period > 0
	if relisted || e.demand.Class != e.spell.Class || !r.keepsRhythm(event, now, before) {
		r.tellSpell(now, event == Refetch && before[Probe].Due > now)
		e.others = others
		if e.spell.Tries > 0 && e.demand.Tries == 0 && r.life.on && !r.life.crashed && r.started != now {
			r.tellLastTries(before)
		}
		r.tellTruncated(now, before)
		atRandom := r.followSpread(event, now, before)
		r.openSpell(now)
		e.spell.Opening.AtRandom = atRandom
		r.tellUnfinished(now, before)
		r.Consulted.NewSpell = true
	}
	e.answer, e.atRandom = answer{}, false
}

func (r *Resolver) closeEntry(end int64) {
	if r.entry.counted {
		r.tellDemand(end)
		r.tellSpell(end, false)
	}
}

func (r *Resolver) tellDemand(now int64) {
	if e := &r.entry; e.demand.Tries > 0 || e.demand.Doubt != (overload.Doubt{}) {
		r.tellOfDemand(keyset.Span{From: e.since, To: now})
	}
}

// tellSpell ends the spell. If probed is set, any probe that it foretold for this very second has been made.
func (r *Resolver) tellSpell(now int64, probed bool) {
	s := &r.entry.spell
	if s.Tries > 0 && (s.Period > 0 || s.Opening.Way != 0) {
		s.To = max(now, s.From+1)
		s.Runs[0].End, s.Runs[1].End = now, now
		if probes := &s.Runs[1]; probed && probes.Period > 0 && (now-probes.First)%probes.Period == 0 {
			s.To, probes.End = now+1, now+1
		}
		r.tellOfSpell(s)
	}
}

// tellLastTries is for one that has turned back to its caches. A fetch that was under way is still answered.
func (r *Resolver) tellLastTries(before *[Fetches]Fetch) {
	for kind, f := range before {
		end := &r.outcomes[kind]
		waited := f.Stage == Trying && end.trouble == verdict.NoCause
		if !waited || f.Due >= r.World.End {
			continue
		}
		answer := r.answerOf(slip{f.Due - end.began, end.site, end.overTCP})
		r.tellExtra(overload.Class{Route: r.route}, f.Due, overload.Opening{Answer: answer})
	}
}

// tellTruncated is for one that is not failing yet, and has begun a fetch which no site will answer. Unless its home
// is out over UDP too, each try gets a truncated reply there.
func (r *Resolver) tellTruncated(now int64, before *[Fetches]Fetch) {
	e, route := &r.entry, r.rootRoute()
	home := overload.Route{Home: route.Home, Pinned: true, Tries: 1, Gap: route.Gap}
	if e.demand.Period == 0 || route.Buffer == 0 {
		return
	}
	for kind, f := range r.Timers.Fetch {
		if f.Stage != Trying || f == before[kind] {
			continue
		}
		// Whether one that outlasts its phase is answered, only the next can tell.
		trouble, outlasts := r.outcomes[kind].trouble, f.Due >= r.World.Phases[r.World.PhaseAt(now)].To
		if trouble != verdict.RootOutage && (trouble != verdict.NoCause || !outlasts) {
			continue
		}
		for at := now; at < min(f.Due, r.World.End); at += int64(home.Gap) {
			if out, _ := keyset.Within(r.World.Sites[home.Home].Outages[keyset.UDP], at); !out {
				r.tellFruitless(overload.Class{Route: home}, at)
			}
		}
	}
}

// tellUnfinished is for a fetch that has just begun, or is the first that a spell foretells. It is listed by its
// answer, of which its own phase can know nothing if that comes in the next.
func (r *Resolver) tellUnfinished(now int64, before *[Fetches]Fetch) {
	e, w := &r.entry, r.World
	for kind, f := range r.Timers.Fetch {
		var tries keyset.Span
		switch trouble := r.outcomes[kind].trouble; {
		case f.Stage == Idle && f.Due < w.End:
			tries = keyset.Span{From: f.Due, To: f.Due + e.slips[kind].took}
		case f.Stage == Trying && f != before[kind] && (trouble == verdict.NoCause || trouble == verdict.RootOutage):
			tries = keyset.Span{From: now, To: f.Due}
		}
		if e.demand.Tries > 0 && tries.To > tries.From && tries.To >= w.Phases[w.PhaseAt(tries.From)].To {
			r.tellFruitless(e.demand.Class, tries.From)
		}
	}
}

func (r *Resolver) tellFruitless(class overload.Class, at int64) {
	r.tellExtra(class, at, overload.Opening{Answer: r.answerOf(slip{}), Fruitless: true})
}

// tellExtra tells of an answer that is part of no spell.
func (r *Resolver) tellExtra(class overload.Class, at int64, opening overload.Opening) {
	opening.Extra = true
	r.tellOfSpell(&overload.Spell{
		Span: keyset.Span{From: at, To: at + 1}, Class: class,
		Opening: opening, Restart: keyset.Never, Restarts: &r.restarts,
	})
}

// rhythm returns the place of a kind of fetch among a spell's Runs, and its period and jitter, which may be zero.
func (r *Resolver) rhythm(kind Event) (run int, period, jitter int64) {
	d := &r.entry.demand
	if r.cache.byProbes == (kind == Probe) {
		return 0, int64(d.Period), int64(d.Jitter)
	}
	return 1, int64(d.Probes.Period), int64(d.Probes.Jitter)
}

// onTime reports whether a timer is a period ahead, or after a start as far as its jitter allows.
func (r *Resolver) onTime(kind Event, now int64, started bool) bool {
	f := r.Timers.Fetch[kind]
	_, period, jitter := r.rhythm(kind)
	if period == 0 {
		return f.Due == keyset.Never
	}
	off := abs(f.Due - now - period)
	return f.Stage == Idle && (off == 0 || started && off <= jitter/2+1)
}

// keepsRhythm reports whether an event that left the class as it was did what the spell foretells.
func (r *Resolver) keepsRhythm(event Event, now int64, before *[Fetches]Fetch) bool {
	e, timers := &r.entry, &r.Timers.Fetch
	switch {
	case e.spell.Tries == 0: // It asks nothing of the root that counts.
		return true
	case e.spell.Period == 0:
		return !e.answer.heeded
	case event == Life:
		return r.started != now && !e.answer.got && *timers == *before
	case event == Restart:
		return e.answer.got && e.slips == [Fetches]slip{} && r.onTime(Refetch, now, true) && r.onTime(Probe, now, true)
	}
	run, _, _ := r.rhythm(event)
	if now < e.spell.Restart && e.spell.Runs[run].Period == 0 || timers[1-event] != before[1-event] {
		return false
	}
	if end := &r.outcomes[event]; timers[event].Stage == Trying {
		begun := slip{timers[event].Due - now, end.site, end.overTCP}
		return end.trouble == verdict.NoCause && !end.drawn && begun == e.slips[event]
	}
	return e.answer.got && e.answer.slip == e.slips[event] && r.onTime(event, now, false)
}

func (r *Resolver) openSpell(now int64) {
	e, a := &r.entry, &r.entry.answer
	e.spell = overload.Spell{
		Span: keyset.Span{From: now}, Class: e.demand.Class,
		Restart: r.Timers.Restart.Next, Restarts: &r.restarts,
	}
	if r.started == now {
		e.slips = [Fetches]slip{}
	}
	if a.got && (a.heeded || !r.cache.bogus()) { // Any other is part of its flood.
		e.spell.Opening, e.slips[a.kind] = r.opening(now), a.slip
		if a.drawn {
			e.slips[a.kind] = slip{}
		}
	}
	for kind, f := range r.Timers.Fetch {
		run, period, _ := r.rhythm(Event(kind))
		e.spell.AtRandom[run] = e.spread.fit(Event(kind), period)
		if expected := e.slips[kind]; period > 0 && f.Stage == Idle && f.Due != keyset.Never {
			e.spell.Runs[run] = overload.Run{
				Answer: r.answerOf(expected), First: f.Due + expected.took, Period: period + expected.took,
			}
		}
	}
}

func (r *Resolver) opening(now int64) overload.Opening {
	a, regular := &r.entry.answer, Refetch
	if r.cache.byProbes {
		regular = Probe
	}
	o := overload.Opening{Answer: r.answerOf(a.slip), Start: a.first}
	fetches := r.entry.demand.Period > 0
	o.Regular = fetches && r.onTime(regular, now, a.first)
	o.Extra = !o.Regular && (!fetches || a.kind == regular || !r.onTime(a.kind, now, a.first))
	return o
}

func (r *Resolver) answerOf(s slip) overload.Answer {
	if s.took == 0 || r.passedOn() {
		s.site = r.rootRoute().Home
	}
	if s.took != 0 && s.overTCP {
		return overload.Answer{Site: s.site, Way: overload.OverTCP}
	}
	return overload.Answer{Site: s.site, Way: overload.OverUDP}
}
