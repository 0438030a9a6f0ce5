package analysis

import (
	"context"
	"strings"

	"halvard.example/rollcall/internal/records"
)

// Matches lists the resolvers that a search found.
type Matches struct {
	Run  string `json:"run"`
	Text string `json:"text"`
	// Tally counts them all.
	Tally
	// Findings has the worst troubles first, and among equals the most users.
	Findings []Finding `json:"findings"`
}

// Search finds the resolvers whose id, group or owner contains a text in any letter case, and lists the first n.
func Search(ctx context.Context, run *records.Run, text string, n int) (*Matches, error) {
	phases, err := completePhases(ctx, run, "")
	if err != nil {
		return nil, err
	}
	result := &Matches{Run: run.Name, Text: text}
	var byTrouble [Broken + 1][]Finding
	err = records.InOrder(ctx, run.Job.Shards(), func(shard int) (records.Commit, error) {
		findings, err := searchShard(run, phases, shard, strings.ToLower(text))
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

func searchShard(run *records.Run, phases []*records.Phase, number int, lowerCase string) ([]Finding, error) {
	shard, err := run.Job.Roster().Shard(number)
	if err != nil {
		return nil, err
	}
	contains := func(text string) bool { return strings.Contains(strings.ToLower(text), lowerCase) }
	var findings []Finding
	places := map[string]int{}
	for i := range shard.Len() {
		if r := run.Describe(shard, i); contains(r.ID) || contains(r.Group) || contains(r.Owner) {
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
