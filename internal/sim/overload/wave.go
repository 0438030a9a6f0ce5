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
	// held is all who belong to it. Among them, waiting is those who have used up their tries.
	held, waiting float64
	// While inTries is set, trying holds those who have tries left, by the seconds since their first. Of those
	// who arrive more slowly, all tries are offered at once, and failing is those who will soon have used them up.
	trying  []tries
	inTries bool
	failing float64
	// sinceFresh is the seconds since its last sharp arrival.
	sinceFresh int
	// restarts is the rate at which each restarts at random, which takes it out of step.
	restarts float64
	// endings is in order of time. left is the series that have not ended.
	endings []ending
	left    float64

	// arriving is the rate of new fetches in this tick, retrying that of those after a fixed pause, and sharp whether they come in a burst of seconds.
	arriving, retrying float64
	sharp              bool
	// In this tick, prompt is how many are answered within their tries, and relieved how many after waiting.
	prompt, relieved float64
	active           bool
	// lastArrival is when the last one ends, and lastFresh the last that was no retry.
	lastArrival, lastFresh int64
	// echoes holds the last arrival that those answers have caused, without jitter and with it.
	echoes [2]*arrival
	// In this tick, spent is how many used up their tries, and spending how many began tries that they will use up,
	// if they come back in step. retry is the last arrival of the latter.
	spent, spending float64
	retry           *arrival

	// starting is set while its fetches are the first after a start. beside is the wave of the Probes that follow.
	starting, resumed bool
	// unserved is its part of its class's.
	unserved float64
	beside   *wave
	// probes is set while its fetches are probes with a Grace. Those that have failed in this tick go to the wave lapse.
	probes bool
	failed float64
	lapse  *wave
	// lapsing is set in such a wave. Then probing is those whose caches have yet to expire, and left falls as their probes are answered.
	lapsing bool
	probing float64
	// expiring is the last arrival of those whose caches expire after a failed probe.
	expiring *arrival
	// reprobes takes the place of lapse if probes are retried after a fixed pause. rejoins is set in its wave of probes.
	reprobes reprobes
	rejoins  *wave
	// unstarted is those whose first fetch after a start has failed in this tick.
	unstarted float64
}

// tries is those who began a fetch in one second: a new one, or one more after waiting.
type tries struct{ fresh, again, repeats float64 }

type ending struct {
	at    int64
	count float64
}

// An arrival is some of a wave's first tries, at a steady rate.
type arrival struct {
	keyset.Span
	wave *wave
	rate float64
	// echo is set unless its resolvers are new to the wave. Then the rate is for each of the wave's series that are left.
	echo bool
	// retry is set if their last fetch got no answer.
	retry bool
}

// sharpSeconds is the longest arrival in which it matters that a second try comes some seconds after the first, unless nobody comes.
const sharpSeconds = 32

// begin makes a wave of a surge.
func (s *solver) begin(first *surge) {
	w := &wave{class: &s.classes[first.class], began: first.block.From, resumed: first.resumed}
	for _, part := range append([]surge{*first}, first.rest...) {
		before := w.left
		for _, one := range part.series {
			w.left += float64(one.count)
			w.endings = append(w.endings, ending{int64(one.end), float64(one.count)})
		}
		if !part.sharp {
			s.expect(&arrival{Span: part.block, wave: w, rate: (w.left - before) / float64(part.block.To-part.block.From)})
		}
	}
	slices.SortStableFunc(w.endings, func(a, b ending) int { return cmp.Compare(a.at, b.at) })
	if w.endings[0].at < s.calendar.End {
		s.ending.add(w.endings[0].at, w)
	}
	if !first.sharp {
		return
	}
	var last *arrival
	for _, one := range first.series {
		if at := int64(one.first); last == nil || last.From != at {
			last = &arrival{Span: keyset.Span{From: at, To: at + 1}, wave: w}
			s.expect(last)
		}
		last.rate += float64(one.count)
	}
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
	gone := times(w.held-w.waiting, 1-stay)
	unserved := times(w.unserved, stay)
	w.dismiss(times(w.waiting, 1-stay))
	w.noteUnserved(unserved - w.unserved)
	w.release(max(gone, 0))
	if b := w.beside; b != nil {
		b.release(times(b.held, 1-stay))
		b.left, b.waiting = w.left, times(b.waiting, stay)
	}
	if r := &w.reprobes; r.probes != nil {
		r.callOff(times(r.unanswered, 1-stay))
	}
	if l := w.lapse; l != nil {
		l.release(times(l.probing, 1-stay))
		l.probing, l.left = times(l.probing, stay), times(l.left, stay)
	}
}

