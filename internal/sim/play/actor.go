package play

import (
	"context"
	"unsafe"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// An actor is a role, and what it means to send before its horizon.
type actor struct {
	role
	// version tells its present tickets from older ones. It is odd while the actor is waiting to be played.
	version uint32
	// reach is how much it next logs beyond the window.
	reach int32
	tries []load.Tries
	draws []load.Draw
	// saved is nil while it is quick to play it from the origin.
	saved *fastforward.Checkpoint
}

// A part is the actors of one thread.
type part struct {
	*Play
	actors []actor
	cues   []cue
	// peers is the number of parts in its tier.
	peers int
	// clients holds the places of each cache's, by the cache's index. played lists its own caches that have just been.
	clients map[int][]int32
	played  []*cache
	// waiting holds the places of the actors that are to be played.
	waiting []int32
	// boxes holds the changes that each site has yet to collect, by the tile in which they begin.
	boxes [][][]change
	tickets
	found findings

	player fastforward.Player
	log    log
	drawn  *population.Resolver
	// furthest is the greatest reach, and spare how many more checkpoints there is room for.
	furthest int32
	spare    int64
}

// A reach is in the units of log.spend.
const nearest, furthest = 24, 128

func newPart(ctx context.Context, p *Play, actors, peers int) *part {
	const bytesPerReach = 8
	half := p.Room / 2
	own := &part{
		Play: p, actors: make([]actor, 0, actors), peers: peers, clients: map[int][]int32{},
		boxes: make([][][]change, p.tileOf(p.Root.End)+1), tickets: newTickets(actors), drawn: new(population.Resolver),
		player:   fastforward.Player{Scene: p.scene, Interrupted: ctx.Err, Allocate: memory.For(ctx)},
		furthest: int32(min(max(half/int64(p.actors+1)/bytesPerReach, nearest), furthest)),
		spare:    half / int64(peers) / int64(unsafe.Sizeof(fastforward.Checkpoint{})+unsafe.Sizeof(population.Behaviour{})),
	}
	own.log = log{shares: p.Shares, player: &own.player}
	return own
}

// summon has an actor played in the present step.
func (p *part) summon(place int32) {
	if a := &p.actors[place]; a.version%2 == 0 {
		a.version++
		p.waiting = append(p.waiting, place)
	}
}

func (p *part) followCaches(played []*cache) {
	for _, c := range played {
		for _, place := range p.clients[c.index] {
			p.summon(place)
		}
	}
}

func (p *part) playWaiting() error {
	const lookEvery = 256
	for i, place := range p.waiting {
		if err := p.play(place); err != nil {
			return err
		}
		if i%lookEvery == lookEvery-1 {
			if err := p.player.Interrupted(); err != nil {
				return err
			}
		}
	}
	p.waiting = p.waiting[:0]
	return nil
}

// play replaces an actor's log from the frontier on, with one that reaches the window's end at least.
func (p *part) play(place int32) error {
	a, player := &p.actors[place], &p.player
	own := &cache{}
	if a.silent {
		own = p.caches[int(a.index)]
	}
	player.Become(own.Cache)
	if err := p.bring(a); err != nil {
		return err
	}
	limit := p.Root.End
	for _, index := range player.Caches() {
		if c := p.caches[index]; c != nil {
			limit = min(limit, c.horizon)
		}
	}
	if err := player.Run(limit); err != nil {
		return err
	}
	own.horizon = min(player.Next(), limit)
	p.log.close(own.horizon)

	p.post(a, -1)
	a.tries, a.draws = append(a.tries[:0], p.log.tries...), append(a.draws[:0], p.log.draws...)
	p.cues[place], a.reach = cueOf(a, own.horizon), min(2*a.reach, p.furthest)
	a.version++
	p.post(a, 1)
	p.issue(place)
	if !a.silent {
		return nil
	}
	p.played = append(p.played, p.caches[int(a.index)])
	return player.CompleteHistory()
}

// bring takes an actor to where it must begin to log: so early that it tells of every try from the frontier on.
func (p *part) bring(a *actor) error {
	// Playing so many steps again costs as much as a checkpoint.
	const worthSaving, worthSavingAgain = 24, 4
	player := &p.player
	steps, from := player.Steps, p.Root.Origin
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
	from = max(from, p.frontier-r.LongestFetch())
	if err := player.Run(from); err != nil {
		return err
	}
	steps = player.Steps - steps
	if a.saved == nil && a.version > 1 && steps+int64(a.version) > worthSaving && p.spare > 0 {
		a.saved, p.drawn = new(fastforward.Checkpoint), new(population.Resolver) // It keeps the behaviour.
		p.spare--
		player.Save(a.saved)
	} else if a.saved != nil && steps > worthSavingAgain {
		player.Save(a.saved)
	}

	var relays resolver.Relays
	if p.Shares.Lottery.Most && len(player.Caches()) > 0 {
		relays, err = p.Root.RelaysOf(player.Caches(), p.Roster.Cache)
	}
	reach := a.reach
	if a.silent { // Each time, it costs all its clients.
		reach = 8 * furthest
	}
	p.log.open(p.frontier, p.window, reach)
	r.Connect(&p.log, relays, from)
	return err
}

func (p *part) start(a *actor) error {
	shard, err := p.Roster.Shard(p.Roster.ShardOf(int(a.index)))
	if err != nil {
		return err
	}
	shard.Draw(int(a.index)-shard.First, p.drawn)
	return p.player.Start(a.key, &p.drawn.Behaviours[a.behaviour])
}

// post adds an actor's log to the load from the frontier on, or with a sign of -1 withdraws it.
func (p *part) post(a *actor, sign load.Rate) {
	for i := 0; i < len(a.tries) && !a.silent; i++ {
		t := &a.tries[i]
		first, last := within(t, p.frontier, p.Root.End)
		if first > last || t.Weight == 0 {
			continue
		}
		site := int(t.Site)
		if p.sample != nil && (t.Doubtful || a.behaviour > 0) {
			site += len(p.Root.Sites)
		}
		weight, box := sign*load.Rate(t.Weight)<<a.shift, p.box(site, first)
		*box = append(*box, change{weight, int32(first - p.beginning), int32(last - p.beginning), t.Period, t.Way})
		if t.Period == flowing && last+1 < p.Root.End {
			box = p.box(site, last+1)
			*box = append(*box, change{-weight, int32(last + 1 - p.beginning), 0, flowing, t.Way})
		}
	}
}

// box returns a site's for the tile of a second.
func (p *part) box(site int, at int64) *[]change {
	boxes := &p.boxes[p.tileOf(at)]
	if *boxes == nil {
		*boxes = make([][]change, len(p.sites))
	}
	return &(*boxes)[site]
}

// within returns the first second in a span in which some tries come, and one after which none does.
func within(t *load.Tries, from, to int64) (first, last int64) {
	first, last = int64(t.First), min(int64(t.Last), to-1)
	if first >= from {
		return first, last
	}
	if t.Period > 0 && from <= last {
		from += int64(t.Period) - 1 - int64(uint32(from-first-1)%uint32(t.Period))
	}
	return from, last
}
