package overload

import (
	"iter"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// A Member is what decides whether a resolver is counted. Only counts of load are sampled, never verdicts.
type Member struct {
	home uint8
	// depth is n for one resolver in 2^(n+1), so each sample lies within the next denser one.
	depth int
	// loudest is the most that it could ever send besides its fetches.
	loudest Rate
	// doubtful is set for any candidate of an opaque resolver but the first.
	doubtful bool
}

var purposeSample = draw.NewPurpose("load sample")

// NewMember describes one of a resolver's behaviours.
func NewMember(key draw.Key, home uint8, loudest Rate, candidate int) Member {
	depth := bits.LeadingZeros64(key.For(purposeSample).At(0))
	return Member{home: home, depth: depth, loudest: loudest, doubtful: candidate > 0}
}

// A sample counts one resolver in 2^shift, and lets it stand for as many. The shift follows the capacity that a
// site's resolvers can meet, so that a full second always holds about the same number of them. It may fall with
// the capacity, but never looks ahead: no phase may depend on a later one.
type sample struct {
	epochs []epoch
}

type epoch struct {
	keyset.Span
	// shifts is indexed by home site.
	shifts []int
}

// newSample returns one with at least perCapacity resolvers in a full second, as far as the bounds on the shift allow.
func newSample(t *keyset.Timeline, perCapacity int64, least func(home int) int, most int) sample {
	var s sample
	shifts := slices.Repeat([]int{most}, len(t.Sites))
	for from := int64(0); from < t.End; {
		capacities, until := leastCapacities(t, from)
		shifts = slices.Clone(shifts)
		for home := range shifts {
			shifts[home] = min(shifts[home], log2(room(t, capacities, home)/perCapacity))
			shifts[home] = max(shifts[home], least(home))
		}
		if last := len(s.epochs) - 1; last >= 0 && slices.Equal(s.epochs[last].shifts, shifts) {
			s.epochs[last].To = until
		} else {
			s.epochs = append(s.epochs, epoch{keyset.Span{From: from, To: until}, shifts})
		}
		from = until
	}
	return s
}

// log2 rounds down, and is zero for zero.
func log2(n int64) int { return max(bits.Len64(uint64(n))-1, 0) }

// leastCapacities returns the lesser of each site's two capacities, and until when they hold.
func leastCapacities(t *keyset.Timeline, at int64) (capacities []int64, until int64) {
	until = t.End
	for i := range t.Sites {
		udp, udpUntil := t.Sites[i].CapacityAt(keyset.UDP, at)
		tcp, tcpUntil := t.Sites[i].CapacityAt(keyset.TCP, at)
		capacities, until = append(capacities, min(udp, tcp)), min(until, udpUntil, tcpUntil)
	}
	return capacities, until
}

// room returns the least load from a site's resolvers that fills it, or another that they turn to.
func room(t *keyset.Timeline, capacities []int64, home int) int64 {
	const plenty = 1 << 32
	least := min(capacities[home], plenty)
	for i := range t.Sites {
		if share := t.Sites[i].Share; i != home && share > 0 {
			least = min(least, min(capacities[i], plenty)*(draw.Billion-t.Sites[home].Share)/share)
		}
	}
	return least
}

// denser returns by how much a flood lessens the shift.
func (s *sample) denser(flood Rate) int { return log2(int64(2 * flood / PerSecond)) }

// Wants implements Counter.
func (s *sample) Wants(m *Member) bool {
	return m.depth+s.denser(m.loudest) >= s.epochs[len(s.epochs)-1].shifts[m.home]
}

// weights yields the parts of a span in which a member is counted, and how many it stands for.
// The shift is lessened by denser.
func (s *sample) weights(m *Member, span keyset.Span, denser int) iter.Seq2[keyset.Span, int64] {
	return func(yield func(keyset.Span, int64) bool) {
		for _, e := range s.epochs {
			part := keyset.Span{From: max(span.From, e.From), To: min(span.To, e.To)}
			shift := max(e.shifts[m.home]-denser, 0)
			if part.From < part.To && m.depth >= shift && !yield(part, 1<<shift) {
				return
			}
		}
	}
}

// weight returns how many resolvers each one stands for whose fetches are counted at a site.
func (s *sample) weight(site int, at int64) float64 {
	i := 0
	for i+1 < len(s.epochs) && s.epochs[i].To <= at {
		i++
	}
	return float64(int64(1) << s.epochs[i].shifts[site])
}
