package cli

import (
	"fmt"
	"time"
)

// leastWatched is how long progress must be watched before its pace means anything.
const leastWatched = 2 * time.Second

// An estimate works out what is left from the pace since watching began.
type estimate struct {
	since       time.Time
	first, last float64
}

// left words the time that remains, or returns "" while there is no telling.
func (e *estimate) left(now time.Time, fraction float64) string {
	if fraction == 0 {
		return "" // No coordinator has answered.
	}
	if e.since.IsZero() || fraction < e.last { // The computation has begun again.
		e.since, e.first = now, fraction
	}
	e.last = fraction
	watched := now.Sub(e.since)
	if watched < leastWatched || fraction == e.first {
		return ""
	}
	remaining := time.Duration(min(float64(watched)*(1-fraction)/(fraction-e.first), float64(1000*time.Hour)))
	return fmt.Sprintf(", about %v left at this pace", max(remaining.Round(time.Second), time.Second))
}
