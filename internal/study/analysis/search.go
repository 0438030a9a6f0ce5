package analysis

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

// SearchQuery says which resolvers to find. An empty one finds them all.
type SearchQuery struct {
	// Text is part of an id, a group or an owner, in any letter case.
	Text string `json:"text"`
	// Owner is an owner's whole name.
	Owner string `json:"owner"`
}

// closeness is -1 for a resolver that does not match. It is 2 if the text is the whole name of its owner, 1 if it is
// that of its group, and otherwise 0.
func (s *search) closeness(shard *population.Shard, i int) int {
	if s.SearchQuery == (SearchQuery{}) {
		return 0
	}
	owner := shard.Owner(i)
	if s.Owner != "" && !population.SameLabel(owner, s.Owner) {
		return -1
	}
	owner, group := fold(owner), s.groups[shard.Group(i)]
	var id [64]byte
	switch {
	case s.Text == "":
		return 0
	case group == s.Text:
		return 1
	case owner == s.Text:
		return 2
	case strings.Contains(group, s.Text) || strings.Contains(owner, s.Text) ||
		s.hasID(fold(string(shard.AppendID(id[:0], i)))):
		return 0
	}
	return -1
}

// fold gives one spelling to texts that differ only in letter case, in how accents are encoded, or in their spacing,
// which a page does not show.
func fold(text string) string {
	if strings.ContainsFunc(text, unicode.IsSpace) {
		text = strings.Join(strings.Fields(text), " ")
	}
	return strings.ToLower(norm.NFC.String(text))
}

// hasID also finds an id by any spelling of its name or address, and a network by an address in it.
func (s *search) hasID(id string) bool {
	host, dotted := strings.CutSuffix(s.Text, ".")
	matches := func(id string) bool {
		return strings.Contains(id, s.Text) || strings.Contains(id, s.plainID) ||
			dotted && host != "" && strings.HasSuffix(id, host)
	}
	mayBeSpeltOtherwise := strings.Contains(id, "xn--") || strings.Contains(s.Text, ":")
	return matches(id) || mayBeSpeltOtherwise && matches(population.PlainID(id)) ||
		s.address.IsValid() && population.PrefixIn(id).Contains(s.address)
}

// A hit is a resolver that matches, with all that decides its place in the list.
type hit struct {
	closeness, index int
	trouble          Trouble
	users            int64
	finding          *Finding
}

// compareHits gives the order of the list. Equal ones keep the population's order.
func compareHits(a, b hit) int {
	return cmp.Or(b.closeness-a.closeness, int(b.trouble)-int(a.trouble), cmp.Compare(b.users, a.users),
		a.index-b.index)
}

// firstHits sorts some, and returns up to n of them.
func firstHits(hits []hit, n int) []hit {
	slices.SortFunc(hits, compareHits)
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

// A search is the state of one call to Search. Its Text and groups are in lower case.
type search struct {
	SearchQuery
	run    *records.Run
	phases []*records.Phase
	groups []string
	wanted int
	// lacking is that of observe.Lacking.
	lacking map[int]time.Time
	// plainID is the Text as all spellings of an id share it, and address is valid if it is one.
	plainID string
	address netip.Addr
	// last, once set, is a hit after which none can be among the wanted.
	last atomic.Pointer[hit]
}

// Search counts the resolvers that match a query, and lists n of them after skipping some.
func Search(ctx context.Context, run *records.Run, query SearchQuery, skip, n int) (*Matches, error) {
	phases, err := completePhases(ctx, run, "")
	if err != nil {
		return nil, err
	}
	s := &search{SearchQuery: query, run: run, phases: phases, wanted: skip + n}
	s.lacking, err = observe.Lacking(ctx, run)
	if err != nil {
		return nil, err
	}
	s.Text = fold(s.Text)
	s.plainID = s.Text
	if strings.Contains(s.Text, "xn--") {
		s.plainID = cmp.Or(population.PlainID(s.Text+"."), s.Text) // With a dot, one label counts as a host name.
	} else if strings.Contains(s.Text, ":") {
		s.plainID = population.PlainID(s.Text)
	}
	s.address, _ = netip.ParseAddr(s.plainID) // Other text leaves it invalid.
	for _, group := range run.Job.Roster().Groups() {
		s.groups = append(s.groups, fold(group))
	}
	result := &Matches{Run: run.Name, SearchQuery: query}
	var kept []hit
	err = parallel.InOrder(ctx, run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		hits, all, err := s.inShard(shard)
		return func() error {
			result.merge(all)
			kept = append(kept, hits...)
			if s.wanted > 0 && len(kept)/2 >= s.wanted {
				kept = firstHits(kept, s.wanted)
				s.last.Store(new(kept[s.wanted-1]))
			}
			return nil
		}, err
	})
	kept = firstHits(kept, s.wanted)
	for _, h := range kept[min(skip, len(kept)):] {
		result.Findings = append(result.Findings, *h.finding)
	}
	return result, err
}

// inShard counts all that match, and spells out those that may be among the wanted.
func (s *search) inShard(number int) (hits []hit, all Tally, _ error) {
	shard, err := s.run.Job.Roster().Listing(number)
	if err != nil {
		return nil, all, err
	}
	last := s.last.Load()
	canLead := func(h hit) bool { return last == nil || compareHits(h, *last) < 0 }
	for i := range shard.Len() {
		if closeness := s.closeness(shard, i); closeness >= 0 {
			atWorst := hit{closeness: closeness, index: shard.First + i, trouble: Broken, users: shard.Users(i)}
			all.add(atWorst.users)
			if canLead(atWorst) {
				hits = append(hits, atWorst)
			}
		}
	}
	if len(hits) == 0 {
		return nil, all, nil
	}
	lives, err := readLives(s.run, s.phases, number)
	if err != nil {
		return nil, all, err
	}
	defer lives.release()
	for i := range hits {
		hits[i].trouble = lives.withLack(hits[i].index-shard.First, s.lacking[hits[i].index]).trouble
	}
	hits = firstHits(slices.DeleteFunc(hits, func(h hit) bool { return !canLead(h) }), s.wanted)
	for i, h := range hits {
		a := lives.withLack(h.index-shard.First, s.lacking[h.index])
		hits[i].finding = new(a.finding(s.run, s.phases, s.run.Describe(shard, h.index-shard.First)))
	}
	return hits, all, nil
}
