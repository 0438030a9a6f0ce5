package reference

import (
	"container/heap"
	"fmt"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// rootSites is the root's sites, and all that is on its way to them.
type rootSites struct {
	shares *load.Shares
	// free is the schedule of its lotteries.
	free  *load.Schedule
	sites []site
	// now is the second that is being played.
	now int64
	// agenda holds what is to come, by the second. Its seconds are in the queue of each.
	agenda  map[int64]*arrivals
	seconds seconds
	// trial is set while the second is only being tried.
	trial bool
	// served, unless nil, is told the load of each site in every second.
	served func(site int, span keyset.Span, o load.Offered)
}

type site struct {
	gauge *load.Gauge
	// offered is its load from the second served on. Only the second that is being played has tries.
	served  int64
	offered load.Offered
	// expected is the tries that the trial has found.
	expected load.Traffic
}

// arrivals is the tries of one second, and the wires whose floods may change in it.
type arrivals struct {
	tries []load.Tries
	wires []*wire
}

func newRootSites(t *keyset.Timeline, resolvers int, lottery load.Lottery, terms load.Terms) *rootSites {
	r := &rootSites{shares: load.Alone(t), now: t.Origin - 1, agenda: map[int64]*arrivals{}}
	r.shares.Lottery, r.shares.Crowds = lottery, terms.Crowds
	r.free = r.shares.Under(terms)
	from := terms.AmpleUntil
	for i := range t.Sites {
		gauge := load.NewGauge(r.free, i, int64(resolvers), 1)
		gauge.AmpleUntil = from
		r.sites = append(r.sites, site{gauge: gauge, served: t.Origin})
	}
	if t.Origin < from && from < t.End {
		r.at(from)
	}
	for change := t.Origin; change < t.End; change = r.free.RegimeAt(change).To {
		r.at(change)
	}
	return r
}

func (r *rootSites) addUnknown(rate load.Rate) {
	for i := range r.sites {
		r.sites[i].offered.Floods[load.OverBoth-1] += rate
	}
}

func (r *rootSites) at(second int64) *arrivals {
	if r.agenda[second] == nil {
		r.agenda[second] = new(arrivals)
		heap.Push(&r.seconds, second)
	}
	return r.agenda[second]
}

// next returns the first second of the agenda.
func (r *rootSites) next() int64 {
	if len(r.seconds) == 0 {
		return keyset.Never
	}
	return r.seconds[0]
}

// begin takes up what the agenda has for a second.
func (r *rootSites) begin(now int64) {
	r.now = now
	if r.next() != now {
		return
	}
	for i := range r.sites {
		r.serve(i, now)
	}
	for _, w := range r.agenda[now].wires {
		w.changeFloods(now)
	}
	for _, t := range r.agenda[now].tries {
		r.expect(t)
		r.receive(t)
	}
	for i := range r.sites {
		r.setShares(i, now, &r.sites[i].offered)
	}
	delete(r.agenda, heap.Pop(&r.seconds).(int64))
}

func (r *rootSites) expect(t load.Tries) { r.sites[t.Site].expected[t.Way-1] += load.Rate(t.Weight) }

func (r *rootSites) receive(t load.Tries) {
	r.serve(int(t.Site), r.now)
	r.sites[t.Site].offered.Tries[t.Way-1] += load.Rate(t.Weight)
}

func (r *rootSites) sharesOf(i int, second int64, offered *load.Offered) [keyset.Transports]load.Share {
	if second < r.sites[i].gauge.AmpleUntil {
		return [...]load.Share{load.All, load.All}
	}
	return r.free.RegimeAt(second).Sites[i].Serve(offered)
}

func (r *rootSites) setShares(i int, from int64, offered *load.Offered) {
	r.shares.Set(i, from, r.sharesOf(i, from, offered))
}

// serve counts a site's seconds before a given one, which all have the same load.
func (r *rootSites) serve(i int, until int64) {
	if s := &r.sites[i]; s.served < until {
		s.gauge.Pass(keyset.Span{From: s.served, To: until}, &s.offered)
		if r.served != nil {
			r.served(i, keyset.Span{From: s.served, To: until}, s.offered)
		}
		s.served = until
	}
}

// try sets the second's shares by what some events send. It keeps nothing else of them.
func (r *rootSites) try(events func()) {
	r.trial = true
	events()
	r.trial = false
	for i := range r.sites {
		if s := &r.sites[i]; s.expected != s.offered.Tries {
			r.setShares(i, r.now, &load.Offered{Tries: s.expected, Floods: s.offered.Floods})
		}
	}
}

// end serves the second's tries, which at a site with a limit must be those that its shares were set by.
func (r *rootSites) end() error {
	for i := range r.sites {
		s := &r.sites[i]
		if s.offered.Tries != s.expected && r.shares.RegimeAt(r.now).Limited>>i&1 == 1 {
			return fmt.Errorf("the load of site %d in second %d depends on its own shares: %v, and then %v",
				i, r.now, s.expected, s.offered.Tries)
		}
		s.expected = load.Traffic{}
		if s.offered.Tries != (load.Traffic{}) {
			r.serve(i, r.now+1)
			s.offered.Tries = load.Traffic{}
			r.setShares(i, r.now+1, &s.offered)
		}
	}
	return nil
}

// wire joins one resolver to the root.
type wire struct {
	root   *rootSites
	stream load.Stream
	// next holds the floods that replace the stream's in the next second, if any do.
	next *load.Floods
}

// Send implements load.Wire.
func (w *wire) Send(t load.Tries) {
	switch r, at := w.root, int64(t.First); {
	case at == r.now && r.trial:
		r.expect(t)
	case at == r.now:
		r.receive(t)
	case !r.trial:
		r.at(at).tries = append(r.at(at).tries, t)
	}
}

// Draw implements load.Wire. No share that it meets is ever a guess.
func (w *wire) Draw(load.Draw) {}

// Flood implements load.Wire.
func (w *wire) Flood(from int64, floods *load.Floods) {
	if !w.root.trial {
		w.next = new(*floods)
		w.wakeAt(from)
	}
}

func (w *wire) wakeAt(second int64) {
	if second < w.root.shares.End {
		w.root.at(second).wires = append(w.root.at(second).wires, w)
	}
}

func (w *wire) changeFloods(now int64) {
	if w.next == nil && w.stream.Until != now {
		return
	}
	w.pour(-1)
	if w.next != nil {
		w.stream.Begin(w.root.shares, now, w.next)
	} else {
		w.stream.Advance(w.root.shares)
	}
	w.next = nil
	w.pour(1)
	w.wakeAt(w.stream.Until)
}

func (w *wire) pour(sign load.Rate) {
	for _, flow := range w.stream.Flows {
		w.root.sites[flow.Site].offered.Floods[flow.Way-1] += sign * flow.Rate
	}
}

// figures serves the plan's last seconds, and returns the load of each phase.
func (r *rootSites) figures() [][]report.Site {
	loads := make([][]report.Site, len(r.shares.Phases))
	for i := range r.sites {
		r.serve(i, r.shares.End)
		for phase := range loads {
			loads[phase] = append(loads[phase], r.sites[i].gauge.Figures(phase))
		}
	}
	return loads
}
