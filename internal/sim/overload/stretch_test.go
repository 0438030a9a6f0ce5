package overload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/keyset"
)

// randomStretch fills a stretch with load near its capacity, and returns the cell of each second.
func randomStretch(r *rand.Rand, s *stretch) []cell {
	span := keyset.Span{From: 1000, To: 1001 + r.Int64N(1<<min(1+r.IntN(18), 14))}
	capacity, fullness := int64(1)<<r.IntN(12), 1.2*r.Float64()
	s.loads = s.loads[:0]
	for at := span.From; at < span.To; at += 1 + r.Int64N(1<<r.IntN(13)) {
		rate := float64(capacity) * (fullness + r.Float64()/10)
		home := min(2*r.Float64(), 1)
		s.loads = append(s.loads, steadyLoad{from: at, rate: rate, lasting: rate * float64(r.IntN(3)), home: home})
	}
	s.begin(span, capacity)
	cells, homes := make([]cell, span.To-span.From), make([]float64, span.To-span.From)
	for i, load := range s.loads[:len(s.loads)-1] {
		for at := load.from; at < s.loads[i+1].from; at++ {
			cells[at-span.From], homes[at-span.From] = cell{load.rate, load.rate, load.lasting}, load.home
		}
	}
	addBursts(r, s, cells, homes)
	s.settleHomes()
	addBursts(r, s, cells, slices.Repeat([]float64{1}, len(cells)))
	return cells
}

func addBursts(r *rand.Rand, s *stretch, cells []cell, homes []float64) {
	for range r.IntN(1 << r.IntN(6)) {
		from, seconds := r.IntN(len(cells)), 1<<r.IntN(10)
		weight := float64(int(1) << r.IntN(7))
		for range r.IntN(1 << r.IntN(7)) {
			i := min(from+r.IntN(seconds), len(cells)-1)
			s.add(s.From+int64(i), s.To, once, fetched{weight, weight * weight})
			count := weight * homes[i]
			cells[i] = cells[i].plus(cell{served: count, squares: count * weight})
		}
	}
}

func TestAStretchFindsTheWorstOfAllWindows(t *testing.T) {
	var s stretch
	lengths := map[int64]int{}
	for seed := range uint64(4000) {
		cells := randomStretch(rand.New(rand.NewPCG(seed, 0)), &s)
		most := float64(deviations)
		for seconds := 1; seconds <= longestWindow; seconds *= 2 {
			for from := 0; from+seconds <= len(cells); from += max(seconds/2, 1) {
				var sum cell
				for _, c := range cells[from : from+seconds] {
					sum = sum.plus(c)
				}
				allowed, weight := s.allowed*float64(seconds), sum.squares/sum.served
				variance := weight*(allowed+weight) + sum.lasting*float64(seconds)*allowed/sum.served
				most = max(most, (sum.served-allowed)/math.Sqrt(variance))
			}
		}
		got, found := s.worstWindow()
		if found != (most > deviations) || math.Abs(got.over-most) > 1e-6 {
			t.Fatalf("seed %d: found %+v, want one of %f deviations", seed, got, most)
		}
		lengths[got.seconds]++
	}
	if len(lengths) != 14 || lengths[0] < 1000 {
		t.Errorf("the worst windows, by length, do not cover every case: %v", lengths)
	}
}
