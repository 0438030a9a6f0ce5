package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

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

// faults strikes at several moments of a rehearsal, and shows the wait for each.
func (b *bench) faults(ctx context.Context) error {
	const workers = 16
	return b.withCluster(ctx, workers, func(t *target) error {
		usual, err := t.rehearsals(ctx, halvard)
		if err != nil {
			return err
		}
		show("no fault, 16 workers", usual)
		for _, f := range []fault{
			{"worker crashes", worker, 1, crash}, {"worker freezes", worker, 1, freeze},
			{"coordinator crashes", coordinator, 1, crash}, {"coordinator freezes", coordinator, 1, freeze},
			{"journal leader crashes", journalLeader, 1, crash}, {"journal leader freezes", journalLeader, 1, freeze},
			{"2 of 16 workers lost", worker, 2, freeze}, {"worker at a tenth of its speed", worker, 1, crawl},
		} {
			var times []time.Duration
			for _, percent := range []int{10, 35, 60, 80} {
				took, err := t.rehearseUnder(ctx, f, median(usual)*time.Duration(percent)/100)
				if err != nil {
					return fmt.Errorf("%s at %d%%: %w", f.name, percent, err)
				}
				times = append(times, took)
			}
			show(f.name, times, fmt.Sprintf("%.2f s extra at worst", (slices.Max(times)-median(usual)).Seconds()))
		}
		return nil
	})
}

func (t *target) rehearseUnder(ctx context.Context, f fault, after time.Duration) (time.Duration, error) {
	const recovery = 3 * time.Second
	running, finish := context.WithCancel(ctx)
	struck := make(chan error, 1)
	time.AfterFunc(after, func() { struck <- t.strike(running, f) })
	took, err := t.rehearse(ctx, halvard)
	finish()
	defer time.Sleep(recovery)
	return took, errors.Join(err, <-struck)
}

func (t *target) strike(ctx context.Context, f fault) error {
	nodes, err := t.nodes(ctx)
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(n service.Node) bool { return !n.Up || !f.victims(n) })
	if len(nodes) < f.most {
		return errors.New("no such node is up")
	}
	results := make(chan error)
	for _, node := range nodes[:f.most] {
		go func() { results <- f.strike(ctx, node.PID) }()
	}
	for range f.most {
		err = errors.Join(err, <-results)
	}
	return err
}
