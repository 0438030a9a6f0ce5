package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A Reteller stands between a resolver and its Wire, and cuts the tries into series anew.
//
// The tries are exact, but a scheduler tells of them singly or in bulk, as its proofs allow. Those go by the whole
// plan, and by who was played before. What a Reteller passes on goes only by the tries and the restarts, up to the next
// Cut. So it may be thinned, rounded or counted by the series. Its order is arbitrary, and it leaves out the draws.
//
// Tries are joined to runs, one strand at a time, for as long as their gap stays the same. The exception is a life that
// sends just what the resolver's State foretold at its start. Such lives in a row are told together.
type Reteller struct {
	// Rough is as in a stint.
	Rough bool
	// Enough reports whether the wire has no use for any later tries than those that it has.
	Enough func() bool

	r    *Resolver
	wire load.Wire
	// No run reaches until, and none has a try after latest.
	runs          []run
	until, latest int64

	// lives is what is foretold, or zero. Those from the restart at from to that at present have gone so.
	// The present life has too, up to the next fetch of each kind, and its start if it has asked.
	lives         Lives
	from, present population.RestartCursor
	next          [Fetches]int64
	asked         bool
	start         strand
}

// A strand is the tries that have the same place in fetches of one kind.
type strand struct {
	kind Event
	try  uint8
}

type run struct {
	strand
	load.Tries
}

// Intercept takes the place of the Wire that Connect has given a resolver.
func (t *Reteller) Intercept(r *Resolver) {
	*t = Reteller{Rough: t.Rough, Enough: t.Enough, r: r, wire: r.Wire, runs: t.runs[:0], latest: keyset.Always}
	r.Wire = t
}

// Begin must come before the events up to a second, and Cut after them.
func (t *Reteller) Begin(until int64) { t.until = until }

// Cut passes on all that it has been told.
func (t *Reteller) Cut() {
	t.settle()
	for i := range t.runs {
		t.wire.Send(t.runs[i].Tries)
	}
	t.runs = t.runs[:0]
}

// Draw implements load.Wire.
func (t *Reteller) Draw(load.Draw) {}

// Flood implements load.Wire.
func (t *Reteller) Flood(from int64, floods *load.Floods) {
	t.settle()
	t.wire.Flood(from, floods)
}

// Send implements load.Wire.
func (t *Reteller) Send(tries load.Tries) {
	if tries.Weight > 0 && !t.isForetold(t.r.strand, &tries) {
		t.settle()
		t.join(t.r.strand, tries)
	}
}

// isForetold moves the present life on past some tries, if they are its next.
func (t *Reteller) isForetold(s strand, tries *load.Tries) bool {
	l, first := &t.lives, int64(tries.First)
	switch period := l.periods[s.kind]; {
	case !l.asks || s.try > 0 || !alike(tries, &l.try):
		return false
	case !t.asked:
		t.start = s
		t.asked = first == t.present.Next && tries.Last == tries.First
		return t.asked
	case first != t.next[s.kind] || tries.Last > tries.First && int64(tries.Period) != period:
		return false
	default:
		t.next[s.kind] = int64(tries.Last) + period
		return true
	}
}

func alike(a, b *load.Tries) bool {
	return a.Weight == b.Weight && a.Site == b.Site && a.Way == b.Way && a.Doubtful == b.Doubtful
}

// foretell returns how lives go from a restart on, if they leave the State as it is and send only first tries.
func (t *Reteller) foretell(now int64) Lives {
	r := t.r
	if len(r.Upstreams) > 0 || !r.counts() || t.latest >= now {
		return Lives{}
	}
	l := Lives{try: r.firstTry(r.route.Way(0, &r.regimeAt(now).Sites[r.route.Home])), asks: true}
	if r.Timers.Fetch[Refetch].Due != keyset.Never && !r.cache.bogus() {
		l.first[Refetch], l.periods[Refetch] = r.cache.period, r.cache.period
	}
	if r.Timers.Fetch[Probe].Due != keyset.Never {
		l.periods[Probe] = r.cache.probeGap
		r.probeFirstAfter(&l, int64(r.cache.probeInterval))
	}
	return l
}

