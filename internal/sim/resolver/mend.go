package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// clockSettings is what mends have done to a clock, and not yet undone. Anchors keep the dates that they were given.
// But a clock that is set forward is not taken to shorten a hold-down, so elapsed time leaves that leap out.
// A set that only such a key would verify is in doubt.
type clockSettings struct {
	back int64
	last *leap
}

// A leap is replaced, never changed.
type leap struct {
	earlier *leap
	// at is the elapsed time then.
	at, by int64
	// known holds the keys that it had, and ended those whose hold-down was over by the new date.
	known, ended keyset.Keys
}

// prospects says what a resolver has to remember for the sake of its mends. Without any, it is zero.
type prospects struct {
	// tracksKeys and repaired are set if that holds for any of its behaviours, and clockChanges if theirs differ.
	tracksKeys, repaired, clockChanges bool
}

func prospectsOf(b *population.Behaviour) (p prospects) {
	for i := range b.Mends {
		then := &b.Mends[i].Then
		p.tracksKeys = p.tracksKeys || b.TracksKeys() || then.TracksKeys()
		p.repaired = p.repaired || b.RepairAfter > 0 || then.RepairAfter > 0
		p.clockChanges = p.clockChanges || then.ClockOffset != b.ClockOffset ||
			then.ClockDriftPPB != b.ClockDriftPPB || then.ClockSetAfter != b.ClockSetAfter
	}
	return p
}

// RestartsForMend reports whether it does so in a second, and is not observed then.
func (r *Resolver) RestartsForMend(now int64) bool {
	return now == r.nextMend() && r.mends[r.life.mends].Restarts && r.looks.next > now
}

// mendRestartsBy reports whether any mend that is due by a second restarts the resolver.
func (r *Resolver) mendRestartsBy(now int64) bool {
	for i := int(r.life.mends); i < len(r.mends) && r.mends[i].At <= now; i++ {
		if r.mends[i].Restarts {
			return true
		}
	}
	return false
}

// nextMend returns when the owner next keeps a promise, or keyset.Never.
func (r *Resolver) nextMend() int64 {
	if done := int(r.life.mends); done < len(r.mends) {
		return r.mends[done].At
	}
	return keyset.Never
}

// keepPromises carries out the mends that are due, and restarts the resolver if they call for that.
func (r *Resolver) keepPromises(now int64) {
	if !r.carryOutMends(now) {
		return
	}
	r.life.crashed = false
	if r.life.on {
		r.boot(now)
	}
}

// carryOutMends gives the resolver the behaviour and the keys that are due.
func (r *Resolver) carryOutMends(now int64) (restarts bool) {
	for ; now >= r.nextMend(); r.life.mends++ {
		m := &r.mends[r.life.mends]
		validated := r.Validates()
		if validated && m.Then.Validation == population.Off {
			r.beginPause(now)
		}
		r.reconfigure(&m.Then, now)
		if r.Validates() != validated {
			r.resumeEvidence(now)
		}
		if r.Validates() && !validated {
			r.endPause(now)
		}
		r.addKeys(m.Keys)
		restarts = restarts || m.Restarts
	}
	return restarts
}

// reconfigure changes the resolver's behaviour. What it had not stored by then stays lost.
func (r *Resolver) reconfigure(b *population.Behaviour, now int64) {
	r.Account.settle(r, now)
	was, elapsed := r.behaviour, r.clock.elapsed(now)
	jump := r.clock.jump
	ahead := r.lastingError(now)
	r.behave(b)
	r.clock.origin, r.clock.jump = r.clock.run(now)-elapsed, jump
	if by := r.lastingError(now) - ahead; by > 0 {
		r.setForward(by, now)
	} else if by < 0 {
		r.setBack(-by)
	}
	r.upkeep.planned = false // The helper may now have work, or none.
	if u := &r.upkeep; b.RepairAfter == 0 && was.RepairAfter > 0 {
		u.repairAt, u.masking = keyset.Never, masking{}
		u.wanted = 0
	}
	if b.LossPPB != was.LossPPB {
		r.losses = [Fetches]loss{}
	}
	if b.TCP != was.TCP {
		r.forwarding.stranding = stranding{}
	}
	if b.TurnsReadOnly() && b.ReadOnlyFrom > now {
		r.schedules.next = min(r.schedules.next, b.ReadOnlyFrom)
	}
	if b.State == population.Lost {
		r.pause.stored = nil
	}

	known := r.store.Trusted | r.store.Pending
	switch {
	case was.State == population.Lost && (b.State != was.State || was.TurnsReadOnly() && !b.TurnsReadOnly()):
		r.seed()
		r.settings = clockSettings{}
	case b.State != was.State && r.life.frozen != nil:
		r.store = *r.life.frozen
	default:
		return
	}
	r.life.frozen = nil
	r.blame.forgotten |= known &^ (r.store.Trusted | r.store.Pending)
}

// setForward counts only what makes up for a clock that was set back.
func (r *Resolver) setForward(by, now int64) {
	s := &r.settings
	undone := min(by, s.back)
	s.back, r.clock.origin = s.back-undone, r.clock.origin-undone
	by -= undone
	if by > 0 {
		at := r.clock.elapsed(now)
		s.last = &leap{s.last, at, by, r.store.Trusted | r.store.Pending, r.store.Overdue(at+by) & r.store.Pending}
		r.evidence.unsure.leapt |= s.last.ended
	}
}

// setBack puts all dates so much further off, but for those that are older than the leaps which it undoes.
func (r *Resolver) setBack(by int64) {
	s := &r.settings
	for by > 0 && s.last != nil {
		l := *s.last
		undone := min(by, l.by)
		l.undo(&r.store, undone)
		for _, disk := range [...]**rfc5011.Store{&r.life.frozen, &r.pause.stored} {
			if *disk != nil {
				*disk = new(**disk)
				l.undo(*disk, undone)
			}
		}
		by, l.by = by-undone, l.by-undone
		s.last = l.earlier
		if l.by > 0 {
			s.last = &l
		}
	}
	s.back, r.clock.origin = s.back+by, r.clock.origin+by
	r.life.setBack, r.pause.setBack = true, true
}

// undo delays what was dated since the leap. A hold-down that has ended keeps its date, and does not start again.
func (l *leap) undo(anchors *rfc5011.Store, by int64) {
	anchors.Delay(^(l.known&anchors.Stored() | l.ended), l.at, by)
}
