package link

import (
	"sync"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/sim/engine"
)

// partOf holds how much each stage takes of the progress that is left when it begins.
var partOf = map[engine.Stage]float64{
	engine.Counting: 0.15, engine.Playing: 0.7, engine.Judging: 0.8, engine.Confirming: 0.9,
}

// A Meter turns the stages of a rehearsal into one fraction from 0 to 1, which never falls.
type Meter struct {
	// Tell is given each new fraction.
	Tell func(float64)
	mu   sync.Mutex
	// stage began at the fraction from.
	stage          engine.Stage
	from, fraction float64
	told           time.Time
	// presumed is the share of the verdicts that has been computed beside the play.
	presumed float64
}

// Advance takes the share of a stage that the leader has done.
func (m *Meter) Advance(stage engine.Stage, share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if stage != m.stage {
		m.stage, m.from = stage, m.fraction
	}
	m.raise(share)
	if time.Since(m.told) >= dispatch.TickEvery {
		m.told = time.Now()
		m.Tell(m.fraction)
	}
}

// Round takes the share of a round that is done. Only that of the records is a stage by itself.
func (m *Meter) Round(share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stage == engine.Judging {
		m.raise(share)
	}
	m.Tell(m.fraction)
}

// Presumed is Round for records that may begin before the play has ended.
func (m *Meter) Presumed(share float64) {
	m.mu.Lock()
	m.presumed = share
	m.mu.Unlock()
	m.Round(share)
}

func (m *Meter) raise(share float64) {
	done := partOf[m.stage] * share
	if m.stage == engine.Playing {
		done += (1 - partOf[engine.Playing]) * partOf[engine.Judging] * m.presumed
	}
	m.fraction = max(m.fraction, m.from+(1-m.from)*done)
}
