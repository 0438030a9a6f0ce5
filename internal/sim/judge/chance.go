package judge

import (
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Where a site drops queries, a lottery decides who fails, and a rehearsal shows one draw of it. A few who fail say
// little of how many would in another. So a go must bear two more for each resolver that the lottery fails, up to a
// dozen in all. That is next to nothing among many equals, and much where a few resolvers hold many users.
//
// A site that is over its capacity for long gives chance many turns, and the few who fail then add to its load.
// There a go must bear the whole dozen, even if this draw fails nobody. What the limits tolerate is not long.
const (
	longOverload = input.Minute
	moreForEach  = 2
	mostMore     = 12
)

// A sumOfSquares is exact, so tallies add up in any order. It holds the sums of the low 32 bits, and of the others.
type sumOfSquares [2]int64

func (s *sumOfSquares) add(n int64) {
	high, low := bits.Mul64(uint64(n), uint64(n))
	s[0] += int64(low & math.MaxUint32)
	s[1] += int64(high<<32 | low>>32)
}

// weight returns the root mean square of one resolver's users.
func (t *Tally) weight() float64 {
	return math.Sqrt((math.Ldexp(float64(t.squares[1]), 32) + float64(t.squares[0])) / float64(max(t.resolvers, 1)))
}

// chance returns how many more users might fail in another draw, in each minute of a stretch.
func (t *Tally) chance(s *stretch) int64 {
	// Those who fail may be larger than most, and large ones may have been spared.
	weight := max(t.weight(), float64(s.unlucky.users)/float64(max(s.unlucky.resolvers, 1)))
	failing := float64(s.unlucky.resolvers) / float64(s.seconds)
	more := int64(weight * min(max(moreForEach*failing, t.fewestMore), mostMore))
	return min(more, t.Users-s.possible().roundedUp())
}

// followsOverload reports whether the lottery may be behind a cause. It may be why a cache fails.
func followsOverload(cause verdict.Cause) bool {
	return cause == verdict.Overload || cause == verdict.UpstreamFailing
}

// withChance judges a go again, with the users in doubt whom another draw might fail.
func (f *Frame) withChance(p *report.Phase, t *Tally) report.Phase {
	unlucky := *t
	unlucky.doubtsChance = true
	long := slices.ContainsFunc(p.Sites, func(s report.Site) bool {
		return max(s.UDP.OverloadedSeconds, s.TCP.OverloadedSeconds) >= max(longOverload, f.limits.For)
	})
	switch {
	case long && !f.excepted[verdict.Overload]:
		unlucky.fewestMore = mostMore
	case p.Limit.WorstUsers == 0:
		return *p
	}
	judged := f.empty()
	f.judge(&judged, &unlucky)
	judged.Limit.Cause = verdict.Overload.String()
	return judged
}

// IsThin reports whether one draw says too little about a go. Its worst minute must be far below the least
// limit, and leave room for a handful of resolvers whom it happens to have spared.
func (t *Tally) IsThin(l *report.Limit) bool {
	const handful = 6
	return (l.UsersAllowed-int64(handful*t.weight()))/report.HarmFactor <= l.WorstUsers+l.UsersUnknown
}
