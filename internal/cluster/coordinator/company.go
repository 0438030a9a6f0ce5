package coordinator

import (
	"context"
	"crypto/rand"
	"maps"
	"runtime"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

const (
	// fewestShardsCast is the least for which a play is worth its exchanges with workers.
	fewestShardsCast = 8
	// Playing one resolver again takes about perPlay, and casting it perCasting and bytesPerActor.
	perPlay, perCasting = 10 * time.Microsecond, 40 * time.Microsecond
	bytesPerActor       = 2 << 10
)

// A company is the troupes of one play on the workers.
type company struct {
	*Coordinator
	job     *engine.Job
	order   link.Order
	led     *ledRun
	run, id string
	casting engine.Casting
	// answered is when the last exchange ended.
	began, answered time.Time
	seating

	// quickest is the time of any exchange. waited is how much longer the latest ones took than the leader would have
	// alone, and then it plays by itself.
	quickest, waited time.Duration
	alone            *engine.Company
	exchanges, bytes int
}

// cast returns the troupes for one of a job's plays.
func (c *Coordinator) cast(led *ledRun, job *engine.Job, order link.Order, casting engine.Casting) engine.Company {
	if job.Shards() < fewestShardsCast {
		return job.Alone(casting, runtime.GOMAXPROCS(0))
	}
	own := &company{
		Coordinator: c, job: job, order: order, led: led, run: order.Claim.Run, id: rand.Text(), casting: casting,
		began: time.Now(), seating: newSeating(job.Shards()), quickest: dispatch.TickEvery,
	}
	return engine.Company{Cast: own.exchange, Slack: own.slack, Dismiss: own.dismiss}
}

func (c *company) send(ctx context.Context, order link.Play, w work) (*link.Answer, error) {
	order.ID, w.order = c.id, c.order
	order.Began = c.began.UnixNano()
	w.order.Play, w.order.Priority = &order, c.priorityOf(c.order)
	return c.share(ctx, w)
}

// priorityOf returns the present one of an order's run. A play is not displaced, but takes its new place.
func (c *Coordinator) priorityOf(order link.Order) dispatch.Priority {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Priority(order.Claim.Run, order.Priority)
}

func (c *company) exchange(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
	if c.alone != nil {
		return c.alone.Cast(ctx, cue)
	}
	c.led.alone.end()
	defer c.led.alone.begin()
	if err := c.fill(ctx); err != nil {
		return nil, err
	}
	encoded, err := link.Pack(cue)
	if err != nil {
		return nil, err
	}
	order, began := link.Play{Cue: encoded, Seated: c.byWorker}, time.Now()
	if cue.Afresh {
		order.Seats = slices.Collect(maps.Keys(c.seats))
	}
	hearing := link.NewHearing()
	replies, err := c.send(ctx, order, work{shards: dispatch.Range{To: 1}, part: hearing.Add})
	if err != nil {
		return nil, err
	}
	c.logExchange(cue, len(encoded), replies, time.Since(began))
	if err := c.callRoll(replies.Seats); err != nil {
		return nil, workersError{err}
	}
	if !cue.Afresh {
		c.weigh(meanOf(replies.Seats), time.Since(c.answered))
	}
	c.answered = time.Now()
	answers, err := hearing.Answers()
	if err == nil && c.isBetterAlone(answers, time.Since(began)) {
		c.dismiss()
		c.alone, err = new(c.job.Alone(c.casting, runtime.GOMAXPROCS(0))), play.ErrRecast
	}
	return answers, err
}

func (c *company) logExchange(cue *troupe.Cue, cueBytes int, replies *link.Answer, took time.Duration) {
	c.exchanges, c.bytes = c.exchanges+1, c.bytes+replies.Bytes()
	slowest, worker := slowestOf(replies.Seats), ""
	if seat, counts := c.seats[slowest.ID]; counts {
		worker = seat.Worker.Name
	}
	c.log.Debug("finished an exchange", "run", c.run, "frontier", cue.Frontier, "width", cue.Window-cue.Frontier,
		"afresh", cue.Afresh, "took", took, "mean", meanOf(replies.Seats), "troupes", len(replies.Seats),
		"slowest", slowest.Took, "worker", worker, "bytes", replies.Bytes(), "cue_bytes", cueBytes)
}

// fill finds workers for the vacant ranges.
func (c *company) fill(ctx context.Context) error {
	if c.priorityOf(c.order) == dispatch.Foreground && c.isOutgrown(c.threads()) {
		c.log.Info("casting all troupes again, on more workers", "troupes", len(c.seats))
		c.seating = c.emptied()
		return play.ErrRecast
	}
	order, vacant := c.offer()
	if vacant == 0 {
		return nil
	}
	if vacant < c.shards {
		c.log.Info("casting lost troupes again", "shards", vacant, "left", len(c.seats))
	}
	order.Casting = &c.casting
	if c.priorityOf(c.order) == dispatch.Background { // It has only its crew in any case.
		order.PerThread = 0
	}
	taken, err := c.send(ctx, order, work{shards: dispatch.Range{To: vacant}})
	if err == nil {
		c.take(taken.Seats)
	}
	return err
}

// isBetterAlone reports whether rounds have been so small, for so long, that the exchanges have cost more than casting
// everybody here would. That happens where a few resolvers crowd a site for months.
func (c *company) isBetterAlone(answers []*troupe.Answer, took time.Duration) bool {
	useful := 0
	for _, a := range answers {
		useful += (a.Work - a.Again*min(2*a.InVain, a.Flips)/max(a.Flips, 1)) / troupe.WorkOfPlay
	}
	threads, resolvers := time.Duration(runtime.GOMAXPROCS(0)), c.job.Roster().Len()
	c.quickest = min(c.quickest, took)
	c.waited = max(c.waited+min(took, 2*c.quickest)-2*time.Duration(useful)*perPlay/threads, 0)
	return c.waited > time.Second/2+2*time.Duration(resolvers)*perCasting/threads &&
		int64(resolvers)*bytesPerActor < c.casting.Room()
}

func (c *company) slack() int {
	if c.alone != nil {
		return c.alone.Slack()
	}
	threads := max(c.seatedThreads, 1)
	return threads*int(c.quickest/perPlay) + c.job.Alone(c.casting, threads).Slack()
}

func (c *company) dismiss() {
	if c.alone != nil {
		return
	}
	c.metrics.rounds.Observe(time.Since(c.began).Seconds())
	c.log.Log(context.Background(), roundLevel(c.order, time.Hour), "dismissed the troupes",
		"troupes", len(c.seats), "exchanges", c.exchanges, "bytes", c.bytes, "quickest", c.quickest)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), workerWait)
		defer cancel()
		_, _ = c.send(ctx, link.Play{}, work{shards: dispatch.Range{To: 1}}) // Any that miss it expire.
	}()
}
