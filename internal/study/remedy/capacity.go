package remedy

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A lane is one transport of one site.
type lane struct {
	site int
	tcp  bool
}

func lanesOf(p *plan.Plan) (lanes []lane) {
	for site := range p.Sites {
		lanes = append(lanes, lane{site, false}, lane{site, true})
	}
	return lanes
}

// pick returns the lane's own of two things.
func pick[T any](l lane, udp, tcp T) T {
	if l.tcp {
		return tcp
	}
	return udp
}

// capacityFrom is the second from which an option may add capacity. It takes effect at once, so it waits for the
// end of the latest day that the run knows of, even if the run knows only that day's first second.
func (s *search) capacityFrom() int64 {
	if s.fixed == 0 && s.now <= 0 {
		return 0
	}
	return s.plan.Time(s.now).Truncate(day).Add(day).Unix() - s.plan.Start.Unix()
}

// capacities returns a lane's capacity at capacityFrom, and then its later ones. Each is nil if there is no limit.
func (s *search) capacities(p *plan.Plan, l lane) []*int64 {
	site := p.Sites[l.site]
	all := []*int64{pick(l, site.UDPPerSecond, site.TCPPerSecond)}
	for _, c := range site.Changes {
		if capacity := pick(l, c.UDPPerSecond, c.TCPPerSecond); capacity != nil && c.At <= s.capacityFrom() {
			all[0] = capacity
		} else if capacity != nil {
			all = append(all, capacity)
		}
	}
	return all
}

// lowest returns a lane's lowest capacity from then on, which is as high as can be if there is never a limit.
func (s *search) lowest(p *plan.Plan, l lane) int64 {
	lowest := int64(math.MaxInt64)
	for _, capacity := range s.capacities(p, l) {
		if capacity != nil {
			lowest = min(lowest, *capacity)
		}
	}
	return lowest
}

// withCapacity returns a plan in which some lanes have at least a given capacity from capacityFrom on.
func (s *search) withCapacity(p *plan.Plan, floors map[lane]int64) *plan.Plan {
	q := *p
	q.Sites = slices.Clone(p.Sites)
	for l, floor := range floors {
		site := &q.Sites[l.site]
		raise := func(capacity **int64) {
			if *capacity != nil {
				*capacity = new(max(**capacity, floor))
			}
		}
		site.Changes = slices.Clone(site.Changes)
		if now := s.capacities(p, l)[0]; s.capacityFrom() == 0 {
			raise(pick(l, &site.UDPPerSecond, &site.TCPPerSecond))
		} else if now != nil && *now < floor {
			i, exists := slices.BinarySearchFunc(site.Changes, s.capacityFrom(),
				func(c plan.Change, at int64) int { return int(c.At - at) })
			if !exists {
				site.Changes = slices.Insert(site.Changes, i, plan.Change{At: s.capacityFrom()})
			}
			*pick(l, &site.Changes[i].UDPPerSecond, &site.Changes[i].TCPPerSecond) = now
		}
		for i := range site.Changes {
			if c := &site.Changes[i]; s.capacityFrom() == 0 || c.At >= s.capacityFrom() {
				raise(pick(l, &c.UDPPerSecond, &c.TCPPerSecond))
			}
		}
	}
	return &q
}

// headroom is the part of what a lane needs that it is given besides. Another seed may need a little more, and a
// large run that is short by any amount is undecided.
const headroom = 8

// ampleCapacity gives every lane what it needs to drop nothing, if overload is among a trial's
// troubles. It never returns nil.
func (s *search) ampleCapacity(ctx context.Context, t *trial) (*trial, error) {
	unconfirmed := slices.ContainsFunc(t.Phases, func(p report.Phase) bool { return p.Unconfirmed != nil })
	if !t.suffers(verdict.Overload) && !unconfirmed {
		return t, nil
	}
	floors := map[lane]int64{}
	for _, l := range lanesOf(t.plan) {
		for _, phase := range t.Phases {
			needed := pick(l, phase.Sites[l.site].UDP, phase.Sites[l.site].TCP).Needed
			floors[l] = max(floors[l], needed+needed/headroom)
		}
	}
	ample, err := s.examine(ctx, t.withPlan(s.withCapacity(t.plan, floors)))
	return cmp.Or(ample, t), err
}

