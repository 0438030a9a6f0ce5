// Package sensitivity finds the assumptions about generated groups and promises on which a run's decision rests.
//
// It scales each share, rate and delay down and up on the run's deciding seed, and ranks them by what that
// does to the worst minute. Other seeds show how much of that chance alone could do. Where that would take
// too long, each is first tried on its own group, and only the strongest on the whole population.
package sensitivity

import (
	"cmp"
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// Study is the name under which a Result is kept with its run.
const Study = "sensitivity"

// Query says how hard to look.
type Query struct {
	// Factor is how many times smaller and larger each value is made. It is more than 1.
	Factor float64
	// Seeds is how many to try, the run's own included. It is at least 2.
	Seeds int
}

// Result ranks a run's assumptions.
type Result struct {
	Run    string  `json:"run"`
	Users  int64   `json:"users"`
	Factor float64 `json:"factor"`
	// Outcome is that of the run as it stands, From a step on if it has a past. Scope says so in sentences.
	Outcome
	From  string   `json:"from,omitempty"`
	Scope []string `json:"scope,omitempty"`
	report.Basis
	// Except names the causes that the plan's limits, and so the worst minutes, leave out.
	Except []string `json:"except,omitempty"`
	// Seeds has the one that decides the run first. The other figures are on that seed.
	Seeds []Seed `json:"seeds"`
	// Chance is twice the standard deviation of the worst minute across the seeds, in users.
	Chance int64 `json:"chance"`
	// Effects has the largest first.
	Effects []*Effect `json:"assumptions"`
	// Minor holds those that did least to their own groups, and were not tried on the whole population.
	Minor []Minor `json:"minor"`
	// Omitted counts the assumptions beyond the most that are tried.
	Omitted int `json:"omitted"`
	// Screened counts the rehearsals whose overload was not played. Each is a no-go without it.
	Screened int `json:"screened,omitempty"`
	// Unplayed counts those whose play ended early. Their worst minute may be worse than it is given.
	Unplayed   int `json:"unplayed,omitempty"`
	Rehearsals int `json:"rehearsals"`
	// Stopped is set if the study was ended from outside. It may then lack turns, and count more as Omitted.
	Stopped bool `json:"stopped,omitempty"`
}

// An Outcome is what one rehearsal came to.
type Outcome struct {
	// WorstUsers is the users failing in the worst minute of any phase.
	WorstUsers int64           `json:"worst_users"`
	Decision   report.Decision `json:"decision"`
}

// A Seed is the outcome with other draws.
type Seed struct {
	Seed uint64 `json:"seed"`
	Outcome
}

// A Point is the outcome with another value.
type Point struct {
	Value string `json:"value"`
	Outcome
}

// An Effect is what one assumption does.
type Effect struct {
	// Name is its path, as `sweep --vary` takes it, unless it is the share of owners who comply.
	Name  string `json:"name"`
	Value string `json:"value"`
	Down  Point  `json:"down"`
	Up    Point  `json:"up"`
	// Swing is the span of the worst minute from Down through the run's own value to Up, in users.
	Swing int64 `json:"swing"`
	// BeyondChance is set if either side moves the worst minute by more than Result.Chance.
	BeyondChance bool `json:"beyond_chance"`
	// Turn is nil if no value that was tried changes the decision.
	Turn *Turn `json:"turn,omitempty"`
	// HoldsUntil is the farthest value that was tried in vain for a turn, on the likelier side.
	HoldsUntil string `json:"holds_until,omitempty"`

	assumption sweep.Assumption
	// margins are the run's margins at Down and Up.
	margins [2]float64
}

// A Turn lies between a value at which the decision holds, and the nearest that was found to change it.
type Turn struct {
	Holds string `json:"holds_at"`
	Point
}

// Minor is an assumption that moves its own group's worst minute in any phase by about Users at most.
type Minor struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	Users int64  `json:"users"`
}

