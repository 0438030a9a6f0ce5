package resolver_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// This is the test that a rule fails if it forgets to declare what it read. It sees a difference in the event that
// makes it, whether or not that would ever show in a record.
func TestAStandInDoesWhatTheRulesDo(t *testing.T) {
	testsize.Long(t)
	var byEvent [resolver.Life + 1]int
	defeats, hurried := 0, 0
	for seed := range *resolver.StandInCases {
		var audit resolver.Audit
		c := populationtest.Brief(seed+1, 12).Recent()
		if seed%4 == 1 {
			c = populationtest.Watched(seed+1, 12).Recent()
		}
		if seed%3 == 0 {
			c = c.Flooded(seed)
		}
		if err := stepAll(t, c, seed+1, &audit); err != nil {
			t.Fatalf("case %d: %v\n%s", seed+1, err, c)
		}
		hurried += audit.Hurried
		for cue, n := range audit.Compared {
			byEvent[resolver.Cue(cue).Event()] += n
			if cue >= int(resolver.Defeated) {
				defeats += n
			}
		}
	}
	t.Logf("compared %v events by kind, with %d defeats and %d in a hurry", byEvent, defeats, hurried)
	if slices.Min(byEvent[:]) < 100 || min(defeats, hurried) < 100 {
		t.Error("too few were compared")
	}
}

type actor struct {
	resolver.Resolver
	clients []*actor
	service resolver.UpstreamState
}

// stepAll plays the first behaviour of each resolver, with caches before their clients in each second.
func stepAll(t *testing.T, c populationtest.Case, seed uint64, audit *resolver.Audit) error {
	p, pop := c.Load(t)
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	around := resolver.Surroundings{World: root.NewWorld(roster.Timeline())}
	around.Shares = must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
	actors := startAll(roster, around)

	// Most of a resolver's events are alike, so only so many of a run of one State are audited.
	const mostAlike = 3
	alike := map[*actor]int{}
	for len(actors) > 0 {
		a := slices.MinFunc(actors, func(a, b *actor) int { return int(min(max(a.Next()-b.Next(), -1), 1)) })
		now := a.Next()
		if now >= timeline.End {
			break
		}
		for a.Next() == now {
			before := a.State
			alike[a]++
			if alike[a] > mostAlike && alike[a]%16 != 0 {
				a.Step()
			} else if err := audit.Step(&a.Resolver); err != nil {
				return err
			}
			if a.State != before {
				alike[a] = 0
			}
		}
		if a.changesService(now) {
			for _, client := range a.clients {
				client.Notice(now)
			}
		}
	}
	return nil
}

func startAll(roster *population.Roster, around resolver.Surroundings) (actors []*actor) {
	started := map[int]*actor{}
	var start func(index int) *actor
	start = func(index int) *actor {
		if a, known := started[index]; known {
			return a
		}
		drawn := must.Have(roster.Cache(index))
		a := new(actor)
		own := around
		started[index] = nil
		if len(drawn.Behaviours) == 0 {
			return nil
		}
		for _, index := range drawn.Behaviours[0].Upstreams {
			var upstream resolver.Upstream
			if cache := start(index); cache != nil {
				upstream, cache.clients = cache, append(cache.clients, a)
			}
			own.Upstreams = append(own.Upstreams, upstream)
		}
		a.Start(&own, drawn.Key, &drawn.Behaviours[0])
		a.changesService(around.World.Origin - 1)
		actors = append(actors, a)
		if !drawn.Opaque {
			started[index] = a
		}
		return started[index]
	}
	for index := range roster.Len() {
		start(index)
	}
	return actors
}

func (a *actor) changesService(now int64) bool {
	var offer resolver.UpstreamAnswer
	a.Answer(now, &offer)
	changed := offer.UpstreamState != a.service
	a.service = offer.UpstreamState
	return changed
}
