package troupe

import (
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A dial adds up series of one period and way by their second in the period. No second has more of their tries than
// the most of those, whenever each begins and ends. So a series costs the same, however many tries it has.
type dial struct {
	period int32
	way    load.Way
	phases []load.Rate
}

// dials holds those of one count. Beyond their length, they hold empty ones.
type dials []dial

// add reports whether a series has so many tries in a span that it belongs on a dial.
func (d *dials) add(t *load.Tries, span keyset.Span) bool {
	const longest, fewest, mostDials = 1 << 13, 16, 16
	seconds := min(int64(t.Last), span.To) - max(int64(t.First), span.From)
	if t.Period == 0 || t.Period > longest || seconds < fewest*int64(t.Period) {
		return false
	}
	i := slices.IndexFunc(*d, func(own dial) bool { return own.period == t.Period && own.way == t.Way })
	if i < 0 {
		i = len(*d)
		if i == mostDials {
			return false
		}
		*d = slices.Grow(*d, 1)[:i+1]
		(*d)[i] = dial{t.Period, t.Way, slices.Grow((*d)[i].phases[:0], int(t.Period))[:t.Period]}
	}
	(*d)[i].phases[uint32(int64(t.First)+keyset.MaxPast*2)%uint32(t.Period)] += load.Rate(t.Weight)
	return true
}

// read empties them. It returns the most that they have in any second, and about how many tries in so many seconds.
func (d *dials) read(seconds int64) (most load.Traffic, tries int64) {
	for _, own := range *d {
		var sum load.Rate
		for _, phase := range own.phases {
			sum += phase
		}
		most[own.way-1] += slices.Max(own.phases)
		tries += sum.Whole() * seconds / int64(own.period)
		clear(own.phases)
	}
	*d = (*d)[:0]
	return most, tries
}
