// Package troupe plays some of the resolvers against shares that may still change. Package play directs it.
//
// Each resolver that can load the root is an actor (actor.go). It runs ahead, and logs what it sends (script.go) and
// which draws its course rests on (tickets.go, trust.go). A [Cue] brings corrected shares. The troupe then gives a turn
// to those actors that have a draw which now falls the other way (check.go), and to those whose logs end too soon
// (turn.go, ahead.go). Its [Answer] says how their load has changed: to the second where a site is watched (watch.go),
// and elsewhere only as a bound for each page (bounds.go). What it holds meanwhile depends on its room (room.go).
//
// Actors are dealt out to parts, one or two for each thread, which share nothing but the shares and the histories of
// shared caches. Each troupe plays the caches that its actors ask. Whenever one is played again, so are those
// (cast.go).
package troupe

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A Config says who is in a troupe, and what it plays.
type Config struct {
	Root     *fastforward.Root
	Schedule *load.Schedule
	Roster   *population.Roster
	Lottery  load.Lottery
	// Until is when the play ends at the latest.
	Until int64
	// Portions lists its resolvers, which are about Size of as many parts as the roster has shards.
	Portions []Portion
	Size     int
	// Threads is the most that work at once, and Room the bytes that it may spend on being quicker.
	Threads int
	Room    int64
	// Recurs is set if troupes of other lotteries may follow (stock.go).
	Recurs bool
}

// A Portion is some of a shard's resolvers, counted in as many parts as the roster has shards.
type Portion struct{ Shard, From, To int }

// A Troupe takes one cue at a time.
type Troupe struct {
	Config
	shares *load.Shares
	scene  *fastforward.Scene
	cast
	// gate keeps a part that is getting ahead from seeing the rest change.
	gate sync.RWMutex
	cue  Cue
	// ttl is that of the key set at the frontier.
	ttl int64
	// round counts the cues.
	round uint32
	// These hold each site's.
	watches []watch
	trusts  []trust
	// calm holds, for each site, until when it is worth playing those who ask it first.
	calm []int64
	// dropping lists the sites that do so in the window.
	dropping []int
	// Short lines that begin before spellsUntil become tickets at once, even if they are not watched.
	spellsUntil int64
	// Tickets before checked held under the last cue's shares. doubts is as in findDoubts, and points into spots.
	checked int64
	doubts  []*spots
	spots   []spots
}

// New casts a troupe.
func New(ctx context.Context, config Config) (*Troupe, error) {
	t := &Troupe{Config: config, shares: load.NewShares(config.Schedule), calm: make([]int64, len(config.Root.Sites))}
	t.shares.Lottery = config.Lottery
	t.watches, t.trusts = make([]watch, len(t.calm)), make([]trust, len(t.calm))
	t.scene = &fastforward.Scene{Root: t.Root, Shares: t.shares, Until: t.Until, Cache: t.Roster.Cache}
	return t, t.enrol(ctx)
}

// Follow carries out a cue. The first must be Afresh. After an error, the troupe is of no more use.
func (t *Troupe) Follow(ctx context.Context, cue *Cue) (*Answer, error) {
	t.take(cue)
	answer := &Answer{Findings: cue.NoFindings(), Unknown: t.unknown, Ration: t.entriesEach()}
	var played []*cache
	for _, tier := range t.tiers {
		follow := func(i int) error { return tier[i].follow(ctx, played) }
		if err := cue.Team.TryIf(len(played) > 0 || tier[0].hasMuchToDo(), len(tier), follow); err != nil {
			return nil, err
		}
		for _, p := range tier {
			played = append(played, p.played...)
			answer.Add(&p.reported)
			p.sent.handIn(answer)
		}
	}
	t.checked = answer.Checked
	return answer, nil
}

func (t *Troupe) take(cue *Cue) {
	t.gate.Lock()
	defer t.gate.Unlock()
	t.cue, t.ttl = *cue, t.Root.Sets[t.Root.SetAt(cue.Frontier)].TTL
	if cue.Afresh {
		t.shares.Clear()
		t.checked = cue.Frontier
	}
	t.round++
	for _, r := range cue.Revisions {
		t.shares.Revise(r)
	}
	t.findDoubts()
	t.dropping, t.spellsUntil = t.dropping[:0], cue.Horizon+VolumeSeconds(t.ttl)
	if t.entriesEach() < MostRation/2 { // Each page with any takes room of its own.
		t.spellsUntil = keyset.Always
	}
	for site, orders := range cue.Sites {
		t.shares.Guess(site, orders.Guess)
		t.watches[site].follow(orders.Watch, cue.Frontier)
		drop := t.shares.NextDrop(site, load.OverBoth, cue.Frontier)
		t.calm[site] = max(min(drop, t.Until), cue.Ahead)
		if drop < cue.Window {
			t.dropping = append(t.dropping, site)
		}
	}
	t.distrust()
	t.stock = t.findStock()
}

// follow does a part's share of the cue. Earlier tiers have played some caches in it.
func (p *part) follow(ctx context.Context, played []*cache) error {
	if p.headStart.failure != nil {
		return p.headStart.failure
	}
	p.begin(ctx)
	p.keepToRoom()
	p.splitCrowded()
	p.review()
	p.open()
	p.check()
	for _, c := range played {
		for _, place := range p.clients[c.met] {
			p.summoned.add(place)
		}
	}
	if err := p.giveTurns(); err != nil {
		return err
	}
	if err := p.bound(); err != nil {
		return err
	}
	p.sweep()
	p.keepToRoom()
	p.outbox.sift()
	for site := range p.bounds {
		p.tellBounds(site)
	}
	p.reported.Add(&p.found)
	p.found = Findings{}
	p.sent, p.outbox = p.outbox, p.sent
	if round := p.round; p.offerAhead() {
		p.cue.Team.Meanwhile(func() bool { return p.getAhead(round) })
	}
	return nil
}
