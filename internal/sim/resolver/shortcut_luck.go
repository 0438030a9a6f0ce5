package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// This file lets a scheduler pass over fetches, or follow a stand-in, wherever the root treats them alike.

// NextRisk returns the first second, from a given one on, in which the root may leave unanswered the first try of a
// fetch by the resolver's own route.
func (r *Resolver) NextRisk(now int64) int64 {
	if now < r.safe.From || now > r.safe.To {
		r.safe = keyset.Span{From: now, To: r.Shares.NextRisk(&r.route, now)}
		if r.profile.TriesWhenBogus > 1 && !r.route.Pinned {
			r.safe.To = r.nextRiskInDiscord(r.safe)
		}
	}
	return r.safe.To
}

// nextRiskInDiscord returns the first second of a span in which a try may go on from home to a site that leaves it
// unanswered, or the span's end.
func (r *Resolver) nextRiskInDiscord(span keyset.Span) int64 {
	for risk := keyset.Always; span.From < span.To; {
		differ, until := keyset.Within(r.World.Detours(r.isPunctual()), span.From)
		if differ && risk < span.From {
			risk = r.Shares.NextRiskAnywhere(span.From)
		}
		if differ && risk < until {
			return min(risk, span.To)
		}
		span.From = max(risk, until)
	}
	return span.To
}

// ForgetRisks must follow a change of the Shares, or of its route.
func (r *Resolver) ForgetRisks() {
	r.safe, r.straight = keyset.Span{From: keyset.Never}, straight{}
	r.undropped = keyset.Span{}
}

// SafeUntil returns until when any fetch with some errand goes as it did, from a second on.
func (r *Resolver) SafeUntil(e *Errand, now int64) int64 {
	switch {
	case !e.Competes():
		return keyset.Never
	case *e == r.UsualErrand():
		return r.NextRisk(now)
	}
	if !r.undropped.Contains(now) {
		r.undropped = keyset.Span{From: now, To: r.Shares.NextDropAnywhere(now)}
	}
	return r.undropped.To - e.route.Budget() - 1
}

// UsualErrand returns that of a fetch whose Effect has Competed.
func (r *Resolver) UsualErrand() Errand {
	return Errand{route: r.route, asksOn: r.asksInTurn(), backsOff: r.cache.trouble.IsSilence()}
}

// competeForClass is compete in a stand-in, whose Cue has its luck.
func (r *Resolver) competeForClass(kind Event, e Errand, now int64) (due int64) {
	s := r.standIn
	s.Competed, s.Rival = true, kind
	if e.first > 0 || len(r.Upstreams) > 0 {
		r.particular()
	}
	if !s.defeated {
		return now
	}
	r.outcomes[kind].drawn = true
	return now + r.route.Budget()
}

// Compete tries the resolver's luck with the fetch that a cue leads to. It returns the cue whose Effect then applies,
// and whether any does: a site that is out treats all fetches alike, which is for a proof to find.
func (r *Resolver) Compete(cue Cue, kind Event, now int64) (_ Cue, ok bool) {
	if r.Wire == nil && r.safe.Contains(now) {
		return cue, true
	}
	way, _ := r.straightWay(now)
	if way == 0 { // Where its try ends up is then up to the rules.
		return cue, r.Wire == nil && r.NextRisk(now) > now
	}
	if !r.Shares.Answers(int(r.route.Home), way, now, r.lots(kind).Of(now)) {
		cue += Defeated
	}
	return cue, true
}

// straight is what straightWay last found, with the regime and the times of discord from then on.
type straight struct {
	keyset.Span
	way load.Way
	// homely is set if its home takes such a try, even if that may then go on to another site.
	homely  bool
	regime  *load.Regime
	discord []keyset.Span
}

// straightWay returns the way of a first try by the resolver's own route, if that simply goes to its home and has its
// lot drawn there. Otherwise it is zero. It also returns until when that stays so.
func (r *Resolver) straightWay(now int64) (load.Way, int64) {
	s := &r.straight
	if s.Contains(now) {
		return s.way, s.To
	}
	if now < s.From || s.regime == nil {
		s.discord = r.World.Detours(r.isPunctual())
	}
	for len(s.discord) > 0 && s.discord[0].To <= now {
		s.discord = s.discord[1:]
	}
	s.regime = r.regimeAt(now)
	differ, until := keyset.Within(s.discord[:min(len(s.discord), 1)], now)
	g := s.regime
	home := &g.Sites[r.route.Home]
	s.Span, s.way = keyset.Span{From: now, To: min(until, g.To)}, r.route.Way(0, home)
	s.homely = s.way&(home.Out|home.Refuses) == 0
	if differ || !s.homely {
		s.way = 0
	}
	return s.way, s.To
}

