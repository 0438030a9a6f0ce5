package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	phases        *prometheus.CounterVec
	rounds        prometheus.Histogram
	rebuilt       prometheus.Counter
	revised       *prometheus.CounterVec
	journalWrites prometheus.Counter
	summed        prometheus.Counter
}

func (c *Coordinator) measure(registry prometheus.Registerer) {
	factory := promauto.With(registry)
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "rollcall_coordinator_" + name, Help: help}
	}
	locked := func(read func() int) func() float64 {
		return func() float64 {
			c.mu.Lock()
			defer c.mu.Unlock()
			return float64(read())
		}
	}
	gauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), locked(read))
	}
	total := func(name, help string, read func() int) {
		factory.NewCounterFunc(prometheus.CounterOpts(opts(name, help)), locked(read))
	}
	counter := func(name, help string) prometheus.CounterOpts { return prometheus.CounterOpts(opts(name, help)) }

	c.metrics = metrics{
		phases: factory.NewCounterVec(counter("phases_total",
			"Phases computed, or reused because their key was known."), []string{"source"}),
		rebuilt: factory.NewCounter(counter("blocks_rebuilt_total",
			"Verdict blocks computed again because no worker had them intact.")),
		revised: factory.NewCounterVec(counter("rounds_revised_total",
			"Rounds that were not needed, since only a few rows had changed."), []string{"task"}),
		journalWrites: factory.NewCounter(counter("journal_writes_total",
			"Claims, seals, alarms and halts sent to the journal.")),
		summed: factory.NewCounter(counter("answers_summed_total",
			"Troupes' answers that were added up on their way to a conductor.")),
		rounds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "rollcall_coordinator_round_seconds", Help: "Time from sharing out a round to its last result.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}),
	}
	gauge("threads", "Threads of this coordinator's own live workers.", func() int { return c.pool.Threads(true) })
	gauge("runs_computing", "Runs that this coordinator is computing.", func() int { return len(c.leading) })
	total("ranges_reassigned_total", "Ranges taken over from a dead, silent or failing node.", func() int {
		return c.pool.Stats().Reassigned
	})
	total("ranges_raced_total", "Ranges of a slow node that others were given too.", func() int {
		return c.pool.Stats().Raced
	})
	total("ranges_ceded_total", "Ranges that a busy worker passed on to an idle one.", func() int {
		return c.pool.Stats().GivenBack
	})
	total("results_ignored_total", "Results that came late or twice.", func() int { return c.pool.Stats().Ignored })
}
