package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
)

func TestHoldingsDoNotDependOnWhereTheirWindowBegins(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(14) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, pop := populationtest.Brief(seed, 500).Recent().Load(t)
			for i := range p.Sites {
				p.Sites[i].UDPPerSecond, p.Sites[i].TCPPerSecond = nil, nil
				p.Sites[i].Changes = nil
			}
			job := newJob(t, p, pop, seed)
			_, shares, _ := rehearse(t, job, 0)
			late := keyset.Span{From: p.End * int64(1+seed%7) / 8, To: p.End}
			seenFrom := func(from int64) [][]engine.Holding {
				all := make([][]engine.Holding, job.Roster().Len())
				visitor := func(shard *population.Shard) engine.HoldingsVisitor {
					return func(i int, _ *population.Resolver, holdings [][]engine.Holding) {
						for _, own := range holdings {
							all[shard.First+i] = append(all[shard.First+i], since(own, late.From)...)
						}
					}
				}
				must.Have(0, job.Holdings(t.Context(), shares, keyset.Span{From: from, To: late.To}, visitor))
				return all
			}
			got := seenFrom(late.From)
			for i, want := range seenFrom(0) {
				if !slices.Equal(got[i], want) {
					t.Fatalf("resolver %d holds %v, want %v", i, got[i], want)
				}
			}
		})
	}
}

func since(holdings []engine.Holding, from int64) []engine.Holding {
	for len(holdings) > 1 && holdings[1].From <= from {
		holdings = holdings[1:]
	}
	holdings[0].From = from
	return holdings
}
