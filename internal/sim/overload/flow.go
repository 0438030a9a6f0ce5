package overload

import (
	"math"

	"halvard.example/rollcall/keyset"
)

// This file says what becomes of those who are answered, and of those who are not. It mirrors package resolver.

// LongPause is the shortest pause after which those who lost in one burst are taken to come back as another.
const LongPause = 60

// standsOut reports whether those who are answered at a site in this tick are enough to be followed as cohorts.
// They must lift it above its mean, since an echo that fills its whole period is no different from the pool.
func (s *solver) standsOut(home uint8) bool {
	return s.sites[home].answered >= s.sites[home].steady+s.leastBump(home)
}

// leastBump returns the least load that can be told from a site's steady fetches, or from a flood that is far larger.
func (s *solver) leastBump(home uint8) float64 {
	site := &s.sites[home]
	if s.row.drops(int(home)) {
		floods := s.traffic.floods[home]
		flood := times(floods[s.row.tighter(int(home))], 1.0/8)
		return max(times(site.weight, 0.5), times(site.steady, 0.25), min(flood, times(4, site.steady)))
	}
	return nobody + min(times(site.steady, 0.5), times(2, math.Sqrt(times(site.weight, site.steady))))
}

// passOnAnswers has those who were answered in a tick fetch again a period later.
func (s *solver) passOnAnswers(c *class, e errand, tick keyset.Span, amount float64) {
	if amount <= 0 {
		return
	}
	switch e.stage {
	case retrying, waited:
		if c.busy > 0 {
			c.asking = max(c.asking-times(amount, c.askingShare(amount)), 0)
		}
	case overdue:
		c.callOffClients(amount, c.overdue+c.overdueInStep)
		c.overdueInStep -= amount
	default:
	}
	if !c.holds(e) { // The copy that its clients fetched expires in turn, unless a probe is answered first.
		if inStep := c.overdueInStep / max(c.overdueInStep+c.overdue, nobody); inStep > 0 && s.standsOut(c.Home) {
			span := keyset.Span{From: tick.From + c.ttl(), To: tick.To + c.ttl()}
			span.From = max(span.From, tick.To)
			s.expect(&c.echoes[2], c, errand{stage: lapsed}, span, times(amount, min(inStep, 1)))
		}
		return
	}
	stays := s.standsOut(c.Home) && tick.To-tick.From <= int64(c.Period)
	switch {
	case c.Period == once:
		c.leave(-amount)
	case !stays:
		c.comeBackToPool(amount)
	default: // A series of probes begins at a start, and again after a failure.
		c.echoing[bit(c.Jitter > 0 && e.stage != regular)] += amount
	}
	// A surge that is spread over a short period still crowds the longer one of its probes.
	p := c.probes
	if p != nil && (e.stage == starting || e.stage != regular && c.Probes.Resume) {
		if stays || tick.To < c.surgedAt+int64(p.Period)/2 {
			s.echo(p, tick, s.takeProbes(c, e, amount), p.Jitter > 0)
		}
	}
}

// askingShare returns the share of the failing whose users still add to their tries, just after some were answered.
func (c *class) askingShare(answered float64) float64 {
	failing := c.away
	if c.clientsApart() {
		failing = c.waiting
	}
	return min(c.asking/max(failing, answered), 1)
}

// takeProbes takes the probes of some members from their pool, and returns how many. The others are in step already.
// But a start ends any earlier series of probes, and may come before the level has its members.
func (s *solver) takeProbes(c *class, e errand, amount float64) float64 {
	p := c.probes
	if e.stage == starting {
		p.surgedAt = s.now
	} else {
		amount = max(min(amount, p.members-p.away), 0)
	}
	p.leave(amount)
	p.ends, p.followed = c.label(s.now), max(p.followed, nobody)
	return amount
}

