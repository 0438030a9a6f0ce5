package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/parallel"
)

// A fault is something done to some nodes part-way through a rehearsal.
type fault struct {
	victims func(node) bool
	count   int
	harm    harm
}

// A harm is done to a process until ctx ends.
type harm func(ctx context.Context, pid int) error

func crash(_ context.Context, pid int) error { return syscall.Kill(pid, syscall.SIGKILL) }

func freeze(ctx context.Context, pid int) error {
	err := syscall.Kill(pid, syscall.SIGSTOP)
	<-ctx.Done()
	return errors.Join(err, syscall.Kill(pid, syscall.SIGCONT))
}

// crawl lets a process run for a tenth of the time.
func crawl(ctx context.Context, pid int) (err error) {
	for err == nil && ctx.Err() == nil {
		frozen, thaw := context.WithTimeout(ctx, 90*time.Millisecond)
		err = freeze(frozen, pid)
		thaw()
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func worker(n node) bool { return n.Role == "worker" }

func coordinator(n node) bool { return n.Role == "coordinator" && n.Leader }

func relay(n node) bool { return n.Role == "coordinator" && !n.Leader }

func journalLeader(n node) bool { return !worker(n) && n.Role != "coordinator" && n.Leader }

// A disturbance runs beside a rehearsal until ctx ends, and returns how often it struck. usual is the wait without it.
type disturbance func(ctx context.Context, c cluster, usual time.Duration) (strikes int, _ error)

// atWorst strikes the example at evenly spaced moments, one for each rehearsal.
func atWorst(f fault) measure {
	return func(ctx context.Context, t trial) (figure, error) {
		disturbances := make([]disturbance, t.strikes)
		for i := range disturbances {
			disturbances[i] = f.at((float64(i) + 0.5) / float64(t.strikes))
		}
		return t.withstand(ctx, example, disturbances...)
	}
}

func midway(workload string, f fault) measure {
	return func(ctx context.Context, t trial) (figure, error) { return t.withstand(ctx, workload, f.at(0.5)) }
}

// at strikes once, after a part of the usual wait.
func (f fault) at(part float64) disturbance {
	return func(ctx context.Context, c cluster, usual time.Duration) (int, error) {
		parallel.Sleep(ctx, time.Duration(part*float64(usual)))
		return f.strike(ctx, c)
	}
}

// repeatedFaults crashes or freezes any node every 6 seconds. The first fault comes before the usual wait is over.
func repeatedFaults(ctx context.Context, t trial) (figure, error) {
	const gap = 6 * time.Second
	return t.withstand(ctx, "twenty-million",
		func(ctx context.Context, c cluster, usual time.Duration) (strikes int, err error) {
			parallel.Sleep(ctx, rand.N(min(gap, usual)))
			for err == nil && ctx.Err() == nil {
				turn, end := context.WithTimeout(ctx, gap)
				var struck int
				struck, err = fault{
					func(node) bool { return true }, 1, []harm{crash, freeze}[rand.N(2)],
				}.strike(turn, c)
				strikes += struck
				<-turn.Done()
				end()
			}
			return strikes, err
		})
}

// strike harms random victims as soon as there are any, and returns 1. A coordinator leads only during a rehearsal.
func (f fault) strike(ctx context.Context, c cluster) (int, error) {
	for {
		nodes, err := c.nodes(ctx)
		if ctx.Err() != nil {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		nodes = slices.DeleteFunc(nodes, func(n node) bool { return !n.Up || n.PID <= 0 || !f.victims(n) })
		if len(nodes) < f.count {
			continue
		}
		var group errgroup.Group
		for _, i := range rand.Perm(len(nodes))[:f.count] {
			group.Go(func() error { return f.harm(ctx, nodes[i].PID) })
		}
		return 1, group.Wait()
	}
}

// withstand rehearses one seed in peace and then under each disturbance, always on a new cluster of 16 workers.
// The digests must agree. Its figure is the most that one added to the wait.
func (t trial) withstand(ctx context.Context, workload string, disturbances ...disturbance) (figure, error) {
	s := size{coordinators: 2, workers: 16}
	r, err := t.prepare(workload)
	if err != nil {
		return figure{}, err
	}
	var want []byte
	usual, err := t.onCluster(ctx, s, func(c cluster) (f figure, err error) {
		want, f, err = c.command(ctx, r.args()...)
		return f, err
	})
	if err != nil {
		return figure{note: "without a fault"}, err
	}
	worst, strikes := time.Duration(0), 0
	for _, disturb := range disturbances {
		f, err := t.onCluster(ctx, s, func(c cluster) (figure, error) {
			running, finish := context.WithCancel(ctx)
			var beside errgroup.Group
			beside.Go(func() error {
				struck, err := disturb(running, c, usual.wait)
				strikes += struck
				return err
			})
			got, f, err := c.command(ctx, r.args()...)
			finish()
			return f, cmp.Or(err, beside.Wait(), sameDigests(got, want))
		})
		if err != nil {
			return figure{}, err
		}
		worst = max(worst, f.wait)
	}
	return figure{wait: worst - usual.wait, note: fmt.Sprintf("extra on %ss, %d struck", usual.seconds(), strikes)}, nil
}
