package cli

import (
	"context"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// withDryRun is withService, but turns to a copy of a data folder that the earlier release can still open.
func (a *app) withDryRun(cmd *cobra.Command, use func(context.Context, service.Service) error) error {
	err := a.withService(cmd, use)
	if fault.CodeOf(err) != service.WouldUpgrade || a.cluster != "" {
		return err
	}
	return a.withSalvaged(cmd, func(ctx context.Context, svc service.Service) error {
		version, err := svc.Version(ctx)
		if err == nil { // Any write upgrades the copy.
			_, err = svc.Withdraw(ctx, journal.NewRequestID(version))
		}
		if !fault.IsFinal(err) && err != nil {
			return err
		}
		return use(ctx, passingCopy{svc})
	})
}

// A passingCopy names no branch, since that ends with the command.
type passingCopy struct{ service.Service }

func (c passingCopy) TryStep(ctx context.Context, request service.StepRequest) (service.Trial, error) {
	trial, err := c.Service.TryStep(ctx, request)
	trial.Forecast = ""
	return trial, err
}

func (c passingCopy) TryAmend(ctx context.Context, request service.AmendRequest) (service.Preview, error) {
	preview, err := c.Service.TryAmend(ctx, request)
	preview.Forecast = ""
	return preview, err
}
