package overload

import (
	"iter"
	"math"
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

// AnyHome is the home of a member whose caches decide where its queries go.
const AnyHome = math.MaxUint8

var purposeSample = draw.NewPurpose("load sample")

// NewMember describes one of a resolver's behaviours.
func NewMember(key draw.Key, home uint8, loudest Rate, candidate int) Member {
	depth := bits.LeadingZeros64(key.For(purposeSample).At(0))
	return Member{home: home, depth: depth, loudest: loudest, doubtful: candidate > 0}
}

// InDoubt returns the same member, for load that may not be there.
func (m *Member) InDoubt() *Member {
	other := *m
	other.doubtful = true
	return &other
}

// A sample counts one resolver in 2^shift, and lets it stand for as many. It is indexed by home site.
// It does not depend on any capacity, so neither does what a site needs.
type sample []int

// newSample has 32,768 to 65,536 of a large site's resolvers, and of the others' at least the share that makes half a
// million in all. It has everybody if they are fewer than that.
func newSample(t *keyset.Timeline, resolvers int) sample {
	s := make(sample, len(t.Sites))
	for home := range s {
		if resolvers >= 1<<19 {
			s[home] = max(log2(int64(resolvers)*t.Sites[home].Share/draw.Billion>>15), log2(int64(resolvers>>19)))
		}
	}
	return s
}

// log2 rounds down, and is zero for zero.
func log2(n int64) int { return max(bits.Len64(uint64(n))-1, 0) }

// denser returns by how much a flood lessens the shift.
func (sample) denser(flood Rate) int { return log2(int64(2 * flood / PerSecond)) }

// shift is the least of any site for a member that may load any.
func (s sample) shift(m *Member) int {
	if m.home == AnyHome {
		return slices.Min(s)
	}
	return s[m.home]
}

// Wants implements Counter.
func (s sample) Wants(m *Member) bool { return m.depth+s.denser(m.loudest) >= s.shift(m) }

// weights yields a span if a member is counted, and how many it stands for. The shift is lessened by denser.
func (s sample) weights(m *Member, span keyset.Span, denser int) iter.Seq2[keyset.Span, int64] {
	return func(yield func(keyset.Span, int64) bool) {
		if shift := max(s.shift(m)-denser, 0); span.From < span.To && m.depth >= shift {
			yield(span, 1<<shift)
		}
	}
}

// weight returns how many resolvers each one stands for whose fetches are counted at a site.
func (s sample) weight(site int) float64 { return float64(int64(1) << s[site]) }
