package analysis

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

// OwnersQuery says which troubles to count.
type OwnersQuery struct {
	// Phase is the only phase to look at. Empty means every complete one.
	Phase string
	// Cause, unless empty, leaves out the resolvers that count under another. Those behind a failing cache count
	// under that cache's cause, and under upstream-failing.
	Cause string
	// Lasting leaves out the resolvers that are only interrupted.
	Lasting bool
	// Examples is how many resolvers to list for each owner, or All.
	Examples int
	// ByGroup names the resolvers that have no owner by their groups, as a mend does.
	ByGroup bool
}

// All asks for every resolver of each owner.
const All = -1

// Owners ranks the owners of failing and at-risk resolvers.
type Owners struct {
	Run  string `json:"run"`
	Seed uint64 `json:"seed"`
	// Phases names the phases that were looked at, and Forecast those of them that a real rollover has yet to reach.
	Phases   []string `json:"phases"`
	Forecast []string `json:"forecast,omitempty"`
	// Count is the number of owners with a resolver in trouble.
	Count int `json:"owner_count"`
	// Tally sums them all.
	Tally
	// Unknown counts the other resolvers that have no verdict in some phase.
	Unknown Tally `json:"unknown"`
	// Owners has those who do the most harm first.
	Owners []*Owner `json:"owners"`
	// LookAlikes pairs the names that differ only in case, spacing or punctuation, and may be one owner.
	LookAlikes [][2]string `json:"look_alikes,omitempty"`
}

// An Owner is the troubles that one owner can mend. Each resolver counts once, under its worst.
type Owner struct {
	// Name is empty for the resolvers that have no owner.
	Name string `json:"owner"`
	Harm
	Broken      Tally `json:"broken"`
	AtRisk      Tally `json:"at_risk"`
	Interrupted Tally `json:"interrupted"`
	// Behind is the part of all these that fails only because a cache of this owner does, whoever owns it.
	Behind Tally `json:"behind"`
	// Causes has the most harmful first. Resolvers behind a cache count under the cache's cause.
	Causes []*OwnerCause `json:"causes"`
	// Findings has the resolvers with the most users first, without those behind a cache.
	Findings []Finding `json:"findings"`
	// Typical has the first of the Causes, and fails for about the median time.
	Typical Finding `json:"typical"`

	finder typicalFinder
	// plainName is what look-alikes share.
	plainName string
}

// Harm is some resolvers, and the time that their users lose.
type Harm struct {
	Tally
	// UserDays is users times days spent failing, rounded up. One at risk counts for the rest of the plan.
	// It can be too large for an integer.
	UserDays float64 `json:"user_days"`
	// KnownDays is the part of that for which they are known to fail, and PossibleDays the part that is only at risk.
	KnownDays    float64 `json:"user_days_known"`
	PossibleDays float64 `json:"user_days_possible"`

	userSeconds, possibleSeconds float64
}

func (f *Finding) harm() Harm {
	times := func(seconds int64) float64 { return float64(float64(f.Users) * float64(seconds)) }
	return Harm{
		Tally: Tally{1, f.Users}, userSeconds: times(f.SecondsFailing + f.atStake), possibleSeconds: times(f.atStake),
	}
}

func (h *Harm) merge(other Harm) {
	h.Tally.merge(other.Tally)
	h.userSeconds += other.userSeconds
	h.possibleSeconds += other.possibleSeconds
	h.UserDays = math.Ceil(h.userSeconds / float64(input.Day))
	h.KnownDays = math.Ceil((h.userSeconds - h.possibleSeconds) / float64(input.Day))
	h.PossibleDays = h.UserDays - h.KnownDays
}

func mostHarmFirst(a, b Harm) int {
	return cmp.Or(cmp.Compare(b.userSeconds, a.userSeconds), largestFirst(a.Tally, b.Tally))
}

// An OwnerCause counts an owner's resolvers with one cause.
type OwnerCause struct {
	Cause string `json:"cause"`
	Harm
	Meaning string `json:"meaning"`
	Remedy  string `json:"remedy"`
}

