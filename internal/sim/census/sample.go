package census

import (
	"math/big"
	"sort"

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

// grains returns how many resolvers each one that is counted stands for, by its home site. All sites with a share have
// one grain, since each gets the others' retries, floods and spill. A site without any is asked only by its own few
// resolvers and is apt to have little capacity, so its sample is denser.
// The usual sample depends on no capacity, and so neither does what a site needs.
func (s Sample) grains(t *keyset.Timeline) []int64 {
	const severalTimes, denserApart = 8, 4
	usual := int64(1)
	if !Everybody(s.Resolvers) {
		usual = int64(s.Resolvers / min(max(s.Resolvers/thinning, smallest), largest))
	}
	grains := make([]int64, len(t.Sites))
	for i := range grains {
		grain := usual
		if t.Sites[i].Share == 0 {
			grain /= denserApart
		}
		if s.Closer>>i&1 == 1 {
			grain /= severalTimes
		}
		grains[i] = max(grain, 1)
	}
	return grains
}

// sampledWith returns a bit for a site, and for each that must have the same grain.
func sampledWith(t *keyset.Timeline, site int) (sites uint64) {
	for i := range t.Sites {
		if i == site || t.Sites[i].Share > 0 && t.Sites[site].Share > 0 {
			sites |= 1 << i
		}
	}
	return sites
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
