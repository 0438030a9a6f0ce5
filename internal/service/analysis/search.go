package analysis

import (
	"context"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service/records"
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

// Matches lists the resolvers that a search found.
type Matches struct {
	Run string `json:"run"`
	SearchQuery
	// Tally counts them all.
	Tally
	// Findings has the worst troubles first, and among equals the most users.
	Findings []Finding `json:"findings"`
}

// Search counts the resolvers that match a query, and lists the first n.
func Search(ctx context.Context, run *records.Run, query SearchQuery, n int) (*Matches, error) {
	phases, err := completePhases(ctx, run, "")
	if err != nil {
		return nil, err
	}
	result := &Matches{Run: run.Name, SearchQuery: query}
	var byTrouble [Broken + 1][]Finding
	err = parallel.InOrder(ctx, run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		findings, err := searchShard(run, phases, shard, query)
		return func() error {
			for _, f := range findings {
				result.add(f.Users)
				byTrouble[f.Trouble] = keepTop(byTrouble[f.Trouble], f, n, func(f Finding) int64 { return f.Users })
			}
			return nil
		}, err
	})
	for _, trouble := range []Trouble{Broken, AtRisk, Interrupted, noTrouble} {
		top := byTrouble[trouble]
		result.Findings = append(result.Findings, top[:min(len(top), n-len(result.Findings))]...)
	}
	return result, err
}

func searchShard(run *records.Run, phases []*records.Phase, number int, query SearchQuery) ([]Finding, error) {
	shard, err := run.Job.Roster().Shard(number)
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
	troubled, err := findTroubles(run, phases, number, false)
	for _, finding := range troubled {
		if i, matches := places[finding.ID]; matches {
			findings[i] = finding
		}
	}
	return findings, err
}