// release returns up to some resolvers to their class's steady load, and how many. A negative amount takes them from it.
func (w *wave) release(amount float64) float64 {
	amount, w.class.route.settled = min(amount, w.held), false
	if w.held -= amount; w.lapsing {
		w.class.lapsing -= amount
	} else {
		w.class.held -= amount
	}
	return amount
}

// dismiss has some of those who are waiting go on doing so outside the wave.
func (w *wave) dismiss(amount float64) {
	w.noteUnserved(-amount)
	if w.rejoins != nil {
		w.waiting -= amount
		w.rejoins.dismissReprobes(amount)
		return
	}
	w.waiting, w.class.waiting = w.waiting-amount, w.class.waiting+amount
	if released := w.release(amount); !w.lapsing {
		w.class.absent += released
	}
}

func (w *wave) noteUnserved(more float64) {
	more = max(more, -w.unserved)
	w.unserved, w.class.unserved = w.unserved+more, w.class.unserved+more
}

// beginTries has those who arrive in this second make their first try.
func (w *wave) beginTries() {
	if w.trying == nil {
		w.trying = make([]tries, w.class.Budget())
	}
	w.trying[0], w.inTries = tries{w.arriving, w.retrying, times(w.arriving+w.retrying, w.class.loss())}, true
}

// beginRetries has those whose pause ends in this second do so too.
func (w *wave) beginRetries() {
	again := w.waiting / float64(w.class.Pause+1)
	w.trying[0].again, w.waiting = w.trying[0].again+again, w.waiting-again
}

// offerTries adds the single tries that are due in this second.
func (w *wave) offerTries(row *Row, offered load) {
	for try := range int(w.class.Tries) {
		if due := w.trying[try*int(w.class.Gap)]; due != (tries{}) {
			row.send(&w.class.Route, try, due.fresh+due.again+times(due.repeats, float64(min(try, 1))), offered)
		}
	}
}

// advance plays a tick.
func (w *wave) advance(row *Row, tick keyset.Span) {
	missed, seconds, inTries := w.class.route.missed, float64(tick.To-tick.From), w.inTries
	var lost float64
	if w.prompt, w.relieved, w.spent, w.spending = 0, 0, 0, 0; !w.sharp {
		fresh, again := times(w.arriving, seconds), times(w.retrying, seconds)
		w.prompt, w.relieved = times(fresh, 1-missed), times(again, 1-missed)
		if w.spending, lost = again-w.relieved, fresh-w.prompt; !w.probes {
			w.spending += lost
		}
	}
	if inTries {
		lost += w.advanceTries(row)
	}
	if !w.probes {
		w.noteUnserved(lost)
	}
	if w.failed, w.unstarted = 0, 0; w.probes {
		w.failed = lost
	} else if w.starting {
		w.unstarted = lost
	}
	if !w.keepsStep(tick.From) {
		w.failing, w.waiting, w.spent, w.spending = w.failing+w.spending, w.waiting+w.spent, 0, 0
	}
	failing := w.failing / (1 + seconds/float64(w.class.Budget()))
	if w.waiting, w.failing = w.waiting+w.failing-failing, failing; !inTries {
		waiting := w.waiting / (1 + times(seconds, 1-missed)/w.class.retryGap())
		w.waiting, w.relieved = waiting, w.relieved+w.waiting-waiting
	}
	w.noteUnserved(-w.relieved)
	if w.lapsing {
		w.prompt += w.advanceProbes(missed, seconds)
	}
}

