package reference

import "halvard.example/rollcall/internal/sim/overload"

// doubts is the most that those could send of whom it is not known. It has no rhythm, and matters only in a second
// in which somebody else asks. So it is one flood for each route, which enters the first draw of such a second.
type doubts struct {
	floods []*flood
	// byRoute finds those. Tries stands for a flood's turns.
	byRoute map[overload.Route]*flood
}

// addUnknown adds a rate to each site, over both transports.
func (d *doubts) addUnknown(rate overload.Rate, sites int) {
	for site := range sites {
		d.add(overload.Route{Home: uint8(site), Pinned: true, Tries: 1, Buffer: 1}, rate)
	}
}

// replace exchanges one resolver's part, which may be nil, and returns the new one.
func (d *doubts) replace(old *overload.Doubt, next overload.Doubt) *overload.Doubt {
	if old != nil && *old == next {
		return old
	}
	if old != nil {
		for route, rate := range old.Floods {
			d.add(route, -rate)
		}
	}
	if next == (overload.Doubt{}) {
		return nil
	}
	for route, rate := range next.Floods {
		d.add(route, rate)
	}
	if old == nil {
		old = new(overload.Doubt)
	}
	*old = next
	return old
}

func (d *doubts) add(route overload.Route, rate overload.Rate) {
	if rate == 0 {
		return
	}
	f := d.byRoute[route]
	if f == nil {
		if d.byRoute == nil {
			d.byRoute = map[overload.Route]*flood{}
		}
		f = &flood{route: new(route), turns: int(route.Tries)}
		d.byRoute[route], d.floods = f, append(d.floods, f)
	}
	f.rate += rate
}

func (d *doubts) enter(l *lottery) {
	for _, f := range d.floods {
		if f.rate > 0 && !l.cutOff(f.route) {
			l.enterFlood(f, int64((f.rate+overload.PerSecond-1)/overload.PerSecond))
		}
	}
}
