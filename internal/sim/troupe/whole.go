package troupe

import (
	"unsafe"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
)

// play has the whole resolver replace an actor's log from the frontier on.
func (p *part) play(place int32) error {
	a, player := &p.actors[place], &p.player
	own, u := &cache{}, &p.nobody
	if a.silent {
		own = p.caches[a.met()]
	}
	if p.runners != nil {
		u = p.runnersOf(place)
	}
	player.Become(own.Cache)
	a.dropMiddle()
	err := p.bring(a, &u.base)
	if err != nil {
		return err
	}
	own.horizon, err = p.playOn(&u.head, p.limitOf(a, &u.base))
	if err != nil {
		return err
	}
	for i := 0; i < len(player.Caches()) && a.plays == 0; i++ {
		met := player.Caches()[i]
		p.clients[met] = append(p.clients[met], place)
	}
	a.plays = oneMore(a.plays)
	if p.runners == nil && !a.silent && p.isFull() {
		own.horizon = min(own.horizon, p.endOfRation())
	}
	p.file(place, own.horizon, true)
	if !a.silent {
		return nil
	}
	p.played = append(p.played, p.caches[a.met()])
	return player.CompleteHistory()
}

// takeOver has the whole resolver go on where its head has just stopped.
func (p *part) takeOver(place int32, again bool) error {
	a, head := &p.actors[place], &p.runnersOf(place).head
	p.player.Become(fastforward.Cache{})
	if err := p.player.TakeOver(head, a.key, p.behaviourOf(a)); err != nil {
		return err
	}
	horizon, err := p.playOn(head, p.limitOf(a, head))
	if err == nil {
		p.file(place, horizon, again)
	}
	return err
}

// playOn plays the resolver at hand up to a limit, and makes a head of it. It returns how far that has come.
func (p *part) playOn(head *fastforward.Runner, limit int64) (horizon int64, err error) {
	if err := p.player.Run(limit); err != nil {
		return 0, err
	}
	if p.runners != nil {
		p.player.Pack(head)
	}
	if head.Stands() {
		return head.Next(), nil
	}
	return min(p.player.Next(), limit), nil
}

// limitOf is limitAt for the actor that has been brought. It also gives it its reach.
func (p *part) limitOf(a *actor, base *fastforward.Runner) int64 {
	limit, reach := p.Until, int32(a.reach)
	p.left = max(reach, p.nearest())
	switch {
	case a.silent: // Each time, it costs all its clients.
		p.left = 2 * furthest
	case base.Stands() && a.stumbles < 8:
		p.left = min(max(reach, 2)<<a.stumbles, p.furthest)
		limit = p.limitAt(base.Home(), min(reach, calmReach)<<a.stumbles)
	case p.left < wary:
		limit = min(limit, p.goal+int64(p.left)*p.ttl)
	}
	for _, met := range p.player.Caches() {
		if c := p.caches[met]; c != nil {
			limit = min(limit, c.horizon)
		}
	}
	return limit
}

// bring takes an actor to where it must begin to log: so early that it tells of every try from the frontier on.
// Its base moves there too, if it can.
func (p *part) bring(a *actor, base *fastforward.Runner) error {
	player := &p.player
	steps := player.Work()
	from, err := p.takeUp(a, base)
	if err != nil {
		return err
	}
	r := player.Resolver()
	from = max(from, p.cue.Frontier-r.LongestFetch())
	if err := player.Run(from); err != nil {
		return err
	}
	var packed fastforward.Runner
	if p.runners != nil {
		player.Pack(&packed)
	}
	if packed.Stands() {
		*base = packed
	}
	if !packed.Stands() || !packed.IsWhole() {
		p.save(a, player.Work()-steps)
	}

	var relays resolver.Relays
	if p.Lottery.Most && len(player.Caches()) > 0 {
		caches := make([]int, 0, population.MaxUpstreams)
		for _, met := range player.Caches() {
			caches = append(caches, int(met.Index))
		}
		relays, err = resolver.RelaysOf(p.Root.World, caches, p.Roster.Cache)
	}
	p.log.Open(p.shares, p.cue.Frontier)
	player.Connect(&p.log, relays, from)
	return err
}

// save keeps a copy of the resolver at hand, if it took enough steps to bring it.
func (p *part) save(a *actor, steps int64) {
	// Playing so many steps again costs as much as a copy.
	const worthSaving, worthSavingAgain = 24, 4
	const bytes = unsafe.Sizeof(fastforward.Saved{}) + 2*unsafe.Sizeof(population.Behaviour{})
	// A few that each turn would take from the origin through all of an overload may cost more than everybody else.
	const dear, bytesForDear = 128, 8 << 20
	var overdraft int64
	if steps > dear {
		overdraft = bytesForDear / int64(p.peers)
	}
	switch {
	case a.saved == 0 && a.plays > 0 && steps+8*int64(a.plays) > worthSaving && p.afford(bytes, overdraft):
		p.saves = append(p.saves, new(fastforward.Saved))
		a.saved, p.drawn.kept = int32(len(p.saves)), true
	case a.saved == 0 || steps <= worthSavingAgain:
		return
	}
	p.player.Save(p.saves[a.saved-1])
}

// takeUp gives the player the latest that is kept of an actor, and returns from when that can tell.
// A cache may be of a shard of which the troupe has no portion.
func (p *part) takeUp(a *actor, base *fastforward.Runner) (from int64, err error) {
	origin := p.Root.Origin
	switch {
	case base.Stands() && base.IsWhole() && (a.saved == 0 || p.saves[a.saved-1].At < base.Next()):
		p.player.RunOn(base, p.cue.Frontier-base.LongestFetch(), nil, 0)
		return origin, p.player.TakeOver(base, a.key, p.behaviourOf(a))
	case a.saved != 0:
		saved := p.saves[a.saved-1]
		return saved.At, p.player.Resume(saved)
	case a.silent:
		drawn, err := p.Roster.Cache(int(a.index))
		if err != nil {
			return 0, err
		}
		return origin, p.player.Start(a.key, &drawn.Behaviours[a.behaviour], origin)
	}
	b := p.behaviourOf(a)
	return origin, p.start(a, b, resolver.LongestFetchOf(b))
}

func (p *part) behaviourOf(a *actor) *population.Behaviour {
	if a.saved != 0 {
		return p.saves[a.saved-1].Behaviour()
	}
	if p.drawn.Resolver == nil || p.drawn.index != a.index {
		if p.drawn.Resolver == nil || p.drawn.kept {
			p.drawn = lastDrawn{Resolver: new(population.Resolver)}
		}
		shard := p.shards[p.Roster.ShardOf(int(a.index))]
		shard.Draw(int(a.index)-shard.First, p.drawn.Resolver)
		p.drawn.index = a.index
	}
	return &p.drawn.Behaviours[a.behaviour]
}

// lastDrawn serves all the actors of one resolver, since drawing any of its behaviours takes drawing them all.
type lastDrawn struct {
	*population.Resolver
	index int32
	// kept is set once a saved resolver points into it, so that no other resolver may be drawn there.
	kept bool
}
