package analysis

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/verdict"
)

// Trouble says how badly a resolver fares. The constants run from least to worst.
type Trouble uint8

// Broken is still failing at a phase's end, or fails for longOutage within one. Interrupted recovers sooner.
const (
	noTrouble Trouble = iota
	Interrupted
	AtRisk
	Broken
)

const longOutage = input.Day

func (t Trouble) String() string { return [...]string{"none", "interrupted", "at-risk", "broken"}[t] }

// MarshalText writes the name.
func (t Trouble) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// OwnersQuery says which troubles to count.
type OwnersQuery struct {
	// Phase is the only phase to look at. Empty means every complete one.
	Phase string
	// Lasting leaves out the resolvers that are only interrupted.
	Lasting bool
	// Examples is how many resolvers to list for each owner, or All.
	Examples int
}

// All asks for every resolver of each owner.
const All = -1

// Owners ranks the owners of failing and at-risk resolvers.
type Owners struct {
	Run string `json:"run"`
	// Phases names the phases that were looked at.
	Phases []string `json:"phases"`
	// Count is the number of owners with a resolver in trouble.
	Count int `json:"owner_count"`
	// Tally sums them all.
	Tally
	// Owners has those with the most users first.
	Owners []*Owner `json:"owners"`
	// LookAlikes pairs the names that differ only in case, spacing or punctuation, and may be one owner.
	LookAlikes [][2]string `json:"look_alikes,omitempty"`
}

// An Owner is one owner's troubles. Each resolver counts once, under its worst.
type Owner struct {
	// Name is empty for the resolvers that have no owner.
	Name string `json:"owner"`
	Tally
	Broken      Tally         `json:"broken"`
	AtRisk      Tally         `json:"at_risk"`
	Interrupted Tally         `json:"interrupted"`
	Causes      []*OwnerCause `json:"causes"`
	// Findings has the resolvers with the most users first.
	Findings []Finding `json:"findings"`
	// Typical stands for the owner's worst trouble: it has its main cause, and lasts about the median time.
	Typical Finding `json:"typical"`

	finder typicalFinder
}

// An OwnerCause counts an owner's resolvers with one cause.
type OwnerCause struct {
	Cause string `json:"cause"`
	Tally
	Meaning string `json:"meaning"`
	Remedy  string `json:"remedy"`
}

// A Finding is one resolver's worst trouble, in the first phase that shows it.
type Finding struct {
	records.Resolver
	Trouble Trouble `json:"trouble"`
	Phase   string  `json:"phase"`
	Cause   string  `json:"cause"`
	// FirstFailure and SecondsFailing are for that phase.
	FirstFailure   time.Time `json:"first_failure,omitzero"`
	SecondsFailing int64     `json:"seconds_failing"`

	cause verdict.Cause
}

// FindOwners ranks a run's owners by the users of their failing and at-risk resolvers.
func FindOwners(ctx context.Context, run *records.Run, query OwnersQuery) (*Owners, error) {
	phases, err := completePhases(ctx, run, query.Phase)
	if err != nil {
		return nil, err
	}
	byName := map[string]*Owner{}
	err = parallel.InOrder(ctx, run.Job.Shards(), func(shard int) (parallel.Commit, error) {
		findings, err := findTroubles(run, phases, shard, query.Lasting)
		return func() error {
			for _, finding := range findings {
				if byName[finding.Owner] == nil {
					byName[finding.Owner] = &Owner{Name: finding.Owner, Findings: []Finding{}}
				}
				byName[finding.Owner].add(finding, query.Examples)
			}
			return nil
		}, err
	})
	if err != nil {
		return nil, err
	}
	result := rank(byName)
	result.Run = run.Name
	for _, phase := range phases {
		result.Phases = append(result.Phases, phase.Step)
	}
	return result, nil
}

// completePhases fetches the named phase, or every complete one.
func completePhases(ctx context.Context, run *records.Run, step string) ([]*records.Phase, error) {
	numbers, err := run.Select(step)
	if err != nil {
		return nil, err
	}
	numbers = slices.DeleteFunc(numbers, func(number int) bool { return !run.Sealed(number) })
	if len(numbers) == 0 {
		return nil, fault.Unavailablef("the report of run %s is still being computed", run.Name)
	}
	return run.Fetch(ctx, numbers)
}

