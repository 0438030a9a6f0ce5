package load

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

// Flowing is the Period of some Tries that stand for a flood. Its Weight comes in each second.
const Flowing = -1

// A Log is a Wire that keeps all that one resolver sends and draws, from some second on.
type Log struct {
	Tries []Tries
	Draws []Draw
	// Grown is told whenever it has been given so many more entries, that reach a second.
	Grown func(entries int, at int64)
	// Flooded, unless nil, is told of those that a flood adds by itself. There may be thousands between two of the
	// resolver's events, so it can have the log end with that second.
	Flooded func(entries int, at int64) (ends bool)
	// Series of no more than Few tries that end before SinglyUntil may be told as draws, which saves a reader from
	// drawing their lots again. Open leaves none.
	Few         int32
	SinglyUntil int64

	shares      *Shares
	from, until int64
	// flows have been the stream's since the second since.
	stream Stream
	flows  []Flow
	since  int64
}

// Open empties the log.
func (l *Log) Open(shares *Shares, from int64) {
	l.Tries, l.Draws = l.Tries[:0], l.Draws[:0]
	l.shares, l.from = shares, from
	l.SinglyUntil = keyset.Always
	l.flows, l.until = l.flows[:0], keyset.Never
	l.stream.Begin(shares, from, &Floods{})
}

// Close ends the floods at a second. It returns how far the log holds, which is sooner if Flooded has said so.
func (l *Log) Close(until int64) int64 {
	l.follow(until)
	l.replaceFlows(until, nil)
	return min(until, l.until)
}

// Send implements Wire.
func (l *Log) Send(t Tries) {
	if int64(t.Last) < l.from {
		return
	}
	l.Grown(1, int64(t.Last))
	for i := max(len(l.Tries)-2, 0); i < len(l.Tries) && t.Period > 0; i++ {
		if l.Tries[i].prolong(&t) {
			return
		}
	}
	l.add(&t)
}

// add copies field by field. A wider read of what has just been written would wait for all writes before it.
func (l *Log) add(t *Tries) {
	l.Tries = append(l.Tries, Tries{})
	own := &l.Tries[len(l.Tries)-1]
	own.First, own.Last = t.First, t.Last
	own.Period, own.Weight = t.Period, t.Weight
	own.Site, own.Way = t.Site, t.Way
	own.Doubtful, own.Answered = t.Doubtful, t.Answered
}

// SendOne is Send for a single try.
func (l *Log) SendOne(t *Tries) {
	if int64(t.First) >= l.from {
		l.Grown(1, int64(t.First))
		l.add(t)
	}
}

// prolong joins a series to the tries, if it continues them.
func (t *Tries) prolong(next *Tries) bool {
	if t.Last+next.Period != next.First || t.Period != next.Period && t.Period != 0 {
		return false
	}
	if t.Weight != next.Weight || t.Site != next.Site || t.Way != next.Way || t.Doubtful != next.Doubtful ||
		t.Answered != next.Answered {
		return false
	}
	t.Last, t.Period = next.Last, next.Period
	return true
}

// Draw implements Wire. A first try that is answered needs no draw of its own, and any other becomes a part of that.
func (l *Log) Draw(d Draw) {
	if int64(d.At) < l.from {
		return
	}
	if last := len(l.Tries) - 1; last >= 0 {
		t := &l.Tries[last]
		if t.First == d.At && t.Period == 0 && t.Site == d.Site && t.Way == d.Way && t.Answered == 0 && !t.Doubtful {
			t.Answered, d.Weight = d.Answered, t.Weight
			if d.Answered == 0 {
				l.Tries, l.Draws = l.Tries[:last], append(l.Draws, d)
			}
			return
		}
	}
	l.Grown(1, int64(d.At))
	l.Draws = append(l.Draws, d)
}

// Contest is SendOne and Draw in one, for any but a first try that is answered.
func (l *Log) Contest(at int64, b Band, weight uint32, site uint8, way Way) {
	if at < l.from {
		return
	}
	l.Draws = append(l.Draws, Draw{int32(at), b, weight, Aim{Site: site, Way: way}})
	l.Grown(1, at)
}

// Spell is Send for a series of answered first tries that it TakesSingly.
func (l *Log) Spell(first, last, period int64, weight uint32, aim Aim, lots Lots) {
	if last < l.from {
		return
	}
	for at := first; at <= last; at += period {
		if at >= l.from {
			l.Draws = append(l.Draws, Draw{int32(at), Band{lots.Of(at) + 1, All}, weight, aim})
		}
	}
	l.Grown(1, last)
}

// TakesSingly reports whether it does so with a series.
func (l *Log) TakesSingly(first, last, period int64) bool {
	return last < l.SinglyUntil && last-first < int64(l.Few)*period
}

// Flood implements Wire.
func (l *Log) Flood(from int64, floods *Floods) {
	from = max(from, l.from)
	l.follow(from)
	l.stream.Begin(l.shares, from, floods)
	for _, d := range l.stream.Earlier {
		if d.Way != 0 && int64(d.At) >= l.from {
			l.Draws = append(l.Draws, d)
		}
	}
	l.replaceFlows(from, l.stream.Flows)
	l.Grown(len(l.flows), from)
}

// follow takes the stream up to a second.
func (l *Log) follow(until int64) {
	for now := l.stream.Until; now < min(until, l.until); now = l.stream.Until {
		before := len(l.Tries) + len(l.Draws)
		changed, d := l.stream.Advance(l.shares)
		if d.Way != 0 {
			l.Draws = append(l.Draws, d)
		}
		if changed {
			l.replaceFlows(now, l.stream.Flows)
		}
		if l.Flooded != nil && l.Flooded(len(l.Tries)+len(l.Draws)-before, now-1) {
			l.until = now
		}
	}
}

func (l *Log) replaceFlows(now int64, flows []Flow) {
	if slices.Equal(flows, l.flows) {
		return
	}
	for i := 0; i < len(l.flows) && l.since < now; i++ {
		f := &l.flows[i]
		l.Tries = append(l.Tries, Tries{
			First: int32(l.since), Last: int32(now - 1), Period: Flowing,
			Weight: uint32(f.Rate), Site: f.Site, Way: f.Way, Doubtful: f.Doubtful,
		})
	}
	l.flows, l.since = append(l.flows[:0], flows...), now
}

// From returns the first second, from a given one on, in which any of the tries comes. It is after Last if none does.
func (t *Tries) From(second int64) int64 {
	late := second - int64(t.First)
	switch {
	case late <= 0:
		return int64(t.First)
	case t.Period > 0 && second <= int64(t.Last):
		return second + int64(t.Period) - 1 - int64(uint32(late-1)%uint32(t.Period))
	}
	return second
}
