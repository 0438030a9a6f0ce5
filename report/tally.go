package report

import (
	"math/bits"
	"sort"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Tally sums the records of some resolvers in one phase. Tallies of different resolvers can be merged.
type Tally struct {
	// Groups is keyed by position in the roster's groups.
	Groups              map[int]*GroupTally
	UsersByCause, Risks [verdict.Causes]int64
	Trusting            [keyset.MaxKeys]int64
	Users               int64
	// UsersInDoubt holds those of opaque resolvers that fail, but of whose candidates only some do at the limit's moment.
	UsersInDoubt int64
	// Resolvers and FailingUsers hold the change in the number failing at each sample of the phase.
	Resolvers, FailingUsers []int64
}

// GroupTally is one group's part of a Tally.
type GroupTally struct {
	Counts
	Causes    [verdict.Causes]int64
	Durations [verdict.Causes]Duration
}

// NewTally returns an empty tally of a phase.
func NewTally(frame *Frame) *Tally {
	n := len(frame.samples) + 1
	return &Tally{Groups: map[int]*GroupTally{}, Resolvers: make([]int64, n), FailingUsers: make([]int64, n)}
}

// Group returns a group's part, for Add.
func (t *Tally) Group(group int) *GroupTally {
	part := t.Groups[group]
	if part == nil {
		part = &GroupTally{}
		t.Groups[group] = part
	}
	return part
}

// Add counts one resolver's record.
func (t *Tally) Add(group *GroupTally, r *verdict.Record, users int64) {
	t.Users += users
	for keys := r.Trusts; keys != 0; keys &= keys - 1 {
		t.Trusting[bits.TrailingZeros32(uint32(keys))]++
	}
	group.Causes[r.Cause]++
	group.FellBackToTCP += count(r.UsedTCP)
	if r.AtRisk() {
		t.Risks[r.Risk]++
		group.AtRisk++
		group.UsersAtRisk += users
	}
	switch r.Verdict {
	case verdict.Validates:
		group.Validates++
	case verdict.Unknown:
		group.Unknown++
		group.UsersUnknown += users
	case verdict.Fails:
		t.UsersByCause[r.Cause] += users
		group.Durations[r.Cause] = group.Durations[r.Cause].plus(Duration{r.SecondsFailing, r.SecondsFailing})
		group.Fails++
		group.UsersFailing += users
		group.NewlyFailing += count(r.NewlyFailing)
		group.FailingAtEnd += count(r.FailingAtEnd)
		group.SecondsFailing += r.SecondsFailing
		group.LongestFailure = max(group.LongestFailure, r.SecondsFailing)
	}
}

func count(yes bool) int64 {
	if yes {
		return 1
	}
	return 0
}

// AddFailures puts a failing resolver on the phase's curve. The spans are in order, and may reach beyond the phase.
func (t *Tally) AddFailures(frame *Frame, failures []keyset.Span, users int64) {
	first := sort.Search(len(failures), func(i int) bool { return failures[i].To > frame.phase.From })
	for _, span := range failures[first:] {
		if span.From >= frame.phase.To {
			break
		}
		from, to := frame.sampleFrom(span.From), frame.sampleFrom(span.To)
		t.Resolvers[from]++
		t.Resolvers[to]--
		t.FailingUsers[from] += users
		t.FailingUsers[to] -= users
	}
}

// Merge adds another tally of the same phase.
func (t *Tally) Merge(other *Tally) {
	for group, part := range other.Groups {
		sum := t.Group(group)
		sum.add(part.Counts)
		addEach(sum.Causes[:], part.Causes[:])
		for cause, duration := range part.Durations {
			sum.Durations[cause] = sum.Durations[cause].plus(duration)
		}
	}
	addEach(t.UsersByCause[:], other.UsersByCause[:])
	addEach(t.Risks[:], other.Risks[:])
	addEach(t.Trusting[:], other.Trusting[:])
	addEach(t.Resolvers, other.Resolvers)
	addEach(t.FailingUsers, other.FailingUsers)
	t.Users += other.Users
	t.UsersInDoubt += other.UsersInDoubt
}

func addEach(sums, terms []int64) {
	for i, term := range terms {
		sums[i] += term
	}
}

func (c *Counts) add(other Counts) {
	c.Validates += other.Validates
	c.Fails += other.Fails
	c.Unknown += other.Unknown
	c.NewlyFailing += other.NewlyFailing
	c.FailingAtEnd += other.FailingAtEnd
	c.AtRisk += other.AtRisk
	c.UsersFailing += other.UsersFailing
	c.UsersAtRisk += other.UsersAtRisk
	c.UsersUnknown += other.UsersUnknown
	c.FellBackToTCP += other.FellBackToTCP
	c.SecondsFailing += other.SecondsFailing
	c.LongestFailure = max(c.LongestFailure, other.LongestFailure)
}
