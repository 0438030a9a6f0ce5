package worker

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

const (
	// reportEvery is the longest that a brief waits for news.
	reportEvery = 100 * time.Millisecond
	// A play is told as it stands after tellEvery, but not within tellSeldom times what the last telling took.
	tellEvery, tellSeldom = time.Second / 5, 80
)

// plays holds those that the worker conducts, by their key. They belong to no link, so the next leader finds them.
type plays struct {
	mu    sync.Mutex
	byKey map[string]*play
	// tellings numbers those of all plays, since one key may have several in turn.
	tellings atomic.Int64
}

type play struct {
	*Worker
	*computation
	crew  *crew.Crew
	began time.Time
	// cramped is as in the engine.Play, and attempt that of the latest brief. The lock of the plays guards that.
	cramped bool
	attempt uint64
	// order is that of the latest brief, without the Brief.
	order atomic.Pointer[link.Order]
	// lease ends the play once nobody has asked for it in an orphan's life.
	lease *time.Timer
	// progress holds the bits of a float64, and packing how long the last report took to pack.
	progress atomic.Uint64
	packing  atomic.Int64
	told     atomic.Pointer[telling]
	// seated has a copyOfSeat as the key for each of its troupes.
	seated sync.Map
	// leaveWay is set from the end of an exchange with other workers until the conductor next waits.
	leaveWay func()
	joined   sync.Once
	// settling is signalled by a telling that has Settled, for which the leader has work waiting.
	settling chan struct{}
	// over closes once the last telling is the result, or failure is set.
	over    chan struct{}
	failure error
}

// A telling is a play as it has stood here. Before the first, both fields are zero.
type telling struct {
	play   *engine.Play
	serial int
}

func (t *telling) isNews(heard int) bool { return t.play != nil && t.serial != heard }

func (ps *plays) keys() []string {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Sorted(maps.Keys(ps.byKey))
}

// stop ends a play, unless it has been taken up again since.
func (ps *plays) stop(brief *link.Brief) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byKey[brief.Key]; p != nil && p.attempt == brief.Attempt {
		p.drop()
	}
}

// playFor returns the play that an order's brief is about, and begins it if it can.
func (w *Worker) playFor(order link.Order, from *engine.Play) (*play, error) {
	brief := order.Brief
	order.Brief = nil
	w.plays.mu.Lock()
	defer w.plays.mu.Unlock()
	p := w.plays.byKey[brief.Key]
	if p == nil && (from == nil || w.node.Podium && len(brief.Hired) == 0) {
		return nil, link.ErrGone
	}
	if p != nil && (from == nil || p.cramped || !from.Cramped) {
		p.lease.Reset(orphanLife)
		p.take(order, brief)
		return p, nil
	}
	if p != nil { // It must begin again with less.
		p.drop()
	}
	w.engage(&order)
	w.conducted.Inc()
	w.log.Log(context.Background(), order.LogLevel(), "conducting a play",
		"run", order.Claim.Run, "play", from.String())
	own := link.Hand{Name: w.node.Name, Instance: w.node.Instance, Threads: w.node.Threads, Speed: 1}
	own.Podium, own.Memory = w.node.Podium, w.node.Memory
	if i := slices.IndexFunc(brief.Hired, func(h link.Hand) bool { return h.Instance == own.Instance }); i >= 0 {
		own = brief.Hired[i]
	}
	life, c := w.computations.open(order)
	p = &play{Worker: w, computation: c, crew: crew.New(own), began: brief.Began, over: make(chan struct{})}
	p.lease = time.AfterFunc(orphanLife, p.end)
	context.AfterFunc(life, p.end)
	p.told.Store(new(telling))
	p.cramped, p.settling = from.Cramped, make(chan struct{}, 1)
	p.take(order, brief)
	if brief.Small {
		p.crew.ExpectSmall()
	}
	w.plays.byKey[brief.Key] = p
	go func() {
		defer close(p.over)
		w.inputs.current().Send(link.Message{Status: w.status()}) // A heartbeat could be too late for the next leader.
		conduct := func(ctx context.Context) error {
			return parallel.Catch(func() error { return p.conduct(ctx, from) })
		}
		if w.node.Podium {
			p.failure = p.asGuest(life, conduct)
		} else {
			p.failure = conduct(life)
		}
		if panicked, ok := errors.AsType[*parallel.Panic](p.failure); ok {
			w.log.Error("a play panicked", "error", p.failure, "stack", string(panicked.Stack))
		} else if p.failure != nil && life.Err() != nil {
			p.failure = link.ErrGone
		}
	}()
	return p, nil
}

// take is called with the lock of the plays held.
func (p *play) take(order link.Order, brief *link.Brief) {
	p.attempt = brief.Attempt
	p.order.Store(&order)
	p.crew.Offer(brief.Spares)
	p.crew.Hire(brief.Hired, brief.Reserves)
}

func (p *play) end() {
	p.plays.mu.Lock()
	defer p.plays.mu.Unlock()
	p.drop()
}

// drop is end with the lock held.
func (p *play) drop() {
	maps.DeleteFunc(p.plays.byKey, func(_ string, other *play) bool { return other == p })
	p.lease.Stop()
	p.computations.close(p.computation)
}

