package report

import (
	"fmt"
	"slices"
)

// Seed is a run's decision on one of its seeds.
type Seed struct {
	Seed uint64 `json:"seed"`
	// Run names the run that has this seed's full reports.
	Run      string   `json:"run"`
	Decision Decision `json:"decision"`
	// Step, Margin and Reason are those of the Decisive phase. A phase without a Limit has no margin.
	Step   string `json:"step"`
	Margin *int64 `json:"margin,omitempty"`
	Reason string `json:"reason"`
	// Forecast is the decision of the phases that a real rollover has yet to begin.
	Forecast Decision `json:"forecast,omitempty"`
}

// SeedOf sums up the phases of one seed, of which at least one has begun, and its forecast.
func SeedOf(seed uint64, run string, phases, forecast []Phase) Seed {
	decisive := Decisive(slices.Concat(phases, forecast))
	s := Seed{Seed: seed, Run: run, Decision: decisive.Decision, Step: decisive.Step, Reason: decisive.Reason()}
	if decisive.Limit != nil {
		s.Margin = new(decisive.Limit.Margin)
	}
	if len(forecast) > 0 {
		s.Forecast = Decisive(forecast).Decision
	}
	return s
}

// WorstSeed returns the seed with the worst decision and, among those, the least margin. There must be Seeds.
func (r Report) WorstSeed() Seed {
	worst := r.Seeds[0]
	for _, s := range r.Seeds[1:] {
		worse := worst.Decision.Worse(s.Decision) != worst.Decision
		tighter := s.Decision == worst.Decision && s.Margin != nil && worst.Margin != nil && *s.Margin < *worst.Margin
		if worse || tighter {
			worst = s
		}
	}
	return worst
}

// SeedsReason says how many of the Seeds are a go, and why the worst has its decision.
func (r Report) SeedsReason() string {
	gone := slices.DeleteFunc(slices.Clone(r.Seeds), func(s Seed) bool { return s.Decision != Go })
	worst := r.WorstSeed()
	return fmt.Sprintf("It is a go on %d of %d seeds, and seed %d is the worst. %s",
		len(gone), len(r.Seeds), worst.Seed, worst.Reason)
}

// SeedsForecast returns the worst forecast on any of the Seeds, and says on how many it is a go.
func (r Report) SeedsForecast() (worst Decision, reason string) {
	worst = Go
	gone, blame := 0, ""
	for i, s := range r.Seeds {
		if s.Forecast == Go {
			gone++
		} else if worst.Worse(s.Forecast) != worst {
			worst, blame = s.Forecast, ""
			if i > 0 {
				blame = fmt.Sprintf(" Run %s shows why not on seed %d.", s.Run, s.Seed)
			}
		}
	}
	return worst, fmt.Sprintf("The steps to come are a go on %d of %d seeds.%s", gone, len(r.Seeds), blame)
}
