package coordinator

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

// Every exchange waits for the slowest troupe, and among many machines a few are slow for minutes on end. A troupe is
// too costly to move, so those few are left out of the next castings. See journal/play-on-machines.md.
const (
	// At most one worker in so many is left out, and only for so long after its last cue.
	oneLaggardIn = 10
	lagLasts     = 5 * time.Minute
	// A worker is judged by at least and at most so much of an average worker's time.
	leastJudged, mostJudged = 200 * time.Millisecond, 5 * time.Second
	// tolerated is how many times as long as that it may take.
	tolerated = 1.3
)

// A lag is the time that a worker has lately taken for cues, and the mean of its coordinator's workers for the same.
type lag struct {
	own, usual time.Duration
	at         time.Time
}

// factor is zero if too little is known.
func (l *lag) factor() float64 {
	if l.usual < leastJudged || time.Since(l.at) > lagLasts {
		return 0
	}
	return float64(l.own) / float64(l.usual)
}

type lap struct {
	*lag
	took time.Duration
}

// compareLaps takes in all those of one exchange.
func compareLaps(laps []lap) {
	now, mean := time.Now(), time.Duration(0)
	for _, l := range laps {
		mean += l.took / time.Duration(len(laps))
	}
	for _, l := range laps {
		if now.Sub(l.at) > lagLasts {
			l.own, l.usual = 0, 0
		}
		*l.lag = lag{l.own + l.took, l.usual + mean, now}
		if l.usual > mostJudged {
			l.own, l.usual = l.own/2, l.usual/2
		}
	}
}

// laggards lists those among this coordinator's workers. The lock is held.
func (c *Coordinator) laggards() (laggards []*member) {
	workers := 0
	for _, m := range c.members {
		if !m.peer {
			workers++
		}
		if m.lag.factor() > tolerated {
			laggards = append(laggards, m)
		}
	}
	slices.SortFunc(laggards, func(a, b *member) int { return cmp.Compare(b.lag.factor(), a.lag.factor()) })
	return laggards[:min(len(laggards), workers/oneLaggardIn)]
}

// spareLaggards counts each as seated with all that a like worker will have of a play's shards.
func spareLaggards(seated map[string]int, workers []link.Node, shards int) {
	threads := 0
	for _, w := range workers {
		if w.Up && !w.Lags {
			threads += w.Threads
		}
	}
	for _, w := range workers {
		if w.Up && w.Lags && threads > 0 {
			seated[w.Instance] = max(seated[w.Instance], (shards*w.Threads+threads-1)/threads)
		}
	}
}
