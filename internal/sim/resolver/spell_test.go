package resolver_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

var spellCases = flag.Uint64("spell-cases", 60, "random cases in which to compare spells with single steps")

type answer struct {
	Second int64
	Site   uint8
}

// unroller is a Counter that spells out every answer. Lives between restarts that repeat are only estimated.
type unroller struct {
	answers   map[answer]int
	estimated []keyset.Span
}

func (*unroller) Wants(*overload.Member) bool { return true }

func (*unroller) Demand(*overload.Member, *overload.Demand, keyset.Span) {}

func (u *unroller) Spell(_ *overload.Member, s *overload.Spell) {
	if s.Opening.Fruitless { // It is no answer.
		return
	}
	if s.Opening.Way != 0 {
		u.answers[answer{s.From, s.Opening.Site}]++
	}
	for _, run := range s.Runs {
		for at := run.First; run.Period > 0 && at < min(run.End, s.Restart); at += run.Period {
			u.answers[answer{at, run.Site}]++
		}
	}
	if s.Period > 0 && s.Restart < s.To {
		u.estimated = append(u.estimated, keyset.Span{From: s.Restart, To: s.To + 1})
	}
}

func TestSpellsHoldEveryAnswerThatSingleStepsGet(t *testing.T) {
	compared := 0
	for seed := range *spellCases {
		p, people := populationtest.Brief(seed, 12).Load(t)
		timeline := must.Have(keyset.Build(p))
		roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, timeline, seed))
		shares := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
		around := resolver.Surroundings{World: resolver.NewWorld(timeline), Shares: shares}
		for number := range roster.Shards() {
			shard := must.Have(roster.Shard(number))
			for i := range shard.Len() {
				var drawn population.Resolver
				shard.Draw(i, &drawn)
				if len(drawn.Behaviours) == 0 {
					continue
				}
				b := &drawn.Behaviours[0]
				if len(b.Upstreams) > 0 || b.Validation == population.Off {
					continue
				}
				stepped, spelled := bothCounts(around, &drawn)
				if !maps.Equal(stepped, spelled) {
					t.Errorf("case %d, %s: %s", seed, shard.AppendID(nil, i), firstDifference(stepped, spelled))
				}
				compared += len(stepped)
			}
		}
	}
	if compared < 100*int(*spellCases) {
		t.Errorf("only %d answers were compared", compared)
	}
}

func bothCounts(around resolver.Surroundings, drawn *population.Resolver) (stepped, spelled map[answer]int) {
	u := &unroller{answers: map[answer]int{}}
	around.Counting, stepped = resolver.Counting{Counter: u}, map[answer]int{}
	var r resolver.Resolver
	r.Start(&around, drawn.Key, &drawn.Behaviours[0])
	for now := r.Next(); now < around.World.End; now = r.Next() {
		starts := r.Snapshot(now).Starts
		site, heeded := r.StepAndListen()
		if r.Snapshot(now).Starts > starts+1 { // Only one answer is counted for an event.
			u.estimated = append(u.estimated, keyset.Span{From: now, To: now + 1})
		}
		if heeded {
			stepped[answer{now, site}]++
		}
	}
	r.Finish(around.World.End)
	estimated := func(a answer, _ int) bool {
		return slices.ContainsFunc(u.estimated, func(s keyset.Span) bool { return s.Contains(a.Second) })
	}
	maps.DeleteFunc(stepped, estimated)
	maps.DeleteFunc(u.answers, estimated)
	return stepped, u.answers
}

func firstDifference(stepped, spelled map[answer]int) string {
	first := answer{Second: keyset.Never}
	for _, counts := range []map[answer]int{stepped, spelled} {
		for a := range counts {
			if stepped[a] != spelled[a] && a.Second < first.Second {
				first = a
			}
		}
	}
	return fmt.Sprintf("%+v has %d answers in single steps, and %d in the spells",
		first, stepped[first], spelled[first])
}
