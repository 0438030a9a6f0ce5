package analysis

import (
	"cmp"
	"context"
	"math"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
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
	// Now, unless zero, asks for each owner's Standing on that day, and for the owners who have only that.
	Now time.Time `json:",omitzero"`
}

// Choose picks the seed, as records.Choose does, and the day for a ranking that an interface shows.
func (q *OwnersQuery) Choose(
	ctx context.Context, svc service.Service, run journal.Run, seed string,
) (records.Choice, error) {
	q.Now = journal.DayOf(time.Now())
	return records.Choose(ctx, svc, run, seed, q.Phase)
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
	// PlayedUntil is present if the play of overload ended before those phases did. The harm may then be greater.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	// Count is the number of owners with a resolver in trouble, or with a promise.
	Count int `json:"owner_count"`
	// Tally sums them all.
	Tally
	// Unknown counts the other resolvers that have no verdict in some phase.
	Unknown Tally `json:"unknown"`
	// ByExposure is set if a stolen key decides those phases. The users who trust it then rank before any other harm.
	ByExposure bool `json:"by_exposure,omitempty"`
	// Owners has those who do the most harm first.
	Owners []*Owner `json:"owners"`
	// LookAlikes pairs the names that differ only in case, spacing or punctuation, and may be one owner.
	LookAlikes [][2]string `json:"look_alikes,omitempty"`
}

// An Owner is the troubles that one owner can mend. Each resolver counts once, under its worst.
type Owner struct {
	// Name is empty for the resolvers that have no owner.
	Name string `json:"owner"`
	Standing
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
	// Typical has the first of the Causes, and fails for about the median time. Without any, it is the largest that
	// the Standing is for.
	Typical Finding `json:"typical"`

	// plainName is what look-alikes share.
	plainName string
}

// Harm is some resolvers, and the time that their users lose.
type Harm struct {
	Tally
	// UserDays is users times days spent failing, rounded up. One at risk counts for the rest of the plan,
	// and one that trusts a stolen key from the theft on. It can be too large for an integer.
	UserDays float64 `json:"user_days"`
	// KnownDays is the part of that for which they are known to fail, and PossibleDays the part that is only at risk.
	KnownDays    float64 `json:"user_days_known"`
	PossibleDays float64 `json:"user_days_possible"`

	userSeconds, possibleSeconds float64
	// exposed counts the users who trust a stolen key, in a ranking ByExposure.
	exposed int64
}

func (h *Harm) merge(other loss) {
	h.Tally.merge(other.Tally)
	h.userSeconds += other.userSeconds
	h.possibleSeconds += other.possibleSeconds
	h.UserDays = math.Ceil(h.userSeconds / float64(input.Day))
	h.KnownDays = math.Ceil((h.userSeconds - h.possibleSeconds) / float64(input.Day))
	h.PossibleDays = h.UserDays - h.KnownDays
}

func mostHarmFirst(a, b *Harm) int {
	return cmp.Or(cmp.Compare(b.exposed, a.exposed), cmp.Compare(b.userSeconds, a.userSeconds),
		largestFirst(a.Tally, b.Tally))
}

// An OwnerCause counts an owner's resolvers with one cause.
type OwnerCause struct {
	Cause string `json:"cause"`
	Harm
	Meaning string `json:"meaning"`
	Remedy  string `json:"remedy"`
}

// FindOwners ranks a run's owners by the harm that their failing and at-risk resolvers do to users.
func FindOwners(ctx context.Context, run *records.Run, query OwnersQuery) (owners *Owners, err error) {
	err = memory.Read(ctx, func(ctx context.Context) error {
		owners, err = rank(ctx, run, query)
		return err
	})
	return owners, err
}

// arrange orders the owners, sums them up and finds the look-alikes.
func (o *Owners) arrange() {
	parallel.Sort(o.Owners, func(a, b *Owner) int {
		order := cmp.Or(mostHarmFirst(&a.Harm, &b.Harm), mostUrgentFirst(&a.Standing, &b.Standing))
		if order != 0 {
			return order
		}
		return strings.Compare(a.Name, b.Name)
	})
	o.Count = len(o.Owners)
	firstNamed := make(map[string]string, o.Count)
	for _, owner := range o.Owners {
		o.merge(owner.Tally)
		if other, taken := firstNamed[owner.plainName]; taken {
			o.LookAlikes = append(o.LookAlikes, [2]string{other, owner.Name})
		} else {
			firstNamed[owner.plainName] = owner.Name
		}
	}
}

func plainName(name string) string {
	words := strings.FieldsFunc(strings.ToLower(norm.NFKC.String(name)), func(r rune) bool {
		return unicode.IsSpace(r) || unicode.IsPunct(r)
	})
	return strings.Join(words, " ")
}