// advanceTries plays a second of single tries, and returns how many new fetches have lost their last.
func (w *wave) advanceTries(row *Row) (lost float64) {
	for try := range int(w.class.Tries) {
		if due := &w.trying[try*int(w.class.Gap)]; *due != (tries{}) {
			chance := row.send(&w.class.Route, try, 0, nil)
			fresh, again := times(due.fresh, chance), times(due.again, chance)
			w.prompt, w.relieved, *due = w.prompt+fresh, w.relieved+again, tries{due.fresh - fresh, due.again - again, due.repeats}
			if try > 0 {
				due.repeats = times(due.repeats, w.class.loss())
			}
		}
	}
	last := len(w.trying) - 1
	if w.spent, lost = w.trying[last].again, w.trying[last].fresh; !w.probes {
		w.spent += lost
	}
	copy(w.trying[1:], w.trying[:last])
	w.trying[0] = tries{}
	// After a short pause, the first few retries are in step too.
	const fewFetches = 3
	if w.sinceFresh++; w.sharp {
		w.sinceFresh = 0
	}
	trying := w.sinceFresh < len(w.trying) && slices.ContainsFunc(w.trying, func(t tries) bool { return t != tries{} })
	retrying := w.waiting+w.spent >= 1 && int(w.class.Pause) <= len(w.trying) && w.sinceFresh < (1+fewFetches)*len(w.trying)
	if w.inTries = trying || retrying; !w.inTries {
		for _, t := range w.trying {
			w.waiting += t.again
		}
		clear(w.trying)
	}
	return lost
}

// LongPause is the shortest pause after which those who lost in one burst are taken to come back as another.
const LongPause = 60

// keepsStep reports whether a wave's failures come back after a fixed pause. With no site in service all
// pauses are fixed, though a short one hardly parts the bursts of tries. Otherwise they drift apart in the end.
func (w *wave) keepsStep(now int64) bool {
	const mostBursts = 32
	c, pause := w.class, int64(w.class.Pause)
	switch {
	case w.left == 0 && !w.lapsing, c.probesOnly && c.Jitter > 0, w.spent+w.spending < nobody:
		return false
	case c.route.missed == 1:
		return pause > c.Budget() && w.spending == 0
	}
	return pause >= LongPause && now < w.lastFresh+mostBursts*(c.Budget()+pause)
}

// passOnAnswers has those who were answered in a tick come again: as one if they stand out, or else as steady load.
func (s *solver) passOnAnswers(w *wave, tick keyset.Span, standOut bool) {
	prompt, relieved := w.prompt, w.relieved
	switch r := &w.reprobes; {
	case w.rejoins != nil:
		s.rejoin(w.rejoins, tick, prompt+relieved, standOut)
		return
	case r.probes == nil:
	case w.class.Probes.Resume:
		r.callOff(relieved)
	case w.class.Grace > 0: // It was a client's fetch that was relieved. The probe is still to come.
		if standOut {
			s.comeBack(r.clients, tick, relieved, 0)
		}
		relieved = 0
	}
	if !standOut {
		w.release(prompt + relieved)
		return
	}
	s.startProbes(w, tick, prompt, relieved)
	s.comeBack(w, tick, prompt, relieved)
}

// passOnFailures has those who got no answer in a tick come again.
func (s *solver) passOnFailures(w *wave, tick keyset.Span) {
	c := w.class
	// A trickle of failures can make no burst, and following it to the second would cut every tick short.
	trickle := w.failed+w.unstarted < times(nobody, float64(tick.To-tick.From))
	switch fixed := c.reprobing != 0 && w.left > 0 && !trickle; {
	case fixed && w.unstarted > 0:
		s.reprobe(w, tick, w.unstarted)
	case w.failed == 0:
	case fixed:
		s.reprobe(w, tick, w.failed)
		s.expire(w, w.reprobes.clients, tick)
	default:
		c.absent += w.release(w.failed)
		s.lapse(w, tick)
	}
	if pause := int64(c.Pause); w.spent+w.spending > 0 {
		next := arrival{Span: keyset.Span{From: tick.To + pause, To: tick.To + pause + 1}, wave: w, retry: true}
		s.expectEcho(new(*arrival), next, w.spent, tick)
		next.From, next.To = max(tick.From+c.Budget()+pause, tick.To), tick.To+c.Budget()+pause
		s.expectEcho(&w.retry, next, w.spending, tick)
	}
}

