package analysis

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/study/records"
)

// SearchQuery says which resolvers to find. An empty one finds them all.
type SearchQuery struct {
	// Text is part of an id, a group or an owner, in any letter case.
	Text string `json:"text"`
	// Owner is an owner's whole name.
	Owner string `json:"owner"`
}

func (q SearchQuery) matches(r records.Resolver) bool {
	contains := func(text string) bool { return strings.Contains(strings.ToLower(text), strings.ToLower(q.Text)) }
	return (q.Owner == "" || r.Owner == q.Owner) && (contains(r.ID) || contains(r.Group) || contains(r.Owner))
}

// closeness is 2 if the text is the whole name of a resolver's owner, 1 if it is that of its group, and otherwise 0.
func (q SearchQuery) closeness(f *Finding) int {
	if q.Text == "" {
		return 0
	}
	return slices.IndexFunc([]string{f.Group, f.Owner}, func(name string) bool {
		return strings.EqualFold(name, q.Text)
	}) + 1
}

// first sorts findings, and returns up to n of them. Equal ones keep the population's order.
func (q SearchQuery) first(findings []Finding, n int) []Finding {
	slices.SortStableFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(q.closeness(&b), q.closeness(&a)), cmp.Compare(b.Trouble, a.Trouble),
			cmp.Compare(b.Users, a.Users))
	})
	return findings[:min(len(findings), n)]
}

// Matches lists the resolvers that a search found.
type Matches struct {
	Run string `json:"run"`
	SearchQuery
	// Tally counts them all.
	Tally
	// Findings has whole names first, then the worst troubles, and among equals the most users.
	Findings []Finding `json:"findings"`
}

// Search counts the resolvers that match a query, and lists n of them after skipping some.
func Search(ctx context.Context, run *records.Run, query SearchQuery, skip, n int) (*Matches, error) {
	phases, err := completePhases(ctx, run, "")
	if err != nil {
		return nil, err
	}
	result, wanted := &Matches{Run: run.Name, SearchQuery: query}, skip+n
	var kept []Finding
	err = parallel.InOrder(ctx, run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		findings, err := searchShard(run, phases, shard, query)
		var all Tally
		for _, f := range findings {
			all.add(f.Users)
		}
		findings = query.first(findings, wanted)
		return func() error {
			result.merge(all)
			kept = append(kept, findings...)
			if len(kept)/2 > wanted {
				kept = query.first(kept, wanted)
			}
			return nil
		}, err
	})
	result.Findings = query.first(kept, wanted)[min(skip, len(kept)):]
	return result, err
}

func searchShard(run *records.Run, phases []*records.Phase, number int, query SearchQuery) ([]Finding, error) {
	shard, err := run.Job.Roster().Listing(number)
	if err != nil {
		return nil, err
	}
	var findings []Finding
	places := map[string]int{}
	for i := range shard.Len() {
		if r := run.Describe(shard, i); query.matches(r) {
			places[r.ID], findings = len(findings), append(findings, Finding{Resolver: r})
		}
	}
	if len(findings) == 0 {
		return nil, nil
	}
	troubled, err := findTroubles(run, phases, number)
	for _, finding := range troubled {
		if i, matches := places[finding.ID]; matches {
			findings[i] = finding
		}
	}
	return findings, err
}
