package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// maxLag bounds what one long stall, such as a suspended process, can do to the pace.
const maxLag = time.Second

// A pacer slows the state machines' time while this process is being kept from the processor.
// Whoever shares the machine is then late too, and suspecting them would only add to the load.
// A single stall is no such sign: a process that was frozen has its full speed again, and may be needed at once.
type pacer struct {
	last, counted time.Time
	// worst is the greatest lateness of the last few ticks, and lag the greatest that has lately come twice in a few.
	worst, lag time.Duration
}

// counts takes each real tick, and reports whether the state machines should see it.
func (p *pacer) counts(now time.Time) bool {
	if !p.last.IsZero() {
		late := min(now.Sub(p.last)-dispatch.TickEvery, maxLag)
		p.lag = max(p.lag-p.lag/64, min(late, p.worst))
		p.worst = max(p.worst-p.worst/8, late)
	}
	p.last = now
	if now.Sub(p.counted) < p.lag/2 {
		return false
	}
	p.counted = now
	return true
}
