package overload

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A wave is resolvers of one class that are in step. They are followed as an amount, not one by one.
type wave struct {
	class *class
	began int64
	// held is all who belong to it. Among them, trying holds those who have tries
	// left, by the seconds since their first, and waiting those who have none.
	held    float64
	trying  []float64
	inTries bool
	waiting float64
	// kept is the share that no restart at random takes out of step within a period.
	kept float64
	// endings is in order of time. left is the series that have not ended.
	endings []ending
	left    float64

	// arriving is the rate of first tries in this tick, and sharp whether they come in a burst of seconds.
	arriving float64
	sharp    bool
	// served is the rate of answers in this tick.
	served      float64
	active      bool
	lastArrival int64
	// echo is the last arrival that its answers have caused.
	echo *arrival
}

type ending struct {
	at    int64
	count float64
}

// An arrival is some of a wave's first tries, at a steady rate.
type arrival struct {
	keyset.Span
	wave *wave
	rate float64
	// left is the wave's when the arrival became due, or zero for resolvers that are new to the wave.
	left float64
}

// sharpSeconds is the longest arrival in which it matters that a second try comes some seconds after the first.
const sharpSeconds = 32

// begin makes a wave of a surge.
func (s *solver) begin(surge *surge) {
	w := &wave{class: &s.classes[surge.class], began: surge.block.From}
	var restarts Rate
	for _, one := range surge.series {
		w.left, restarts = w.left+float64(one.count), restarts+one.restarts
		w.endings = append(w.endings, ending{int64(one.end), float64(one.count)})
	}
	w.kept = w.class.keptPerPeriod(restarts.perSecond() / w.left)
	slices.SortStableFunc(w.endings, func(a, b ending) int { return cmp.Compare(a.at, b.at) })
	if w.endings[0].at < s.calendar.End {
		s.ending.add(w.endings[0].at, w)
	}
	if !surge.sharp {
		s.expect(&arrival{Span: surge.block, wave: w, rate: w.left / float64(surge.block.To-surge.block.From)})
		return
	}
	var last *arrival
	for _, one := range surge.series {
		if first := int64(one.first); last == nil || last.From != first {
			last = &arrival{Span: keyset.Span{From: first, To: first + 1}, wave: w}
			s.expect(last)
		}
		last.rate += float64(one.count)
	}
}

// keptPerPeriod returns the share of resolvers that do not restart within a period, about e^-x.
func (c *class) keptPerPeriod(restartsPerSecond float64) float64 {
	x := times(restartsPerSecond, float64(c.Period))
	return 1 / (1 + x + times(times(x, x), 0.5))
}

// endSeries lets go of the series that are over. Those who were waiting go on doing so.
func (s *solver) endSeries(w *wave) {
	before := w.left
	for ; len(w.endings) > 0 && w.endings[0].at <= s.now; w.endings = w.endings[1:] {
		w.left -= w.endings[0].count
	}
	if len(w.endings) > 0 && w.endings[0].at < s.calendar.End {
		s.ending.add(w.endings[0].at, w)
	}
	stay := w.left / before
	w.class.waiting += times(w.waiting, 1-stay)
	w.waiting = times(w.waiting, stay)
	w.release(times(w.held, 1-stay))
}

// release returns some resolvers to their class's steady load. A negative amount takes them from it.
func (w *wave) release(amount float64) {
	amount = min(amount, w.held)
	w.held, w.class.held = w.held-amount, w.class.held-amount
}

// offerTries adds the single tries that are due in this second.
func (w *wave) offerTries(row *Row, offered load) {
	for try := range int(w.class.Tries) {
		if amount := w.trying[try*int(w.class.Gap)]; amount > 0 {
			row.send(&w.class.Route, try, amount, offered)
		}
	}
}

// advance plays a tick, in which a whole fetch goes unanswered with the given chance.
func (w *wave) advance(row *Row, missed, seconds float64) {
	var answered, dropped float64
	if !w.sharp {
		dropped = times(times(w.arriving, seconds), missed)
		answered = times(w.arriving, seconds) - dropped
	}
	waiting := (w.waiting + dropped) / (1 + times(seconds, 1-missed)/float64(w.class.Retry))
	answered, w.waiting = answered+w.waiting+dropped-waiting, waiting
	if w.inTries {
		answered += w.advanceTries(row)
	}
	w.served = answered / seconds
}

func (w *wave) advanceTries(row *Row) (answered float64) {
	for try := range int(w.class.Tries) {
		if amount := &w.trying[try*int(w.class.Gap)]; *amount > 0 {
			served := times(*amount, row.send(&w.class.Route, try, 0, nil))
			answered, *amount = answered+served, *amount-served
		}
	}
	last := len(w.trying) - 1
	w.waiting += w.trying[last]
	copy(w.trying[1:], w.trying[:last])
	w.trying[0] = 0
	w.inTries = slices.ContainsFunc(w.trying, func(amount float64) bool { return amount > 0 })
	return answered
}

// comeBack has those who were answered in a tick fetch again a period later.
func (s *solver) comeBack(w *wave, tick keyset.Span) {
	c, amount := w.class, times(w.served, float64(tick.To-tick.From))
	period := int64(c.Period)
	// A timer slips by about a second each time, so after as many periods as it has seconds it may fire in any.
	if tick.From-w.began > period*period || w.left == 0 {
		w.release(amount)
		return
	}
	w.release(times(amount, 1-w.kept))
	amount = times(amount, w.kept)
	next := arrival{Span: keyset.Span{From: tick.From + period, To: tick.To + period}, wave: w, left: w.left}
	if jitter := int64(c.Jitter); jitter > 0 && tick.From < w.began+period/2 {
		grid := max(jitter/8, 1)
		next.From, next.To = (next.From-jitter/2+grid/2)/grid*grid, (next.To+jitter/2+grid/2)/grid*grid
		next.From = max(next.From, tick.To)
	}
	next.rate = amount / float64(next.To-next.From)

	// Joining an arrival to one that is nearly the same keeps a long echo cheap.
	switch last := w.echo; {
	case last == nil || last.From < tick.To || last.left != next.left:
	case last.Span == next.Span:
		last.rate += next.rate
		return
	case last.To == next.From && near(last.rate, next.rate, 1.0/32):
		last.rate = (times(last.rate, float64(last.To-last.From)) + amount) / float64(next.To-last.From)
		last.To = next.To
		return
	}
	w.echo = new(next)
	s.expect(w.echo)
}

func near(a, b, tolerance float64) bool { return max(a, b)-min(a, b) <= times(max(a, b), tolerance) }
