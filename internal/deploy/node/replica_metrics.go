package node

import (
	"context"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/wire"
)

func (r *replicaPart) measure(metrics prometheus.Registerer, dir string) {
	gauge := func(name, help string, read func(replica.Status) uint64) {
		options := prometheus.GaugeOpts{Namespace: "rollcall", Subsystem: "journal", Name: name, Help: help}
		metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(read(r.status())) }))
	}
	flag := func(name, help string, holds func(replica.Status) bool) {
		gauge(name, help, func(s replica.Status) uint64 {
			if holds(s) {
				return 1
			}
			return 0
		})
	}
	gauge("term", "The Raft term, which rises with each election.", func(s replica.Status) uint64 { return s.Term })
	gauge("applied_index", "The last log entry that this replica applied.",
		func(s replica.Status) uint64 { return s.Applied })
	gauge("file_bytes", "The size of this replica's file.", func(replica.Status) uint64 {
		info, err := os.Stat(filepath.Join(dir, replica.FileName))
		if err != nil {
			return 0
		}
		return uint64(info.Size())
	})
	flag("is_leader", "1 if this replica leads.", func(s replica.Status) bool { return s.Leader == s.Name })
	flag("has_leader", "1 if this replica knows of a leader.", func(s replica.Status) bool { return s.Leader != "" })
	flag("is_voter", "1 while this replica has a vote.", func(s replica.Status) bool { return s.Voter })
	flag("caught_up", "1 once this replica may vote and answer.", func(s replica.Status) bool { return s.CaughtUp })
	flag("disk_failing", "1 if this replica's last write failed.",
		func(s replica.Status) bool { return s.DiskError != "" })
}

// A timedLog measures how long a replica's clients wait for the journal.
type timedLog struct {
	*replica.Node
	writes, reads prometheus.Observer
}

func newTimedLog(log *replica.Node, metrics prometheus.Registerer) timedLog {
	histogram := func(name, help string) prometheus.Observer {
		return promauto.With(metrics).NewHistogram(prometheus.HistogramOpts{
			Name: "rollcall_journal_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		})
	}
	return timedLog{
		Node:   log,
		writes: histogram("write_seconds", "Time until a command was saved on a majority and applied, or given up."),
		reads:  histogram("read_seconds", "Time until a quorum had confirmed a read, or the read was given up."),
	}
}

// Propose implements journal.Log.
func (l timedLog) Propose(ctx context.Context, command []byte) (any, error) {
	defer prometheus.NewTimer(l.writes).ObserveDuration()
	return l.Node.Propose(ctx, command)
}

// Barrier implements journal.Log. For a session, "before the call" is before the session, or any answer to it.
func (l timedLog) Barrier(ctx context.Context) error {
	visit := wire.VisitOf(ctx)
	if visit != nil && visit.Confirmed {
		if s := l.Status(); s.CaughtUp && s.Leader != "" && s.Applied >= visit.Seen {
			return nil
		}
	}
	defer prometheus.NewTimer(l.reads).ObserveDuration()
	err := l.Node.Barrier(ctx)
	if visit != nil && err == nil {
		visit.Quorate.Store(true)
	}
	return err
}
