package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
)

// A command whose context has ended is waited for according to what it has in hand. Then it is left behind, as in a
// long computation or a write to a full pipe. All that is saved survives the end of the process.
const (
	// briefGrace is for one that has only files.
	briefGrace = 500 * time.Millisecond
	// answerGrace is for one that talks to a journal, and can say what it was waiting for.
	answerGrace = 1500 * time.Millisecond
	// tidyGrace is for one that must show what it has found, or stop nodes or other programs.
	tidyGrace = 5 * time.Second
)

const lastingAnnotation = "lasting"

// lasting marks a command that goes on until it is stopped. It must limit each of its requests or rounds itself.
func lasting(cmd *cobra.Command) *cobra.Command {
	cmd.Annotations = map[string]string{lastingAnnotation: ""}
	return cmd
}

// limited holds a command to --timeout, which counts from its start, and to the memory budget.
func (a *app) limited(ctx context.Context, command func(context.Context) error) error {
	ctx, cancel := a.bounded(ctx, a.began)
	defer cancel()
	task := memory.Task{Doing: "running the command", Fix: "ask for less, such as one phase or a smaller population"}
	err := memory.Confine(ctx, task, func(ctx context.Context) error { return a.untilEnd(ctx, command) })
	if errors.Is(err, memory.ErrTooLarge) && a.sentWrite() { // Exit code 3 would say that nothing was saved.
		return fault.Unavailablef("the write may be saved: %w", err)
	}
	return a.blameTimeout(ctx, err)
}

// bounded returns a context that ends when --timeout runs out.
func (a *app) bounded(ctx context.Context, since time.Time) (context.Context, context.CancelFunc) {
	if a.timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, since.Add(a.timeout))
}

// blameTimeout names --timeout in an error that it has caused.
func (a *app) blameTimeout(ctx context.Context, err error) error {
	if !errors.Is(ctx.Err(), context.DeadlineExceeded) || fault.KindOf(err) != fault.Unavailable {
		return err
	}
	const fix = "whatever was saved is kept, and the command is safe to repeat"
	if _, explained := errors.AsType[*fault.Error](err); !explained {
		return fault.Unavailablef("time ran out after %v", a.timeout).WithFix(fix)
	}
	return fault.Unavailablef("time ran out after %v: %w", a.timeout, err).WithFix(fix)
}

// allow lengthens the time for which the command is waited for once its context has ended.
func (a *app) allow(grace time.Duration) { a.grace.Store(max(a.grace.Load(), int64(grace))) }

// untilEnd does not wait long for a command that ignores its context, nor at all while that takes more memory.
func (a *app) untilEnd(ctx context.Context, command func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	a.allow(briefGrace)
	returned := make(chan error, 1)
	go func() { returned <- parallel.Catch(func() error { return command(ctx) }) }()
	select {
	case err := <-returned:
		return err
	case <-ctx.Done():
	}
	outgrows := memory.Outgrows()
	for ended := time.Now(); time.Since(ended) < time.Duration(a.grace.Load()) && !outgrows(); {
		select {
		case err := <-returned:
			return err
		case <-time.After(briefGrace / 100):
		}
	}
	a.stuck.Store(true)
	return ctx.Err()
}