func (r *Resolver) regimeAt(now int64) *load.Regime {
	if g := r.straight.regime; g != nil && g.Contains(now) {
		return g
	}
	return r.Shares.RegimeAt(now)
}

// straightWayOf is straightWay for a fetch with any errand.
func (r *Resolver) straightWayOf(e *Errand, now int64) (load.Way, int64) {
	if e.first|e.lag != 0 || e.route != r.route {
		return 0, now
	}
	return r.straightWay(now)
}

// course takes a fetch up to its first draw. It returns that, and until when later fetches would go the same way.
func (r *Resolver) course(kind Event, e *Errand, began int64, tell telling) (f outcome, until int64) {
	c := &r.Consulted
	c.Until, c.SetsUntil = keyset.Never, keyset.Never
	c.Sites = 0
	f = outcome{began: began, Errand: *e}
	r.pursue(&f, kind, tell)
	until = min(c.Until, c.SetsUntil)
	for sites := c.Sites; sites != 0; sites &= sites - 1 {
		served := &r.World.Served[bits.TrailingZeros64(sites)]
		until = min(until, served.Stretches[served.At(began)].To)
	}
	return f, max(until, began+1)
}

// A Series is fetches of one kind with the same errand, from First on and a Period apart.
// If they compete, each is answered so many seconds after it begins.
type Series struct {
	Kind                Event
	Errand              *Errand
	First, Period, Took int64
}

// from returns the first fetch that is not before a second.
func (s *Series) from(second int64) int64 {
	if second <= s.First {
		return s.First
	}
	return s.First + (second-s.First+s.Period-1)/s.Period*s.Period
}

// FirstAtRisk returns the first of a series that is not answered so, or a horizon if that is sooner.
func (r *Resolver) FirstAtRisk(s Series, horizon int64) int64 {
	for s.First < horizon {
		s.First = s.from(min(r.SafeUntil(s.Errand, s.First), horizon))
		if s.First >= horizon {
			break
		}
		if way, until := r.straightWayOf(s.Errand, s.First); way != 0 && s.Took == 0 {
			until = min(until, horizon)
			s.First = r.Shares.FirstDropped(int(r.route.Home), way, r.lots(s.Kind), s.First, s.Period, until)
			if s.First < until {
				return s.First
			}
			continue
		}
		f, until := r.course(s.Kind, s.Errand, s.First, telling{})
		until = min(until, horizon)
		if f.timeOf(f.try) != s.First+s.Took {
			return s.First
		}
		if f.pending {
			lost := r.Shares.FirstDropped(int(f.site), f.way, r.lots(s.Kind), s.First+s.Took, s.Period, until+s.Took)
			if lost < until+s.Took {
				return lost - s.Took
			}
		}
		s.First = s.from(until)
	}
	return horizon
}

// Repeat tells the Wire of those of a series that begin before a second. None of them is at risk.
func (r *Resolver) Repeat(s Series, before int64) {
	for r.Wire != nil && s.Errand.route.Tries > 0 && s.First < before {
		if way, until := r.straightWayOf(s.Errand, s.First); way != 0 && r.sendsPlainly(s.Kind, s.First) {
			first := s.First
			for same := way; same == way && s.First < before; same, until = r.straightWay(min(s.First, before)) {
				s.First = s.from(min(until, before))
			}
			r.sendAnswered(s.Kind, way, keyset.Span{From: first, To: s.First - s.Period + 1}, s.Period)
			continue
		}
		_, until := r.course(s.Kind, s.Errand, s.First, telling{})
		if s.First == r.countedAt[s.Kind] {
			until = s.First + 1
		}
		next := s.from(min(until, before))
		r.course(s.Kind, s.Errand, s.First, telling{r.Wire, s.Period, (next-s.First)/s.Period - 1})
		s.First = next
	}
}
