package judge

import (
	"slices"

	"halvard.example/rollcall/verdict"
)

// A Vacancy is the longest failure of one cause in one group, after a resolver that failed so long was taken out.
type Vacancy struct {
	Group int
	Cause verdict.Cause
	// Found is the longest that is known to remain. None is longer than Was.
	Found, Was int64
}

// Wants reports whether a record would be the longest yet, if it were of the vacancy's group.
func (v *Vacancy) Wants(r *verdict.Record) bool {
	return r.Verdict == verdict.Fails && r.Cause == v.Cause && v.Found < r.SecondsFailing && r.SecondsFailing <= v.Was
}

// Replace takes out the tally of some resolvers that it has counted, which it uses up, and adds another.
// A longest failure cannot be subtracted, so the caller must Fill the vacancies. They are in order of group.
func (t *Tally) Replace(was, is *Tally) (vacancies []Vacancy) {
	for group, part := range was.Groups {
		for _, c := range part.causes {
			found := is.longest(group, c.cause)
			if c.duration.Longest == t.longest(group, c.cause) && found < c.duration.Longest {
				vacancies = append(vacancies, Vacancy{group, c.cause, found, c.duration.Longest})
			}
		}
	}
	was.negate()
	t.Merge(was)
	t.Merge(is)
	for group := range was.Groups {
		part := t.Groups[group]
		part.causes = slices.DeleteFunc(part.causes, func(c causeTally) bool { return c.resolvers == 0 })
		part.findLongest()
		if part.Validates+part.Fails+part.Unknown == 0 {
			delete(t.Groups, group)
		}
	}
	slices.SortFunc(vacancies, func(a, b Vacancy) int { return a.Group - b.Group })
	return slices.DeleteFunc(vacancies, func(v Vacancy) bool { return t.longest(v.Group, v.Cause) == 0 })
}

// Fill ends a vacancy with what was found.
func (t *Tally) Fill(v Vacancy) {
	part := t.Groups[v.Group]
	part.cause(v.Cause).duration.Longest = v.Found
	part.findLongest()
}

func (t *Tally) longest(group int, cause verdict.Cause) int64 {
	if part := t.Groups[group]; part != nil && part.cause(cause) != nil {
		return part.cause(cause).duration.Longest
	}
	return 0
}

func (g *GroupTally) cause(cause verdict.Cause) *causeTally {
	if i := slices.IndexFunc(g.causes, func(c causeTally) bool { return c.cause == cause }); i >= 0 {
		return &g.causes[i]
	}
	return nil
}

func (g *GroupTally) findLongest() {
	g.LongestFailure = 0
	for _, c := range g.causes {
		g.LongestFailure = max(g.LongestFailure, c.duration.Longest)
	}
}

func (t *Tally) negate() {
	negate := func(n *int64) { *n = -*n }
	t.eachTotal(negate)
	for _, part := range t.Groups {
		part.eachTotal(negate)
		for i := range part.causes {
			negate(&part.causes[i].resolvers)
			negate(&part.causes[i].duration.Seconds)
		}
	}
	t.changes.settle()
	for _, p := range t.changes {
		for i := range p.changes {
			c := &p.changes[i]
			c.count, c.seconds = c.count.times(-1), c.seconds.times(-1)
		}
	}
}
