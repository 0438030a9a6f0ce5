package cli

import (
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/wire"
)

// withService calls use with the cluster that --cluster names, or else with the
// one in the --data folder, which must exist.
func (a *app) withService(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	return a.useService(cmd.Context(), use)
}

func (a *app) useService(ctx context.Context, use func(context.Context, service.Service) error) error {
	a.allow(answerGrace)
	return a.connect(ctx, func(ctx context.Context, svc service.Service) error {
		if a.cluster != "" {
			ctx = wire.WithSession(ctx)
		}
		witness := &writeWitness{Service: svc}
		if !a.sentWrite() {
			a.witness.Store(witness)
		}
		err := a.explain(witness, witness.blameDeletion(ctx, service.Cancellable(ctx, witness, use)))
		if ctx.Err() != nil { // Only the nodes are left to stop.
			a.allow(tidyGrace)
		}
		return err
	})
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
		return use(ctx, run)
	})
}

func (a *app) openRecords(ctx context.Context, svc service.Service, name string) (*records.Run, error) {
	run, err := a.currentRun(ctx, svc, name)
	if err != nil {
		return nil, err
	}
	return records.Open(ctx, svc, run)
}
