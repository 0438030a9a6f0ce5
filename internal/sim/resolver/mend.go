package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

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
		r.reconfigure(&m.Then, now)
		r.addKeys(m.Keys)
		restarts = restarts || m.Restarts
	}
	return restarts
}

// reconfigure changes the resolver's behaviour. What it had not stored by then stays lost.
func (r *Resolver) reconfigure(b *population.Behaviour, now int64) {
	r.Account.settle(r, now)
	was, elapsed := r.behaviour, r.clock.elapsed(now)
	jump, learning := r.clock.jump, r.automatic && r.evidence.awaited
	ahead := r.lastingError(now)
	r.behave(b)
	r.automatic = r.automatic || learning
	r.clock.origin, r.clock.jump = r.clock.run(now)-elapsed, jump
	// Its anchors keep the dates that it gave them. A clock that is set forward is not taken to shorten a hold-down.
	if back := ahead - r.lastingError(now); back > 0 {
		r.clock.origin, r.life.setBack = r.clock.origin+back, true
	}
	r.upkeep.planned = false // The helper may now have work, or none.
	if b.LossPPB != was.LossPPB {
		r.losses = [Fetches]loss{}
	}
	if b.TCP != was.TCP {
		r.forwarding.stranding = stranding{}
	}
	if b.State == population.ReadOnly && b.ReadOnlyFrom > now {
		r.schedules.next = min(r.schedules.next, b.ReadOnlyFrom)
	}

	known := r.store.Trusted | r.store.Pending
	switch {
	case (b.Validation == population.Off) != (was.Validation == population.Off),
		b.State != was.State && was.State == population.Lost:
		r.seed()
	case b.State != was.State && r.life.frozen != nil:
		r.store = *r.life.frozen
	default:
		return
	}
	r.life.frozen = nil
	r.blame.forgotten |= known &^ (r.store.Trusted | r.store.Pending)
}
