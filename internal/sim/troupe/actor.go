package troupe

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"unsafe"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// An actor is a role, and what it means to send before its horizon.
type actor struct {
	role
	// log is in the order of the first seconds.
	log []load.Tries
	// saved is nil while it is quick to play it from the origin.
	saved *fastforward.Checkpoint
	// flippedAt is the second of the last draw for which it was played again.
	horizon, flippedAt int32
	// reach is how many entries it next logs beyond those that it must.
	reach, plays int32
}

// A part is the actors of one thread.
type part struct {
	*Troupe
	actors []actor
	// versions and sites hold what is often asked of each actor: that of its tickets, and a bit for each in its log.
	versions []uint8
	sites    []uint64
	// peers is the number of parts in its tier.
	peers int
	// clients holds the places of each cache's, by the cache's index. played lists its own caches that have just been.
	clients map[int][]int32
	played  []*cache
	// waiting lists the actors that are summoned to be played. suspects counts those that check has found so far.
	waiting           []int32
	summoned, suspect places
	suspects          int

	tickets
	later
	found  Findings
	outbox outbox
	// bounds is empty in a tier of caches.
	bounds  []bounds
	counter load.Count

	player fastforward.Player
	log    load.Log
	drawn  *population.Resolver
	// left is the reach of the actor at hand, furthest the greatest of any, and spare how many more checkpoints there
	// is room for.
	left, furthest int32
	spare          int64
	// fetched keeps what was read only to bring it near.
	fetched int32
}

// A flip halves a reach, to no more than wary, and each log that is used up doubles it.
const wary, furthest = 64, 256

// nearest is the least reach. Few actors stay in the processor's cache, and so cost little to play again.
func (p *part) nearest() int32 {
	const few = 1 << 9
	if len(p.actors) < few {
		return 4
	}
	return 16
}

func newPart(t *Troupe, actors, peers int) *part {
	const bytesPerReach = 12
	const bytesPerCheckpoint = int64(unsafe.Sizeof(fastforward.Checkpoint{}) + 2*unsafe.Sizeof(population.Behaviour{}))
	half := t.Room / 2
	p := &part{
		Troupe: t, actors: make([]actor, 0, actors), versions: make([]uint8, actors), sites: make([]uint64, actors),
		summoned: make(places, actors/64+1), suspect: make(places, actors/64+1),
		peers: peers, clients: map[int][]int32{}, drawn: new(population.Resolver),
		player:   fastforward.Player{Scene: t.scene},
		furthest: int32(min(max(half/int64(t.count+1)/bytesPerReach, wary/4), furthest)),
		spare:    half / int64(peers) / bytesPerCheckpoint,
	}
	p.firstChapter = keyset.Always
	p.log.Grown = func(entries int, at int64) {
		if at < p.cue.Ahead {
			p.found.Logged += entries
			return
		}
		p.left -= int32(entries)
		if p.left <= 0 {
			p.player.Shorten(at + 1)
		}
	}
	return p
}

func (p *part) add(r role) {
	p.actors = append(p.actors, actor{role: r, reach: p.furthest, flippedAt: math.MinInt32})
}

// begin makes the part ready for a cue.
func (p *part) begin(ctx context.Context) {
	p.player.Interrupted, p.player.Allocate = ctx.Err, memory.For(ctx)
	p.found, p.played = Findings{First: p.cue.Window - 1, Checked: p.cue.Window}, p.played[:0]
	if p.cue.Afresh && len(p.actors) > 0 && !p.actors[0].silent {
		p.bounds = slices.Repeat([]bounds{{until: keyset.Always}}, len(p.Root.Sites))
	}
	p.pass(p.cue.Frontier)
	for site := range p.bounds {
		p.bounds[site].pass(p.cue.Frontier)
	}
}

