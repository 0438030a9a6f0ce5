package overload

import (
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// What a site needs is the peak of a solver without limits. Its shares decide nothing, so where the other solver takes
// a mean it takes a bound, and it has the doubtful load too. A go that is not played rests on that figure.
// This file and throng.go hold all in which the two differ.

// rareDeviations is how far chance lifts a load in one second of a hundred million.
const rareDeviations = 5.6

// unseenInSample is how many a sample is expected to hold of a burst, of which it has none as rarely.
const unseenInSample = 20

// smallClump is the queries of those in step who are enough for a surge, but do not stand out as one.
const smallClump = 20

// skew is by how much more than its deviations chance can lift a thin load. A small clump's room has that too.
const skew = rareDeviations * rareDeviations / 6

// sharper allows for bursts that are sharper than their cohorts, and for echoes too faint to be followed.
const sharper = 1.5

// need makes room for a load. It allows for chance, for the census's sample, and for resolvers in step who are too few
// to be a surge, with their probes. Those hide among all the site's fetches, even if few of these take the transport.
func (m *meter) need(load float64, at int64, home *site) {
	weight := max(home.weight, home.strayWeight)
	chance := times(rareDeviations, math.Sqrt(times(max(load, home.steady), weight)))
	hidden := min(skew+home.inStep, smallClump) + times(2*(fewestInSurge-1), weight) + times(unseenInSample, weight-1)
	if needed := times(load, sharper) + chance + hidden; needed > m.needed {
		m.needed, m.neededAt = needed, at
	}
}

// fallInStep notes that resolvers came into step at some rate. Any site may meet them again, with their probes.
func (s *solver) fallInStep(rate float64) {
	for i := 0; i < len(s.sites) && s.sites[i].inStep < smallClump; i++ {
		s.sites[i].inStep += times(2, rate)
	}
}

// takeNeeded gives a lane's figures what it needs by the solver without limits, and for those who are unknown.
// Where nobody else asks, those can harm only each other, and they count as unknown anyway.
func takeNeeded(load, ample *report.Load, unknown Rate) {
	load.Needed, load.NeededAt = ample.Needed, ample.NeededAt
	if ample.Needed > 0 {
		load.Needed += roundedUp(unknown.perSecond())
	}
}

// allowForUnsampled makes room at a lane of which the sample may have missed all who ask it.
func (s *solver) allowForUnsampled() {
	const alwaysFits = 512
	for i := range s.sites {
		for transport, share := range s.row.services[i].shares {
			asked := keyset.Transport(transport) == keyset.UDP || s.row.services[i].bytes > alwaysFits
			if m := &s.gauge.meters[i][transport]; m.needed == 0 && s.sites[i].weight > 1 && share != Out && asked {
				m.need(0, s.now, &s.sites[i])
			}
		}
	}
}

// allowForMembers makes room at every lane that anybody may ask, even if the solver has nobody do so in this phase.
func (s *solver) allowForMembers() {
	s.aside.begin(&s.row)
	for _, r := range s.routes {
		if slices.ContainsFunc(r.classes, func(c *class) bool { return c.members > 0 }) {
			r.offerAside(s.aside, 1)
		}
	}
	s.allowForAsked()
}

// allowForAsked makes room at every lane to which anything has been sent aside.
func (s *solver) allowForAsked() {
	s.aside.spread()
	for i, offered := range s.aside.offered {
		for transport, load := range offered {
			if load > 0 && s.row.services[i].shares[transport] != Out {
				s.gauge.meters[i][transport].need(0, s.now, &s.sites[i])
			}
		}
	}
}

// offerAside sends all the tries of some rate of fetches, and leaves the route as it is.
func (r *route) offerAside(t *traffic, rate float64) {
	alone := newRoute(r.Route, r.loss)
	alone.fragmented, alone.bound = r.fragmented, r.bound
	alone.fetches = rate
	alone.offer(t)
}

// jitterSpan spreads a span by some jitter. Its ends are on a grid, so that cohorts can be joined.
// For the bound they go outwards, since it must have every second in which anybody comes.
func (s *solver) jitterSpan(span keyset.Span, jitter int64) keyset.Span {
	from, to := span.From-jitter/2, span.To+jitter/2
	if s.limited {
		grid := max(jitter/8, 1)
		return keyset.Span{From: (from + grid/2) / grid * grid, To: (to + grid/2) / grid * grid}
	}
	grid := max(jitter/16, 1)
	return keyset.Span{From: (from - 1) / grid * grid, To: (to + grid) / grid * grid}
}

// allowForStrays makes room at every site for the few who may turn to it while their own is out. The census has each
// go to one site by habit, but it could be any.
func (s *solver) allowForStrays() {
	out := func(at service) bool { return slices.Contains(at.shares[:], Out) }
	if !slices.ContainsFunc(s.row.services, out) {
		return
	}
	for transport := range keyset.Transports {
		asked := slices.ContainsFunc(s.gauge.meters, func(m [keyset.Transports]meter) bool {
			return m[transport].needed > 0
		})
		for i := range s.sites {
			open := s.row.sites[i].Share > 0 && s.row.services[i].shares[transport] != Out
			if m := &s.gauge.meters[i][transport]; asked && open {
				m.need(0, s.now, &s.sites[i])
			}
		}
	}
}

// setLimitsAside follows a change of the plan.
func (s *solver) setLimitsAside() {
	for i := range s.capacity {
		s.capacity[i] = [...]float64{float64(keyset.Unlimited), float64(keyset.Unlimited)}
	}
	var strayWeight float64
	for i, at := range s.row.services {
		if slices.Contains(at.shares[:], Out) {
			strayWeight = max(strayWeight, s.sites[i].weight)
			s.fallInStep(smallClump)
		}
	}
	for i := range s.sites {
		s.sites[i].strayWeight = strayWeight
	}
	var until int64
	s.discord, until = keyset.Within(s.calendar.discord, s.now)
	s.unchanged = min(s.unchanged, until)
}

// allowForDiscord makes room for the try that follows a rejected reply. The census does not say who rejects which
// site's set, so each site must have room for everybody's fetches, at the size of the largest reply.
func (s *solver) allowForDiscord(tick keyset.Span) {
	if !s.discord {
		return
	}
	all := site{inStep: s.sites[0].inStep}
	var fetches [keyset.Transports]float64
	for i := range s.sites {
		all.steady, all.weight = all.steady+s.sites[i].steady, max(all.weight, s.sites[i].weight)
		for transport, asleep := range s.reserve(i, tick) {
			most := min(s.traffic.offered[i][transport]+asleep, s.gauge.meters[i][transport].peak)
			fetches[transport] += max(most-s.traffic.floods[i][transport], 0)
		}
	}
	if slices.ContainsFunc(s.classes, s.mayTakeTCP) {
		fetches[keyset.TCP] = max(fetches[keyset.TCP], fetches[keyset.UDP])
	}
	for i := range s.sites {
		for transport, load := range fetches {
			if load > 0 && s.row.sites[i].Share > 0 && s.row.services[i].shares[transport] != Out {
				s.gauge.meters[i][transport].need(load+s.traffic.floods[i][transport], tick.From, &all)
			}
		}
	}
}

// mayTakeTCP reports whether a class has members for whom some site's reply is too large, though not that at home.
func (s *solver) mayTakeTCP(c *class) bool {
	return (c.members > 0 || c.away > 0) && c.Buffer > 0 && !c.Pinned && s.row.tooLarge(c.Buffer, c.Home, true) &&
		!s.row.tooLarge(c.Buffer, c.Home, false)
}

// floodRate returns what a class of floods sends. A level is a mean over its slot, which can hide a flood's height.
func (s *solver) floodRate(c *class) float64 {
	mean := c.level.queries.perSecond()
	if s.limited {
		return mean
	}
	byChance := times(rareDeviations, math.Sqrt(max(c.level.variance.perSecond(), 0)))
	if c.Busyness > 0 && c.level.variance > 0 { // However rare a loud one is, it comes whole.
		byChance += c.busiest()
	}
	return max(mean, c.level.most.perSecond()) + byChance
}

// reaches is how many values reach has.
const reaches = 4

// reach tells apart the classes of a site that take TCP, and those that send to other sites too. A change that is
// small beside all its load may be large for such a lane.
func (s *solver) reach(c *class) int32 {
	if s.limited {
		return 0
	}
	overTCP := c.Buffer > 0 && s.row.tooLarge(c.Buffer, c.Home, false)
	leaves := !c.Pinned && (c.Loss > 0 || c.Tries > 1 && c.kind == floods || s.row.Share(int(c.Home), OverUDP) == Out)
	return bit(overTCP) + 2*bit(leaves)
}

// allowFor makes room for a change of level that may be too small to take up, so that no site which is asked
// needs nothing. It returns how much more the change moves the bound than the mean.
func (s *solver) allowFor(c *class, change *level) float64 {
	way := c.Way(0, int(s.row.services[c.Home].bytes))
	for transport := range keyset.Transports {
		if m := &s.gauge.meters[c.Home][transport]; m.needed == 0 && way&(1<<transport) != 0 {
			m.need(0, s.now, &s.sites[c.Home])
		}
	}
	if c.route != nil && c.members == 0 && change.members > 0 { // Its further tries may go elsewhere.
		s.aside.begin(&s.row)
		c.route.offerAside(s.aside, 1)
		s.allowForAsked()
	}
	if change.most == 0 {
		return 0
	}
	return (change.most - change.queries).perSecond()
}

// fragmentedWays returns those of the tries that follow a first whose reply is lost in fragments. All else takes the
// fetch to be answered at home. So only the bound has its TCP a second time, where the last try goes to another site.
func (s *solver) fragmentedWays(c *Class) (ways []Way) {
	for try := 1; try <= int(c.Fragmented); try++ {
		way := OverUDP
		if try == int(c.Fragmented) {
			way = c.Way(try, math.MaxInt32)
			if s.limited || try%2 == 0 || c.Pinned || len(s.sites) == 1 {
				way &= OverUDP
			}
		}
		if way != 0 {
			ways = append(ways, way)
		}
	}
	return ways
}

// tooLarge reports whether the reply of a home site, or else of any site, is larger than a buffer.
// While sites disagree, a resolver may go by another's set. Only the bound allows for that.
func (row *Row) tooLarge(buffer int32, home uint8, anySite bool) bool {
	larger := func(s service) bool { return s.bytes > uint32(buffer) }
	return larger(row.services[home]) || anySite && slices.ContainsFunc(row.services, larger)
}

func (r *route) losesFragments(row *Row) bool {
	return len(r.fragmented) > 0 && row.tooLarge(r.Buffer, r.Home, r.bound && !r.Pinned)
}

// offerFragmented sends those tries for some rate of first ones. They are only load.
func (r *route) offerFragmented(t *traffic, rate float64) {
	for i, way := range r.fragmented {
		t.sendOver(way, &r.Route, i+1, rate)
	}
}

// offerRepeatsOverUDP is for tries after loss that would go straight over TCP. Only drops are sure to send them there.
func (r *route) offerRepeatsOverUDP(t *traffic, rate float64) {
	for try := int(r.TCPFrom); try > 0 && r.loss > 0 && try < int(r.Tries); try++ {
		t.sendOver(OverUDP, &r.Route, try, times(rate, power(r.loss, int64(try))))
	}
}

// lateTries returns the most that the fetches of earlier ticks may send in this one. A tick has all the tries of its
// own fetches, though they take up to a Budget. So each route's further tries count at its highest rate in that time.
func (s *solver) lateTries(tick keyset.Span) (late load) {
	send := func(r *route, try int, rate float64) {
		if late == nil {
			late = s.aside.offered
			s.aside.begin(&s.row)
		}
		s.aside.send(&r.Route, try, rate)
	}
	for _, r := range s.routes {
		if r.Tries < 2 {
			continue
		}
		to := tick.To + r.Budget()
		turning := times(times(r.fetches, 1-r.chances[0]), r.chances[1]) // Their home is out.
		if more := r.turned.beyond(crest{turning, to}, tick.From); more > 0 {
			send(r, 1, more)
		}
		if r.loss == 0 && len(r.fragmented) == 0 {
			continue
		}
		more := r.begun.beyond(crest{r.fetches, to}, tick.From)
		if more == 0 {
			continue
		}
		for try := 1; try < int(r.Tries); try++ {
			send(r, try, times(more, power(r.loss, int64(try))))
		}
		r.offerRepeatsOverUDP(s.aside, more)
		if r.losesFragments(&s.row) {
			r.offerFragmented(s.aside, more)
		}
	}
	if late != nil {
		s.aside.spread()
	}
	return late
}

// allowForEarlyTries makes room for the first tries of fetches that lose fragments.
// The census may list such a fetch in the second of its answer, so they can have met any load just before.
func (s *solver) allowForEarlyTries(tick keyset.Span) {
	var early [maxSites]float64
	var longest int64
	for _, r := range s.routes {
		if r.losesFragments(&s.row) && r.fetches+r.tries[0] > 0 {
			early[r.Home] += r.fetches + r.tries[0]
			longest = max(longest, r.Budget())
		}
	}
	for site := range s.sites {
		home, others := &s.sites[site], s.traffic.offered[site][keyset.UDP]-early[site]
		if others >= home.crest.load || tick.From >= home.crest.to+longest {
			home.crest = crest{others, tick.To}
		} else if early[site] > 0 && s.row.services[site].shares[keyset.UDP] != Out {
			s.gauge.meters[site][keyset.UDP].need(home.crest.load+early[site], tick.From, home)
		}
	}
}

// repeats describes sleepers who ask again although they are answered. A ring counts only what they send home.
type repeats struct {
	// loss is the part of their queries that is a second try, at most.
	loss       float64
	fragmented bool
}

func (s *solver) repeatsOf(c *class) repeats {
	if s.limited {
		return repeats{}
	}
	loss := c.loss() / (1 + c.loss())
	return repeats{times(loss, float64(bit(!c.Pinned && len(s.sites) > 1))), c.Fragmented > 0}
}

// admits takes others in, unless only one side has repeats of some kind.
func (r *repeats) admits(other repeats) bool {
	if r.fragmented != other.fragmented || (r.loss > 0) != (other.loss > 0) {
		return false
	}
	r.loss = max(r.loss, other.loss)
	return true
}

// allowForRepeats makes room for late tries and for the second tries of the sleepers, as if they came with each site's
// own peak.
func (s *solver) allowForRepeats(tick keyset.Span) {
	var repeated [maxSites][keyset.Transports]float64
	some := copy(repeated[:], s.lateTries(tick)) > 0
	for home := range s.sites {
		for _, r := range s.sites[home].rings {
			if r.repeats != (repeats{}) {
				s.addRepeats(repeated[:], uint8(home), r, r.peak(tick))
				some = true
			}
		}
	}
	for site := 0; some && site < len(s.sites); site++ {
		for transport, more := range repeated[site] {
			if more > 0 && s.row.services[site].shares[transport] != Out {
				m := &s.gauge.meters[site][transport]
				own := s.traffic.offered[site][transport] + s.reserve(site, tick)[transport]
				m.need(min(own, m.peak)+more, tick.From, &s.sites[site])
			}
		}
	}
}

func (s *solver) addRepeats(to load, home uint8, r *ring, peak float64) {
	losesFragments := r.repeats.fragmented && s.row.tooLarge(r.buffer, home, true)
	overTCP, fragmented := losesFragments || s.needsTCP(home, r), times(peak, float64(bit(losesFragments)))
	add := func(site int, rate float64) {
		to[site][keyset.UDP] += rate
		to[site][keyset.TCP] += times(rate, float64(bit(overTCP)))
	}
	to[home][keyset.UDP] += fragmented // It may have no other site.
	route := Route{Home: home}
	total, _ := s.row.elsewhere(&route, 1, OverUDP)
	for site := range s.sites {
		if weight, _ := s.row.weight(&route, site, OverUDP); weight > 0 {
			add(site, times(times(peak, r.repeats.loss)+fragmented, float64(weight)/float64(total)))
		}
	}
}