// startProbes puts the Probes of those who were answered in a tick in step, if that begins their series.
func (s *solver) startProbes(w *wave, tick keyset.Span, prompt, relieved float64) {
	c, amount := w.class, 0.0
	if w.starting {
		amount = prompt
	}
	if c.Probes.Resume {
		amount += relieved
	}
	if c.beside != 0 {
		s.putProbesInStep(w, tick, amount)
	}
}

// putProbesInStep has some of a wave make their next Probe a period after a tick.
func (s *solver) putProbesInStep(w *wave, tick keyset.Span, amount float64) {
	probes := &s.classes[w.class.beside]
	if amount = min(amount, probes.members-probes.held); amount <= 0 {
		return // They are in step already, if at another moment.
	}
	if w.beside == nil {
		w.beside = &wave{class: probes, began: tick.From, left: w.left, restarts: w.restarts}
	}
	w.beside.release(-amount)
	s.comeBack(w.beside, tick, 0, amount)
}

// comeBack has those who were answered in a tick fetch again a period later.
func (s *solver) comeBack(w *wave, tick keyset.Span, prompt, relieved float64) {
	c, period := w.class, int64(w.class.Period)
	// A timer slips by about a second each time, so after as many periods as it has seconds it may fire in any.
	if tick.From-w.began > period*period || w.left == 0 || w.lapsing {
		w.release(prompt + relieved)
		return
	}
	all, kept := prompt+relieved, decay(times(w.restarts, float64(period)))
	if prompt, relieved = times(prompt, kept), times(relieved, kept); c.Grace > 0 && (c.reprobing == 0 || !c.Probes.Resume) {
		// It was a client's fetch that was relieved, and the next probe comes at random.
		relieved = times(relieved, decay(float64(c.Period+c.Grace)/float64(c.Probes.Pause)))
	}
	w.release(all - prompt - relieved)

	// A series of probes begins at a start, and again after a failure.
	var jittered float64
	if jitter := int64(c.Jitter); jitter > 0 {
		if jittered, relieved = relieved, 0; tick.From < w.began+period/2 && !w.resumed {
			jittered, prompt = jittered+prompt, 0
		}
		grid := max(jitter/8, 1)
		from, to := (tick.From+period-jitter/2+grid/2)/grid*grid, (tick.To+period+jitter/2+grid/2)/grid*grid
		s.expectEcho(&w.echoes[1], arrival{Span: keyset.Span{From: max(from, tick.To), To: to}, wave: w}, jittered, tick)
	}
	next := keyset.Span{From: tick.From + period, To: tick.To + period}
	s.expectEcho(&w.echoes[0], arrival{Span: next, wave: w}, prompt+relieved, tick)
}

// expectEcho spreads an amount over an arrival. Joining that to the last, if they are nearly the same, keeps a long echo cheap.
func (s *solver) expectEcho(echo **arrival, next arrival, amount float64, tick keyset.Span) {
	if amount <= 0 {
		return
	}
	if w := next.wave; !next.retry || !w.lapsing {
		amount /= w.left // Then arrivals can be joined though some series end in between.
	}
	next.rate, next.echo = amount/float64(next.To-next.From), true
	switch last := *echo; {
	case last == nil || last.From < tick.To:
	case last.Span == next.Span:
		last.rate += next.rate
		return
	case last.To == next.From && near(last.rate, next.rate, 1.0/32):
		last.rate = (times(last.rate, float64(last.To-last.From)) + amount) / float64(next.To-last.From)
		last.To = next.To
		return
	}
	*echo = new(next)
	s.expect(*echo)
}

func near(a, b, tolerance float64) bool { return max(a, b)-min(a, b) <= times(max(a, b), tolerance) }
