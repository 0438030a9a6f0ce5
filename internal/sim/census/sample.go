package census

import (
	"math/big"
	"slices"
	"sort"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A sample is one resolver in thinning, but no fewer than smallest and no more than largest.
const (
	thinning          = 16
	smallest, largest = 1 << 13, 1 << 15
)

// Everybody reports whether a census leaves out none of so many resolvers.
func Everybody(resolvers int) bool { return resolvers < 2*smallest }

// A Sample says whom a census counts.
type Sample struct {
	// Resolvers is the population's size.
	Resolvers int
	Look
}

// denser holds how many times as many a sample counts, by Look.Closer.
var denser = [closest + 1]int64{1, 8, 24}

const closest = 2

// grains returns how many resolvers each one that is counted stands for, by its home site. All sites with a share have
// one grain, since each gets the others' retries, floods and spill. A site without any is asked only by its own few
// resolvers and is apt to have little capacity, so its sample is denser.
// The usual sample depends on no capacity, and so neither does what a site needs.
func (s Sample) grains(t *keyset.Timeline) []int64 {
	const denserApart = 4
	usual := int64(1)
	if !Everybody(s.Resolvers) {
		usual = int64(s.Resolvers / min(max(s.Resolvers/thinning, smallest), largest))
	}
	var inView uint64
	for _, v := range s.Views {
		inView |= v.sampledWith(t)
	}
	grains := make([]int64, len(t.Sites))
	for i := range grains {
		grain := usual
		if isApart(&t.Sites[i]) {
			grain /= denserApart
		}
		if inView>>i&1 == 1 {
			// The last step alone may not take away the margin, which also covers the lives that are told roughly.
			grain = max(grain/denser[s.Closer], min(grain/denser[1], 2))
		}
		grains[i] = max(grain, 1)
	}
	return grains
}

// isApart reports whether a site is only ever asked by resolvers that can ask no other.
func isApart(s *keyset.Site) bool { return s.Share == 0 && s.From == keyset.Always }

// next returns the sample of the next closer look at a view, and reports whether that is any denser.
func (s Sample) next(t *keyset.Timeline, v View) (next Sample, isDenser bool) {
	s.Views = []View{v}
	next = Sample{s.Resolvers, Look{Closer: min(s.Closer+1, closest), Views: s.Views}}
	return next, !slices.Equal(s.grains(t), next.grains(t))
}

// finest returns a site's grain in the closest look.
func (s Sample) finest(t *keyset.Timeline, site int) int64 {
	s.Look = Look{Closer: closest, Views: []View{Everywhere(keyset.Span{})}}
	return s.grains(t)[site]
}

// Fetches returns how many each resolver makes in a span. It is a measure of what it costs to
// play calm time, so it counts no fewer than take as long as all else.
func Fetches(t *keyset.Timeline, span keyset.Span) int64 {
	const longestGap = 6 * input.Hour
	return (span.To - span.From) / max(min(t.Sets[t.SetAt(span.From)].TTL, longestGap), 1)
}

// Cost returns that of taking the sample, in Fetches.
func (s Sample) Cost(t *keyset.Timeline) (fetches int64) {
	const toDraw, toCount = 50, 3000
	grains := s.grains(t)
	for i, grain := range grains {
		fetches += toCount * t.Sites[i].Share / grain
	}
	return toDraw + fetches/draw.Billion
}

// most returns a load that is all but surely no lower than the real one, given that of a sample with some grain.
func most(counted load.Rate, grain int64) int64 {
	const deviations, unseen = 4, 10
	if grain == 1 {
		return counted.Whole()
	}
	variance := big.NewInt(counted.Whole() * grain)
	return counted.Whole() + deviations*variance.Sqrt(variance).Int64() + unseen*grain
}

// anyLoad is more queries a second than any population sends.
const anyLoad = 1 << 36

// surelyWithin returns the most that a sample with some grain can have, and leave no doubt that a capacity is enough.
func surelyWithin(capacity, grain int64) load.Rate {
	tooMuch := func(queries int) bool { return most(load.Rate(queries)*load.PerSecond, grain) > capacity }
	return load.Rate(sort.Search(int(min(max(capacity, -1), anyLoad))+1, tooMuch)-1) * load.PerSecond
}
