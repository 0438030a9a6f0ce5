package troupe

import (
	"context"
	"iter"
	"math"
	"slices"
	"unsafe"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// An actor is a role, and what it means to send before its horizon.
type actor struct {
	role
	log []load.Tries
	// saved is nil while it is quick to play it from the origin.
	saved *fastforward.Checkpoint
	// reach is how many entries it next logs beyond those that it must.
	reach, plays int32
	// stumbles counts the latest times in a row that a runner could not go on for it.
	stumbles int32
}

// Where runners can stand for an actor, head is at its horizon, and nothing before base can change any more.
type runners struct{ head, base fastforward.Runner }

// A part is the actors of one thread.
type part struct {
	*Troupe
	actors  []actor
	runners []runners
	// These hold what is often asked of each actor: the version of its tickets, a bit for each site in its log, the
	// second of the last draw for which it was played again, and its horizon.
	versions            []uint8
	sites               []uint64
	flippedAt, horizons []int32
	// soonest holds the least of each 64 horizons, and summoned the actors that must be played again.
	soonest  []int32
	summoned places
	// peers is the number of parts in its tier.
	peers int
	// clients holds the places of each cache's, by the cache's index. played lists its own caches that have just been.
	clients map[int][]int32
	played  []*cache

	tickets
	found  Findings
	outbox outbox
	// bounds is empty in a tier of caches.
	bounds  []bounds
	counter load.Count

	player fastforward.Player
	log    load.Log
	drawn  *population.Resolver
	// paper is room for logs. Those that are taken from it in the order of the actors are quick to go through.
	paper []load.Tries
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

const bytesPerActor = int64(unsafe.Sizeof(actor{}) + unsafe.Sizeof(runners{}))

func newPart(t *Troupe, actors, peers int) *part {
	const bytesPerReach = 12
	const bytesPerCheckpoint = int64(unsafe.Sizeof(fastforward.Checkpoint{}) + 2*unsafe.Sizeof(population.Behaviour{}))
	half := t.Room / 2
	longAgo := func(count int) []int32 { return slices.Repeat([]int32{math.MinInt32}, count) }
	p := &part{
		Troupe: t, actors: make([]actor, 0, actors), runners: memory.Fresh[runners](actors),
		versions: make([]uint8, actors), sites: make([]uint64, actors),
		flippedAt: longAgo(actors), horizons: longAgo(actors),
		soonest: longAgo(actors/64 + 1), summoned: make(places, actors/64+1),
		peers: peers, clients: map[int][]int32{}, drawn: new(population.Resolver),
		player:   fastforward.Player{Scene: t.scene},
		furthest: int32(min(max(half/int64(t.count+1)/bytesPerReach, wary/4), furthest)),
		spare:    half / int64(peers) / bytesPerCheckpoint,
	}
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

func (p *part) add(r role) { p.actors = append(p.actors, actor{role: r, reach: p.furthest}) }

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

// hasMuchToDo guesses whether the cue is worth waking other threads for, if the part's peers have as much.
func (p *part) hasMuchToDo() bool {
	const worthSharing, perTurn = 1 << 13, 1 << 6
	cue, work := &p.cue, perTurn*p.found.Flips
	for site, orders := range cue.Sites {
		if cue.Afresh || p.overdue != 0 ||
			len(orders.Watch) > 0 || site < len(p.bounds) && p.bounds[site].until < cue.Ahead {
			return true
		}
	}
	for _, horizon := range p.soonest {
		if int64(horizon) < cue.Ahead {
			work += perTurn
		}
	}
	for _, s := range p.slotsIn(keyset.Span{From: cue.Frontier, To: cue.Window}) {
		work += 1 + int(s.count)
	}
	return work*p.peers >= worthSharing
}

// roomFor returns a log that begins as a given one, and has room for so many more entries.
func (p *part) roomFor(log []load.Tries, more int) []load.Tries {
	const least, sheet = 6, 1 << 15
	if len(log)+more <= cap(log) {
		return log
	}
	size := max(len(log)+more, 2*cap(log), least)
	if size > len(p.paper) {
		p.paper = make([]load.Tries, max(size, min(least*len(p.actors), sheet)))
	}
	log, p.paper = append(p.paper[:0:size], log...), p.paper[size:]
	return log
}

// logs yields those that have any of some sites.
func (p *part) logs(sites uint64) iter.Seq2[int32, []load.Tries] {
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
				if !yield(place, p.actors[place].log) {
					return
				}
			}
		}
	}
}
