package sweep

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/report"
)

// UntilDecided rehearses some inputs on a run's seeds in order, a few at a time, and stops once one is a no-go.
// The worst of the reports that it returns therefore has the decision on all. The first seed goes alone.
func UntilDecided(
	ctx context.Context, seeds []uint64, rehearse func(context.Context, uint64) (report.Report, error),
) (reports []report.Report, decision report.Decision, err error) {
	const atOnce = 8
	decision = report.Go
	for count := 1; len(seeds) > 0 && decision != report.NoGo; count = atOnce {
		batch := make([]report.Report, min(count, len(seeds)))
		err := parallel.Limited(ctx, len(batch), atOnce, func(ctx context.Context, i int) (err error) {
			batch[i], err = rehearse(ctx, seeds[i])
			return err
		})
		if err != nil {
			return nil, "", err
		}
		for _, r := range batch {
			decision = decision.Worse(r.Decision)
		}
		reports, seeds = append(reports, batch...), seeds[len(batch):]
	}
	return reports, decision, nil
}
