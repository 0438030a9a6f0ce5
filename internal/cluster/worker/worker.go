// Package worker computes ranges of shards for a coordinator and keeps their verdict blocks.
//
// A worker decides nothing and holds nothing that cannot be recomputed. It dials
// out, so it need not listen or be listed anywhere.
package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// DefaultDiskBudget bounds a worker's verdict blocks unless its Config says otherwise.
const DefaultDiskBudget = 1 << 30

// instanceLetters gives 50 bits, which tell a thousand clones apart.
const instanceLetters = 10

// Config describes a worker. Only Name and Dir are required.
type Config struct {
	Name string
	Dir  string
	// Instance decides which coordinator the worker prefers. By default it is random.
	Instance string
	// Threads is how many shards it computes at once; by default, one for each processor.
	Threads    int
	DiskBudget int64
	// Turns, unless nil, is shared with the other workers of a crowded machine.
	// Between its turns the worker keeps to Resting bytes, unless that is zero.
	Turns   *turns.Pool
	Resting int64
	// Memory, unless nil, keeps the process within its budget.
	Memory *memory.Guard
	// Stolen, unless nil, returns that of its link.Node.
	Stolen func() float64
	// Listen, unless nil, is a parallel.Listener.
	Listen func()
	// Portions, unless nil, has a slot for each of the machine's workers, which all have that budget.
	Portions *turns.Pool
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Worker serves one coordinator at a time.
type Worker struct {
	node         link.Node
	log          *slog.Logger
	blocks       *store.Store
	inputs       *inputs
	jobs         *jobs.Cache
	computations computations
	seats        seats
	plays        plays
	memory       *memory.Guard
	turns        *turns.Pool
	resting      int64
	portions     portions
	stolen       func() float64
	listen       func()
	// inTurn counts the computations that have a turn.
	inTurn atomic.Int64
	// wholes counts the runs that it has by itself, each of which will most likely have a play.
	wholes atomic.Int64
	// engaged is set from an order to compute until the end of that rehearsal.
	engaged atomic.Bool
	// stranded is what the last heartbeat said of the coordinator.
	stranded atomic.Bool
	// stranding is signalled when that becomes true.
	stranding chan struct{}
	shards    *prometheus.CounterVec
	conducted prometheus.Counter
}

// New opens the worker's folder.
func New(config Config) (*Worker, error) {
	log := cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	blocks, err := store.Open(filepath.Join(config.Dir, "blocks"), cmp.Or(config.DiskBudget, DefaultDiskBudget), log)
	if err != nil {
		return nil, err
	}
	w := newWorker(link.Node{
		Name: config.Name, PID: os.Getpid(), Data: config.Dir, Model: jobs.Model, Protocol: link.Protocol,
		Threads: cmp.Or(config.Threads, runtime.GOMAXPROCS(0)),
		Memory:  memory.Budget(), Crowded: config.Turns != nil,
		Instance: cmp.Or(config.Instance, rand.Text()[:instanceLetters]),
	}, log, promauto.With(config.Metrics))
	w.turns, w.resting = config.Turns, config.Resting
	w.stolen, w.listen = config.Stolen, config.Listen
	w.blocks, w.jobs = blocks, jobs.NewCache(w.inputs)
	w.memory, w.computations.forget = config.Memory, w.jobs.Forget
	if config.Portions != nil {
		portion := config.Memory.Budget()
		w.portions.pool, w.portions.resize = config.Portions, func(portions int) {
			if portions == 1 {
				w.computations.forgetAll()
			}
			config.Memory.Resize(portion * int64(portions))
		}
	}
	return w, nil
}

func newWorker(node link.Node, log *slog.Logger, metrics promauto.Factory) *Worker {
	w := &Worker{node: node, log: log, inputs: newInputs(), stranding: make(chan struct{}, 1)}
	w.seats.byID, w.plays.byKey = map[uint64]*seat{}, map[string]*play{}
	w.computations.jobs = map[journal.Inputs]*job{}
	w.measure(metrics)
	return w
}

func (w *Worker) measure(metrics promauto.Factory) {
	w.shards = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "rollcall_worker_shards_total",
		Help: "Shards computed, for a round, a play, a spare or a lost verdict block.",
	}, []string{"purpose"})
	w.conducted = metrics.NewCounter(prometheus.CounterOpts{
		Name: "rollcall_worker_plays_total", Help: "Plays that it has begun to conduct.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rollcall_worker_block_bytes", Help: "Verdict blocks on disk.",
	}, func() float64 { return float64(w.blocks.Size()) })
}

// Close stops the computations, and writes the verdict blocks that are still in memory.
func (w *Worker) Close() {
	w.computations.clear()
	w.blocks.Close()
}

// serve works for the coordinator at the other end of a link until the link or ctx ends.
func (w *Worker) serve(ctx context.Context, l *link.Link, patience int) error {
	told := w.status()
	l.AnswerCalls(w.answerCall)
	l.Send(link.Message{Status: told})
	w.engaged.Store(len(told.Held)+len(told.Conducts)+told.Plays > 0)
	w.inputs.use(l)
	defer w.stranded.Store(false)
	return link.Attendant{
		Status: func() *link.Status {
			status := w.status()
			if reflect.DeepEqual(status, told) {
				return nil
			}
			told = status
			return status
		},
		Do:       w.do,
		Other:    w.receive,
		Patience: patience,
		InCrowd:  w.patienceInCrowd(patience),
		Choosy:   true,
	}.Attend(ctx, l)
}

func (w *Worker) status() *link.Status {
	status := &link.Status{Node: w.node, Held: w.computations.holdings()}
	status.Conducts, status.Plays = w.plays.keys(), max(w.seats.plays(), int(w.wholes.Load()))
	if w.stolen != nil {
		status.Stolen = w.stolen()
	}
	return status
}

// call gives an order by way of whichever coordinator the worker is serving, or next serves.
func (w *Worker) call(ctx context.Context, to string, order link.Order) (*link.Answer, error) {
	for {
		answer, err := w.inputs.current().Call(ctx, to, order)
		if !errors.Is(err, link.ErrBroken) {
			return answer, err
		}
		if !parallel.Sleep(ctx, link.Redial) {
			return nil, context.Cause(ctx)
		}
	}
}

func (w *Worker) receive(m link.Message) {
	switch {
	case m.Blob != nil:
		w.inputs.deliver(m.Blob)
	case m.Final != "":
		w.keepPresumed(m.Final)
	case m.Release != nil:
		w.engaged.Store(false)
		w.computations.release(*m.Release)
	default:
		if was := w.stranded.Swap(m.Stranded); m.Stranded && !was && len(w.stranding) == 0 {
			w.stranding <- struct{}{}
		}
	}
}
