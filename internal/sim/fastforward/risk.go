package fastforward

import (
	"math/bits"
	"sync"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
)

// firstAtRisk returns the first fetch of a series that is not spared, or the horizon if that is sooner.
func (p *Player) firstAtRisk(kind resolver.Event, period, horizon int64) int64 {
	due, risks := p.r.Timers.Fetch[kind].Due, p.r.Risks()
	if len(risks) == 0 || risks[0].From >= horizon {
		return horizon
	}
	// A skip often ends early for the other kind of fetch, and then this series is the same as before.
	known := &p.scanned[kind]
	if known.period != period || due < known.first || due > known.next || (due-known.first)%period != 0 {
		*known = scanned{first: due, period: period, next: due}
	}
	if c := p.ceilings; c != nil && period >= c.leastPeriod {
		known.next = c.scan(risks, p.r.Lots(kind), known.next, period, horizon)
	} else {
		known.next = scan(risks, p.r.Lots(kind), known.next, period, horizon)
	}
	return min(known.next, horizon)
}

// scanned is a series of fetches that are all spared, from the first up to the next.
type scanned struct{ first, period, next int64 }

// scan returns a fetch of a series before which all are spared. It is not spared itself, or lies beyond the horizon.
func scan(risks overload.Risks, lots draw.Key, due, period, horizon int64) int64 {
	for risks = risks.From(due); len(risks) > 0 && max(risks[0].From, due) < horizon; risks = risks.From(due) {
		risk := &risks[0]
		if due < risk.From {
			due += ((risk.From-due-1)/period + 1) * period
		}
		for end := min(risk.To, horizon); due < end; due += period {
			if !risk.Spares(lots, due) {
				return due
			}
		}
	}
	return population.Cycle{First: due, Every: period}.From(horizon)
}

// ceilings sums up a route that has more risks than fetches. Most fetches are then spared without a search.
type ceilings struct {
	// of holds a byte for each block of time. A lot whose highest byte is no lower is spared throughout.
	of        []uint8
	blockBits int
	// leastPeriod is that of a series for which going from risk to risk is as quick.
	leastPeriod int64
}

// noCeiling spares no lot.
const noCeiling = 255

func newCeilings(risks overload.Risks) *ceilings {
	// They take no more memory than the risks do.
	const blocksPerRisk, fetchesPerRisk = 8, 4
	end := risks[len(risks)-1].To
	gap := end / int64(len(risks))
	c := &ceilings{blockBits: max(bits.Len64(uint64(gap/blocksPerRisk))-1, 0), leastPeriod: gap / fetchesPerRisk}
	c.of = make([]uint8, end>>c.blockBits+1)
	for _, risk := range risks {
		ceiling := uint8(min(risk.Missed>>24+1, noCeiling))
		if risk.Missed == 0 {
			ceiling = noCeiling
		}
		for block := risk.From >> c.blockBits; block <= (risk.To-1)>>c.blockBits; block++ {
			c.of[block] = max(c.of[block], ceiling)
		}
	}
	return c
}

func (c *ceilings) scan(risks overload.Risks, lots draw.Key, due, period, horizon int64) int64 {
	for end := min(horizon, risks[len(risks)-1].To); due < end; due += period {
		if min(uint8(lots.At(due)>>56), noCeiling-1) >= c.of[due>>c.blockBits] {
			continue
		}
		risks = risks.From(due)
		if risks[0].From <= due && !risks[0].Spares(lots, due) {
			return due
		}
	}
	return population.Cycle{First: due, Every: period}.From(horizon)
}

// ceilingsOf returns those of all of a route's risks, or nil if they are few.
func (s *Scene) ceilingsOf(risks overload.Risks) *ceilings {
	if len(risks) < s.manyRisks {
		return nil
	}
	known, ok := s.ceilings.Load(&risks[0])
	if !ok {
		known, _ = s.ceilings.LoadOrStore(&risks[0], sync.OnceValue(func() *ceilings { return newCeilings(risks) }))
	}
	return known.(func() *ceilings)()
}
