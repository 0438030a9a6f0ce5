package overload

import (
	"context"
	"errors"
	"fmt"
	"math"

	"halvard.example/rollcall/internal/base/input"
)

// SolveAndCount solves a census, and checks between ticks that each class has lost and gained nobody.
func SolveAndCount(calendar *Calendar, census *Count) (ticks, followed int, err error) {
	s := newSolver(newSolverInput(calendar, census.sorted(), false), true)
	for ; s.now < calendar.End; ticks++ {
		s.tick()
		if ticks > 1000 && ticks%97 != 0 { // A loss would stay.
			continue
		}
		away, err := s.count()
		if err != nil {
			return 0, 0, err
		}
		followed += away
	}
	return ticks, followed, nil
}

// count checks each class, and returns how many have anybody away.
func (s *solver) count() (followed int, _ error) {
	found := s.everybody()
	for _, c := range s.classes {
		if math.Abs(found[c]-c.away) > 1e-6*(1+c.members+c.away) {
			return 0, fmt.Errorf("in second %d, %v of %+v are away, but %v are found", s.now, c.away, c.Class, found[c])
		}
		followed += int(bit(c.away >= 1))
	}
	return followed, nil
}

// SolveWhole is Solve without legs, and without what is needed.
func SolveWhole(ctx context.Context, calendar *Calendar, census *Count) (Solution, error) {
	s := newSolver(newSolverInput(calendar, census.sorted(), false), true)
	err := s.playDays(ctx, calendar.End, nil)
	return Solution{Shares: s.shares(), Loads: s.gauge.finish()}, err
}

// SolveAndDisagree is the same with legs from the third day on. It checks that they have lost and gained nobody, and
// then makes each too hopeful to count.
func SolveAndDisagree(ctx context.Context, calendar *Calendar, census *Count) (_ Solution, legs int, _ error) {
	s, played := newSolver(newSolverInput(calendar, census.sorted(), false), true), func(int64) {}
	early := s.playDays(ctx, 2*input.Day, nil)
	later, err := s.playLegs(ctx, played)
	for _, next := range later {
		_, lost := next.count()
		err = errors.Join(err, lost)
		next.warmedUp[0].unanswered = math.Inf(-1)
	}
	err = errors.Join(early, err, s.joinLegs(ctx, later, played))
	return Solution{Shares: s.shares(), Loads: s.gauge.finish()}, len(later), err
}

// everybody counts those who are in any place but the pool.
func (s *solver) everybody() map[*class]float64 {
	found := map[*class]float64{}
	add := func(c *class, e errand, amount float64) {
		if c.holds(e) {
			found[c] += amount
		}
	}
	for _, g := range s.allCohorts() {
		add(g.class, g.errand, g.amount)
	}
	for _, c := range s.classes {
		add(c, errand{stage: waited}, c.waiting)
		add(c, errand{stage: reprobing}, c.probing+c.overdue)
		for _, q := range c.queues {
			for age := int64(1); age < int64(len(q.trying)) && s.now-age >= q.settled; age++ {
				add(c, q.errand, *q.cell(s.now - age))
			}
		}
	}
	return found
}

func (s *solver) allCohorts() (all []*cohort) {
	all = append(all, s.arriving...)
	for _, g := range s.open {
		if !g.closed {
			all = append(all, g)
		}
	}
	for _, e := range s.due.entries {
		if !e.thing.inPool {
			all = append(all, e.thing)
		}
	}
	for _, home := range s.sites {
		for _, r := range home.rings {
			for _, in := range r.slots {
				for i := range in.cohorts {
					all = append(all, &in.cohorts[i])
				}
			}
		}
	}
	return all
}
