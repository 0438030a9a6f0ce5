package memory

import (
	"context"
	"errors"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
)

// In one process a command may wait for a request, and a request for a run. So they cannot share a line.
var commands, requests = sync.OnceValue(newJunior), sync.OnceValue(newJunior)

func newJunior() *Guard {
	g := NewGuard(Budget())
	g.senior = process()
	return g
}

// A Task says how some work lines up, and what its refusal says.
type Task struct {
	// Priority is lowest for the last to be interrupted.
	Priority int
	// Doing completes "stopped while", and Fix completes "raise the budget, or".
	Doing, Fix string
}

// Reading is the Task of a reader of a run's records.
var Reading = Task{Doing: "reading the records", Fix: "ask for one phase"}

// Read has the readers of a run's records take turns where memory is short, so read may be called again. One that
// does not fit alone is refused. Within other such work, it is a part of that.
func Read(ctx context.Context, read func(context.Context) error) error {
	return commands().within(ctx, Reading, read)
}

// Answer is Read for a part of a request to a node, which must save nothing. If others may be to blame, the request
// is not refused but invited to come again.
func Answer(ctx context.Context, task Task, work func(context.Context) error) error {
	return requests().within(ctx, task, work)
}

func (g *Guard) within(ctx context.Context, task Task, work func(context.Context) error) error {
	if outer, guarded := ctx.Value(guardKey{}).(*Guard); guarded && outer.ceiling == nil {
		return work(ctx)
	}
	hadCompany := hasCompany(ctx)
	job := Job{ID: new(int), Priority: task.Priority}
	err := g.Do(ctx, job, 1, func(ctx context.Context, _ int) error { return work(ctx) })
	if isUnworded(err) && (hadCompany || hasCompany(ctx) || isHalfFull(ctx)) {
		return invite(err)
	}
	return task.word(err)
}

// isUnworded reports whether an error is a guard's own refusal, to which nobody has added advice.
func isUnworded(err error) bool { return errors.Is(err, ErrTooLarge) && fault.From(err).Fix == "" }

func (t Task) word(err error) error {
	if isUnworded(err) {
		return fault.Refusedf("stopped while %s: %w", t.Doing, err).WithFix("raise the budget, or %s", t.Fix)
	}
	return err
}
