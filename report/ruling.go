package report

import (
	"cmp"
	"fmt"
	"slices"
)

// A Ruling is the decision of one phase, or of several, on all of a run's seeds.
// Whatever shows a decision and its step takes them from one.
type Ruling struct {
	// Step begins the phase that decides, and Forecast is set if a real rollover has yet to take it.
	Step     string   `json:"step"`
	Forecast bool     `json:"forecast,omitempty"`
	Decision Decision `json:"decision"`
	// Open is set if it is Undecided only because reports are missing.
	Open bool `json:"open,omitempty"`
	// Decisions has one for each seed, the run's own first. It is empty where a missing report leaves it open.
	Decisions []Decision `json:"decisions"`
	// Seed is the worst of those that have a report. Reason and Margin are those of its phase.
	Seed   uint64 `json:"worst_seed"`
	Reason string `json:"reason"`
	Margin *int64 `json:"margin,omitempty"`
	// Cause is that of the phase's Limit, if the limit is not met.
	Cause string `json:"cause,omitempty"`
	// UsersAtRisk is that of its phase, if there are several seeds. It tells the worse of two with the same margin.
	UsersAtRisk int64 `json:"users_at_risk,omitempty"`
}

// RuleOn returns the ruling on one phase, given its report on each of the seeds.
func RuleOn(seeds []uint64, reports []Phase, forecast bool) Ruling {
	each := make([]Ruling, len(reports))
	decisions := make([]Decision, len(reports))
	for i := range reports {
		p := &reports[i]
		each[i] = Ruling{Decision: Undecided, Open: !p.Complete, Seed: seeds[i]}
		if !p.Complete {
			continue
		}
		each[i].Decision, decisions[i] = p.Decision, p.Decision
		if p.Limit != nil {
			each[i].Margin = new(p.tightest().Margin)
		}
		if len(seeds) > 1 {
			each[i].UsersAtRisk = p.UsersAtRisk
		}
	}
	ruling := slices.MinFunc(each, func(a, b Ruling) int { return cmp.Or(worseFirst(a, b), tighterFirst(a, b)) })
	if ruling.Open {
		ruling.Seed = seeds[0]
	}
	worst := &reports[slices.Index(seeds, ruling.Seed)]
	ruling.Step, ruling.Reason = reports[0].Step, worst.Reason()
	ruling.Forecast, ruling.Decisions = forecast, decisions
	if ruling.Margin != nil && *ruling.Margin < 0 {
		ruling.Cause = worst.Limit.Cause
	}
	return ruling
}

// Together returns the ruling on some phases, of which there must be one. It is that of the first with the worst
// decision or, if all are a go, of the one with the least margin. What is known goes before what is missing.
func Together(phases []Ruling) Ruling {
	whole := slices.MinFunc(phases, func(a, b Ruling) int {
		if a.Decision == Go && b.Decision == Go {
			return tighterFirst(a, b)
		}
		return worseFirst(a, b)
	})
	whole.Decisions = slices.Clone(whole.Decisions)
	for _, phase := range phases {
		for seed, decision := range phase.Decisions {
			if decision.rank() < whole.Decisions[seed].rank() {
				whole.Decisions[seed] = decision
			}
		}
	}
	return whole
}

// rank orders decisions from the worst to the best. The empty one stands for a missing report.
func (d Decision) rank() int { return slices.Index([]Decision{NoGo, Undecided, "", Go}, d) }

func (r Ruling) rank() int {
	if r.Open {
		return Decision("").rank()
	}
	return r.Decision.rank()
}

func worseFirst(a, b Ruling) int { return cmp.Compare(a.rank(), b.rank()) }

func tighterFirst(a, b Ruling) int {
	if a.Margin == nil || b.Margin == nil || *a.Margin == *b.Margin {
		return cmp.Compare(b.UsersAtRisk, a.UsersAtRisk)
	}
	return cmp.Compare(*a.Margin, *b.Margin)
}

func (r Ruling) count(decision Decision) (seeds int) {
	for _, d := range r.Decisions {
		if d == decision {
			seeds++
		}
	}
	return seeds
}

// Tally says on how many seeds it is a go, and on how many nobody knows: "a go on 2 of 5 seeds".
func (r Ruling) Tally() string {
	text := fmt.Sprintf("a go on %d of %d seeds", r.count(Go), len(r.Decisions))
	if missing := r.count(""); missing > 0 {
		text += fmt.Sprintf(", with no result for %d", missing)
	}
	return text
}

// Why returns the Reason and, if there are several seeds, how they fare.
func (r Ruling) Why() string {
	switch {
	case len(r.Decisions) == 1:
		return r.Reason
	case r.Open:
		return "It is " + r.Tally() + "."
	case r.Forecast && r.Decision != Go:
		return fmt.Sprintf("It is %s, and seed %d is the worst, by its forecast. %s", r.Tally(), r.Seed, r.Reason)
	}
	return fmt.Sprintf("It is %s, and seed %d is the worst. %s", r.Tally(), r.Seed, r.Reason)
}

// Brief words one phase's ruling for a table of the run's own figures. It says so if those do not decide.
func (r Ruling) Brief() string { return r.BriefBeside(0) }

// BriefBeside is Brief for a table of the seed at some position in Decisions.
func (r Ruling) BriefBeside(seed int) string {
	switch {
	case r.Decisions[seed] == r.Decision:
		return string(r.Decision)
	case r.Open:
		return fmt.Sprintf("go on %d of %d seeds", r.count(Go), len(r.Decisions))
	}
	return fmt.Sprintf("%s on seed %d", r.Decision, r.Seed)
}

// Rulings returns one for each of the report's Phases, and then of its Forecast.
func (r Report) Rulings() []Ruling {
	if len(r.AcrossSeeds) > 0 {
		return r.AcrossSeeds
	}
	seeds := []uint64{r.Seed}
	for i := 1; i < len(r.Seeds); i++ {
		seeds = append(seeds, r.Seeds[i].Seed)
	}
	var rulings []Ruling
	for i, own := range slices.Concat(r.Phases, r.Forecast) {
		reports := make([]Phase, len(seeds))
		reports[0] = own
		rulings = append(rulings, RuleOn(seeds, reports, i >= len(r.Phases)))
	}
	return rulings
}

// Ruling returns that on the whole run, its forecast included.
func (r Report) Ruling() Ruling { return Together(r.Rulings()) }

// RulingFrom returns that on the phases from some number on. The last one always counts.
func (r Report) RulingFrom(phase int) Ruling {
	rulings := r.Rulings()
	return Together(rulings[min(phase, len(rulings)-1):])
}

// RulingFor returns that on a step's phase or, if the report has no such phase, RulingFrom.
func (r Report) RulingFor(step string, from int) Ruling {
	for _, ruling := range r.Rulings() {
		if ruling.Step == step {
			return ruling
		}
	}
	return r.RulingFrom(from)
}

// RulingSoFar returns that on the phases that have begun.
func (r Report) RulingSoFar() Ruling { return Together(r.Rulings()[:len(r.Phases)]) }

// RulingAhead returns that on the Forecast, which must not be empty.
func (r Report) RulingAhead() Ruling { return Together(r.Rulings()[len(r.Phases):]) }
