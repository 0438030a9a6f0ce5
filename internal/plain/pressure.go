package plain

import (
	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
)

// pressure follows the background load as time goes by.
type pressure struct {
	world *model.World
	lanes []lanePressure
}

type lanePressure struct {
	changes load.Background
	// rate is the sum of the changes before slot.
	slot, rate int64
}

func newPressure(w *model.World) *pressure {
	p := &pressure{world: w, lanes: make([]lanePressure, w.Lanes())}
	for lane := range p.lanes {
		p.lanes[lane].changes = load.NewBackground(w.End)
	}
	return p
}

func (p *pressure) Add(model.Lane, int64, int64, int64) {}

func (p *pressure) AddEach(model.Lane, model.Times, int64) {}

func (p *pressure) AddBackground(lane model.Lane, first, period, count int64) {
	p.lanes[lane].changes.Add(first, period, count)
}

// Spared goes by the rate at the start of the slot before.
func (p *pressure) Spared(lane model.Lane, now int64) (uint32, int64) {
	l := &p.lanes[lane]
	for ; l.slot < now/load.Slot; l.slot++ {
		l.rate += l.changes[l.slot]
	}
	return load.Spared(l.rate, p.world.Capacity(lane)), now
}
