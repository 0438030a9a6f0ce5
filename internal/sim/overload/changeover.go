package overload

// A resolver that is given a new TTL changes its class with a regular fetch. The census has that fetch twice: in the
// level of the old class, and as the first of a series of the new one. Where those series make a surge, a site would
// seem to have up to twice its load. So such a surge takes the place of the pools that are losing members.

// noteChange is told by how much the class's members change in a second.
func (c *class) noteChange(members Rate, now int64) {
	switch {
	case members < 0:
		c.shrinksUntil = now + int64(c.Period)
	case members > 0:
		c.shrinksUntil = 0
	}
}

// findChangeovers sets each route's changingOver, once the cohorts of a tick have been admitted.
func (s *solver) findChangeovers() {
	for _, r := range s.routes {
		if r.changingOver > 0 {
			r.changingOver, r.resting.known = 0, false
		}
	}
	for _, g := range s.arriving {
		c := g.class
		if g.surged && g.errand.stage == regular && !c.probesOnly && c.Period != once && s.now >= c.shrinksUntil {
			c.route.changingOver += g.amount / float64(g.To-s.now)
		}
	}
	for _, r := range s.routes {
		if r.changingOver == 0 {
			continue
		}
		var pools float64
		for _, c := range r.classes {
			if s.now < c.shrinksUntil {
				pools += max(c.regular-c.away/float64(c.Period), 0)
			}
		}
		r.changingOver, r.resting.known = r.changingOver/max(pools, r.changingOver), false
	}
}
