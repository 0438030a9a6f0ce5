package reference

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// pressure follows the background load as time goes by.
type pressure struct {
	world *resolver.World
	lanes []lanePressure
}

type lanePressure struct {
	changes load.Background
	// rate is the sum of the changes before slot.
	slot, rate int64
}

func newPressure(w *resolver.World) *pressure {
	p := &pressure{world: w, lanes: make([]lanePressure, w.Lanes())}
	for lane := range p.lanes {
		p.lanes[lane].changes = load.NewBackground(w.End)
	}
	return p
}

func (p *pressure) Add(resolver.Lane, int64, int64, int64) {}

func (p *pressure) AddEach(resolver.Lane, resolver.Times, int64) {}

func (p *pressure) AddBackground(lane resolver.Lane, first, period, count int64) {
	p.lanes[lane].changes.Add(first, period, count)
}

// Spared goes by the rate at the start of the slot before.
func (p *pressure) Spared(lane resolver.Lane, now int64) (uint32, int64) {
	l := &p.lanes[lane]
	for ; l.slot < now/load.Slot; l.slot++ {
		l.rate += l.changes[l.slot]
	}
	return load.Spared(l.rate, p.world.Capacity(lane)), now
}
