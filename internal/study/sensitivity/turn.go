package sensitivity

import (
	"cmp"
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

const (
	// farthest is the factor at which the search for a turn gives up.
	farthest = 64
	// mostRetreats is how often it falls back from a value that a population may not have.
	mostRetreats = 3
	// A turn gets from fewestTries to mostTries rehearsals.
	fewestTries, mostTries = 4, 9
)

// noteTurns gives one to each assumption at whose Down or Up the decision changes.
func (s *study) noteTurns() {
	for _, e := range s.Effects {
		if side := slices.IndexFunc([]Point{e.Down, e.Up}, s.turns); side >= 0 {
			e.Turn = &Turn{e.Value, []Point{e.Down, e.Up}[side]}
		}
	}
}

// findTurns looks for the value at which the decision changes: for each assumption at
// whose Down or Up it does, and then for the strongest of the others, as far as there is room.
// Those include any that move only a margin, as the share of unknown resolvers does.
func (s *study) findTurns(ctx context.Context) error {
	var turning, others []*Effect
	for _, e := range s.Effects {
		if e.Turn != nil {
			turning = append(turning, e)
		} else if e.BeyondChance || e.isPromise() || math.Abs(e.margins[0]-e.margins[1]) > float64(s.Chance) {
			others = append(others, e)
		}
	}
	room := max(resolversToTurn/s.manifest.Len(), fewestTurningTries)
	effects := slices.Concat(turning, others)
	effects = effects[:min(len(effects), room/fewestTries)]
	finding := stage{2, "finding where the decision turns", s.inFlight()}
	return s.each(ctx, finding, len(effects), func(ctx context.Context, i int) error {
		return s.findTurn(ctx, effects[i], min(room/len(effects), mostTries))
	})
}

// isPromise reports whether the effect is that of a promise, which may hang on the draw of a single resolver.
func (e *Effect) isPromise() bool { return e.assumption.Group == "" }

func (s *study) turns(p Point) bool { return p.Decision != s.Decision }

// try rehearses an assumption at some times its value.
func (s *study) try(ctx context.Context, e *Effect, factor float64) (Point, error) {
	value := e.assumption.Scaled(factor)
	r, err := s.rehearseWith(ctx, e.assumption, value, s.decide)
	return Point{value, read(r)}, err
}

// findTurn halves the gap between two factors, on a logarithmic scale.
func (s *study) findTurn(ctx context.Context, e *Effect, tries int) (err error) {
	holds, turned := 1.0, s.Factor
	if e.Turn != nil && e.Turn.Point == e.Down {
		turned = 1 / s.Factor
	} else if e.Turn == nil {
		holds, turned, err = s.reachOut(ctx, e)
		if e.Turn == nil {
			return err
		}
		tries--
	}
	for range tries {
		factor := math.Sqrt(holds * turned)
		switch e.assumption.Scaled(factor) {
		case e.Turn.Holds:
			holds = factor
			continue
		case e.Turn.Value:
			turned = factor
			continue
		}
		middle, err := s.try(ctx, e, factor)
		switch {
		case err != nil:
			return err
		case s.turns(middle):
			turned, e.Turn.Point = factor, middle
		default:
			holds, e.Turn.Holds = factor, middle.Value
		}
	}
	return nil
}

// reachOut looks for a turn far beyond Down and Up. If it finds one, it returns the factors on either side of it.
func (s *study) reachOut(ctx context.Context, e *Effect) (holds, turned float64, err error) {
	reach := max(farthest, s.Factor*s.Factor)
	sides := []int{1, 0}
	// A go is likelier to turn where it fares worse, and anything else where it fares better.
	downIsWorse := cmp.Or(cmp.Compare(e.margins[0], e.margins[1]), cmp.Compare(e.Up.WorstUsers, e.Down.WorstUsers)) < 0
	if downIsWorse == (s.Decision == report.Go) {
		slices.Reverse(sides)
	}
	var vain string
	for _, side := range sides {
		holds, turned = s.factors()[side], []float64{1 / reach, reach}[side]
		far, err := s.try(ctx, e, turned)
		// So far out, it may be past some limit on a population.
		for i := 0; fault.KindOf(err) == fault.BadInput && i < mostRetreats; i++ {
			turned = math.Sqrt(holds * turned)
			far, err = s.try(ctx, e, turned)
		}
		held := []Point{e.Down, e.Up}[side].Value
		// However small a promise's share, the one resolver that matters may draw it.
		if err == nil && !s.turns(far) && e.isPromise() && turned < 1 {
			held = far.Value
			holds, turned = turned, 0
			far, err = s.try(ctx, e, turned)
		}
		switch {
		case fault.KindOf(err) == fault.BadInput:
		case err != nil:
			return 0, 0, err
		case s.turns(far):
			e.Turn = &Turn{held, far}
			return holds, turned, nil
		case side == sides[0] || vain == e.Value: // A share of 100% cannot grow.
			vain = far.Value
		}
	}
	e.HoldsUntil = vain
	return 0, 0, nil
}
