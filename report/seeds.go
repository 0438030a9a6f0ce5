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
	// Open is set if it is Undecided only because reports are missing. It then has no Step.
	Open bool `json:"open,omitempty"`
	// Step, Margin and Reason are those of the phase that decides. A phase without a Limit has no margin.
	Step   string `json:"step"`
	Margin *int64 `json:"margin,omitempty"`
	Reason string `json:"reason"`
	// Forecast is the decision of the phases that a real rollover has yet to begin.
	Forecast Decision `json:"forecast,omitempty"`
}

// JudgeOnSeeds fills in Seeds and AcrossSeeds. It takes each seed's number and run, the report's own first,
// and for each of Phases and Forecast the reports on the other seeds.
func (r *Report) JudgeOnSeeds(numbers []uint64, runs []string, others [][]Phase) {
	bySeed := make([][]Ruling, len(numbers))
	for i, own := range slices.Concat(r.Phases, r.Forecast) {
		reports, forecast := append([]Phase{own}, others[i]...), i >= len(r.Phases)
		r.AcrossSeeds = append(r.AcrossSeeds, RuleOn(numbers, reports, forecast))
		for s := range numbers {
			bySeed[s] = append(bySeed[s], RuleOn(numbers[s:s+1], reports[s:s+1], forecast))
		}
	}
	for s, rulings := range bySeed {
		whole := Together(rulings)
		seed := Seed{Seed: numbers[s], Run: runs[s], Decision: whole.Decision, Open: whole.Open}
		seed.Reason = fmt.Sprintf("Seed %d has no result.", seed.Seed)
		if !whole.Open {
			seed.Step, seed.Reason = whole.Step, whole.Reason
			seed.Margin = whole.Margin
		}
		if len(r.Forecast) > 0 {
			seed.Forecast = Together(rulings[len(r.Phases):]).Decision
		}
		r.Seeds = append(r.Seeds, seed)
	}
}

// RunOf names the run that has the full reports on one of the seeds.
func (r Report) RunOf(seed uint64) string {
	if i := slices.IndexFunc(r.Seeds, func(s Seed) bool { return s.Seed == seed }); i >= 0 {
		return r.Seeds[i].Run
	}
	return r.Run
}

// WithFiguresOf returns the report with the phases of the run that has one of its other seeds.
// All else is said of the run as a whole, and so is the same on every seed.
func (r Report) WithFiguresOf(other Report) Report {
	r.Seed, r.Users = other.Seed, other.Users
	r.Phases, r.Forecast = other.Phases, other.Forecast
	r.notePlay()
	return r
}

// SeedPosition is that of the seed whose figures the report has, in each Ruling's Decisions.
func (r Report) SeedPosition() int {
	return max(slices.IndexFunc(r.Seeds, func(s Seed) bool { return s.Seed == r.Seed }), 0)
}

// DecidedElsewhere returns the rulings on the phases that are no go, but not by the report's own figures.
func (r Report) DecidedElsewhere() []Ruling {
	return slices.DeleteFunc(slices.Clone(r.AcrossSeeds), func(ruling Ruling) bool {
		return ruling.Decision == Go || ruling.Margin == nil || ruling.Decisions[r.SeedPosition()] == ruling.Decision
	})
}

// OtherDecidingSeeds returns the first of DecidedElsewhere for each seed.
func (r Report) OtherDecidingSeeds() (rulings []Ruling) {
	for _, ruling := range r.DecidedElsewhere() {
		if !slices.ContainsFunc(rulings, func(earlier Ruling) bool { return earlier.Seed == ruling.Seed }) {
			rulings = append(rulings, ruling)
		}
	}
	return rulings
}
