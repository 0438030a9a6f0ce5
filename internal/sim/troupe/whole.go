package troupe

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
)

// play is rerun for the whole resolver.
func (p *part) play(place int32) error {
	a, player := &p.actors[place], &p.player
	own, u := &cache{}, &p.nobody
	if a.silent {
		own = p.caches[int(a.index)]
	}
	player.Become(own.Cache)
	if err := p.bring(a); err != nil {
		return err
	}
	if p.runners != nil {
		u = &p.runners[place]
		player.Pack(&u.base)
	}
	limit := p.limitOf(a, &u.base)
	if err := player.Run(limit); err != nil {
		return err
	}
	own.horizon = min(player.Next(), limit)
	if p.runners != nil {
		player.Pack(&u.head)
	}
	if u.head.Stands() {
		own.horizon = u.head.Next()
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

// limitOf is limitAt for the actor that has been brought. It also gives it its reach.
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

// bring takes an actor to where it must begin to log: so early that it tells of every try from the frontier on.
func (p *part) bring(a *actor) error {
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
