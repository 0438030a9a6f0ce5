package remedy

import (
	"cmp"
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/study/sweep"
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
	if s.fixed == 0 && !s.run.Actual && s.now <= 0 {
		return 0
	}
	return s.plan.Time(max(s.now, 0)).Truncate(day).Add(day).Unix() - s.plan.Start.Unix()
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

// settings returns a site as it is at capacityFrom, or on its arrival, and in each later layout.
func (s *search) settings(p *plan.Plan, site int) (all []plan.Site) {
	for _, layout := range p.Layouts() {
		if layout.From <= s.capacityFrom() {
			all = nil
		}
		all = append(all, layout.Sites[min(site, len(layout.Sites)):min(site+1, len(layout.Sites))]...)
	}
	return all
}

// lowest returns a lane's lowest capacity from then on, which is as high as can be if there is never a limit.
func (s *search) lowest(p *plan.Plan, l lane) int64 {
	lowest := int64(math.MaxInt64)
	for _, site := range s.settings(p, l.site) {
		if l.tcp && site.TCPConnections != nil {
			lowest = min(lowest, *site.TCPConnections/site.TCPIdle)
		}
	}
	for _, capacity := range s.capacities(p, l) {
		if capacity != nil {
			lowest = min(lowest, *capacity)
		}
	}
	return lowest
}

// withCapacity returns a plan in which some lanes have another lowest capacity from capacityFrom on.
// One that gains has at least that throughout, and one that loses has just that.
func (s *search) withCapacity(p *plan.Plan, floors map[lane]int64) *plan.Plan {
	q := *p
	q.Sites = slices.Clone(p.Sites)
	for l, floor := range floors {
		site, loses := &q.Sites[l.site], floor < s.lowest(p, l)
		changes := func(capacity *int64) bool { return loses || capacity != nil && *capacity < floor }
		set := func(capacity **int64) {
			if changes(*capacity) {
				*capacity = &floor
			}
		}
		isNew := s.capacityFrom() == 0 || site.Arrives() >= s.capacityFrom()
		if l.tcp && site.TCPConnections != nil && isNew {
			site.TCPConnections = new(max(*site.TCPConnections, floor*site.TCPIdle))
		}
		site.Changes = slices.Clone(site.Changes)
		if now := s.capacities(p, l)[0]; isNew {
			set(pick(l, &site.UDPPerSecond, &site.TCPPerSecond))
		} else if changes(now) {
			i, exists := slices.BinarySearchFunc(site.Changes, s.capacityFrom(),
				func(c plan.Change, at int64) int { return int(c.At - at) })
			if !exists {
				site.Changes = slices.Insert(site.Changes, i, plan.Change{At: s.capacityFrom()})
			}
			*pick(l, &site.Changes[i].UDPPerSecond, &site.Changes[i].TCPPerSecond) = now
		}
		for i := range site.Changes {
			if c := &site.Changes[i]; s.capacityFrom() == 0 || c.At >= s.capacityFrom() {
				set(pick(l, &c.UDPPerSecond, &c.TCPPerSecond))
			}
		}
	}
	return &q
}

// loadOf returns a lane's load in each phase of a report.
func loadOf(r report.Report, l lane) (loads []report.Load) {
	for _, phase := range r.Phases {
		var site report.Site // One that has yet to arrive has none.
		if l.site < len(phase.Sites) {
			site = phase.Sites[l.site]
		}
		loads = append(loads, pick(l, site.UDP, site.TCP))
	}
	return loads
}

// needed is the capacity at which a lane drops nothing.
func needed(r report.Report, l lane) (most int64) {
	for _, load := range loadOf(r, l) {
		most = max(most, load.Needed)
	}
	return most
}

// withHeadroom adds a little, which another seed may need.
func withHeadroom(capacity int64) int64 { return capacity + capacity/8 }

// ampleCapacity gives every lane what it needs to drop nothing, if any may be short. It never returns nil.
func (s *search) ampleCapacity(ctx context.Context, t *trial) (*trial, error) {
	if t.isGo() || !s.strained && !sweep.Strained(t.Report) {
		return t, nil
	}
	ample, err := s.examine(ctx, t.withPlan(s.withAmple(t.plan, t.Report)))
	return cmp.Or(ample, t), err
}

// withAmple returns a plan that has what each of some reports needs.
func (s *search) withAmple(p *plan.Plan, reports ...report.Report) *plan.Plan {
	floors := map[lane]int64{}
	for _, l := range lanesOf(p) {
		for _, r := range reports {
			if ample := withHeadroom(needed(r, l)); ample > max(s.lowest(p, l), floors[l]) {
				floors[l] = ample
			}
		}
	}
	return s.withCapacity(p, floors)
}

// lacksCapacity reports whether any query is dropped in a phase, or might be.
func lacksCapacity(p report.Phase) bool {
	drops := func(s report.Site) bool { return s.UDP.Dropped+s.TCP.Dropped > 0 }
	mightBe := !p.PlayedUntil.IsZero() || p.Denials != nil || p.Played != nil && p.Decision == report.Undecided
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

// trimCapacity takes back what a go does not need of its added capacity.
func (s *search) trimCapacity(ctx context.Context, ample *trial) (*trial, error) {
	z := s.newShrinking(ample)
	z.setNotch(widestNotch)
	z.forOtherSeeds = true
	err := z.takeBack(ctx)
	return z.best, err
}
