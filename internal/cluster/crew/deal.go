package crew

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// mostTakers is how many workers share the positions of one that is lost. More would catch up sooner, but each troupe
// plays the shared caches again.
const mostTakers = 4

// heldWeight is for the positions that they have already. Everybody waits for the new troupes, so it matters more that
// those are small than that all is even.
const heldWeight = 0.1

// held counts each worker's positions.
func (c *Company) held() map[*hand]int {
	held := map[*hand]int{}
	for _, s := range c.seats {
		held[s.hand] += s.Shards.Len()
	}
	return held
}

// fill seats troupes for all that is vacant.
func (c *Company) fill() error {
	if len(c.vacant) == 0 {
		return nil
	}
	hands, err := c.usable()
	if err != nil {
		return err
	}
	vacant, held := dispatch.JoinRanges(c.vacant), c.held()
	positions := 0
	for _, r := range vacant {
		positions += r.Len()
	}
	if positions == c.model.Shards.Len() {
		c.dealt = time.Now()
		// In this order a worker mostly gets the same resolvers again, and may have some of their work in its caches.
		slices.SortFunc(hands, func(a, b *hand) int { return cmp.Compare(a.Instance, b.Instance) })
	} else {
		hands, c.forgone = c.takers(hands, held, positions), 0
	}
	seated := len(c.seats)
	for i, count := range c.deal(hands, held, positions) {
		for count > 0 {
			s := &seat{Seat: c.model, hand: hands[i]}
			s.ID, s.Worker = rand.Uint64(), s.hand.Instance
			s.Shards = vacant[0]
			s.Shards.To = min(s.Shards.To, s.Shards.From+count)
			s.Casting.Cramped = s.Casting.Cramped || s.hand.failures > 0
			c.seats = append(c.seats, s)
			c.stagehand.Seat(s.Worker, s.ID)
			count, vacant[0].From = count-s.Shards.Len(), s.Shards.To
			if vacant[0].Len() == 0 {
				vacant = vacant[1:]
			}
		}
	}
	c.vacant = nil
	c.findSpares(c.seats[seated:])
	return nil
}

// takers returns those who get the positions of lost troupes: two reserves for each worker, or else the least busy.
func (c *Company) takers(hands []*hand, held map[*hand]int, positions int) []*hand {
	lost := float64(positions*len(hands)) / float64(c.model.Shards.Len())
	wanted := int(2*lost + 0.5)
	called := c.callUp(wanted)
	if len(called) > 0 && len(called) == wanted {
		return called
	}
	hands = append(called, hands...)
	slices.SortStableFunc(hands, func(a, b *hand) int {
		return cmp.Compare(float64(held[a])/a.power(), float64(held[b])/b.power())
	})
	return hands[:min(int(mostTakers*lost)+1, len(hands))]
}

// deal returns how many of some positions each worker should take, so that the last of them has finished soonest.
func (c *Company) deal(hands []*hand, held map[*hand]int, positions int) []int {
	counts, finish := make([]int, len(hands)), make([]float64, len(hands))
	most := c.capacities(hands, held, positions)
	for i, h := range hands {
		finish[i] = (heldWeight*float64(held[h]) + 1) / h.power()
	}
	for positions > 0 {
		i := slices.Index(finish, slices.Min(finish))
		if held[hands[i]]+counts[i] >= most[i] {
			finish[i] = math.Inf(1)
			continue
		}
		counts[i], positions = counts[i]+1, positions-1
		finish[i] += 1 / hands[i].power()
	}
	return counts
}

// capacities returns how many positions each may hold once some more are dealt: as many as it has room for, or else
// its part of all by its memory. So they always have enough between them.
func (c *Company) capacities(hands []*hand, held map[*hand]int, positions int) []int {
	most, each := make([]int, len(hands)), c.footprint.Resolvers/int64(c.model.Shards.Len())+1
	var memory float64
	for _, h := range hands {
		memory, positions = memory+float64(h.Memory+1), positions+held[h]
	}
	for i, h := range hands {
		part := math.Ceil(float64(positions) * float64(h.Memory+1) / memory)
		most[i] = max(int(part), int((c.model.Casting.RoomIn(h.Memory, 0)-c.footprint.Troupe)/each))
	}
	return most
}

// loads returns the positions for each unit of power on the busiest worker: as it is, and if all were dealt anew.
func (c *Company) loads() (worst, best float64) {
	c.mu.Lock()
	changes := c.changes + 1
	c.mu.Unlock()
	if c.bestAt != changes {
		c.best, c.bestAt = 0, changes
		if hands, err := c.usable(); err == nil {
			for i, count := range c.deal(hands, nil, c.model.Shards.Len()) {
				c.best = max(c.best, float64(count)/hands[i].power())
			}
		}
	}
	for h, positions := range c.held() {
		worst = max(worst, float64(positions)/h.power())
	}
	return worst, c.best
}

// hasDoubled reports whether even the least busy worker would have half as much, if all were dealt anew.
func (c *Company) hasDoubled() bool {
	_, best := c.loads()
	for h, positions := range c.held() {
		if float64(positions)/h.power() < 2*best {
			return false
		}
	}
	return true
}

// even has all dealt anew, if that has become worth its cost or nothing has been played yet. The others would only wait
// for an idle worker to catch up with its part, and this way their troupes are joined again.
func (c *Company) even(unplayed bool) (evened bool) {
	worst, best := c.loads()
	if best == 0 || worst < uneven*best || !unplayed && c.forgone < c.cost(best, best) {
		return false
	}
	c.log.Info("casting troupes again, on more workers", "troupes", len(c.seats))
	c.vacate(func(*seat) bool { return true })
	c.forgone = 0
	return true
}
