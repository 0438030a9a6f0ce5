package troupe

import (
	"context"
	"math"
	"slices"
	"unsafe"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// An actor is a role, and what it means to send before its horizon.
type actor struct {
	role
	// These number its own in its part's lists, or are zero: a pointer would have the collector go through every actor.
	// None is saved while it is quick to play it from the origin or from a runner. For middle, see runners.
	saved, middle int32
	// middleAt is the finalAt of the middle, if it has one.
	middleAt  int32
	hasMiddle bool
	// reach is how many entries it next logs beyond those that it must.
	reach, plays uint8
	// stumbles counts the latest times in a row that a runner could not go on for it.
	stumbles uint8
}

// oneMore adds to a count, unless that is the most.
func oneMore(count uint8) uint8 { return max(count+1, count) }

// A part is some actors, which one thread plays at a time.
type part struct {
	*Troupe
	actors []actor
	// runners is nil if there is no room for them, and nobody then stands in for each.
	// If folded is not nil, it holds only those of the actor at hand.
	runners []runners
	folded  *folded
	nobody  runners
	middles pile[fastforward.Runner]
	saves   []*fastforward.Saved
	// These hold what is often asked of each actor: its key, the version of its log, the second of the last draw for
	// which it was played again, and when it needs its next turn. A version is the round that began the log.
	keys                []draw.Key
	versions            []uint32
	flippedAt, horizons []int32
	// editions counts each one's logs.
	editions []uint16
	// voided is the latest version, and nowhere a place whose version no ticket has.
	voided  uint32
	nowhere int32
	// silent is set if its actors are.
	silent bool
	// No 64 horizons are before their soonest. summoned holds the actors that must be played again.
	soonest  []int32
	summoned places
	// due holds the next to have a turn, and wanted is room for their runners.
	due    []cued
	wanted []*fastforward.Runner
	// looked is the round's work when it last looked for an interruption.
	looked int
	// replaced has a one for each whose log this round has replaced.
	replaced []uint8
	// peers is the number of parts in its tier.
	peers int
	// clients holds the places of each cache's. played lists its own caches that have just been.
	clients map[population.Met][]int32
	played  []*cache

	script
	rack
	// picked is room for the places of some tickets in a slot, and newlyWatched for the sites of each slot.
	picked       [inRoll]int32
	newlyWatched []uint64
	// leaves holds the shares of each lane in the page that is being checked.
	leaves [mostLanes]load.Leaf
	// spelt is room for the draws of a line.
	spelt   []load.Draw
	told    told
	flipped []flip
	// found and outbox are for the next answer, and reported and sent those of the last.
	found, reported Findings
	outbox, sent    *outbox
	sheet           sheet
	bounds          []bounds
	counter         load.Count
	dials           dials

	player fastforward.Player
	log    load.Log
	drawn  lastDrawn
	// goal is the cue's Ahead, or later in a headStart. So is ahead, until so many entries as the ration are logged.
	goal, ahead int64
	ration      int
	headStart   headStart
	// each is the troupe's entriesEach, and tidied what the part held after it was last tidied.
	each   int
	tidied int64
	// left is the reach of the actor at hand, furthest the greatest of any, and spare the bytes that are left for
	// saves and middles.
	left, furthest int32
	spare          int64
	// floodsLeft is the reach of that actor's floods.
	floodsLeft int32
	// fetched keeps what was read only to bring it near.
	fetched int32
}

// Each log that is used up doubles a reach, and a flip cuts it. A runner's turn is too cheap to need much,
// but where no drop is in sight, nothing is lost by more.
const (
	firstReach, runnersReach = 4, 4
	calmReach                = 12
	wary, furthest           = 64, 128
)

// nearest is the least reach of a whole resolver.
// Few actors stay in the processor's cache, and so cost little to play again.
func (p *part) nearest() int32 {
	const few = 1 << 9
	if len(p.actors) < few {
		return int32(min(p.each, 4))
	}
	return int32(p.each)
}

// runnerBytes returns how much of each actor's room its runners take: nothing, if there is too little to fold them.
func (t *Troupe) runnerBytes() int64 {
	if room := t.Room / int64(t.count+1); room >= leastFolded {
		return min(room, wholeRunners)
	}
	return 0
}

const wholeRunners = int64(unsafe.Sizeof(runners{}))

func newPart(t *Troupe, actors, peers int) *part {
	const bytesPerReach = 2 * entryBytes
	half := (t.Room - t.runnerBytes()*int64(t.count)) / 2
	longAgo := func(count int) []int32 { return slices.Repeat([]int32{math.MinInt32}, count) }
	p := &part{
		Troupe: t, actors: make([]actor, 0, actors),
		keys: make([]draw.Key, 0, actors), versions: memory.Fresh[uint32](actors + 1), nowhere: int32(actors),
		script:    script{going: make([]pile[line], len(t.Root.Sites)), weeded: make([]int, len(t.Root.Sites))},
		editions:  memory.Fresh[uint16](actors),
		told:      told{latest: memory.Fresh[int32](actors)},
		flippedAt: longAgo(actors), horizons: longAgo(actors),
		soonest: longAgo(actors/64 + 1), summoned: make(places, actors/64+1), replaced: make([]uint8, actors+1),
		sheet:  sheet{cells: make([]load.Rate, len(t.Root.Sites)<<siteShift<<load.PageBits)},
		outbox: new(outbox), sent: new(outbox),
		peers: peers, clients: map[population.Met][]int32{},
		player:   fastforward.Player{Scene: t.scene},
		furthest: int32(min(max(half/int64(t.count+1)/bytesPerReach, firstReach), furthest)),
		each:     t.entriesEach(),
		spare:    half / int64(peers),
	}
	if bytes := t.runnerBytes(); bytes == wholeRunners {
		p.runners = memory.Fresh[runners](actors)
	} else if bytes > 0 {
		p.runners, p.folded = make([]runners, 1), newFolded(actors, bytes)
	}
	p.log.Grown, p.log.Flooded = p.grown, p.flooded
	return p
}

func (p *part) add(r role) {
	p.keys, p.silent = append(p.keys, r.key), r.silent
	p.actors = append(p.actors, actor{role: r, reach: firstReach})
}

// begin makes the part ready for a cue.
func (p *part) begin(ctx context.Context) {
	const spareRations = 1 << 15 // A few actors may have most of a round's entries.
	p.player.Interrupted, p.player.Allocate = ctx.Err, memory.For(ctx)
	p.reported = p.cue.NoFindings()
	p.reported.Work, p.reported.Logged = p.found.Work, p.found.Logged // Those are of its headStart.
	p.reported.Watched = p.found.Watched
	p.found, p.played = p.cue.NoFindings(), p.played[:0]
	p.goal = p.cue.Ahead
	p.ahead, p.ration = p.cue.Ahead, min(p.cue.Ration, p.each)*(len(p.actors)+spareRations/p.peers)
	p.sent.empty()
	if p.voided == p.round-1 {
		clear(p.replaced)
	}
	if p.cue.Afresh {
		p.bounds = slices.Repeat([]bounds{{until: keyset.Always}}, len(p.Root.Sites))
		p.outbox.empty()
		p.tellAgain()
	}
	p.pass(p.cue.Frontier)
	if p.round%(1<<(versionBits-1)) == 0 { // No void ticket may last until its stamp comes round again.
		p.siftAll()
	}
	if p.round%(1<<(editionBits-1)) == 0 { // Nor may a line.
		p.weedAll()
	}
	for site := range p.bounds {
		p.bounds[site].pass(p.cue.Frontier)
	}
}

// tellAgain has it tell all that the leader has forgotten.
func (p *part) tellAgain() {
	p.siftAll()
	for s := range p.all {
		s.told = 0
	}
	for i := range p.told.lines.len() {
		l := p.told.lines.at(i)
		if l.place < 0 {
			continue
		}
		w := &p.watches[l.Site]
		p.tellTries(&l.Tries, w.all, 1)
		p.tellTries(&l.Tries, w.added, -1) // That is left to review.
	}
}

// hasMuchToDo guesses whether the cue is worth waking other threads for, if the part's peers have as much.
func (p *part) hasMuchToDo() bool {
	const worthSharing, perTurn = 1 << 13, 1 << 6
	cue, work := &p.cue, perTurn*p.reported.Flips
	if cue.Afresh || p.bounds[0].until < cue.Ahead {
		return true
	}
	for site := range p.going {
		if p.hasNews(site) {
			work += p.going[site].len()
		}
	}
	for _, horizon := range p.soonest {
		if int64(horizon) < cue.Ahead {
			work += perTurn
		}
	}
	for i := range p.pagesBefore(cue.Ahead) {
		slots := p.within(i, cue.Frontier, cue.Ahead)
		for k := range slots {
			work += 1 + int(slots[k].count)
		}
	}
	return work*p.peers >= worthSharing
}
