package coordinator

import (
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// maxLag bounds what one long stall, such as a suspended process, can do to the pace.
const maxLag = time.Second

// A pacer slows the state machines' time while this process is being kept from the processor.
// Whoever shares the machine is then late too, and suspecting them would only add to the load.
type pacer struct {
	last, counted time.Time
	lag           time.Duration // the worst recent lateness of a tick
}

// counts takes each real tick, and reports whether the state machines should see it.
func (p *pacer) counts(now time.Time) bool {
	if !p.last.IsZero() {
		p.lag = max(p.lag-p.lag/64, min(now.Sub(p.last)-dispatch.TickEvery, maxLag))
	}
	p.last = now
	if now.Sub(p.counted) < p.lag/2 {
		return false
	}
	p.counted = now
	return true
}