// A ranking is the state of one call to FindOwners.
type ranking struct {
	OwnersQuery
	run    *records.Run
	phases []*records.Phase
	lanes  [lanes]*rankingLane
}

type rankingLane struct {
	*OwnersQuery
	byName  map[string]*Owner
	unknown Tally
	// behind holds the harm to each failing cache's clients, by the cache's index and their trouble.
	behind map[int]*[Broken + 1]Harm
}

// FindOwners ranks a run's owners by the harm that their failing and at-risk resolvers do to users.
func FindOwners(ctx context.Context, run *records.Run, query OwnersQuery) (owners *Owners, err error) {
	err = memory.Read(ctx, func(ctx context.Context) error {
		owners, err = rank(ctx, run, query)
		return err
	})
	return owners, err
}

func rank(ctx context.Context, run *records.Run, query OwnersQuery) (*Owners, error) {
	var err error
	query.Cause, err = export.SpellCause(query.Cause)
	if err != nil {
		return nil, err
	}
	phases, err := completePhases(ctx, run, query.Phase)
	if err != nil {
		return nil, err
	}
	r := &ranking{OwnersQuery: query, run: run, phases: phases}
	for i := range r.lanes {
		r.lanes[i] = &rankingLane{OwnersQuery: &query, byName: map[string]*Owner{}, behind: map[int]*[Broken + 1]Harm{}}
	}
	if err := r.eachFinding(ctx, nil, r.laneFor, (*rankingLane).count); err != nil {
		return nil, err
	}
	caches := []int{}
	for _, l := range r.lanes {
		caches = slices.AppendSeq(caches, maps.Keys(l.behind))
	}
	slices.Sort(caches)
	if err := r.eachFinding(ctx, caches, r.ownersLane, r.countBehind); err != nil {
		return nil, err
	}
	return r.result(), nil
}

// findingRoom lends out room for a shard's findings.
var findingRoom = sync.Pool{New: func() any { return new([]Finding) }}

// eachFinding gives the findings of some sorted indexes, or with nil everybody's, to their lanes.
// The visitor must not keep the pointer.
func (r *ranking) eachFinding(
	ctx context.Context, only []int, laneFor func(*Finding) uint8, visit func(*rankingLane, *Finding),
) error {
	var waiting backlog
	defer waiting.flush()
	return parallel.InOrder(ctx, r.run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		room := findingRoom.Get().(*[]Finding)
		findings, err := findTroubles((*room)[:0], r.run, r.phases, shard, only)
		if err == nil {
			err = identify(r.run, r.phases, shard, findings)
		}
		*room = findings
		c := consignment{
			laneOf: make([]uint8, len(findings)), done: func() { findingRoom.Put(room) },
			count: func(lane, i int) { visit(r.lanes[lane], &findings[i]) },
		}
		for i := range findings {
			c.laneOf[i] = laneFor(&findings[i])
		}
		return func() error { waiting.add(c); return nil }, err
	})
}

func (q *OwnersQuery) nameOf(f *Finding) string {
	if q.ByGroup {
		return cmp.Or(f.Owner, f.Group)
	}
	return f.Owner
}

func (r *ranking) ownersLane(f *Finding) uint8 { return laneOf(r.nameOf(f)) }

// laneFor keeps a cache's clients together.
func (r *ranking) laneFor(f *Finding) uint8 {
	if f.culprit != f.index || f.Trouble == Unknown {
		return uint8(f.culprit % lanes)
	}
	return r.ownersLane(f)
}

func (r *rankingLane) count(f *Finding) {
	switch {
	case f.Trouble == Unknown:
		r.unknown.add(f.Users)
	case f.Trouble == Interrupted && r.Lasting:
	case f.culprit != f.index:
		if r.behind[f.culprit] == nil {
			r.behind[f.culprit] = new([Broken + 1]Harm)
		}
		r.behind[f.culprit][f.Trouble].merge(f.harm())
	case r.Cause == "" || r.Cause == f.Cause:
		o := r.owner(f)
		o.add(f, f.Trouble, f.harm())
		if r.Examples == All {
			o.Findings = append(o.Findings, *f)
		} else if r.Examples > 0 {
			o.Findings = keepTop(o.Findings, *f, r.Examples, func(f Finding) int64 { return f.Users })
		}
	}
}

