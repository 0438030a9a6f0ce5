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
	part := strings.ToLower(q.Text)
	contains := func(text string) bool { return strings.Contains(strings.ToLower(text), part) }
	return (q.Owner == "" || r.Owner == q.Owner) &&
		(part == "" || contains(r.ID) || contains(r.Group) || contains(r.Owner))
}

// closeness is 2 if the text is the whole name of a resolver's owner, 1 if it is that of its group, and otherwise 0.
func (q SearchQuery) closeness(r records.Resolver) int {
	if q.Text == "" {
		return 0
	}
	return slices.IndexFunc([]string{r.Group, r.Owner}, func(name string) bool {
		return strings.EqualFold(name, q.Text)
	}) + 1
}

// A hit is a resolver that matches, with all that decides its place in the list.
type hit struct {
	closeness, index int
	trouble          Trouble
	users            int64
	finding          *Finding
}

// firstHits sorts some, and returns up to n of them. Equal ones keep the population's order.
func firstHits(hits []hit, n int) []hit {
	slices.SortFunc(hits, func(a, b hit) int {
		return cmp.Or(b.closeness-a.closeness, int(b.trouble)-int(a.trouble), cmp.Compare(b.users, a.users),
			a.index-b.index)
	})
	return hits[:min(len(hits), n)]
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
	var kept []hit
	err = parallel.InOrder(ctx, run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		hits, all, err := query.inShard(run, phases, shard, wanted)
		return func() error {
			result.merge(all)
			kept = append(kept, hits...)
			if len(kept)/2 > wanted {
				kept = firstHits(kept, wanted)
			}
			return nil
		}, err
	})
	for _, h := range firstHits(kept, wanted)[min(skip, len(kept)):] {
		result.Findings = append(result.Findings, *h.finding)
	}
	return result, err
}

// inShard counts all that match, and spells out the first n.
func (q SearchQuery) inShard(run *records.Run, phases []*records.Phase, number, n int) (_ []hit, all Tally, _ error) {
	shard, err := run.Job.Roster().Listing(number)
	if err != nil {
		return nil, all, err
	}
	var hits []hit
	for i := range shard.Len() {
		if r := run.Describe(shard, i); q.matches(r) {
			hits = append(hits, hit{closeness: q.closeness(r), index: shard.First + i, users: r.Users})
			all.add(r.Users)
		}
	}
	if len(hits) == 0 {
		return nil, all, nil
	}
	troubled, err := findTroubles(run, phases, number)
	byIndex := func(h hit, index int) int { return h.index - index }
	for k := range troubled {
		if i, matches := slices.BinarySearchFunc(hits, troubled[k].index, byIndex); matches {
			hits[i].trouble, hits[i].finding = troubled[k].Trouble, &troubled[k]
		}
	}
	hits = firstHits(hits, n)
	for i, h := range hits {
		hits[i].finding = new(*cmp.Or(h.finding, &Finding{}))
		hits[i].finding.Resolver = run.Describe(shard, h.index-shard.First)
	}
	return hits, all, err
}