// A lowPoint is the worst record of a resolver so far.
type lowPoint struct {
	trouble Trouble
	step    string
	record  verdict.Record
}

func (l *lowPoint) see(step string, record verdict.Record) {
	trouble := noTrouble
	switch {
	case record.Verdict == verdict.Fails && (record.FailingAtEnd || record.SecondsFailing >= longOutage):
		trouble = Broken
	case record.AtRisk():
		trouble = AtRisk
	case record.Verdict == verdict.Fails:
		trouble = Interrupted
	}
	longer := trouble == Interrupted && l.trouble == Interrupted && record.SecondsFailing > l.record.SecondsFailing
	if trouble > l.trouble || longer {
		*l = lowPoint{trouble, step, record}
	}
}

func findTroubles(run *records.Run, phases []*records.Phase, number int, lasting bool) ([]Finding, error) {
	shard, err := run.Job.Roster().Shard(number)
	if err != nil {
		return nil, err
	}
	worst := make([]lowPoint, shard.Len())
	var all []verdict.Record
	for _, phase := range phases {
		if all, err = phase.RecordsIn(all, shard); err != nil {
			return nil, err
		}
		for i, record := range all {
			worst[i].see(phase.Step, record)
		}
	}
	var findings []Finding
	for i, low := range worst {
		if low.trouble == noTrouble || lasting && low.trouble == Interrupted {
			continue
		}
		finding := Finding{Resolver: run.Describe(shard, i), Trouble: low.trouble, Phase: low.step, cause: low.record.Risk}
		if low.trouble != AtRisk {
			finding.cause = low.record.Cause
			finding.FirstFailure, finding.SecondsFailing = run.Job.Plan().Time(low.record.FirstFailure), low.record.SecondsFailing
		}
		finding.Cause = finding.cause.String()
		findings = append(findings, finding)
	}
	return findings, nil
}

func (o *Owner) add(finding Finding, examples int) {
	o.Tally.add(finding.Users)
	o.finder.see(finding)
	switch finding.Trouble {
	case Broken:
		o.Broken.add(finding.Users)
	case AtRisk:
		o.AtRisk.add(finding.Users)
	default:
		o.Interrupted.add(finding.Users)
	}
	at := slices.IndexFunc(o.Causes, func(c *OwnerCause) bool { return c.Cause == finding.Cause })
	if at < 0 {
		at = len(o.Causes)
		o.Causes = append(o.Causes, &OwnerCause{
			Cause: finding.Cause, Meaning: finding.cause.Meaning(), Remedy: finding.cause.Remedy(),
		})
	}
	o.Causes[at].add(finding.Users)
	if examples == All {
		o.Findings = append(o.Findings, finding)
	} else {
		o.Findings = keepTop(o.Findings, finding, examples, func(f Finding) int64 { return f.Users })
	}
}

func rank(byName map[string]*Owner) *Owners {
	result := &Owners{Count: len(byName), Owners: slices.AppendSeq([]*Owner{}, maps.Values(byName))}
	slices.SortFunc(result.Owners, func(a, b *Owner) int {
		return cmp.Or(largestFirst(a.Tally, b.Tally), cmp.Compare(a.Name, b.Name))
	})
	for _, owner := range result.Owners {
		result.Resolvers += owner.Resolvers
		result.Users += owner.Users
		owner.Typical, owner.finder = owner.finder.typical(), typicalFinder{}
		slices.SortStableFunc(owner.Causes, func(a, b *OwnerCause) int { return largestFirst(a.Tally, b.Tally) })
		slices.SortStableFunc(owner.Findings, func(a, b Finding) int { return cmp.Compare(b.Users, a.Users) })
	}
	result.LookAlikes = lookAlikes(result.Owners)
	return result
}

func lookAlikes(owners []*Owner) (pairs [][2]string) {
	seen := map[string]string{}
	for _, owner := range owners {
		words := strings.FieldsFunc(strings.ToLower(norm.NFKC.String(owner.Name)), func(r rune) bool {
			return unicode.IsSpace(r) || unicode.IsPunct(r)
		})
		plain := strings.Join(words, " ")
		if other, ok := seen[plain]; ok {
			pairs = append(pairs, [2]string{other, owner.Name})
		} else {
			seen[plain] = owner.Name
		}
	}
	return pairs
}
