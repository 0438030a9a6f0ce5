package overload

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// A Risk is a time in which the first try of a fetch may go unanswered.
//
// In a burst or an outage, each try must be played. In lasting overload, all that counts is whether
// a fetch loses every try: one that loses fewer is only seconds late, as it is after a lost packet.
type Risk struct {
	keyset.Span
	// Missed is the share of the fetches that lose every try, or zero if each try must be played.
	Missed Share
	// busy is then the mean seconds that a fetch takes.
	busy float32
	// cutOff is set if no site that it may ask is in service. That is an outage, whatever else those sites drop.
	cutOff bool
}

// Spares reports whether the fetch of a second is known to be answered, by a resolver's lots for that kind of fetch.
func (r *Risk) Spares(lots Lots, second int64) bool {
	return r.Missed != 0 && lots.Spare(second, r.Missed)
}

// Risks is in order of time.
type Risks []Risk

// From leaves out the risks that are over at a second. It is quickest if those are few.
func (risks Risks) From(second int64) Risks {
	if len(risks) == 0 || risks[0].To > second {
		return risks
	}
	return risks.after(second)
}

// after is From, once the first is known to be over.
func (risks Risks) after(second int64) Risks {
	over := 1
	for 2*over <= len(risks) && risks[2*over-1].To <= second {
		over *= 2
	}
	for step := over / 2; step > 0; step /= 2 {
		if over+step <= len(risks) && risks[over+step-1].To <= second {
			over += step
		}
	}
	return risks[over:]
}

// Risks returns those of a route. They are worked out once.
func (s *Shares) Risks(r Route) Risks {
	if !s.troubled[r.Home] {
		return nil
	}
	// Buffers between the same two sizes of reply are the same.
	if r.Buffer > 0 {
		fit, _ := slices.BinarySearch(s.sizes, uint32(r.Buffer)+1)
		r.Buffer = int32(s.sizes[fit-1])
	}
	known, ok := s.risks.Load(r)
	if !ok {
		known, _ = s.risks.LoadOrStore(r, sync.OnceValue(func() Risks { return s.findRisks(r) }))
	}
	return known.(func() Risks)()
}

func (s *Shares) findRisks(r Route) (risks Risks) {
	var row Row
	// Other sites make no difference to a route that is pinned.
	same := func(i int) bool { return r.Pinned && s.row(i)[r.Home] == row.services[r.Home] && !s.startsPhase(i) }
	for i := 0; i < len(s.from)-1; i++ {
		s.fill(i, &row)
		way := r.Way(0, int(row.services[r.Home].bytes))
		if row.Share(int(r.Home), way) == All {
			continue
		}
		risk := Risk{Span: keyset.Span{From: int64(s.from[i]), To: row.Until}, cutOff: row.cutsOff(&r)}
		for ; i+2 < len(s.from) && same(i+1); i++ {
			risk.To = int64(s.from[i+2])
		}
		if risk.To-risk.From > sharpSeconds && !risk.cutOff && row.drawsLots(&r) && !s.Measured(risk.From) {
			missed, busy := row.round(&r)
			risk.Missed, risk.busy = Share(times(missed, float64(All))), float32(busy)
			if risk.Missed == 0 {
				continue
			}
		}
		last := len(risks) - 1
		if last >= 0 && risks[last].To == risk.From && risks[last].Missed == 0 && risk.Missed == 0 &&
			risks[last].cutOff == risk.cutOff {
			risks[last].To = risk.To
		} else {
			risks = append(risks, risk)
		}
	}
	return risks
}

func (s *Shares) startsPhase(row int) bool {
	at := int64(s.from[row])
	return s.timeline.Phases[s.timeline.PhaseAt(at)].From == at
}

func (s Share) drawn() bool { return s > Refused && s < All }

// drawsLots reports whether any site that a route may ask answers some queries and not others.
func (row *Row) drawsLots(r *Route) bool {
	for site := range row.services {
		if (site == int(r.Home) || !r.Pinned && row.sites[site].Share > 0) && row.drops(site) {
			return true
		}
	}
	return false
}

// Wait returns when a resolver whose tries were all dropped gets its answer. From the given second on
// it pauses at random, with the given mean, makes all its tries again, and so on until one gets through.
// The wait also ends with a fetch that an outage cuts off, since overload is then no longer why it fails.
//
// While its risk stays the same, the time to that answer is drawn at once, so lasting
// saturation costs what its successes cost. It looks no further than until, when the wait would be broken off anyway.
func (s *Shares) Wait(r *Route, risks Risks, from, until, pause int64, key draw.Key) int64 {
	const perSecond = 256 // Whole seconds would round away a short pause.
	odds := s.oddsOf(r)
	for n, at := int64(0), from*perSecond+perSecond/2; ; n += 2 {
		at += key.Exponential(n, pause*perSecond)
		risks = risks.From(at / perSecond)
		if len(risks) == 0 || risks[0].From > at/perSecond || at/perSecond > until {
			return at / perSecond
		}
		lot, risk := float64(key.At(n+1)>>32)/(1<<32), &risks[0]
		if risk.cutOff && at/perSecond+r.Budget() <= risk.To {
			return at / perSecond
		}
		if last := risk.To - r.Budget(); risk.Missed != 0 && at/perSecond+fewCycles*(r.Budget()+pause) < last {
			// It is as if fetches had no memory. Otherwise it takes up its pause again shortly before the risk ends.
			missed := risk.Missed.chance()
			if lot >= missed {
				return at / perSecond
			}
			if gap := times(float64(pause)+float64(risk.busy), perSecond) / (1 - missed); gap < float64(draw.Huge) {
				answered := at/perSecond + r.Budget() + key.Exponential(-1-n, int64(gap))/perSecond
				if answered < last {
					return answered
				}
			}
			at = last * perSecond
			continue
		}
		missed := 1.0
		for try := range int(r.Tries) {
			odds.seek(at / perSecond)
			missed = times(missed, 1-odds.chance(try))
			if lot >= missed {
				return at / perSecond
			}
			at += int64(r.Gap) * perSecond
		}
		if last := (odds.until - r.Budget()) * perSecond; last > at && missed == 1 && odds.answersNone() {
			at = last
		}
	}
}

// fewCycles is so few fetches and pauses that they are played one by one.
const fewCycles = 2