// retellRestart must come before each that repeats.
func (r *Resolver) retellRestart() {
	if t, ok := r.Wire.(*Reteller); ok {
		t.restart(t.foretell(r.Timers.Restart.Next))
	}
}

// restart ends the present life, and begins the next.
func (t *Reteller) restart(l Lives) {
	r, due := t.r, t.present
	now := r.Timers.Restart.Next
	if t.asked && min(t.next[Refetch], t.next[Probe]) >= now {
		r.restarts.Seek(&due, due.Next+1)
	}
	if due.Next == now { // The life has gone as foretold, or has just been passed.
		t.present, t.asked = r.Timers.Restart, false
	}
	if due.Next != now || l != t.lives {
		t.settle()
		t.lives = l
		t.from, t.present = r.Timers.Restart, r.Timers.Restart
	}
	for kind, period := range l.periods {
		t.next[kind] = keyset.Never
		if period > 0 {
			first, _ := r.firstFetchAfter(now, Event(kind), &l)
			t.next[kind] = now + first
		}
	}
}

// pass is PassLives. It comes to the same as if each were played.
func (t *Reteller) pass(l Lives, horizon int64) bool {
	l.start = Refetch // A stint is the same with either kind.
	cursor := &t.r.Timers.Restart
	last := t.r.restarts.Last(horizon)
	if last.Next <= cursor.Next || l != (Lives{}) && l != t.foretell(cursor.Next) {
		return false
	}
	t.restart(l)
	*cursor, t.present = last, last
	return true
}

// settle tells of the lives that have gone as foretold, and takes the present one for any other.
func (t *Reteller) settle() {
	l, start := &t.lives, t.present.Next
	for l.asks && t.from.Next < start && !t.Enough() {
		s, ok := t.r.takeStint(&t.from, t.Rough, start+1)
		if !ok {
			break
		}
		t.r.tellStint(t.wire, s, l)
	}
	if t.asked {
		t.join(t.start, l.series(t.start.kind, keyset.Span{From: start, To: start + 1}, 1))
		for kind := range Fetches {
			first, _ := t.r.firstFetchAfter(start, kind, l)
			sent := keyset.Span{From: start + first, To: t.next[kind]}
			if l.periods[kind] > 0 && sent.From < sent.To {
				t.join(strand{kind: kind}, l.series(kind, sent, l.periods[kind]))
			}
		}
	}
	l.asks, t.asked = false, false
}

// join adds some tries to their run, as if they came one by one.
func (t *Reteller) join(s strand, tries load.Tries) {
	t.latest, tries.Answered = max(t.latest, int64(tries.Last)), 0
	one := tries
	one.Period = 0
	var own *run
	for i := 0; i < len(t.runs) && own == nil; i++ {
		// Two routes may lead to one site in the same second. Each then has a run.
		if other := &t.runs[i]; other.strand == s && alike(&other.Tries, &tries) && other.Last < tries.First {
			own = other
		}
	}
	for at := tries.First; at <= tries.Last; at += max(tries.Period, 1) {
		one.First, one.Last = at, at
		switch {
		case int64(at) >= t.until: // It is told ahead.
			t.wire.Send(one)
		case own == nil:
			t.runs = append(t.runs, run{s, one})
			own = &t.runs[len(t.runs)-1]
		case own.Period == 0:
			own.Period, own.Last = at-own.Last, at
		case own.Period == at-own.Last:
			if tries.Period == own.Period { // So do all the rest.
				at += int32(min(int64(tries.Last), t.until-1)-int64(at)) / own.Period * own.Period
			}
			own.Last = at
		default:
			t.wire.Send(own.Tries)
			own.Tries = one
		}
	}
}
