package api

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/transport/wire"
)

func TestTheNearestNodeThatAnswersIsAskedFirst(t *testing.T) {
	at := func(ms int, silent time.Duration) wire.Distance {
		return wire.Distance{Trip: time.Duration(ms) * time.Millisecond, Heard: time.Now().Add(-silent)}
	}
	for name, c := range map[string]struct {
		distances []wire.Distance
		want      int
	}{
		"nothing is known":          {[]wire.Distance{{}, {}}, 0},
		"only another has come":     {[]wire.Distance{{}, at(1, 0)}, 1},
		"another is much nearer":    {[]wire.Distance{at(80, 0), at(200, 0), at(1, 0)}, 2},
		"all are near":              {[]wire.Distance{at(9, 0), at(1, 0)}, 0},
		"the nearest has gone":      {[]wire.Distance{at(80, 0), at(1, time.Hour)}, 0},
		"the preferred one is idle": {[]wire.Distance{at(1, time.Hour), at(1, 0)}, 0},
	} {
		if got := nearest(c.distances, 0); got != c.want {
			t.Errorf("%s: node %d is asked first", name, got)
		}
	}
}
