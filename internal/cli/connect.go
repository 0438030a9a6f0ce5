package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/wire"
)

// withService calls use with the cluster that --cluster names, or else with the
// one in the --data folder, which must exist. The context ends with --timeout.
func (a *app) withService(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	ctx, cancel := a.bounded(cmd.Context())
	defer cancel()
	err := a.connectUntilEnd(ctx, func(ctx context.Context, svc service.Service) error {
		if a.cluster != "" {
			ctx = wire.WithSession(ctx)
		}
		witness := &writeWitness{Service: svc}
		err := a.explain(witness, witness.blameDeletion(ctx, service.Cancellable(ctx, witness, use)))
		if witness.listed.Load() {
			a.witness = witness
		}
		return err
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && fault.KindOf(err) == fault.Unavailable {
		const fix = "whatever was saved is kept, and the command is safe to repeat"
		if _, explained := errors.AsType[*fault.Error](err); !explained {
			return fault.Unavailablef("time ran out after %v", a.timeout).WithFix(fix)
		}
		return fault.Unavailablef("time ran out after %v: %w", a.timeout, err).WithFix(fix)
	}
	return err
}

// withNewService is withService for a command that may be the first to use its data folder.
func (a *app) withNewService(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	if a.cluster == "" {
		if _, err := folder.OpenOrCreate(a.data, 1, 1); err != nil {
			return err
		}
	}
	return a.withService(cmd, use)
}

// stuckAfter is how long a command may take to return once its time has run out, or it was told to end.
const stuckAfter = 5 * time.Second

// connectUntilEnd does not wait for a use that is stuck, as in a write to a full pipe. That would keep its data folder
// locked for good. All that is saved survives the end of the process.
func (a *app) connectUntilEnd(ctx context.Context, use func(context.Context, service.Service) error) error {
	ended := make(chan error, 1)
	go func() { ended <- parallel.Catch(func() error { return a.connect(ctx, use) }) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stuckAfter):
		a.stuck.Store(true)
		return ctx.Err()
	}
}

func (a *app) connect(ctx context.Context, use func(context.Context, service.Service) error) error {
	if a.cluster == "" {
		home, err := folder.Open(a.data)
		if err != nil {
			return err
		}
		return embedded.With(ctx, home, use)
	}
	member, err := config.Load(a.cluster)
	if err != nil {
		return err
	}
	client := node.Connect(member, nil)
	defer client.Close()
	return use(ctx, client)
}

// withRecords is withService for a command that reads one run's records, on the seed that it picks.
func (a *app) withRecords(
	cmd *cobra.Command, name string, choose chooser, use func(context.Context, *records.Run) error,
) error {
	return a.withChoice(cmd, name, choose, func(ctx context.Context, svc service.Service, chosen records.Choice) error {
		run, err := chosen.Open(ctx, svc)
		if err != nil {
			return err
		}
		return memory.Read(ctx, func(ctx context.Context) error { return use(ctx, run) })
	})
}

func (a *app) openRecords(ctx context.Context, svc service.Service, name string) (*records.Run, error) {
	run, err := a.currentRun(ctx, svc, name)
	if err != nil {
		return nil, err
	}
	return records.Open(ctx, svc, run)
}