// echo makes a cohort of those who were answered in a tick. Jitter spreads the first gap of a series.
func (s *solver) echo(c *class, tick keyset.Span, amount float64, jittered bool) {
	if amount <= 0 {
		return
	}
	period, r := int64(c.Period), c.route
	expect := func(slot int, later int64, amount float64) {
		span := keyset.Span{From: tick.From + later, To: tick.To + later}
		if jittered {
			span = s.jitterSpan(span, int64(c.Jitter))
			span.From, slot = max(span.From, tick.To), 1
		}
		s.expect(&c.echoes[slot], c, errand{stage: regular}, span, amount)
	}
	switch {
	case s.pace.bySecond:
		expect(0, period, amount)
	case jittered || tick.To-tick.From > sharpSeconds:
		expect(0, period+rounded(r.delay()), amount)
	default: // Those who are late wear a bump down, which would else come back for ever.
		late := r.late()
		by := min(max(r.delay()/max(late, 0x1p-60), float64(r.Gap)), float64(r.Budget()))
		expect(3, period+rounded(by), times(amount, late))
		expect(0, period, amount-times(amount, late))
	}
}

// passOnFailures has those of a queue who used up their tries in a tick come again.
func (s *solver) passOnFailures(c *class, q *queue, tick keyset.Span) {
	if q.lost <= 0 {
		return
	}
	failed := keyset.Span{From: tick.To, To: tick.To + 1}
	if !s.pace.bySecond {
		failed = keyset.Span{From: tick.From + c.Budget(), To: tick.To + c.Budget()}
	}
	f := failure{solver: s, class: c, queue: q, tick: tick, failed: failed}
	// A trickle can make no burst, and following it to the second would cut every tick short.
	f.trickle = s.sites[c.Home].losing < nobody+times(s.traffic.offered[c.Home][keyset.UDP], 1.0/64) || q.lost < nobody
	switch {
	case q.stage == regular && c.Grace > 0:
		f.reprobe(c.Grace)
	case q.stage == reprobing:
		f.reprobe(q.left)
	case q.stage == overdue:
		c.overdueInStep -= q.lost
		f.reprobeOverdue()
	case q.stage == starting:
		f.retryFirstProbe()
		fallthrough
	case q.stage == regular, q.stage == lapsed:
		c.asking += q.lost
		fallthrough
	default:
		f.pause()
	}
}

// failure is those of one queue who used up their tries in one tick.
type failure struct {
	*solver
	class *class
	queue *queue
	// failed is when they did, which may be after the tick.
	tick, failed keyset.Span
	trickle      bool
}

// again makes a cohort of an amount of them, after a fixed pause.
func (f *failure) again(slot int, c *class, e errand, pause int32, amount float64) {
	from := max(f.failed.From+int64(pause), f.tick.To)
	span := keyset.Span{From: from, To: max(f.failed.To+int64(pause), from+1)}
	f.expect(&f.queue.next[slot], c, e, span, amount)
}

// pause mirrors resolver.retry: a long pause is kept to the second unless the overload lasts, and so is a probe's.
func (f *failure) pause() {
	c := f.class
	lasts := f.tick.To-f.recorder.since > sharpSeconds
	fixed := c.Pause >= LongPause && !lasts
	if c.probesOnly {
		fixed = c.Jitter == 0
	}
	if fixed && !f.trickle {
		f.again(0, c, errand{stage: retrying}, c.Pause, f.queue.lost)
	} else {
		c.waiting += f.queue.lost
		c.joining += f.queue.lost / float64(f.tick.To-f.tick.From)
	}
}

// reprobe retries a probe, whose cache lasts for so many seconds more.
func (f *failure) reprobe(left int32) {
	c, amount := f.class, f.queue.lost
	switch {
	case f.trickle:
		c.probing += amount
	case left >= c.reprobeStep():
		f.again(1, c, errand{reprobing, left - c.reprobeStep()}, c.Probes.Pause, amount)
	default:
		f.again(2, c, errand{stage: lapsed}, left, amount)
		if c.clientsApart() {
			f.reprobeOverdue()
		}
	}
}

func (f *failure) reprobeOverdue() {
	c, amount := f.class, f.queue.lost
	if f.trickle {
		c.overdue += amount
		return
	}
	c.overdueInStep += amount
	f.again(1, c, errand{stage: overdue}, c.Probes.Pause, amount)
}

// retryFirstProbe has the probe that was a start's first fetch come again, if the clients' fetches do not replace it.
func (f *failure) retryFirstProbe() {
	c := f.class
	switch p := c.probes; {
	case c.clientsApart():
		f.reprobeOverdue()
	case p != nil && !c.Probes.Resume && !f.trickle:
		f.again(1, p, errand{stage: retrying}, p.Pause, f.takeProbes(c, f.queue.errand, f.queue.lost))
	}
}
