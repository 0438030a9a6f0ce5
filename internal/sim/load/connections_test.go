package load

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

// A recorder is a Wire that adds up the tries of each second.
type recorder struct {
	Wire
	seconds map[int32]Traffic
}

func (r recorder) Send(t Tries) {
	for at := t.First; at <= t.Last; at += max(t.Period, 1) {
		traffic := r.seconds[at]
		traffic[t.Way-1] += Rate(t.Weight)
		r.seconds[at] = traffic
	}
}

func TestASeriesHoldsConnectionsAsItsTriesWouldOneByOne(t *testing.T) {
	schedule := scheduleOf("{name: a, tcp_per_second: 50, tcp_connections: 600, " +
		"changes: [{at: 1h, tcp_per_second: 30}, {at: 7000s, tcp_per_second: 10}]}")
	series := Tries{Last: 9999, Period: 700, Weight: uint32(PerSecond), Way: OverBoth}
	want, got := recorder{seconds: map[int32]Traffic{}}, recorder{seconds: map[int32]Traffic{}}
	schedule.Holding(got, 0).Send(series)
	for at := series.First; at <= series.Last; at += series.Period {
		schedule.Holding(want, 0).Send(Tries{First: at, Last: at, Weight: series.Weight, Way: series.Way})
	}
	if diff := cmp.Diff(want.seconds, got.seconds); diff != "" {
		t.Errorf("(-one by one +as a series):\n%s", diff)
	}
}