// brief returns how a play stands, once it is over or a moment has passed.
func (w *Worker) brief(ctx context.Context, order link.Order) (*link.Report, error) {
	report := new(link.Report)
	if order.Brief.Stop {
		w.plays.stop(order.Brief)
		return report, nil
	}
	var from *engine.Play
	if order.Brief.Play != nil {
		from = new(engine.Play)
		if err := link.Unpack(order.Brief.Play, from); err != nil {
			return nil, err
		}
	}
	p, err := w.playFor(order, from)
	if err != nil {
		return nil, err
	}
	report.Done, err = p.await(ctx)
	report.Resigned = errors.Is(err, crew.ErrResigned)
	if err != nil && !report.Resigned {
		return nil, err
	}
	told := p.told.Load()
	report.Progress, report.Serial = math.Float64frombits(p.progress.Load()), told.serial
	p.crew.Describe(report)
	if !told.isNews(order.Brief.Heard) {
		return report, nil
	}
	began := time.Now()
	report.Told, err = link.Pack(told.play)
	p.packing.Store(int64(time.Since(began)))
	return report, err
}

// playHere conducts a play without a crew, until it is over or ctx ends. A leader may then give it one.
func (w *Worker) playHere(
	ctx context.Context, order link.Order, from *engine.Play, audience engine.Audience,
) (*engine.Play, error) {
	order.Brief = &link.Brief{Key: order.PlayKey(from), Began: time.Now()}
	for heard := 0; ; {
		p, _ := w.playFor(order, from) // It fails only without a play to begin from.
		done, err := p.await(ctx)
		told := p.told.Load()
		if done || err != nil {
			return told.play, err
		}
		if told.isNews(heard) {
			from, heard = told.play, told.serial
			if audience.Tell != nil {
				audience.Tell(from)
			}
		}
		if audience.Progress != nil {
			audience.Progress(math.Float64frombits(p.progress.Load()))
		}
	}
}

// await returns when the play is over, or after a moment. One that has failed is forgotten.
func (p *play) await(ctx context.Context) (done bool, _ error) {
	select {
	case <-p.over:
		if p.failure != nil {
			p.end()
		}
		return p.failure == nil, p.failure
	case <-p.settling:
		return false, nil
	case <-time.After(reportEvery):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (p *play) conduct(ctx context.Context, from *engine.Play) error {
	job, err := p.prepare(ctx, p.computation)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer p.giveWay()
	go p.renewSeats(ctx)
	conductor := engine.Rehearsal{
		Job: job, Round: p.round, Threads: p.node.Threads, Beside: max(len(p.plays.keys())-1, 0),
		Cast: func(casting engine.Casting) engine.Company { return p.cast(ctx, job, casting) },
	}
	asked, due := time.Now(), time.Now().Add(tellEvery)
	conductor.Due = func() bool {
		asked = time.Now()
		return asked.After(due)
	}
	tell := func(play *engine.Play) { p.told.Store(&telling{play, int(p.plays.tellings.Add(1))}) }
	var audience engine.Audience
	audience.Tell = func(play *engine.Play) {
		tell(play)
		if play.Settled && len(p.settling) == 0 {
			p.settling <- struct{}{}
		}
		took := min(time.Since(asked), tellEvery) + time.Duration(p.packing.Load())
		due = time.Now().Add(max(tellEvery, tellSeldom*took))
	}
	audience.Progress = func(share float64) { p.progress.Store(math.Float64bits(share)) }
	result, err := conductor.Conduct(ctx, from, audience)
	if err == nil {
		tell(result)
	}
	return err
}

func (p *play) giveWay() {
	if p.leaveWay != nil {
		p.leaveWay()
		p.leaveWay = nil
	}
}

func (p *play) cast(life context.Context, job *engine.Job, casting engine.Casting) engine.Company {
	all := link.Seat{Shards: dispatch.Range{To: job.Shards()}, Casting: casting, Began: p.began}
	log := p.log.With("run", p.Claim.Run, "lottery", casting.Lottery.Number)
	company := p.crew.NewCompany(all, job.Roster().Len(), job.Footprint(), p, log)
	cast := func(ctx context.Context, cue *troupe.Cue) (answers []*troupe.Answer, err error) {
		p.giveWay()
		if !p.crew.Alone() {
			p.joined.Do(func() { p.job.way.join(life) })
			defer func() { p.leaveWay = p.job.way.take() }()
		}
		if !company.IsFar() || p.node.Podium { // The guard judges the process by its own troupe, or by its guest.
			return company.Cast(ctx, cue)
		}
		job, tried := memoryJob(*p.order.Load(), p.began), false
		job.Unload = p.end
		err = p.memory.Do(ctx, job, 1, func(ctx context.Context, _ int) error {
			if tried {
				return link.ErrGone // It has made way for another job.
			}
			tried = true
			answers, err = company.Cast(ctx, cue)
			return err
		})
		return answers, err
	}
	return engine.Company{Cast: cast, Dismiss: company.Dismiss, Slack: func() int {
		threads, wait := company.Reach()
		return threads*int(wait/crew.PerPlay) + job.Alone(casting, threads).Slack()
	}}
}

// round has the whole cluster compute a task, unless the play has always had this worker alone.
func (p *play) round(ctx context.Context, task *engine.Task) (*engine.Result, error) {
	p.giveWay()
	if p.crew.Alone() {
		return p.roundHere(ctx, *p.order.Load(), task)
	}
	order, err := p.order.Load().For(task)
	if err != nil {
		return nil, err
	}
	order.Claim.After = math.MaxUint64 // The play outlasts any change of leader.
	answer, err := p.call(ctx, "", order)
	if err != nil {
		return nil, err
	}
	return answer.Result(ctx)
}
