package troupe

import (
	"runtime"
	"sync/atomic"
	"unsafe"
	"weak"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/keyset"
)

// Until the root first drops a query, a resolver fares alike in every lottery. So the troupe that brings it there from
// the origin leaves its runner in a stock, and later troupes of the process begin with that. A stock is only a cache.

// A stock holds runners that have had their events before a second, less their longest fetch.
type stock struct {
	at      int64
	shelves []atomic.Pointer[shelf]
}

// A shelf holds one behaviour of some neighbours. Each has a bit that is set before it is written, and one after.
type shelf struct {
	taken, filled atomic.Uint32
	next          atomic.Pointer[shelf]
	runners       [neighbours]fastforward.Runner
}

// A stockKey has the root, since a runner knows its place in the automaton of that by a number.
type stockKey struct {
	root   weak.Pointer[fastforward.Root]
	roster weak.Pointer[population.Roster]
	at     int64
}

var stocks = memo.NewShared[stockKey](16, func(s *stock) int {
	return len(s.shelves) * int(unsafe.Sizeof(shelf{}))
})

// findStock returns nil after a troupe's first cue, in which all its actors are brought.
func (t *Troupe) findStock() *stock {
	// Lotteries seldom begin in the very same second, and a runner soon goes through a few days.
	const grain = 1 << 18
	if !t.Recurs || t.round > 1 || t.entriesEach() < MostRation/2 {
		return nil
	}
	at := min(t.cue.Frontier, t.shares.NextDropAnywhere(keyset.Always)) & -grain
	if at <= t.Root.Origin {
		return nil
	}
	key := stockKey{weak.Make(t.Root), weak.Make(t.Roster), at}
	found, _ := stocks.Get(key, func() (*stock, error) {
		runtime.AddCleanup(t.Roster, stocks.Forget, key)
		return &stock{at, make([]atomic.Pointer[shelf], t.Roster.Len()/neighbours+1)}, nil
	})
	return found
}

// shelfOf returns a role's, and its bit there.
func (s *stock) shelfOf(r *role) (own *shelf, bit uint32) {
	link := &s.shelves[r.index/neighbours]
	for range r.behaviour + 1 {
		if link.Load() == nil {
			link.CompareAndSwap(nil, new(shelf))
		}
		own = link.Load()
		link = &own.next
	}
	return own, 1 << (r.index % neighbours)
}

// recall gives an actor that has not been played a base from the stock, and reports whether there is one.
func (p *part) recall(place int32) bool {
	a := &p.actors[place]
	if p.stock == nil || a.plays > 0 || a.silent || p.stock.shelves[a.index/neighbours].Load() == nil {
		return false
	}
	own, bit := p.stock.shelfOf(&a.role)
	if own.filled.Load()&bit == 0 {
		return false
	}
	p.runnersOf(place).base, a.plays = own.runners[a.index%neighbours], 1
	return true
}

// start takes an actor from the origin to no later than a second, and stocks its runner on the way.
func (p *part) start(a *actor, b *population.Behaviour, longestFetch int64) error {
	player, origin := &p.player, p.Root.Origin
	if p.stock == nil || a.plays > 0 || len(b.Upstreams) > 0 {
		return player.Start(a.key, b, max(p.cue.Frontier-longestFetch, origin))
	}
	at := max(p.stock.at-longestFetch, origin)
	if err := player.Start(a.key, b, at); err != nil {
		return err
	}
	if err := player.Run(at); err != nil {
		return err
	}
	var packed fastforward.Runner
	player.Pack(&packed)
	// The lottery with the most load has no runner for one in doubt.
	if packed.Stands() && !player.Resolver().InDoubt() {
		if own, bit := p.stock.shelfOf(&a.role); own.taken.Or(bit)&bit == 0 {
			own.runners[a.index%neighbours] = packed
			own.filled.Or(bit)
		}
	}
	return nil
}
