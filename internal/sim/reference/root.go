package reference

import (
	"container/heap"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// root is the sites, and all that is on its way to them.
type root struct {
	shares *load.Shares
	gauges []*load.Gauge
	// served is the second before which all shares are set. floods holds each site's as they were then.
	served int64
	floods []load.Traffic
	// agenda holds what is to come, by the second. Its seconds are in the queue of each.
	agenda  map[int64]*arrivals
	seconds seconds
	// trial holds the load of the second served, while that is only being tried.
	trial []load.Offered
}

// arrivals is the tries of one second, and the wires whose floods may change in it.
type arrivals struct {
	tries []load.Tries
	wires []*wire
}

func newRoot(t *keyset.Timeline, resolvers int, lottery load.Lottery) *root {
	r := &root{
		shares: load.Alone(t), served: t.Origin, floods: make([]load.Traffic, len(t.Sites)),
		agenda: map[int64]*arrivals{},
	}
	r.shares.Lottery = lottery
	for site := range t.Sites {
		r.gauges = append(r.gauges, load.NewGauge(r.shares.Schedule, site, int64(resolvers), 1))
	}
	return r
}

func (r *root) addUnknown(rate load.Rate) {
	for site := range r.floods {
		r.floods[site][load.OverBoth-1] += rate
	}
}

func (r *root) at(second int64) *arrivals {
	if r.agenda[second] == nil {
		r.agenda[second] = new(arrivals)
		heap.Push(&r.seconds, second)
	}
	return r.agenda[second]
}

// next returns the first second of the agenda.
func (r *root) next() int64 {
	if len(r.seconds) == 0 {
		return keyset.Never
	}
	return r.seconds[0]
}

// passTo serves the seconds before a given one, in which there are only floods, and takes up those of that one.
func (r *root) passTo(now int64) {
	for r.served < now {
		r.pass(min(now, r.shares.RegimeAt(r.served).To), r.offered(nil))
	}
	for _, w := range r.at(now).wires {
		w.changeFloods(now)
	}
	r.setShares(r.offered(nil))
}

func (r *root) offered(tries []load.Tries) []load.Offered {
	offered := make([]load.Offered, len(r.floods))
	for site := range offered {
		offered[site].Floods = r.floods[site]
	}
	for _, t := range tries {
		offered[t.Site].Tries[t.Way-1] += load.Rate(t.Weight)
	}
	return offered
}

func (r *root) setShares(offered []load.Offered) {
	for site, planned := range r.shares.RegimeAt(r.served).Sites {
		r.shares.Set(site, r.served, planned.Serve(&offered[site]))
	}
}

// pass serves the seconds up to a given one, which all have the same load.
func (r *root) pass(until int64, offered []load.Offered) {
	r.setShares(offered)
	for site, planned := range r.shares.RegimeAt(r.served).Sites {
		r.gauges[site].Pass(keyset.Span{From: r.served, To: until}, &offered[site], planned.Serve(&offered[site]))
	}
	r.served = until
}

// try sets a second's shares by what its events send, and returns that load. It keeps nothing else of them.
func (r *root) try(now int64, events func()) []load.Offered {
	offered := r.offered(r.at(now).tries)
	r.trial = offered
	events()
	r.trial = nil
	r.setShares(offered)
	return offered
}

// serve ends a second, and returns its load.
func (r *root) serve(now int64) []load.Offered {
	offered := r.offered(r.at(now).tries)
	r.pass(now+1, offered)
	delete(r.agenda, heap.Pop(&r.seconds).(int64))
	return offered
}

// wire joins one resolver to the root.
type wire struct {
	root   *root
	stream load.Stream
	// next holds the floods that replace the stream's in the next second, if any do.
	next *load.Floods
}

// Send implements load.Wire.
func (w *wire) Send(t load.Tries) {
	switch r, at := w.root, int64(t.First); {
	case r.trial == nil:
		r.at(at).tries = append(r.at(at).tries, t)
	case at == r.served:
		r.trial[t.Site].Tries[t.Way-1] += load.Rate(t.Weight)
	}
}

// Draw implements load.Wire. No share that it meets is ever a guess.
func (w *wire) Draw(load.Draw) {}

// Flood implements load.Wire.
func (w *wire) Flood(from int64, floods *load.Floods) {
	if w.root.trial == nil {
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
		w.root.floods[flow.Site][flow.Way-1] += sign * flow.Rate
	}
}

func (r *root) figures() [][]report.Site {
	loads := make([][]report.Site, len(r.shares.Phases))
	for phase := range loads {
		for _, gauge := range r.gauges {
			loads[phase] = append(loads[phase], gauge.Figures(phase))
		}
	}
	return loads
}
