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
		if log := p.actors[first+bits.TrailingZeros64(some)].told; len(log) > 0 {
			p.fetched += log[0].First + log[len(log)/2].First + log[len(log)-1].First
		}
	}
}

func (p *part) turn(place int32, again bool) error {
	a := &p.actors[place]
	if !again {
		a.reach = min(2*a.reach+2, p.furthest)
	} else if int64(p.flippedAt[place]) >= p.cue.Frontier {
		a.reach, a.stumbles = min(a.reach, runnersReach)/4, 0
	}
	if again && p.rerun(place) || !again && p.runOn(place) {
		a.reach, a.stumbles = min(a.reach, runnersReach), a.stumbles/2
		p.charge(workOfRun, again)
		return nil
	}
	if !again {
		a.stumbles++
	}
	err := p.play(place)
	p.charge(WorkOfPlay, again)
	return err
}

func (p *part) charge(turn int, again bool) {
	work := turn + len(p.log.Tries) + len(p.log.Draws)
	p.found.Work += work
	if again {
		p.found.Again += work
	}
}

// runOn lengthens an actor's log, and reports whether its runner could.
func (p *part) runOn(place int32) bool {
	u := &p.runners[place].head
	if !u.Stands() || int64(u.Until) < p.cue.Ahead || int64(u.Until) == u.Next() {
		return false
	}
	if int64(u.Last)+u.LongestFetch() < p.cue.Frontier {
		p.runners[place].base = *u
	}
	if !p.run(place, max(u.Next(), p.cue.Frontier)) {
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
	if u.Next() < from || !p.run(place, from) {
		return false
	}
	p.replaceLog(place, head.Next())
	return true
}

// run logs from a second on what an actor's head sends, and reports whether that has come far enough.
func (p *part) run(place int32, from int64) bool {
	u := &p.runners[place].head
	p.left = min(p.actors[place].reach, runnersReach)
	limit := p.limitAt(u.Home(), p.left)
	if p.calm[u.Home()] == limit {
		p.left = runnersReach
	}
	p.log.Open(p.shares, p.cue.Frontier)
	p.player.RunOn(u, limit, &p.log, from)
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
	if err := player.Run(limit); err != nil {
		return err
	}
	own.horizon = min(player.Next(), limit)
	player.Pack(head)
	if head.Stands() {
		own.horizon = head.Next()
	}
	p.log.Close(own.horizon)
	a.plays++
	p.replaceLog(place, own.horizon)
	if !a.silent {
		return nil
	}
	p.played = append(p.played, p.caches[int(a.index)])
	return player.CompleteHistory()
}

// limitAt returns how far an actor with some home and reach is played at most. One entry can stand for any time.
func (p *part) limitAt(home uint8, reach int32) int64 {
	return min(max(p.calm[home], p.cue.Ahead+int64(reach)*p.ttl/4), p.Until)
}

// limitOf returns that for the actor that has been brought, and gives it its reach.
func (p *part) limitOf(a *actor, base *fastforward.Runner) int64 {
	limit := p.Until
	p.left = max(a.reach, p.nearest())
	switch {
	case a.silent: // Each time, it costs all its clients.
		p.left = 2 * furthest
	case base.Stands() && a.stumbles < 8:
		limit = p.limitAt(base.Home(), min(a.reach, runnersReach)<<a.stumbles)
	case p.left < wary:
		limit = min(limit, p.cue.Ahead+int64(p.left)*p.ttl)
	}
	for _, index := range p.player.Caches() {
		if c := p.caches[index]; c != nil {
			limit = min(limit, c.horizon)
		}
	}
	return limit
}

// replaceLog gives an actor the part's, which ends at a horizon.
func (p *part) replaceLog(place int32, horizon int64) {
	a := &p.actors[place]
	for i := range a.told {
		p.tell(place, &a.told[i], p.watched[a.told[i].Site], -1)
	}
	p.versions[place]++
	a.told = a.told[:0]
	p.extendLog(place, horizon)
}

// extendLog adds the part's to an actor's. If a runner will go on from the horizon, the tries stay that have been told
// ahead of that.
func (p *part) extendLog(place int32, horizon int64) {
	switch early := horizon &^ (ChapterSeconds - 1); {
	case horizon >= p.Until:
		p.horizons[place] = math.MaxInt32
	case early > p.cue.Horizon+ChapterSeconds: // Its next lines then come in time to be counted.
		p.horizons[place] = int32(early)
	default:
		p.horizons[place] = int32(horizon)
	}
	if p.runners[place].head.Stands() {
		horizon = p.Until
	}
	for _, t := range p.log.Tries {
		t.Last = min(t.Last, int32(horizon-1))
		if p.actors[place].silent {
			t.Weight = 0
		}
		if t.First <= t.Last && (t.Weight > 0 || t.Answered != 0) {
			p.enter(line{Tries: t, place: place, version: p.versions[place]})
		}
	}
	for _, d := range p.log.Draws {
		if int64(d.At) < horizon {
			p.note(place, d)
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
		return p.player.Start(a.key, &drawn.Behaviours[0], p.Root.Origin)
	}
	shard := p.shards[p.Roster.ShardOf(int(a.index))]
	shard.Draw(int(a.index)-shard.First, p.drawn)
	b := &p.drawn.Behaviours[a.behaviour]
	return p.player.Start(a.key, b, max(p.cue.Frontier-resolver.LongestFetchOf(b), p.Root.Origin))
}
