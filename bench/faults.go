package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
)

// fault is something done to some nodes part-way through a rehearsal.
type fault struct {
	name    string
	victims func(service.Node) bool
	most    int
	// strike harms a process until ctx ends.
	strike func(ctx context.Context, pid int) error
}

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

func worker(n service.Node) bool { return n.Role == "worker" }

func coordinator(n service.Node) bool { return n.Role == "coordinator" && n.Leader }

func journalLeader(n service.Node) bool { return !worker(n) && n.Role != "coordinator" && n.Leader }

var faults = []fault{
	{"worker crashes", worker, 1, crash}, {"worker freezes", worker, 1, freeze},
	{"coordinator crashes", coordinator, 1, crash}, {"coordinator freezes", coordinator, 1, freeze},
	{"journal leader crashes", journalLeader, 1, crash}, {"journal leader freezes", journalLeader, 1, freeze},
	{"2 of 16 workers lost", worker, 2, freeze}, {"worker at a tenth of its speed", worker, 1, crawl},
}

// errTooLate means that the rehearsal was over, or the victim gone, before the fault could strike.
var errTooLate = errors.New("too late to strike")

// faults strikes at evenly spaced moments of a rehearsal, and shows the wait for each.
func (b *bench) faults(ctx context.Context) error {
	return b.withCluster(ctx, size{coordinators: 2, workers: 16}, func(c *cluster) error {
		usual, err := b.repeat(func() (time.Duration, error) { return c.rehearse(ctx, halvard) })
		if err != nil {
			return err
		}
		b.show("no fault", usual)
		for _, f := range faults {
			if err := c.showFault(ctx, f, median(usual)); err != nil {
				return fmt.Errorf("%s: %w", f.name, err)
			}
		}
		return nil
	})
}

func (c *cluster) showFault(ctx context.Context, f fault, usual time.Duration) error {
	var times []time.Duration
	var notes []string
	for i := range c.strikes {
		percent := (2*i + 1) * 50 / c.strikes
		took, err := c.rehearseUnder(ctx, f, usual*time.Duration(percent)/100)
		if took, err = c.orAfresh(ctx, took, err); errors.Is(err, errTooLate) {
			notes = append(notes, fmt.Sprintf("no strike at %d%%", percent))
		} else if err != nil {
			return err
		}
		times = append(times, took)
	}
	c.show(f.name, times, notes...)
	return nil
}

func (c *cluster) rehearseUnder(ctx context.Context, f fault, after time.Duration) (time.Duration, error) {
	const recovery = 2 * time.Second
	r := c.newRehearsal(halvard)
	running, finish := context.WithCancel(ctx)
	struck := make(chan error, 1)
	time.AfterFunc(after, func() { struck <- c.strike(running, f, int(r.seed)) })
	took, err := c.timed(ctx, r.args()...)
	finish()
	strikeErr := <-struck
	parallel.Sleep(ctx, recovery)
	return took, cmp.Or(err, strikeErr)
}

// strike takes its victims in turn, since a worker that has just been slow gets no work for a while.
func (c *cluster) strike(ctx context.Context, f fault, turn int) error {
	nodes, err := c.nodes(ctx)
	if err != nil && ctx.Err() == nil {
		return err
	}
	// A coordinator stops leading just before the command ends.
	nodes = slices.DeleteFunc(nodes, func(n service.Node) bool { return !n.Up || !f.victims(n) })
	if ctx.Err() != nil || len(nodes) < f.most {
		return errTooLate
	}
	var group errgroup.Group
	for i := range f.most {
		group.Go(func() error { return f.strike(ctx, nodes[(turn*f.most+i)%len(nodes)].PID) })
	}
	return group.Wait()
}
