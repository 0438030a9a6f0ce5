package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// Each round takes a part of the progress that is left. The verdicts leave some for playing every query.
const (
	censusPart   = 0.1
	verdictsPart = 0.9
)

// A meter turns the stages of a rehearsal into one fraction from 0 to 1, which never falls.
//
// The rounds are shared out, and the solver and the play of every query are not, so their part of the wait may be
// anything from none to nearly all. While they work, the fraction therefore moves at the pace that would
// reach 1 when the rehearsal is expected to end.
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

// accepting returns what takes the share that is done of the leader's work on a round, which had some part and
// took so long. All that follows is expected to go at the round's pace.
func (m *meter) accepting(part float64, took time.Duration) func(share float64) {
	began := time.Now()
	last, later := began, took.Seconds()*(1-part)/part
	return func(share float64) {
		step := time.Since(last)
		if step < dispatch.TickEvery || share == 0 {
			return
		}
		last = last.Add(step)
		left := last.Sub(began).Seconds()*(1-share)/share + later
		m.raise(m.fraction + (1-m.fraction)*step.Seconds()/(step.Seconds()+left))
	}
}

func (m *meter) raise(to float64) {
	m.fraction = max(m.fraction, to)
	m.tell(m.fraction)
}