// countBehind puts the harm to a cache's clients on its owner.
func (r *ranking) countBehind(l *rankingLane, cache *Finding) {
	if !slices.Contains([]string{"", cache.Cause, verdict.UpstreamFailing.String()}, r.Cause) {
		return
	}
	o := l.owner(cache)
	for trouble, harm := range r.lanes[cache.index%lanes].behind[cache.index] {
		if harm.Resolvers > 0 {
			o.add(cache, Trouble(trouble), harm)
			o.Behind.merge(harm.Tally)
		}
	}
}

func (r *rankingLane) owner(f *Finding) *Owner {
	name := r.nameOf(f)
	o := r.byName[name]
	if o == nil {
		o = &Owner{Name: name, Findings: []Finding{}}
		r.byName[name] = o
	}
	return o
}

// add counts some harm for which one of the owner's resolvers answers.
func (o *Owner) add(f *Finding, trouble Trouble, harm Harm) {
	o.merge(harm)
	o.finder.see(f, harm.Tally)
	switch trouble {
	case Broken:
		o.Broken.merge(harm.Tally)
	case AtRisk:
		o.AtRisk.merge(harm.Tally)
	default:
		o.Interrupted.merge(harm.Tally)
	}
	at := slices.IndexFunc(o.Causes, func(c *OwnerCause) bool { return c.Cause == f.Cause })
	if at < 0 {
		at = len(o.Causes)
		o.Causes = append(o.Causes, &OwnerCause{Cause: f.Cause, Meaning: f.cause.Meaning(), Remedy: f.Remedy})
	}
	o.Causes[at].merge(harm)
}

func (r *ranking) result() *Owners {
	result := &Owners{Run: r.run.Whole.Name, Seed: r.run.Seed, Owners: []*Owner{}}
	for _, phase := range r.phases {
		result.Phases = append(result.Phases, phase.Step)
		if phase.Forecast {
			result.Forecast = append(result.Forecast, phase.Step)
		}
	}
	parallel.For(lanes, func(lane int) {
		for _, o := range r.lanes[lane].byName {
			o.finish()
		}
	})
	for _, l := range r.lanes {
		result.Owners = slices.AppendSeq(result.Owners, maps.Values(l.byName))
		result.Unknown.merge(l.unknown)
	}
	slices.SortFunc(result.Owners, func(a, b *Owner) int {
		if order := mostHarmFirst(a.Harm, b.Harm); order != 0 {
			return order
		}
		return strings.Compare(a.Name, b.Name)
	})
	result.Count = len(result.Owners)
	firstNamed := make(map[string]string, result.Count)
	for _, o := range result.Owners {
		result.merge(o.Tally)
		if other, taken := firstNamed[o.plainName]; taken {
			result.LookAlikes = append(result.LookAlikes, [2]string{other, o.Name})
		} else {
			firstNamed[o.plainName] = o.Name
		}
	}
	return result
}

func (o *Owner) finish() {
	slices.SortStableFunc(o.Causes, func(a, b *OwnerCause) int { return mostHarmFirst(a.Harm, b.Harm) })
	slices.SortStableFunc(o.Findings, func(a, b Finding) int { return cmp.Compare(b.Users, a.Users) })
	o.Typical = o.finder.typical(verdict.CauseNamed(o.Causes[0].Cause), o.Causes[0].Resolvers)
	o.finder = typicalFinder{}
	words := strings.FieldsFunc(strings.ToLower(norm.NFKC.String(o.Name)), func(r rune) bool {
		return unicode.IsSpace(r) || unicode.IsPunct(r)
	})
	o.plainName = strings.Join(words, " ")
}
