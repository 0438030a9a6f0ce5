package engine

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// sites reports the load of a phase. No figure depends on how the rehearsal went about finding it.
func (r *Rehearsal) sites(phase int) (sites []report.Site) {
	for i, site := range r.job.world.Sites {
		sites = append(sites, report.Site{
			Name: site.Name,
			UDP:  r.laneLoad(phase, resolver.LaneOf(i, keyset.UDP)),
			TCP:  r.laneLoad(phase, resolver.LaneOf(i, keyset.TCP)),
		})
	}
	return sites
}

func (r *Rehearsal) laneLoad(phase int, lane resolver.Lane) report.Load {
	const day = 24 * 3600
	j := r.job
	frame, span, capacity := j.frames[phase], j.world.Phases[phase].Span, j.world.Capacity(lane)
	l := report.Load{Threshold: j.layout.Threshold(lane), Daily: j.layout.Daily(r.judged.Reading, lane, span), PeakAt: frame.Time(span.From)}
	if capacity != keyset.Unlimited {
		l.Capacity = &capacity
	}
	for i, attempts := range l.Daily {
		from := span.From + int64(i)*day
		if length := min(day, span.To-from); (attempts+length-1)/length > l.Peak {
			l.Peak, l.PeakAt = (attempts+length-1)/length, frame.Time(from)
		}
	}

	busy := r.busy[lane]
	byTime := func(s load.Second, second int64) int { return cmp.Compare(int64(s.At), second) }
	from, _ := slices.BinarySearchFunc(busy, span.From, byTime)
	to, _ := slices.BinarySearchFunc(busy, span.To, byTime)
	if busy = busy[from:to]; len(busy) > 0 {
		describePeak(&l, frame, busy)
		describeBursts(&l, frame, busy, capacity)
	}

	sustained, at := r.background[lane].Highest(span)
	l.Sustained, l.SaturatedSeconds = sustained, r.guess.Pressure.Seconds(lane, span)
	if l.OverloadedSeconds += l.SaturatedSeconds; sustained > l.Peak {
		l.Peak, l.PeakAt, l.PeakExact = sustained, frame.Time(at), false
	}
	return l
}

func describePeak(l *report.Load, frame *report.Frame, busy []load.Second) {
	const mostBefore, mostAfter = 30, 90
	peak := 0
	for i := range busy {
		if busy[i].Attempts > busy[peak].Attempts {
			peak = i
		}
	}
	l.Peak, l.PeakAt, l.PeakExact = int64(busy[peak].Attempts), frame.Time(int64(busy[peak].At)), true
	first := peak
	for first > max(peak-mostBefore, 0) && busy[first-1].At+1 == busy[first].At {
		first--
	}
	l.BusiestFrom = frame.Time(int64(busy[first].At))
	for i := first; i < min(len(busy), peak+mostAfter) && int(busy[i].At-busy[first].At) == i-first; i++ {
		l.Busiest = append(l.Busiest, int64(busy[i].Attempts))
	}
}

func describeBursts(l *report.Load, frame *report.Frame, busy []load.Second, capacity int64) {
	const lull, mostBursts = 15 * 60, 8
	var began int32
	for i, second := range busy {
		if i == 0 || second.At-busy[i-1].At > lull {
			began = second.At
			l.Bursts = append(l.Bursts, report.Burst{From: frame.Time(int64(began))})
		}
		burst := &l.Bursts[len(l.Bursts)-1]
		burst.Seconds, burst.Peak = int64(second.At-began)+1, max(burst.Peak, int64(second.Attempts))
		if excess := int64(second.Attempts) - capacity; excess > 0 {
			burst.Dropped += excess
			l.Dropped += excess
			l.OverloadedSeconds++
		}
	}
	slices.SortStableFunc(l.Bursts, func(a, b report.Burst) int { return cmp.Compare(b.Peak, a.Peak) })
	l.Bursts = slices.Clone(l.Bursts[:min(len(l.Bursts), mostBursts)])
	slices.SortFunc(l.Bursts, func(a, b report.Burst) int { return a.From.Compare(b.From) })
}