// logs yields those that have any of some sites, as far as they lie from the frontier up to a second.
func (p *part) logs(sites uint64, until int64) iter.Seq2[int32, []load.Tries] {
	const atOnce = 32
	return func(yield func(int32, []load.Tries) bool) {
		for from := 0; from < len(p.actors) && sites != 0; from += atOnce {
			var room [atOnce]int32
			batch := room[:0]
			for place := from; place < min(from+atOnce, len(p.actors)); place++ {
				if log := &p.actors[place].log; p.sites[place]&sites != 0 && len(*log) > 0 {
					batch, p.fetched = append(batch, int32(place)), p.fetched+(*log)[0].First
				}
			}
			for _, place := range batch {
				if !yield(place, p.actors[place].between(p.cue.Frontier, until)) {
					return
				}
			}
		}
	}
}

// between drops the entries of its log that end before the frontier, and returns those that begin before a second.
func (a *actor) between(frontier, until int64) []load.Tries {
	past, next := 0, 0
	for ; next < len(a.log) && int64(a.log[next].First) < until; next++ {
		if int64(a.log[next].Last) < frontier { // All before it have begun, so their order no longer matters.
			a.log[next] = a.log[past]
			past++
		}
	}
	if past > 0 {
		a.log = a.log[past:]
	}
	return a.log[:next-past]
}

// summon has an actor played in the present round, and reports whether that is news.
func (p *part) summon(place int32) bool {
	fresh := p.summoned.add(place)
	if fresh {
		p.waiting = append(p.waiting, place)
	}
	return fresh
}

func (p *part) playWaiting() error {
	const lookEvery = 256
	slices.Sort(p.waiting)
	p.found.Played = len(p.waiting)
	for i, place := range p.waiting {
		p.summoned.remove(place)
		err := p.play(place)
		if i%lookEvery == lookEvery-1 {
			err = cmp.Or(err, p.player.Interrupted())
		}
		if err != nil {
			return err
		}
	}
	p.waiting = p.waiting[:0]
	return nil
}

// play replaces an actor's log from the frontier on, with one that reaches far enough ahead.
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
	limit := p.Until
	if reach := p.reachOf(a); reach < wary { // Even one step can log a whole cycle of restarts.
		limit = min(limit, p.cue.Ahead+int64(reach)*p.ttl)
	}
	for _, index := range player.Caches() {
		if c := p.caches[index]; c != nil {
			limit = min(limit, c.horizon)
		}
	}
	if err := player.Run(limit); err != nil {
		return err
	}
	p.log.Close(min(player.Next(), limit))
	own.horizon = p.curtail(min(player.Next(), limit), p.reachOf(a))
	p.replaceLog(place, own.horizon)
	if !a.silent {
		return nil
	}
	p.played = append(p.played, p.caches[int(a.index)])
	return player.CompleteHistory()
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

// replaceLog gives an actor the part's, as far as that lies before a horizon.
func (p *part) replaceLog(place int32, horizon int64) {
	a := &p.actors[place]
	for i := range a.log {
		p.tell(place, &a.log[i], p.watched[a.log[i].Site], -1)
	}
	p.versions[place]++
	a.log, p.sites[place] = slices.Grow(a.log[:0], len(p.log.Tries)), 0
	a.horizon = int32(horizon)
	a.plays++
	for _, t := range p.log.Tries {
		t.Last = min(t.Last, a.horizon-1)
		if a.silent {
			t.Weight = 0
		}
		if t.First > t.Last || t.Weight == 0 && t.Answered == 0 {
			continue
		}
		at := len(a.log)
		for a.log = append(a.log, t); at > 0 && a.log[at-1].First > t.First; at-- {
			a.log[at], a.log[at-1] = a.log[at-1], t
		}
		p.sites[place] |= 1 << t.Site
		p.tell(place, &t, p.watched[t.Site], 1)
		if !a.silent && !p.isWatched(&t) {
			p.bounds[t.Site].add(&t, p.cue.Frontier)
		}
	}
	for _, d := range p.log.Draws {
		if d.At < a.horizon {
			p.issue(place, d)
		}
	}
	if horizon < p.Until {
		s := p.slotOf(a.horizon)
		s.ends = append(s.ends, end{place, a.horizon})
	}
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
	p.left = p.reachOf(a)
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