// Find studies a run. It leaves the run as it is, and its own rehearsals in scratch.
// If ctx ends once it has an effect, it returns what it has, together with the error.
func Find(ctx context.Context, scratch *sweep.Scratch, run journal.Run, query Query) (*Result, error) {
	s, err := newStudy(ctx, scratch, run, query)
	if err != nil {
		return nil, err
	}
	if err := s.rankPromisers(ctx); err != nil {
		return nil, err
	}
	promises, assumptions, err := s.assumptions()
	if err != nil {
		return nil, err
	}
	room := int(max(resolversToVary/run.Resolvers/2, fewestVaried))
	if len(assumptions) > room && len(s.manifest.Inventory) == 0 {
		assumptions, err = s.screen(ctx, assumptions, room)
		if err != nil {
			return nil, err
		}
	}
	err = s.vary(ctx, append(promises, assumptions...))
	if s.plan.Limits != nil {
		s.noteTurns()
	}
	if err == nil && s.plan.Limits != nil {
		err = s.findTurns(ctx)
	}
	if err != nil && (ctx.Err() == nil || len(s.Effects) == 0) {
		return nil, err
	}
	s.Stopped = err != nil
	s.count()
	return s.Result, err
}

// count puts the numbers of rehearsals into the Result.
func (s *study) count() {
	s.Rehearsals = s.scratch.Rehearsals()
	s.Screened, s.Unplayed = int(s.screened.Load()), int(s.unplayed.Load())
}

// chanceOf returns twice the standard deviation of some seeds' worst minutes.
func chanceOf(seeds []Seed) int64 {
	var mean, squares float64
	for _, seed := range seeds {
		mean += float64(seed.WorstUsers) / float64(len(seeds))
	}
	for _, seed := range seeds {
		squares += math.Pow(float64(seed.WorstUsers)-mean, 2)
	}
	return int64(math.Round(2 * math.Sqrt(squares/float64(len(seeds)-1))))
}

// vary rehearses the whole population with each assumption scaled down and up, and with the other seeds.
// They share one queue, so that the workers run out only once. It keeps no Effect that it could not finish.
func (s *study) vary(ctx context.Context, assumptions []sweep.Assumption) error {
	for _, a := range assumptions {
		s.Effects = append(s.Effects, &Effect{Name: a.Path, Value: a.Value, assumption: a})
	}
	s.Seeds = make([]Seed, s.query.Seeds)
	s.Seeds[0] = Seed{s.seed, s.Outcome}
	others, varying := len(s.Seeds)-1, stage{1, "varying assumptions and seeds", s.inFlight()}
	err := s.each(ctx, varying, others+2*len(assumptions), func(ctx context.Context, i int) error {
		if i < others {
			return s.trySeed(ctx, 1+i)
		}
		e, side := s.Effects[(i-others)/2], (i-others)%2
		value := e.assumption.Scaled(s.factors()[side])
		r, err := s.rehearseWith(ctx, e.assumption, value, s.measure)
		if err == nil {
			*[]*Point{&e.Down, &e.Up}[side], e.margins[side] = Point{value, read(r)}, margin(r)
		}
		return err
	})
	lacksSeeds := slices.ContainsFunc(s.Seeds, func(seed Seed) bool { return seed.Decision == "" })
	s.Effects = slices.DeleteFunc(s.Effects, func(e *Effect) bool {
		return lacksSeeds || e.Down.Decision == "" || e.Up.Decision == ""
	})
	s.Omitted += len(assumptions) - len(s.Effects)
	s.Chance = chanceOf(s.Seeds)
	for _, e := range s.Effects {
		lowest := min(e.Down.WorstUsers, s.WorstUsers, e.Up.WorstUsers)
		highest := max(e.Down.WorstUsers, s.WorstUsers, e.Up.WorstUsers)
		e.Swing, e.BeyondChance = highest-lowest, max(highest-s.WorstUsers, s.WorstUsers-lowest) > s.Chance
	}
	slices.SortStableFunc(s.Effects, func(a, b *Effect) int { return cmp.Compare(b.Swing, a.Swing) })
	return err
}

func (s *study) trySeed(ctx context.Context, i int) error {
	seed := slices.Max(s.seeds) + uint64(i+1-len(s.seeds))
	if i < len(s.seeds) {
		seed = s.seeds[i]
	}
	r, err := s.measure(ctx, s.manifest, seed)
	if err == nil {
		s.Seeds[i] = Seed{r.Seed, read(r)}
	}
	return err
}
