package clients

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// Settle demands progress from a cluster whose faults have ended, until ctx ends. Every run must finish
// with no help from a client, each replica must serve each journal, and a new rehearsal must run to its end.
func (l *Load) Settle(ctx context.Context) error {
	auditor := l.Client("auditor", 0)
	for _, run := range l.runNames() {
		if err := auditor.Audit(ctx, run); err != nil {
			return err
		}
	}
	last := auditor.Command(ctx, l.newRehearsal("last", l.Files.Script.Last()))
	if last.Outcome != record.Done {
		return fmt.Errorf("no progress: %v", last)
	}
	return auditor.Audit(ctx, last.Run, l.Files.Script.Last())
}

// Audit waits for a run to finish, if it exists, exports some of its phases, and reads its journal from every replica.
func (c Client) Audit(ctx context.Context, run string, phases ...int) error {
	first := c.member.Replicas[0]
	err := c.until(ctx, first, record.Call{Kind: record.ReadReport, Run: run}, func(answer *record.Call) bool {
		return answer.Report == nil || answer.Report.Complete() && len(answer.Report.Phases) > c.target(run)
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
	return err
}

func anyAnswer(*record.Call) bool { return true }

// target returns the number of steps that a run must save by itself.
func (s *Session) target(run string) int {
	calls := s.Calls()
	creation := calls[slices.IndexFunc(calls, func(call *record.Call) bool {
		return call.Run == run && (call.Kind == record.Rehearse || call.Kind == record.Branch)
	})]
	if creation.Kind == record.Branch {
		return creation.Phase - 1
	}
	return creation.Phase
}

// until repeats a read until it gets a definite answer that is good.
func (c Client) until(ctx context.Context, replica string, call record.Call, good func(*record.Call) bool) error {
	for {
		answer := c.ask(ctx, replica, call)
		if answer.Outcome != record.Unknown && good(answer) {
			return nil
		}
		if !Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("no progress: %v", answer)
		}
	}
}
