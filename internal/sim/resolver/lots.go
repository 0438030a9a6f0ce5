package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
)

// These are the draws of one fetch, by the second in which it began. A play that measures the shares goes by them too,
// so that the resolver fares the same against those alone.

func (r *Resolver) lotsOfFetch(kind Event, began int64) draw.Key {
	return draw.Key(r.lotsKey(kind).At(began))
}

// Began returns when the fetch that is under way did.
func (r *Resolver) Began(kind Event) int64 { return r.outcomes[kind].began }

// LotOf returns that of one try.
func (r *Resolver) LotOf(kind Event, began, try int64) overload.Share {
	return overload.LotOfTry(r.lotsOfFetch(kind, began), try)
}

// Turns returns the draws for where it turns from home. When home is out, that is a habit.
// After a drop it is drawn anew.
func (r *Resolver) Turns(kind Event, began int64, dropped bool) draw.Key {
	if dropped {
		return r.lotsOfFetch(kind, began)
	}
	return r.key.For(purposeSite)
}

// SpareTries returns how many are left once loss has taken its first replies, given that it does not take all.
func (r *Resolver) SpareTries(kind Event, began int64) int64 {
	tries, key := int64(r.route.Tries), r.lotsOfFetch(kind, began).For(purposeLoss)
	return tries - key.Geometric(-1, max(draw.Billion-r.behaviour.LossPPB, 1))%tries
}

// LosesReply reports whether loss takes that of a try which follows a drop.
func (r *Resolver) LosesReply(kind Event, began, try int64) bool {
	return r.lotsOfFetch(kind, began).For(purposeLoss).Chance(try, r.behaviour.LossPPB)
}
