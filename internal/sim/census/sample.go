package census

import (
	"math/big"
	"sort"

	"halvard.example/rollcall/internal/base/draw"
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
	// Resolvers is the population's size. Closer has a bit for each site at which it counts several times as many.
	Resolvers int
	Closer    uint64
}

// grains returns how many resolvers each one that is counted stands for, by its home site. Each site gets about
// the same part of the sample, since one that has few resolvers is apt to have little capacity.
// The usual sample depends on no capacity, and so neither does what a site needs.
func (s Sample) grains(t *keyset.Timeline) []int64 {
	const severalTimes = 8
	resolvers := s.Resolvers
	size, sites := int64(min(max(resolvers/thinning, smallest), largest)), int64(len(t.Sites))
	grains := make([]int64, sites)
	for i := range grains {
		grains[i] = 1
		if !Everybody(resolvers) {
			grains[i] = max(int64(resolvers)*max(t.Sites[i].Share*sites, draw.Billion/4)/draw.Billion/size, 1)
		}
		if s.Closer>>i&1 == 1 {
			grains[i] = max(grains[i]/severalTimes, 1)
		}
	}
	return grains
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

// surelyWithin returns the most that a sample with some grain can have, and leave no doubt that a capacity is enough.
func surelyWithin(capacity, grain int64) load.Rate {
	const anyLoad = 1 << 36
	tooMuch := func(queries int) bool { return most(load.Rate(queries)*load.PerSecond, grain) > capacity }
	return load.Rate(sort.Search(int(min(max(capacity, -1), anyLoad))+1, tooMuch)-1) * load.PerSecond
}
