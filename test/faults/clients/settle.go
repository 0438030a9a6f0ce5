package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/test/faults/record"
)

// Settle demands progress from a cluster whose faults have ended, until ctx ends. Every run must finish
// with no help from a client, each replica must serve each journal, and a new rehearsal must run to
// its end and answer every question.
func (l *Load) Settle(ctx context.Context) error {
	auditor := l.Client("auditor", 0)
	if err := l.auditRuns(ctx, auditor); err != nil {
		return err
	}
	last := auditor.Command(ctx, l.newStudy("last"))
	if last.Outcome != record.Done {
		return fmt.Errorf("no progress: %v", last)
	}
	answers := []*record.Call{auditor.Export(ctx, last.Run, true)}
	for _, kind := range questions {
		answers = append(answers, auditor.Command(ctx, record.Call{Kind: kind, Run: last.Run}))
	}
	for _, answer := range answers {
		if answer.Outcome != record.Done {
			return fmt.Errorf("no progress: %v", answer)
		}
	}
	return errors.Join(auditor.Audit(ctx, last.Run, l.Files.Script.Last()), l.auditGuests(ctx), l.auditStudy(ctx))
}

func (l *Load) auditRuns(ctx context.Context, auditor Client) error {
	var group errgroup.Group
	if !l.Distant {
		group.SetLimit(1)
	}
	for _, run := range l.runNames() {
		group.Go(func() error { return auditor.Audit(ctx, run) })
	}
	return group.Wait()
}

// SettleFromAfar is Settle without the questions, since a search takes hundreds of round trips.
func (l *Load) SettleFromAfar(ctx context.Context) error {
	auditor := l.Client("auditor", 0)
	var group errgroup.Group
	group.Go(func() error { return l.auditRuns(ctx, auditor) })
	group.Go(func() error {
		last := auditor.Command(ctx, l.newStudy("last"))
		if last.Outcome != record.Done {
			return fmt.Errorf("no progress: %v", last)
		}
		return auditor.Audit(ctx, last.Run, l.Files.Script.Last())
	})
	group.Go(func() error { return errors.Join(l.auditGuests(ctx), l.auditStudy(ctx)) })
	return group.Wait()
}

// Audit waits for a run to finish, if it exists, exports some of its phases, and reads its journal from every replica.
// It resumes a run that was cancelled.
func (c Client) Audit(ctx context.Context, run string, phases ...int) error {
	first := c.member.Replicas[0]
	err := c.until(ctx, first, record.Call{Kind: record.ReadReport, Run: run}, func(answer *record.Call) bool {
		if answer.Report != nil && answer.Report.Stopped != "" {
			c.Command(ctx, record.Call{
				Kind: record.Amend, Run: run, Inputs: record.Inputs{Plan: record.Keep, Population: 1},
			})
		}
		return answer.Report == nil || answer.Report.Whole() && len(answer.Report.Phases) > c.target(run)
	})
	for _, phase := range phases {
		if err == nil {
			err = c.until(ctx, first, record.Call{Kind: record.ReadVerdicts, Run: run, Phase: phase}, anyAnswer)
		}
	}
	for _, replica := range c.member.Replicas {
		if err == nil {
			err = c.until(ctx, replica, record.Call{Kind: record.ReadJournal, Run: run}, anyAnswer)
		}
	}
	if err == nil {
		err = c.until(ctx, first, record.Call{Kind: record.ReadDeletions, Run: run}, anyAnswer)
	}
	return err
}

func anyAnswer(*record.Call) bool { return true }

func creates(call *record.Call) bool {
	return call.Kind == record.Rehearse || call.Kind == record.Branch
}

// target returns the number of steps that a run must save by itself.
func (s *Session) target(run string) int {
	s.mu.Lock()
	calls := slices.Concat(s.calls, s.creations)
	s.mu.Unlock()
	creation := calls[slices.IndexFunc(calls, func(call *record.Call) bool { return call.Run == run && creates(call) })]
	if creation.Kind == record.Branch {
		return creation.Phase - 1
	}
	return creation.Phase
}

// until repeats a read until it gets a definite answer that is good.
func (c Client) until(ctx context.Context, replica string, call record.Call, good func(*record.Call) bool) error {
	for {
		answer := c.Ask(ctx, replica, call)
		if answer.Outcome != record.Unknown && good(answer) {
			return nil
		}
		if !Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("no progress: %v", answer)
		}
	}
}
