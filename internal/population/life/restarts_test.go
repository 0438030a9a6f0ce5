package life

import (
	"math"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

func TestGapsBetweenRestartsAtRandomAreExponential(t *testing.T) {
	const mean, gaps = 10_000, 50_000
	r := Restarts{MeanGap: mean, key: draw.NewKey(1, nil)}
	times := r.During(keyset.Span{To: mean * gaps})
	if math.Abs(float64(len(times))-gaps) > 4*math.Sqrt(gaps) {
		t.Errorf("%d restarts, want about %d", len(times), gaps)
	}
	for _, means := range []float64{0.1, 0.5, 1, 2, 4} {
		var longer float64
		for i := range times[1:] {
			if float64(times[i+1]-times[i]) > means*mean {
				longer += 1 / float64(len(times))
			}
		}
		if want := math.Exp(-means); math.Abs(longer-want) > 4*math.Sqrt(want*(1-want)/gaps) {
			t.Errorf("%.4f of the gaps are over %v means, want %.4f", longer, means, want)
		}
	}
}

func TestEveryWayToFindARestartFindsTheSame(t *testing.T) {
	for seed := range uint64(60) {
		key := draw.NewKey(seed, nil)
		r := Restarts{MeanGap: []int64{0, 1, 3, 40, 900}[seed%5], key: key}
		if seed%5 == 0 || seed%2 == 0 {
			r.Cycles = []Cycle{{First: key.Below(-1, 500), Every: 1 + key.Below(-2, 700)}, {First: -50, Every: 1000}}
		}
		const end = 60_000
		all := r.During(keyset.Span{From: -end, To: 2 * end})
		var forward, leaping RestartCursor
		for n, at := int64(0), int64(0); at < end; n++ {
			next, _ := slices.BinarySearch(all, at)
			var fresh RestartCursor
			r.Seek(&fresh, at)
			r.Seek(&forward, at)
			if forward.Next != all[next] || fresh.Next != all[next] || r.Before(at) != all[next-1] {
				t.Fatalf("seed %d, second %d: next %d and %d, last %d; want %d and %d",
					seed, at, forward.Next, fresh.Next, r.Before(at), all[next], all[next-1])
			}
			if n == 0 {
				leaping = fresh
			} else if leaping.Next < at {
				r.SeekLast(&leaping, at)
				if leaping.Next != all[next-1] {
					t.Fatalf("seed %d, second %d: SeekLast stops at %d, want %d", seed, at, leaping.Next, all[next-1])
				}
				r.Seek(&leaping, leaping.Next+1)
			}
			at += 1 + key.Below(n, 1<<key.Below(-3-n, 13))
		}
	}
}

func TestSingleRestartsAreListedAmongTheOthers(t *testing.T) {
	r := Restarts{Times: []int64{-5, 15, 20}, Cycles: []Cycle{{First: 10, Every: 10}}}
	if got := r.During(keyset.Span{To: 40}); !slices.Equal(got, []int64{10, 15, 20, 30}) {
		t.Errorf("got %v", got)
	}
	if got := []int64{r.Before(-5), r.Before(10), r.Before(20)}; !slices.Equal(got, []int64{keyset.Always, -5, 15}) {
		t.Errorf("got %v", got)
	}
}
