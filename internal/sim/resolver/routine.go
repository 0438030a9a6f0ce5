package resolver

import (
	"unsafe"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Routines holds the proof, for each kind of fetch, that asking and validating change nothing.
// Then only the second half of a fetch need be played, which fills the cache and sets the timers.
type Routines struct {
	standing State
	of       [Fetches]routine
}

type routine struct {
	until   int64
	got     reply
	service Service
}

// Reset forgets all.
func (rs *Routines) Reset() { rs.of[Refetch].until, rs.of[Probe].until = keyset.Always, keyset.Always }

func sameStanding(a, b *State) bool {
	type bytes = [unsafe.Offsetof(a.cache)]byte
	return *(*bytes)(unsafe.Pointer(a)) == *(*bytes)(unsafe.Pointer(b)) //nolint:gosec // Both are only read.
}

// Follow must be called before the first Step.
func (rs *Routines) Follow(r *Resolver) (same bool) {
	if sameStanding(&r.State, &rs.standing) {
		return true
	}
	rs.standing = r.State
	rs.Reset()
	return false
}

// Step is the resolver's Step.
func (rs *Routines) Step(r *Resolver, now int64) Event {
	t, kind := &r.Timers, Refetch
	if now == t.Fetch[Probe].Due {
		kind = Probe
	}
	idle := now != t.Life && now != t.Restart.Next && t.Fetch[kind].Stage == Idle
	if idle && now < rs.of[kind].until && r.renew(&rs.of[kind], kind, now) {
		return kind
	}
	r.answered.until = keyset.Always
	event := r.Step()
	got, c := &r.answered.got, &r.Consulted
	if rs.Follow(r) && idle && r.answered.until > now && got.choice == (Choice{}) && c.Sites&(c.Sites-1) == 0 &&
		c.Postponed == 0 && r.offer.Choice == (Choice{}) && r.behaviour.RepairAfter == 0 &&
		(len(r.Upstreams) == 0 || len(r.Upstreams) == 1 && r.Upstreams[0] != nil && !r.behaviour.ForwardFirst) {
		rs.of[kind] = r.answered
		rs.of[kind].service = r.offer.Service
	}
	return event
}

func (r *Resolver) renew(known *routine, kind Event, now int64) bool {
	got, w := &known.got, r.World
	var set int32
	if got.upstream == None {
		r.risks = r.risks.From(now)
		if len(r.risks) > 0 && r.risks[0].From <= now && !r.risks[0].Spares(r.Lots(kind), now) {
			return false
		}
		set = w.Served[r.route.Home].SetAt(now)
	} else {
		r.Upstreams[0].Offer(now, &r.offer)
		if r.offer.Service != known.service || r.offer.Set == NoSet {
			return false
		}
		set, got.expires = r.offer.Set, r.offer.Expires
	}
	if set != got.set {
		if w.eraOf[set] != w.eraOf[got.set] || w.Sets[set].Bytes != w.Sets[got.set].Bytes {
			return false
		}
		got.set = set
	}
	left := w.Sets[set].Expiration - r.date(now)
	if left < -r.clock.late || left > w.validity+r.clock.early || r.allLostPPB > 0 && r.pace(kind) != r.losses[kind].pace {
		return false
	}
	r.Account.reach(r, now)
	r.Consulted = nothingConsulted
	r.Consulted.SetsUntil = now + left + r.clock.late + 1
	before := r.Timers.Fetch
	if r.entry.counted && got.upstream == None {
		r.noteAnswer(kind, now, Idle)
	}
	r.apply(kind, now, got, verdict.NoCause)
	if r.entry.counted {
		r.noteEvent(kind, now, &before)
	}
	return true
}
