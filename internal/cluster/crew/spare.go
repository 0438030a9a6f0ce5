package crew

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/cluster/link"
)

// Most of the time between the middle answer and the last is lost on machines that stall for a moment, which is too
// short for a move. So idle workers play copies of the troupes, from their first cue on, and the first answer counts.
// A copy that has not given the same bytes as those that were taken refuses the next cue (link.Seat.Trail). Troupes of
// several threads never do give the same, and get no spares.

// Offer adds workers who may play spares.
func (c *Crew) Offer(spares []link.Hand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spares = append(c.spares, spares...)
}

// findSpares gives them to new seats. The slowest workers come first, and each prefers one of its own coordinator.
// One with much less memory would cramp both.
func (c *Company) findSpares(seats []*seat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spares = slices.DeleteFunc(c.spares, func(spare link.Hand) bool {
		return slices.ContainsFunc(c.hands, func(h *hand) bool { return h.Instance == spare.Instance })
	})
	held := c.held()
	seats = slices.DeleteFunc(slices.Clone(seats), func(s *seat) bool {
		return s.hand == c.own || s.hand.Threads > 1 || s.Casting.Cramped || held[s.hand] > s.Shards.Len()
	})
	slices.SortStableFunc(seats, func(a, b *seat) int { return cmp.Compare(a.hand.Speed, b.hand.Speed) })
	seats = seats[:min(len(seats), len(c.spares))]
	for _, near := range [...]bool{true, false} {
		for _, s := range seats {
			i := slices.IndexFunc(c.spares, func(h link.Hand) bool {
				return (!near || h.Coordinator == s.hand.Coordinator) && h.Memory >= s.hand.Memory/4*3
			})
			if i >= 0 && s.Spare == "" {
				s.spare, s.Spare = c.spares[i], c.spares[i].Instance
				s.Budget = min(s.hand.Memory, s.spare.Memory)
				c.spares = slices.Delete(c.spares, i, i+1)
				c.stagehand.Seat(s.Spare, s.ID)
			}
		}
	}
}

func (c *Company) dismissSpare(s *seat) {
	c.stagehand.Dismiss(s.Spare, s.ID)
	s.Spare = ""
}

// promote has a seat's spare, if it has one, take the place of its worker.
func (c *Company) promote(x *exchange, s *seat) {
	if s.Spare == "" {
		return
	}
	c.mu.Lock()
	c.add(s.spare)
	h := c.hands[slices.IndexFunc(c.hands, func(h *hand) bool { return h.Instance == s.Spare })]
	away := h.away
	c.mu.Unlock()
	if !away {
		c.log.Info("a spare has taken a troupe over", "worker", s.hand.Name, "spare", h.Name)
		c.stagehand.Dismiss(s.Worker, s.ID)
		x.pass(s, h)
		s.hand = h
		s.Worker, s.Spare = s.Spare, ""
	}
}
