package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/keyset"
)

func TestHoldingsDoNotDependOnWhereTheirWindowBegins(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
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
			seenFrom := func(from int64) (all [][]holdings.Holding) {
				forecast := must.Have(job.Holdings(t.Context(), shares, keyset.Span{From: from, To: late.To}, nil))
				for _, sheet := range forecast.Sheets {
					var table holdings.Table
					must.Have(0, table.Open(sheet))
					for _, row := range table.Rows {
						var own []holdings.Holding
						for _, course := range table.Lives[row.Life].Courses() {
							own = append(own, since(course.Holdings, late.From)...)
						}
						all = append(all, own)
					}
				}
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

func since(all []holdings.Holding, from int64) []holdings.Holding {
	for len(all) > 1 && all[1].From <= from {
		all = all[1:]
	}
	all[0].From = from
	return all
}
