package sensitivity

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

const (
	// farthest is the factor at which the search for a turn gives up.
	farthest = 64
	// A turn gets from fewestTries to mostTries rehearsals.
	fewestTries, mostTries = 4, 9
)

// findTurns looks for the value at which the decision changes: for each assumption at
// whose Down or Up it does, and then for the strongest of the others, as far as there is room.
func (s *study) findTurns(ctx context.Context) error {
	var turning, others []*Effect
	for _, e := range s.Effects {
		if side := slices.IndexFunc([]Point{e.Down, e.Up}, s.turns); side >= 0 {
			turning, e.Turn = append(turning, e), &Turn{e.Value, []Point{e.Down, e.Up}[side]}
		} else if e.BeyondChance {
			others = append(others, e)
		}
	}
	room := max(resolversToTurn/s.manifest.Len(), fewestTurningTries)
	effects := slices.Concat(turning, others)
	effects = effects[:min(len(effects), room/fewestTries)]
	finding := stage{2, "finding where the decision turns", inFlight}
	return s.each(ctx, finding, len(effects), func(ctx context.Context, i int) error {
		return s.findTurn(ctx, effects[i], min(room/len(effects), mostTries))
	})
}

func (s *study) turns(p Point) bool { return p.Decision != s.Decision }

// findTurn halves the gap between two factors, on a logarithmic scale.
func (s *study) findTurn(ctx context.Context, e *Effect, tries int) error {
	at := func(factor float64) (Point, error) {
		value := e.assumption.Scaled(factor)
		r, err := s.rehearseWith(ctx, e.assumption, value)
		return Point{value, read(r)}, err
	}
	holds, turned := 1.0, s.Factor
	if e.Turn != nil && e.Turn.Point == e.Down {
		turned = 1 / s.Factor
	} else if e.Turn == nil {
		// A go can turn only where the margin shrinks, and anything else is sought where it grows.
		near, reach := e.Up, max(farthest, s.Factor*s.Factor)
		holds, turned = s.Factor, reach
		if e.margins[0] < e.margins[1] == (s.Decision == report.Go) {
			near = e.Down
			holds = 1 / s.Factor
			turned = 1 / reach
		}
		far, err := at(turned)
		if fault.KindOf(err) == fault.BadInput { // So far out, it is past some limit on a population.
			return nil
		} else if err != nil || !s.turns(far) {
			e.HoldsUntil = far.Value
			return err
		}
		e.Turn, tries = &Turn{near.Value, far}, tries-1
	}
	for range tries {
		factor := math.Sqrt(holds * turned)
		if value := e.assumption.Scaled(factor); value == e.Turn.Holds || value == e.Turn.Value {
			break
		}
		middle, err := at(factor)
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
