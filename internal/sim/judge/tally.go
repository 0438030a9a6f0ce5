package judge

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Tally sums the records of some resolvers in one phase. Tallies of different resolvers can be merged.
// The zero value is empty.
type Tally struct {
	// Groups is keyed by position in the roster's groups.
	Groups              map[int]*GroupTally
	UsersByCause, Risks [verdict.Causes]int64
	Trusting            [keyset.MaxKeys]int64
	Users               int64

	resolvers, usersOffline, fresh int64
	changes                        changes
	exposure                       report.Exposure
}

// GroupTally is one group's part of a Tally.
type GroupTally struct {
	report.Counts
	// causes holds, in order, only those that occur: there may be very many groups, and most have one or none.
	causes []causeTally
}

type causeTally struct {
	cause     verdict.Cause
	resolvers int64
	duration  report.Duration
}

func (g *GroupTally) addCause(c causeTally) {
	i := 0
	for i < len(g.causes) && g.causes[i].cause < c.cause {
		i++
	}
	if i == len(g.causes) || g.causes[i].cause != c.cause {
		g.causes = slices.Insert(g.causes, i, causeTally{cause: c.cause})
	}
	sum := &g.causes[i]
	sum.resolvers, sum.duration = sum.resolvers+c.resolvers, addDurations(sum.duration, c.duration)
}

// Group returns a group's part, for Add.
func (t *Tally) Group(group int) *GroupTally {
	part := t.Groups[group]
	if part == nil {
		if t.Groups == nil {
			t.Groups = map[int]*GroupTally{}
		}
		part = &GroupTally{}
		t.Groups[group] = part
	}
	return part
}

// Add counts one resolver's record. When it fails, or might, is for AddFailures, AddDoubts and AddCandidates.
//
// One that was offline for the whole phase is in doubt throughout, and needs none of those:
// its users never failed, but nothing shows that it would have served them.
func (t *Tally) Add(group *GroupTally, r *verdict.Record, users int64) {
	t.resolvers++
	t.Users += users
	for keys := r.Trusts; keys != 0; keys &= keys - 1 {
		t.Trusting[bits.TrailingZeros32(uint32(keys))]++
	}
	group.FellBackToTCP += count(r.UsedTCP)
	if r.Risk != verdict.NoCause {
		t.Risks[r.Risk]++
		group.AtRisk++
		group.UsersAtRisk += users
	}
	switch r.Verdict {
	case verdict.Validates:
		group.Validates++
	case verdict.Unknown:
		group.addCause(causeTally{cause: r.Cause, resolvers: 1})
		group.Unknown++
		group.UsersUnknown += users
		t.usersOffline += users * count(r.Cause == verdict.Offline)
	case verdict.Fails:
		t.UsersByCause[r.Cause] += users
		group.addCause(causeTally{r.Cause, 1, report.Duration{Seconds: r.SecondsFailing, Longest: r.SecondsFailing}})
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

// Merge adds another tally of the same phase.
func (t *Tally) Merge(other *Tally) {
	t.fresh += other.fresh
	for group, part := range other.Groups {
		sum := t.Group(group)
		addCounts(&sum.Counts, part.Counts)
		for _, c := range part.causes {
			sum.addCause(c)
		}
	}
	addEach(t.UsersByCause[:], other.UsersByCause[:])
	addEach(t.Risks[:], other.Risks[:])
	addEach(t.Trusting[:], other.Trusting[:])
	t.resolvers += other.resolvers
	t.Users += other.Users
	t.usersOffline += other.usersOffline
	t.changes.merge(other.changes)
	for i, term := range other.exposed() {
		*t.exposed()[i] += *term
	}
}

func addEach(sums, terms []int64) {
	for i, term := range terms {
		sums[i] += term
	}
}

// summable returns the counts that add up, which is all but LongestFailure.
func summable(c *report.Counts) [11]*int64 {
	return [...]*int64{
		&c.Validates, &c.Fails, &c.Unknown, &c.NewlyFailing, &c.FailingAtEnd, &c.AtRisk,
		&c.UsersFailing, &c.UsersAtRisk, &c.UsersUnknown, &c.FellBackToTCP, &c.SecondsFailing,
	}
}

func addCounts(c *report.Counts, other report.Counts) {
	terms := summable(&other)
	for i, sum := range summable(c) {
		*sum += *terms[i]
	}
	c.LongestFailure = max(c.LongestFailure, other.LongestFailure)
}

func addDurations(d, other report.Duration) report.Duration {
	return report.Duration{Seconds: d.Seconds + other.Seconds, Longest: max(d.Longest, other.Longest)}
}
