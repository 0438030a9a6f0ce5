package report

import (
	"cmp"
	"maps"
	"slices"
)

// Ranked returns the names of counts, the largest count first.
func Ranked[Name, N cmp.Ordered](counts map[Name]N) []Name {
	return slices.SortedFunc(maps.Keys(counts), func(a, b Name) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
}

// CausesByUsers returns a phase's causes of failure, the one that hurts the most users first.
func (p Phase) CausesByUsers() []string {
	causes := Ranked(p.Causes)
	slices.SortStableFunc(causes, func(a, b string) int { return cmp.Compare(p.UsersByCause[b], p.UsersByCause[a]) })
	return causes
}

// Worst returns the phase that leaves the most additional resolvers failing at its end or, if all recover,
// in which the most start failing. Nobody counts as recovering in a phase that was not played to its end.
// Of the phases with failures, it is one with the worst decision, and if possible one in which users fail.
func (r Report) Worst() (worst Phase, ok bool) {
	var before, mostAdded int64
	decision := Go
	for _, phase := range r.Phases {
		if phase.Fails > 0 && phase.Decision.rank() < decision.rank() {
			decision = phase.Decision
		}
	}
	for _, phase := range r.Phases {
		left := phase.FailingAtEnd
		if !phase.PlayedUntil.IsZero() {
			left = phase.Fails
		}
		added := max(left-before, 0)
		worse := cmp.Or(cmp.Compare(min(phase.UsersFailing, 1), min(worst.UsersFailing, 1)),
			cmp.Compare(added, mostAdded), cmp.Compare(phase.NewlyFailing, worst.NewlyFailing)) > 0
		if phase.Fails > 0 && phase.Decision == decision && (!ok || worse) {
			worst = phase
			mostAdded = added
			ok = true
		}
		before = left
	}
	return worst, ok
}

// MainGroup names the group with the most resolvers that fail of a cause.
func (p Phase) MainGroup(cause string) string {
	name, most := "", int64(0)
	for _, group := range p.Groups {
		if group.Causes[cause] > most {
			name, most = group.Name, group.Causes[cause]
		}
	}
	return name
}
