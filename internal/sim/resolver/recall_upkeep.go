package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// anchorsDated reports whether its anchors go back to a birth, an install, an observation or a slow clock.
// Any others describe the start itself, so nobody mends them before it.
// Nor is anybody known to mend those that are yet to be observed.
func (p *past) anchorsDated(now int64) bool {
	return !p.awaitsAnchors(now) &&
		(p.behaviour.Born > keyset.Always || p.schedules.install > 0 || p.behaviour.Observed || p.blame.setBack != 0)
}

func (p *past) awaitsAnchors(now int64) bool {
	return p.evidence.awaited || p.givenAt != keyset.Never && now < p.givenAt
}

// helperMayRun reports whether anchors are dated, or may be seen restored after an install.
func (p *past) helperMayRun(now int64) bool {
	return p.anchorsDated(now) || p.evidence.awaited && p.schedules.install > 0
}

// awaitsRefresh reports whether a run of its helper would replace its anchors.
func (p *past) awaitsRefresh(now int64) bool {
	return p.behaviour.AnchorRefresh != population.AnchorRefresh{} && p.life.on && !p.life.crashed &&
		p.helperMayRun(now) && p.wouldRefresh(p.homeSet(now), now)
}

// doUpkeep is that of the Resolver with planUpkeep, and reports whether the daemon fetches afresh.
func (p *past) doUpkeep(now int64) (restarted bool) {
	b, u := p.behaviour, &p.upkeep
	if b.AnchorRefresh.Every > 0 && !p.evidence.awaited && p.awaitsRefresh(now) && p.helperRuns().From(now) == now {
		restarted, p.slumber = p.refresh(now), woken
	}
	if b.RepairAfter == 0 || !p.anchorsDated(now) && (!p.evidence.awaited || p.lastLook() == noLook) {
		return restarted
	}
	var wanted keyset.Keys
	var expired *keyset.KeySet
	if p.life.on && !p.life.crashed && p.life.clockSetAt == keyset.Never {
		got := p.first
		if !p.keepsFirstSet(now) {
			got = p.replyAt(now)
		}
		if got.hasSet() && (p.store.Off || got.timely && got.set.Signers != 0 && !p.verifies(&got.set)) {
			wanted = signers(&got.set) & p.supported &^ (p.store.Trusted | p.store.Revoked)
		}
		if got.fault(now) == verdict.SignatureExpired {
			expired = new(got.set)
		}
	}
	p.awaitOwner(wanted, expired, now)
	switch {
	case now < u.repairAt:
	case p.evidence.awaited:
		u.repairAt = p.evidence.next + b.RepairAfter
	default:
		u.repairAt = keyset.Never
		p.addKeys(wanted | signers(p.World.signedAt(now)))
		p.startDaemon(now)
		p.slumber, restarted = woken, true
	}
	return restarted
}

// runHelper has the helper follow RFC 5011 for fixed anchors, in a span.
func (p *past) runHelper(span keyset.Span) {
	from := max(span.From, dawn)
	set, runs := p.homeSet(from), p.helperRuns()
	now := runs.From(from)
	for now < span.To && p.canWrite(now) {
		if p.track(set, now) {
			p.slumber, p.since = woken, now
		}
		if _, verified := p.newKeys(set); !verified || p.upkeep.sighting.keys == 0 {
			return
		}
		now = runs.From(max(p.upkeep.sighting.since+rfc5011.AddHoldDown(set.TTL), now+1))
	}
}
