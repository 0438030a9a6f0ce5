package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
)

// mostFailedPlays is how often a play may fail, as against being lost, with everybody in its crew.
const mostFailedPlays = 2

// A ledPlay is one that this coordinator has asked a worker or a podium to conduct.
type ledPlay struct {
	led       *ledRun
	order     link.Order
	key       string
	began     time.Time
	shards    int
	lottery   load.Lottery
	footprint engine.Footprint
	// attempt is as in a link.Brief.
	attempt uint64

	// The coordinator's lock guards the rest. Workers are named by their instances.
	conductor    string
	crew, spares []string
	// barred holds those whom the conductor will not have, and deposed those who have failed as conductors.
	barred, deposed []string
	// onPodium is set while one conducts. Once one has had to give up, it is for workersOnly.
	onPodium, workersOnly bool
	// small is as in a link.Report.
	small bool
	// failures widens its crews. From the first on, it goes on beside none of its rehearsal's other plays.
	failures int
	// lacksMemory is set if that was the last one's cause.
	lacksMemory bool
}

// play has a crew take one to its end. Whenever the conductor is lost, another goes on from what it last told.
func (c *Coordinator) play(
	ctx context.Context, p *ledPlay, from *engine.Play, audience engine.Audience,
) (*engine.Play, error) {
	order := p.order
	p.key, p.began = order.PlayKey(from), time.Now()
	p.lottery = from.Lottery
	c.changePlays(func() { c.plays = append(c.plays, p) })
	defer c.changePlays(func() {
		c.plays = slices.DeleteFunc(c.plays, func(other *ledPlay) bool { return other == p })
	})
	if p.shards >= fewestShardsShared && (p.lottery.Number > 0 || from.Accompanied) {
		parallel.Sleep(ctx, time.Duration(p.turn())*link.Redial)
	}
	tell := audience.Tell
	audience.Tell = func(told *engine.Play) {
		from = told
		if tell != nil {
			tell(told)
		}
	}
	for failedOnAll := 0; ; {
		result, err := c.attend(ctx, p, from, audience)
		switch {
		case err == nil:
			c.metrics.rounds.Observe(time.Since(p.began).Seconds())
			c.log.Log(ctx, roundLevel(order, time.Since(p.began)), "finished a play", "run", order.Claim.Run,
				"play", from.String(), "took", time.Since(p.began), "workers", len(p.crew))
			return result, nil
		case ctx.Err() != nil:
			c.callOff(ctx, p)
			return nil, ctx.Err()
		case errors.Is(err, dispatch.ErrConflict):
			return nil, err
		case p.onPodium && !errors.Is(err, link.ErrGone): // That says nothing of what the workers can do.
			c.log.Info("leaving a play to the workers", "run", order.Claim.Run, "play", from.String(), "reason", err)
			c.changePlays(func() { p.workersOnly = true })
			c.depose(p, nil)
			continue
		case errors.Is(err, link.ErrGone), errors.Is(err, crew.ErrResigned):
			c.log.Info("lost a conductor", "run", order.Claim.Run, "play", from.String())
			c.depose(p, nil)
			parallel.Sleep(ctx, link.Redial)
			continue
		}
		c.log.Warn("a play has failed", "run", order.Claim.Run, "play", from.String(), "error", err)
		if c.depose(p, err) {
			failedOnAll++
		}
		if failedOnAll == mostFailedPlays {
			return nil, workersError{err, true}
		}
		from = new(*from)
		from.Cramped = true
	}
}

func (c *Coordinator) changePlays(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// attend briefs one conductor again and again, until the play is over or that conductor is.
func (c *Coordinator) attend(
	ctx context.Context, p *ledPlay, from *engine.Play, audience engine.Audience,
) (_ *engine.Play, err error) {
	if ctx.Err() != nil { // A call would still be sent, and begin a play that nobody waits for.
		return nil, ctx.Err()
	}
	p.attempt = rand.Uint64()
	brief := c.hire(p)
	for ; p.conductor == ""; brief = c.hire(p) {
		if !parallel.Sleep(ctx, 2*link.Redial) {
			return nil, ctx.Err()
		}
	}
	brief.Play, err = link.Pack(from)
	if err != nil {
		return nil, err
	}
	for order := p.order; ; order.Blobs = nil {
		order.Brief, order.Priority = new(brief), c.priorityOf(order)
		answer, err := c.call(ctx, p.conductor, order, false)
		if err != nil {
			return nil, err
		}
		report := answer.Report
		if report == nil {
			return nil, errors.New("a conductor gave no report")
		}
		if report.Told != nil {
			from = new(engine.Play)
			if err := link.Unpack(report.Told, from); err != nil {
				return nil, err
			}
		}
		c.takeReport(p, report)
		if report.Done {
			return from, nil
		}
		if report.Told != nil {
			audience.Tell(from)
		}
		if audience.Progress != nil {
			audience.Progress(report.Progress)
		}
		if c.hasOutgrown(p) {
			c.callOff(ctx, p)
			return nil, crew.ErrResigned
		}
		if report.Resigned {
			return nil, crew.ErrResigned
		}
		brief = c.hire(p)
		brief.Heard = report.Serial
	}
}

func (c *Coordinator) takeReport(p *ledPlay, report *link.Report) {
	const crawling = -2 // as in speeds
	c.changePlays(func() {
		for _, instance := range report.Slow {
			if !slices.Contains(p.barred, instance) {
				c.speeds[instance] = (c.speeds[instance] + crawling) / 2
			}
		}
		p.crew, p.barred = report.Crew, report.Barred
		p.small = p.small || report.Small && p.onPodium
	})
}

// depose takes the conductor's failure, or nil, and reports whether the play had had every worker, and them to itself.
func (c *Coordinator) depose(p *ledPlay, failure error) (hadAll bool) {
	c.changePlays(func() {
		hadAll = p.failures > 0 && c.threadsWanted(p, c.theft()) >= c.pool.Threads(false)
		p.deposed = append(p.deposed, p.conductor)
		p.conductor, p.onPodium = "", false
		p.crew, p.barred = nil, nil
		p.spares = nil
		if failure != nil {
			p.failures, p.lacksMemory = p.failures+1, dispatch.LacksMemory(failure)
		}
	})
	return hadAll
}

// callOff stops a play, unless its run is about to be taken up again, here or by the next leader.
func (c *Coordinator) callOff(ctx context.Context, p *ledPlay) {
	if p.conductor == "" || errors.Is(context.Cause(ctx), errStillNeeded) || p.led.displaced.Err() != nil {
		return
	}
	if next, _, _ := c.route(p.conductor, false); next != nil { // Otherwise it expires.
		conductor, order := p.conductor, link.Order{Brief: &link.Brief{Key: p.key, Attempt: p.attempt, Stop: true}}
		go func() { _, _ = next.link.Call(context.WithoutCancel(ctx), conductor, order) }()
	}
}

// priorityOf returns the present one of an order's run. A play is not displaced, but takes its new place.
func (c *Coordinator) priorityOf(order link.Order) dispatch.Priority {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.Priority(order.Claim.Run, order.Priority)
}
