package fastforward_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

type holding struct {
	from int64
	resolver.Holding
}

// holdings lists the changes from a second on.
type holdings struct {
	since int64
	list  []holding
}

func (h *holdings) note(from int64, held resolver.Holding) {
	if from <= h.since {
		h.list = append(h.list[:0], holding{h.since, held})
	} else if len(h.list) == 0 || h.list[len(h.list)-1].Holding != held {
		h.list = append(h.list, holding{from, held})
	}
}

func TestAWindowTellsWhatAWatchSees(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var windows, coasted atomic.Int64
	parallel.For(int(*cases/4), func(n int) {
		seed := *firstCase + uint64(n)
		p, pop := populationtest.Watched(seed, 24).Recent().Load(t)
		timeline := must.Have(keyset.Build(p))
		roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
		root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
		root.LearnAtOnce()
		shares := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
		scene := &fastforward.Scene{Root: root, Shares: shares, Until: root.End, Cache: roster.Cache}
		r, player := rand.New(rand.NewPCG(seed, 8145)), fastforward.Player{Scene: scene}
		for i := range roster.Len() {
			drawn := must.Have(roster.Cache(i))
			if len(drawn.Behaviours) == 0 {
				continue
			}
			from := []int64{r.Int64N(p.End), root.Phases[r.IntN(len(root.Phases))].From}[r.IntN(2)]
			span := keyset.Span{From: from, To: min(from+r.Int64N(p.End/4), p.End)}
			got, want := holdings{since: from - 1}, holdings{since: from - 1}
			watcher := fastforward.Player{Scene: scene}
			watcher.Watch = func(now int64, r *resolver.Resolver) { want.note(now, r.Holding()) }
			must.Have(0, watcher.Start(drawn.Key, &drawn.Behaviours[0], watcher.Scene.Origin))
			must.Have(0, watcher.Run(span.To))
			must.Have(0, player.PlayWindow(drawn.Key, &drawn.Behaviours[0], span, got.note))
			if !slices.Equal(got.list, want.list) {
				t.Errorf("case %d: in %v, resolver %d holds %v, want %v", seed, span, i, got.list, want.list)
			}
			windows.Add(1)
			if player.Watch == nil {
				coasted.Add(1)
			}
		}
	})
	if coasted.Load() < windows.Load()/50 {
		t.Errorf("only %d of %d windows were coasted through", coasted.Load(), windows.Load())
	}
}
