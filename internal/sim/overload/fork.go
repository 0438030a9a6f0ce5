package overload

import "slices"

// fork returns a solver in the same state, which shares nothing with this one that either may change.
// It has found nothing yet, and has no windows.
func (s *solver) fork() *solver {
	f := new(*s)
	f.surges = surges{sources: s.surges.sources, singles: s.surges.singles, begun: s.surges.begun}
	f.row.services, f.capacity = slices.Clone(s.row.services), slices.Clone(s.capacity)
	f.certain, f.traffic = slices.Clone(s.certain), s.traffic.clone()
	f.pace.anchor, f.pace.present = slices.Clone(s.pace.anchor), slices.Clone(s.pace.present)
	f.gauge, f.aside = s.gauge.fresh(), newTraffic(len(s.sites))
	f.outlets = each(s.outlets, outlet.clone)
	f.recorder = newRecorder(s.calendar.Timeline, mostInLeg)
	f.recorder.allocator = s.recorder.allocator
	f.recorder.add(s.recorder.since, s.recorder.last, true)

	copies := make(classCopies, len(s.classes))
	for _, c := range s.classes {
		copies[c] = c.clone()
	}
	for _, c := range copies {
		c.probes = copies[c.probes]
	}
	f.classes, f.floods = each(s.classes, copies.class), each(s.floods, copies.class)
	f.stirring, f.routes = each(s.stirring, copies.class), each(s.routes, copies.route)
	f.sites, f.arriving = each(s.sites, copies.site), each(s.arriving, copies.cohort)
	f.open = slices.DeleteFunc(each(s.open, copies.cohort), func(g *cohort) bool { return g.closed })
	f.due.entries = slices.Clone(s.due.entries)
	for i, e := range f.due.entries {
		f.due.entries[i].thing = copies.cohort(e.thing)
	}
	return f
}

// each returns a list of what a function makes of each thing in another.
func each[T any](list []T, change func(T) T) []T {
	changed := make([]T, len(list))
	for i, one := range list {
		changed[i] = change(one)
	}
	return changed
}

func (t *traffic) clone() *traffic {
	return &traffic{
		sites: slices.Clone(t.sites), kept: slices.Clone(t.kept),
		offered: slices.Clone(t.offered), floods: slices.Clone(t.floods),
	}
}

// clone forgets which cohorts others may join, and the surges of its windows.
func (c *class) clone() *class {
	c = new(*c)
	clear(c.echoes[:])
	c.surging = 0
	c.queues = each(c.queues, func(q *queue) *queue {
		q = new(*q)
		clear(q.next[:])
		q.trying = slices.Clone(q.trying)
		return q
	})
	return c
}

// classCopies holds the copy of each class. Its methods copy what refers to classes.
type classCopies map[*class]*class

func (copies classCopies) class(c *class) *class { return copies[c] }

func (copies classCopies) cohort(g *cohort) *cohort {
	g = new(*g)
	g.class = copies[g.class]
	return g
}

func (copies classCopies) route(r *route) *route {
	r = new(*r)
	r.tries, r.chances = slices.Clone(r.tries), slices.Clone(r.chances)
	r.unanswered, r.classes = slices.Clone(r.unanswered), each(r.classes, copies.class)
	r.begun, r.turned = slices.Clone(r.begun), slices.Clone(r.turned)
	r.resting.known = false
	for _, c := range r.classes {
		c.route = r
	}
	return r
}

func (copies classCopies) site(home site) site {
	home.rings = each(home.rings, func(r *ring) *ring {
		r = new(*r)
		r.slots = each(r.slots, func(in slot) slot {
			in.cohorts = each(in.cohorts, func(g cohort) cohort { return *copies.cohort(&g) })
			return in
		})
		return r
	})
	return home
}
