package play

import (
	"slices"

	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
)

// flowing is the Period of a load.Tries that stands for a flood.
const flowing = -1

// log is the load.Wire of the actor at hand. It keeps what lies from the frontier on.
type log struct {
	shares *load.Shares
	player *fastforward.Player

	tries            []load.Tries
	draws            []load.Draw
	frontier, window int64
	reach            int32

	// flows have been the stream's since the second since.
	stream load.Stream
	flows  []load.Flow
	since  int64
}

func (l *log) open(frontier, window int64, reach int32) {
	l.tries, l.draws = l.tries[:0], l.draws[:0]
	l.frontier, l.window = frontier, window
	l.reach = reach
	l.stream.Begin(l.shares, frontier, &load.Floods{})
}

// close ends the floods at the horizon.
func (l *log) close(horizon int64) {
	l.follow(horizon)
	l.replaceFlows(horizon, nil)
}

// spend has the player stop once it has logged enough beyond the window.
func (l *log) spend(units, at int32) {
	if int64(at) < l.window {
		return
	}
	l.reach -= units
	if l.reach <= 0 {
		l.player.Shorten(int64(at) + 1)
	}
}

// Send implements load.Wire.
func (l *log) Send(t load.Tries) {
	const perSeries = 5
	if int64(t.Last) < l.frontier {
		return
	}
	if t.Period == 0 {
		l.spend(1, t.Last)
	} else {
		l.spend(perSeries, t.Last)
		for i := max(len(l.tries)-2, 0); i < len(l.tries); i++ {
			if prolong(&l.tries[i], t) {
				return
			}
		}
	}
	l.tries = append(l.tries, t)
}

// prolong joins a series to earlier tries that it continues.
func prolong(earlier *load.Tries, t load.Tries) bool {
	if earlier.Last+t.Period != t.First || earlier.Period != t.Period && earlier.Period != 0 {
		return false
	}
	joined := *earlier
	joined.Last, joined.Period = t.Last, t.Period
	t.First = joined.First
	if joined == t {
		*earlier = joined
	}
	return joined == t
}

// Draw implements load.Wire. A try that is answered at once needs no draw of its own.
func (l *log) Draw(d load.Draw) {
	if int64(d.At) < l.frontier {
		return
	}
	if len(l.tries) > 0 && d.Answered != 0 {
		t := &l.tries[len(l.tries)-1]
		if t.First == d.At && t.Period == 0 && t.Site == d.Site && t.Way == d.Way && t.Answered == 0 {
			t.Answered = d.Answered
			return
		}
	}
	l.spend(1, d.At)
	l.draws = append(l.draws, d)
}

// Flood implements load.Wire.
func (l *log) Flood(from int64, floods *load.Floods) {
	from = max(from, l.frontier)
	l.follow(from)
	l.stream.Begin(l.shares, from, floods)
	l.replaceFlows(from, l.stream.Flows)
	l.spend(int32(len(l.flows)), int32(from))
}

// follow takes the stream up to a second.
func (l *log) follow(until int64) {
	for now := l.stream.Until; now < until; now = l.stream.Until {
		changed, d := l.stream.Advance(l.shares)
		if d.Way != 0 {
			l.draws = append(l.draws, d)
		}
		if changed {
			l.replaceFlows(now, l.stream.Flows)
		}
	}
}

func (l *log) replaceFlows(now int64, flows []load.Flow) {
	if slices.Equal(flows, l.flows) {
		return
	}
	for i := 0; i < len(l.flows) && l.since < now; i++ {
		f := &l.flows[i]
		l.tries = append(l.tries, load.Tries{
			First: int32(l.since), Last: int32(now - 1), Period: flowing,
			Weight: uint32(f.Rate), Site: f.Site, Way: f.Way, Doubtful: f.Doubtful,
		})
	}
	l.flows, l.since = append(l.flows[:0], flows...), now
}
