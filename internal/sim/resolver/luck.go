package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// riskAt returns the risk that holds a second, or nil. No earlier second may be asked about afterwards.
func (r *Resolver) riskAt(now int64) *overload.Risk {
	r.risks = r.risks.From(now)
	if len(r.risks) == 0 || r.risks[0].From > now {
		return nil
	}
	return &r.risks[0]
}

// inLastingOverload reports whether a fetch that has used up its tries both began and ended in one.
// At a site that is full anyway, a burst is over by the end of its own fetches, and the lasting overload is back.
func (r *Resolver) inLastingOverload(ended int64) bool {
	lasting := func(risks overload.Risks, at int64) bool {
		return len(risks) > 0 && risks[0].From <= at && risks[0].Missed != 0
	}
	began := ended - r.route.Budget()
	r.risks = r.risks.From(ended)
	// Each risk lasts a second at least, so the one in which it began is not far back.
	earlier := r.allRisks[max(len(r.allRisks)-len(r.risks)-int(r.route.Budget()), 0):]
	return lasting(r.risks, ended) && lasting(earlier.From(began), began)
}

// luck is how the root treats a fetch.
type luck uint8

// A spared fetch is answered at once, and a beaten one loses every try. In a burst or an outage, each must be played.
const (
	spared luck = iota
	beaten
	inBurst
)

func (r *Resolver) lotsKey(kind Event) draw.Key {
	return r.key.For(purposeLottery + draw.Purpose(kind))
}

// Lots returns its draws for the next fetch of a kind, if its own path holds that up for so many seconds.
func (r *Resolver) Lots(kind Event, heldUp int64) overload.Lots {
	return overload.Lots{Key: r.lotsKey(kind), Pace: r.cache.gap(kind) + heldUp}
}

// noteGaps must come before each event. Then no Lots depend on what the event itself has changed.
func (r *Resolver) noteGaps() {
	r.gaps[Refetch], r.gaps[Probe] = r.cache.gap(Refetch), r.cache.gap(Probe)
}

// luck returns that of a fetch which begins now, given the first try that its path carries.
func (r *Resolver) luck(kind Event, first, now int64) luck {
	risk := r.riskAt(now)
	switch {
	case risk == nil:
		return spared
	case risk.Missed == 0:
		return inBurst
	case risk.Spares(overload.Lots{Key: r.lotsKey(kind), Pace: r.gaps[kind] + first*r.profile.TryGap}, now):
		return spared
	}
	return beaten
}

// Compete tries the resolver's luck with the fetch that a cue leads to. It returns the cue whose Effect then applies,
// and whether any does: a site that is out treats all fetches alike, which is for a proof to find.
func (r *Resolver) Compete(cue Cue, kind Event, now int64) (_ Cue, ok bool) {
	r.burst.pending = false
	r.noteGaps()
	switch r.luck(kind, 0, now) {
	case spared:
		return cue, true
	case beaten:
		return cue + Defeated, true
	}
	if differ, _ := keyset.Within(r.World.discord, now); differ { // The size of its reply is then up to the rules.
		return cue, false
	}
	hasWaited := cue < Restarted && cue&stages == waited
	b, set := &r.burst, &r.World.Sets[r.World.Served[r.route.Home].SetAt(now)]
	b.outcome = r.firstOutcome(0, verdict.NoCause, now)
	b.unanswered = r.tryEach(&b.outcome, kind, hasWaited, 0, set)
	b.pending = b.outcome.drawn
	switch {
	case b.unanswered == 0:
	case hasWaited:
		cue += Defeated - waited
	default:
		cue += Defeated
	}
	return cue, b.pending
}

// InBurst reports whether the last fetch that competed did so in a burst, where no proof holds.
func (r *Resolver) InBurst() bool { return r.burst.pending }

// burst is how the tries went that Compete has played. If pending is set, Follow puts that in place of a stand-in's.
type burst struct {
	pending    bool
	unanswered int64
	outcome    outcome
}
