package watch

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Metrics serves the last round to Prometheus. It is safe for concurrent use.
type Metrics struct {
	last   atomic.Pointer[Round]
	failed atomic.Bool
}

// SetFailed says whether the last round could not be finished or saved.
func (m *Metrics) SetFailed(failed bool) { m.failed.Store(failed) }

// Show replaces the round.
func (m *Metrics) Show(round *Round) { m.last.Store(round) }

// Handler answers GET /metrics.
func (m *Metrics) Handler() http.Handler {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(m)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}

// Describe implements prometheus.Collector. Which metrics there are depends on the round.
func (*Metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *Metrics) Collect(to chan<- prometheus.Metric) {
	round := m.last.Load()
	if round == nil {
		return
	}
	var labels prometheus.Labels
	gauge := func(name, help string, value int64) {
		desc := prometheus.NewDesc("rollcall_watch_"+name, help, []string{"run"}, labels)
		to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), round.Run)
	}
	gauge("ok", "1 if the last round could look, read and save, and found no departure.",
		oneIf(round.OK && !round.Unread && !m.failed.Load()))
	gauge("round_timestamp_seconds", "When the last round began.", round.At.Unix())
	gauge("record_read", "1 if the journal answered in the last round.", oneIf(!round.Unread))
	gauge("grace_left_seconds", "The time left in the grace.", round.GraceLeft)
	if t := round.Traffic; t != nil {
		gauge("capture_timestamp_seconds", "When the captures end.", t.Until.Unix())
		gauge("jumping_sources", "The sources whose key queries have jumped.", int64(len(t.Jumps)))
		gauge("jumping_users", "The users of those sources.", t.Users)
		gauge("allowed_users", "The users that the plan lets fail once the grace is over.", t.UsersAllowed)
	}
	for _, a := range round.Answers {
		labels = prometheus.Labels{"site": a.Site, "server": a.Address.String(), "transport": a.Transport}
		gauge("up", "1 if the server replied.", oneIf(a.Up))
		gauge("departures", "The ways in which the server departs from the record.", int64(len(a.Departures)))
		if a.Bytes > 0 {
			gauge("response_bytes", "The size of the server's key response.", int64(a.Bytes))
		}
		if !a.Expires.IsZero() {
			gauge("expiry_timestamp_seconds", "When the first signer's signatures run out.", a.Expires.Unix())
		}
	}
}

func oneIf(so bool) int64 {
	if so {
		return 1
	}
	return 0
}