// lacksCapacity reports whether any query is dropped in a phase, or might be.
func lacksCapacity(p report.Phase) bool {
	drops := func(s report.Site) bool { return s.UDP.Dropped+s.TCP.Dropped > 0 }
	mightBe := p.Unconfirmed != nil && p.Decision != report.NoGo
	return mightBe || slices.ContainsFunc(p.Sites, drops) || hasCause(p, []verdict.Cause{verdict.Overload})
}

// leastCapacity finds the least capacity to add. None can help a trouble that comes before any is lacking.
func (s *search) leastCapacity(ctx context.Context, from *trial) (*trial, error) {
	if from.breaksRules() || !from.isGo() && !slices.ContainsFunc(from.Phases[:from.blocked()+1], lacksCapacity) {
		return nil, nil
	}
	ample, err := s.ampleCapacity(ctx, from)
	if err != nil || !ample.isGo() {
		return nil, err
	}
	return s.trimCapacity(ctx, ample)
}

// trimCapacity takes back what a go does not need of its added capacity: first the same
// part from every lane, and then from each lane in turn, to within a hundredth.
// It takes back nothing where a go with less cannot be played, or only slowly.
func (s *search) trimCapacity(ctx context.Context, ample *trial) (*trial, error) {
	best, playable := ample, true
	bare := *best.plan
	bare.Sites = s.plan.Sites
	tooLittle, floors := map[lane]int64{}, map[lane]int64{}
	var lanes []lane
	for _, l := range lanesOf(s.plan) {
		was := s.lowest(s.plan, l)
		if is := s.lowest(best.plan, l); is > was {
			lanes = append(lanes, l)
			tooLittle[l] = was - 1
			floors[l] = is
		}
	}
	var err error
	suffices := func(less map[lane]int64) bool {
		var t *trial
		if err == nil && playable {
			t, err = s.try(ctx, best.withPlan(s.withCapacity(&bare, less)))
		}
		if t != nil && slices.ContainsFunc(t.Phases, dearToPlay) {
			playable = false
		}
		if t.isGo() {
			best, floors = t, less
		}
		return t.isGo()
	}
	const jointHalvings = 5
	for low, i := maps.Clone(tooLittle), 0; i < jointHalvings && len(lanes) > 1; i++ {
		middle := map[lane]int64{}
		for _, l := range lanes {
			middle[l] = (low[l] + floors[l] + 1) / 2
		}
		if !suffices(middle) {
			low = middle
		}
	}
	for round := 0; len(lanes) > 0 && err == nil && !s.cutShort; round++ {
		lanes = slices.DeleteFunc(lanes, func(l lane) bool {
			less := maps.Clone(floors)
			less[l] = (tooLittle[l] + floors[l] + 1) / 2
			if round == 0 {
				less[l] = tooLittle[l] + 1
			}
			if !suffices(less) {
				tooLittle[l] = less[l]
			}
			return floors[l]-tooLittle[l] <= max(floors[l]/100, 1)
		})
	}
	if !playable {
		return ample, err
	}
	return best, err
}

// dearToPlay reports whether a phase is a go by its records, and playing it takes more than some seconds.
func dearToPlay(p report.Phase) bool {
	const mostEvents = 20_000_000
	if p.Played != nil {
		return p.Played.Events*int64(p.Played.Lotteries) > mostEvents
	}
	return p.Unconfirmed != nil && p.Decision == report.Undecided && room(p) >= 0 && len(p.CheckErrors) == 0
}
