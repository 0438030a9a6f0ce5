package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// Each round takes a part of the progress that is left. The verdicts leave a little for any retrial.
const (
	censusPart   = 0.1
	verdictsPart = 0.98
)

// A meter turns the stages of a rehearsal into one fraction from 0 to 1, which never falls.
//
// The rounds are shared out and the solver is not, so its part of the wait may be anything from none to nearly all.
// While it works, the fraction therefore moves at the pace that would reach 1 when the rehearsal is expected to end.
type meter struct {
	// tell is given each new fraction.
	tell     func(float64)
	fraction float64
}

// round returns what takes the share of a round that is done.
func (m *meter) round(part float64) func(share float64) {
	from := m.fraction
	return func(share float64) { m.raise(from + (1-from)*part*share) }
}

// solving returns what takes the share of the plan that is solved, after a census that took so long.
func (m *meter) solving(census time.Duration) func(share float64) {
	began := time.Now()
	last, verdicts := began, census.Seconds()*(1-censusPart)/censusPart
	return func(share float64) {
		step := time.Since(last)
		if step < dispatch.TickEvery || share == 0 {
			return
		}
		last = last.Add(step)
		left := last.Sub(began).Seconds()*(1-share)/share + verdicts
		m.raise(m.fraction + (1-m.fraction)*step.Seconds()/(step.Seconds()+left))
	}
}

func (m *meter) raise(to float64) {
	m.fraction = max(m.fraction, to)
	m.tell(m.fraction)
}
