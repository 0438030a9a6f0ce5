package troupe

import (
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
)

// An actor has a turn if it is summoned, or if its log ends too soon. A runner takes that if it can, for a small part
// of what it costs to play the whole resolver.

// giveTurns does so in the order of the actors' places.
func (p *part) giveTurns() error {
	const lookEvery = 64
	ahead := int32(p.cue.Ahead)
	for word, summoned := range p.summoned {
		if summoned == 0 && p.soonest[word] >= ahead {
			continue
		}
		first, due := word*64, summoned
		horizons := p.horizons[min(first, len(p.actors)):min(first+64, len(p.actors))]
		for i, horizon := range horizons {
			due |= uint64(int64(horizon)-int64(ahead)) >> 63 << i
		}
		p.fetch(first, due)
		for ; due != 0; due &= due - 1 {
			i := bits.TrailingZeros64(due)
			if err := p.turn(int32(first+i), summoned>>i&1 == 1); err != nil {
				return err
			}
		}
		p.summoned[word], p.soonest[word] = 0, math.MaxInt32
		for _, horizon := range horizons {
			p.soonest[word] = min(p.soonest[word], horizon)
		}
		if word%lookEvery == 0 {
			if err := p.player.Interrupted(); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetch brings some actors near, so that the waits for their memory overlap.
func (p *part) fetch(first int, some uint64) {
	for rest := some; rest != 0; rest &= rest - 1 {
		place := first + bits.TrailingZeros64(rest)
		u := &p.runners[place]
		p.fetched += p.actors[place].reach + u.head.Last + int32(u.head.Home()) + int32(u.head.Until) + u.base.Last +
			int32(u.base.Home()) + int32(u.base.Until)
	}
	for ; some != 0; some &= some - 1 {
		if log := p.actors[first+bits.TrailingZeros64(some)].log; len(log) > 0 {
			p.fetched += log[0].First
		}
	}
}

func (p *part) turn(place int32, again bool) error {
	a := &p.actors[place]
	if again && p.rerun(place) || !again && p.runOn(place) {
		a.stumbles /= 2
		p.found.Ran++
		return nil
	}
	switch {
	case !again:
		a.reach, a.stumbles = min(2*a.reach, p.furthest), a.stumbles+1
	case int64(p.flippedAt[place]) >= p.cue.Frontier:
		a.reach, a.stumbles = max(min(a.reach/2, wary), p.nearest()), 0
	}
	p.found.Played++
	return p.play(place)
}

// runOn lengthens an actor's log, and reports whether its runner could.
func (p *part) runOn(place int32) bool {
	u := &p.runners[place].head
	if !u.Stands() || int64(u.Until) < p.cue.Ahead {
		return false
	}
	if int64(u.Last)+u.LongestFetch() < p.cue.Frontier {
		p.runners[place].base = *u
	}
	if !p.run(u, max(int64(p.horizons[place]), p.cue.Frontier)) {
		return false
	}
	p.extendLog(place, u.Next())
	return true
}

// rerun replaces an actor's log from the frontier on, and reports whether its runner could.
func (p *part) rerun(place int32) bool {
	u, head := &p.runners[place].base, &p.runners[place].head
	if !u.Stands() || int64(u.Until) < p.cue.Ahead {
		return false
	}
	from := p.cue.Frontier - u.LongestFetch()
	if u.Next() < from {
		p.player.RunOn(u, from, nil, 0)
	}
	*head = *u
	if u.Next() < from || !p.run(head, from) {
		return false
	}
	p.replaceLog(place, head.Next())
	return true
}

// run logs from a second on what an actor's head sends, and reports whether that has come far enough.
func (p *part) run(u *fastforward.Runner, from int64) bool {
	const reach = 32
	p.left = reach
	p.log.Open(p.shares, p.cue.Frontier)
	p.player.RunOn(u, p.calm[u.Home()], &p.log, from)
	if u.Next() < p.cue.Ahead {
		return false
	}
	p.log.Close(u.Next())
	return true
}

// play is rerun for the whole resolver.
func (p *part) play(place int32) error {
	a, player := &p.actors[place], &p.player
	own, head := &cache{}, &p.runners[place].head
	if a.silent {
		own = p.caches[int(a.index)]
	}
	player.Become(own.Cache)
	if err := p.bring(a, &p.runners[place].base); err != nil {
		return err
	}
	limit := p.limitOf(a, &p.runners[place].base)
	p.left = p.reachOf(a)
	if err := player.Run(limit); err != nil {
		return err
	}
	own.horizon = min(player.Next(), limit)
	player.Pack(head)
	if head.Stands() {
		own.horizon = head.Next()
	}
	p.log.Close(own.horizon)
	if curtailed := p.curtail(own.horizon, p.reachOf(a)); curtailed < own.horizon {
		own.horizon, *head = curtailed, fastforward.Runner{}
	}
	a.plays++
	p.replaceLog(place, own.horizon)
	if !a.silent {
		return nil
	}
	p.played = append(p.played, p.caches[int(a.index)])
	return player.CompleteHistory()
}

// limitOf returns how far the actor that has been brought is played at most.
func (p *part) limitOf(a *actor, base *fastforward.Runner) int64 {
	limit := p.Until
	if base.Stands() && a.stumbles < 8 {
		limit = min(limit, max(p.calm[base.Home()], p.cue.Ahead+(1<<a.stumbles-1)*p.ttl))
	} else if reach := p.reachOf(a); reach < wary { // Even one step can log a whole cycle of restarts.
		limit = min(limit, p.cue.Ahead+int64(reach)*p.ttl)
	}
	for _, index := range p.player.Caches() {
		if c := p.caches[index]; c != nil {
			limit = min(limit, c.horizon)
		}
	}
	return limit
}

func (p *part) reachOf(a *actor) int32 {
	if a.silent { // Each time, it costs all its clients.
		return 2 * furthest
	}
	return a.reach
}

// curtail moves a horizon back, so that no series of the new log has more watched tries than some reach. Each would
// take a ticket, and be withdrawn at the next flip.
func (p *part) curtail(horizon int64, reach int32) int64 {
	for i := range p.log.Tries {
		t := &p.log.Tries[i]
		if watched := p.watched[t.Site]; t.Period > 0 && len(watched) > 0 {
			far := max(int64(t.First), p.cue.Ahead) + int64(reach)*int64(t.Period)
			if far < min(int64(t.Last), watched[len(watched)-1].To) {
				horizon = min(horizon, far)
			}
		}
	}
	return horizon
}

// replaceLog gives an actor the part's, which ends at a horizon.
func (p *part) replaceLog(place int32, horizon int64) {
	a := &p.actors[place]
	for i := range a.log {
		p.tell(place, &a.log[i], p.watched[a.log[i].Site], -1)
	}
	p.versions[place]++
	a.log = a.log[:0]
	p.extendLog(place, horizon)
}

// extendLog adds the part's to what is not over of an actor's. A runner will go on from the horizon, so if it has one,
// the tries that have been told ahead of that stay.
func (p *part) extendLog(place int32, horizon int64) {
	a, sites := &p.actors[place], uint64(0)
	log, end := a.log[:0], int32(horizon)
	for _, t := range a.log {
		if int64(t.Last) >= p.cue.Frontier {
			log, sites = append(log, t), sites|1<<t.Site
		}
	}
	log, p.horizons[place] = p.roomFor(log, len(p.log.Tries)), end
	if horizon >= p.Until {
		p.horizons[place] = math.MaxInt32
	}
	if p.runners[place].head.Stands() {
		end = int32(p.Until)
	}
	for _, t := range p.log.Tries {
		t.Last = min(t.Last, end-1)
		if a.silent {
			t.Weight = 0
		}
		if t.First > t.Last || t.Weight == 0 && t.Answered == 0 {
			continue
		}
		log, sites = append(log, t), sites|1<<t.Site
		p.tell(place, &t, p.watched[t.Site], 1)
		if !a.silent && !p.isWatched(&t) {
			p.bounds[t.Site].add(&t, p.cue.Frontier)
		}
	}
	a.log, p.sites[place] = log, sites
	for _, d := range p.log.Draws {
		if d.At < end {
			p.issue(place, d)
		}
	}
}

// bring takes an actor to where it must begin to log: so early that it tells of every try from the frontier on.
func (p *part) bring(a *actor, base *fastforward.Runner) error {
	// Playing so many steps again costs as much as a checkpoint.
	const worthSaving, worthSavingAgain = 24, 4
	player := &p.player
	steps, from := player.Work(), p.Root.Origin
	var err error
	if a.saved != nil {
		from, err = a.saved.At, player.Resume(a.saved)
	} else {
		err = p.start(a)
	}
	if err != nil {
		return err
	}
	r := player.Resolver()
	from = max(from, p.cue.Frontier-r.LongestFetch())
	if err := player.Run(from); err != nil {
		return err
	}
	steps = player.Work() - steps
	if a.saved == nil && a.plays > 0 && steps+8*int64(a.plays) > worthSaving && p.spare > 0 {
		a.saved, p.drawn = new(fastforward.Checkpoint), new(population.Resolver) // It keeps the behaviour.
		p.spare--
		player.Save(a.saved)
	} else if a.saved != nil && steps > worthSavingAgain {
		player.Save(a.saved)
	}

	player.Pack(base)
	var relays resolver.Relays
	if p.Lottery.Most && len(player.Caches()) > 0 {
		relays, err = p.Root.RelaysOf(player.Caches(), p.Roster.Cache)
	}
	p.log.Open(p.shares, p.cue.Frontier)
	player.Connect(&p.log, relays, from)
	return err
}

// start puts an actor at the origin. A cache may be of a shard of which the troupe has no portion.
func (p *part) start(a *actor) error {
	if a.silent {
		drawn, err := p.Roster.Cache(int(a.index))
		if err != nil {
			return err
		}
		return p.player.Start(a.key, &drawn.Behaviours[0])
	}
	shard := p.shards[p.Roster.ShardOf(int(a.index))]
	shard.Draw(int(a.index)-shard.First, p.drawn)
	return p.player.Start(a.key, &p.drawn.Behaviours[a.behaviour])
}
