package engine

import (
	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// Pressure changes a little the background load that causes it, so the first guess
// at it may be just wrong. A pass under pressure is costly, because healthy resolvers
// are then followed try by try. A gauge leaves them out, and so mends the guess cheaply.
const mostGauges = 4

func (r *Rehearsal) orderGauge() {
	r.gauges++
	r.encoded = r.guess.Encode(root.Span{To: r.job.world.End})
	r.order(orders{Units: r.job.Shards(), Pass: &passOrders{Survey: load.Survey{Bounds: true}, FirstPhase: r.firstPhase, Gauge: true}})
}

func (r *Rehearsal) acceptGauge(reading load.Reading) {
	layout := r.job.layout
	pressure := layout.Pressure(r.guess.Pressure, r.open().From, layout.Background(reading))
	if pressure.Equal(r.guess.Pressure) || r.gauges == mostGauges {
		r.orderFirst()
		return
	}
	r.guess.Pressure = pressure
	r.orderGauge()
}

// playGauge simulates the drawn resolver for its background load, if it has any without pressure.
func (p *player) playGauge() {
	if !addsLoad(&p.drawn) {
		return
	}
	b, filter := &p.drawn.Behaviours[0], backgroundFilter{}
	p.env = p.surround(b)
	p.env.Pressure, p.env.Meter = nil, &filter
	p.resolver.Start(&p.env, p.drawn.Key, b)
	if p.resolver.Run(p.end); filter.seen {
		p.playBehaviour(0, nil)
	}
}

// backgroundFilter is a meter that only notes whether there was background load.
type backgroundFilter struct{ seen bool }

func (*backgroundFilter) Add(model.Lane, int64, int64, int64) {}

func (*backgroundFilter) AddEach(model.Lane, model.Times, int64) {}

func (f *backgroundFilter) AddBackground(model.Lane, int64, int64, int64) { f.seen = true }
