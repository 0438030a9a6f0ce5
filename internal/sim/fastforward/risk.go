package fastforward

import (
	"math/bits"
	"sync"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
)

// firstAtRisk returns the first fetch that a proof covers but for its luck, or the horizon if that is sooner.
func (p *Player) firstAtRisk(kind resolver.Event, made *proof, horizon int64) int64 {
	due, risks := p.r.Timers.Fetch[kind].Due, p.r.Risks()
	if len(risks) == 0 || risks[0].From >= horizon {
		return horizon
	}
	s := series{lots: p.r.Lots(kind, made.took), period: made.period}
	// A skip often ends early for the other kind of fetch, and then this series is the same as before.
	known := &p.scanned[kind]
	if known.series != s || due < known.first || due > known.next || (due-known.first)%s.period != 0 {
		*known = scanned{series: s, first: due, next: due}
	}
	switch {
	case known.next >= horizon:
	case s.period == s.lots.Pace:
		known.next = p.scanInTurn(&s, risks, known.next, horizon)
	default:
		known.next = s.scan(risks, known.next, horizon)
	}
	return min(known.next, horizon)
}

// scanInTurn is scan for a series that keeps the pace of its lots. It takes the grave and the slight risks in turn,
// and further each time, so that neither search runs far beyond what the other finds.
func (p *Player) scanInTurn(s *series, risks overload.Risks, due, horizon int64) int64 {
	if p.survey == nil {
		p.survey = p.Scene.surveyOf(p.r.AllRisks())
		p.grave = p.survey.grave
	}
	v := p.survey
	if len(v.slight) == 0 {
		return v.scanGrave(s, risks, due, horizon)
	}
	const firstFetches, growth = 64, 4
	p.grave = p.grave.From(risks[0].From)
	for reach := firstFetches * s.period; ; reach *= growth {
		end := min(max(due, risks[0].From)+reach, horizon)
		due = v.scanSlight(s, risks, due, v.scanGrave(s, p.grave, due, end))
		if due < end || due >= horizon {
			return due
		}
	}
}

// A series is fetches that come a period apart.
type series struct {
	lots   overload.Lots
	period int64
}

// scanned is a series that is spared from its first fetch up to the next.
type scanned struct {
	series
	first, next int64
}

// from returns the first fetch that is not before a second, given any earlier one.
func (s *series) from(due, second int64) int64 {
	if due >= second {
		return due
	}
	return second + s.period - 1 - (second-due-1)%s.period
}

// scan returns a fetch before which all are spared. It is not spared itself, or it is not before the horizon.
func (s *series) scan(risks overload.Risks, due, horizon int64) int64 {
	for risks, due = s.meet(risks, due, horizon); len(risks) > 0; risks, due = s.meet(risks[1:], due, horizon) {
		for end := min(risks[0].To, horizon); due < end; due += s.period {
			if !risks[0].Spares(s.lots, due) {
				return due
			}
		}
	}
	return s.from(due, horizon)
}

// meet returns the first fetch that falls in a risk, and the risks from that one on. If none does before the horizon,
// it returns no risks, and a fetch before which there is none that does.
func (s *series) meet(risks overload.Risks, due, horizon int64) (overload.Risks, int64) {
	// Where risks come about as often as fetches do, a step is quicker than a search or a division.
	const few = 4
	period := s.period
	for i := 0; i < len(risks) && due < horizon; i++ {
		risk := &risks[i]
		switch ahead := risk.From - due; {
		case risk.From >= horizon:
			return nil, due
		case ahead > period:
			due = s.from(due, risk.From)
		case ahead > 0:
			due += period
		case i+few < len(risks) && risks[i+few].To <= due:
			i = len(risks) - len(risks[i:].From(due)) - 1
		}
		if due < risk.To {
			return risks[i:], due
		}
	}
	return nil, due
}

