package cli

import (
	"fmt"
	"time"
)

const (
	// leastWatched is how long progress must be watched before its pace means anything.
	leastWatched = 2 * time.Second
	// paceWindow is how far back the pace is measured, since the parts of a rehearsal differ in cost.
	paceWindow = 10 * time.Second
)

// An estimate works out what is left from the recent pace.
type estimate struct{ seen []sighting }

type sighting struct {
	at       time.Time
	fraction float64
}

// left words the time that remains, or returns "" while it is too early to say.
func (e *estimate) left(now time.Time, fraction float64) string {
	if fraction == 0 {
		return "" // No coordinator has answered.
	}
	if n := len(e.seen); n > 0 && fraction < e.seen[n-1].fraction {
		e.seen = nil // The computation has begun again.
	}
	for e.seen = append(e.seen, sighting{now, fraction}); len(e.seen) > 1 && now.Sub(e.seen[1].at) >= paceWindow; {
		e.seen = e.seen[1:]
	}
	watched, gained := now.Sub(e.seen[0].at), fraction-e.seen[0].fraction
	switch {
	case watched < leastWatched:
		return ""
	case gained == 0:
		return ", in a slow part of unknown length"
	}
	remaining := time.Duration(min(float64(watched)*(1-fraction)/gained, float64(1000*time.Hour)))
	return fmt.Sprintf(", about %v left at this pace", max(remaining.Round(time.Second), time.Second))
}