// A survey sums up the risks of a route, so that most fetches are spared without a search. A risk is slight if it
// defeats only fetches that are marked, and is grave otherwise.
type survey struct {
	grave overload.Risks
	// slight holds the most that any slight risk misses in each block of slightBits, up to the last that has one.
	slight []overload.Share

	// ceilings is nil, unless the grave risks are many. It holds a byte for each block of ceilingBits.
	// A lot whose highest byte is no lower is spared by them throughout.
	ceilings    []uint8
	ceilingBits int
	// leastPeriod is that of a series for which going from risk to risk is as quick.
	leastPeriod int64
}

const (
	// slightBits makes a block of three days.
	slightBits = 18
	// noCeiling spares no lot.
	noCeiling = 255
)

// surveyOf returns that of all of a route's risks, which must be some.
func (s *Scene) surveyOf(risks overload.Risks) *survey {
	known, ok := s.surveys.Load(&risks[0])
	if !ok {
		known, _ = s.surveys.LoadOrStore(&risks[0], sync.OnceValue(func() *survey {
			return newSurvey(risks, s.manyRisks)
		}))
	}
	return known.(func() *survey)()
}

func newSurvey(risks overload.Risks, many int) *survey {
	v := new(survey)
	for _, risk := range risks {
		if risk.Missed == 0 || risk.Missed >= overload.Marked {
			v.grave = append(v.grave, risk)
			continue
		}
		last := int((risk.To - 1) >> slightBits)
		v.slight = append(v.slight, make([]overload.Share, last+1-len(v.slight))...)
		for block := int(risk.From >> slightBits); block <= last; block++ {
			v.slight[block] = max(v.slight[block], risk.Missed)
		}
	}
	if len(v.slight) == 0 {
		v.grave = risks
	}
	if len(v.grave) >= many {
		v.findCeilings()
	}
	return v
}

func (v *survey) findCeilings() {
	// They take no more memory than the risks do.
	const blocksPerRisk, fetchesPerRisk = 8, 4
	end := v.grave[len(v.grave)-1].To
	gap := end / int64(len(v.grave))
	v.ceilingBits, v.leastPeriod = max(bits.Len64(uint64(gap/blocksPerRisk))-1, 0), gap/fetchesPerRisk
	v.ceilings = make([]uint8, end>>v.ceilingBits+1)
	for _, risk := range v.grave {
		ceiling := uint8(min(risk.Missed>>24+1, noCeiling))
		if risk.Missed == 0 {
			ceiling = noCeiling
		}
		for block := risk.From >> v.ceilingBits; block <= (risk.To-1)>>v.ceilingBits; block++ {
			v.ceilings[block] = max(v.ceilings[block], ceiling)
		}
	}
}

// scanGrave is scan for the grave risks.
func (v *survey) scanGrave(s *series, risks overload.Risks, due, horizon int64) int64 {
	if len(risks) == 0 || v.ceilings == nil || s.period < v.leastPeriod {
		return s.scan(risks, due, horizon)
	}
	for end := min(horizon, risks[len(risks)-1].To); due < end; due += s.period {
		ceiling := v.ceilings[due>>v.ceilingBits]
		if ceiling == 0 || min(uint8(s.lots.Of(due)>>24), noCeiling-1) >= ceiling {
			continue
		}
		risks = risks.From(due)
		if risks[0].From <= due && !risks[0].Spares(s.lots, due) {
			return due
		}
	}
	return s.from(due, horizon)
}

// scanSlight is scan for the slight risks. It goes no further than a later fetch.
func (v *survey) scanSlight(s *series, risks overload.Risks, due, later int64) int64 {
	for end := min(later, int64(len(v.slight))<<slightBits); due < end; {
		block := due >> slightBits
		if v.slight[block] == 0 {
			due = s.from(due, (block+1)<<slightBits)
			continue
		}
		marks, count := s.lots.Marks(due)
		for ; marks != 0; marks &= marks - 1 {
			at := due + int64(bits.TrailingZeros64(marks))*s.period
			if at >= end {
				break
			}
			if s.lots.OfMarked(at) > v.slight[at>>slightBits] {
				continue
			}
			risks = risks.From(at)
			if len(risks) > 0 && risks[0].From <= at && !risks[0].Spares(s.lots, at) {
				return at
			}
		}
		due += count * s.period
	}
	return later
}
