package cli

import (
	"context"
	"errors"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
)

// limited holds work that the command does itself, such as reading an inventory, to --timeout and to the
// memory budget. It does not wait for work that has been stopped, so that must write nothing.
func limited[T any](ctx context.Context, a *app, doing string, work func(context.Context) (T, error)) (T, error) {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	var result T
	guard := memory.NewGuard(memory.Budget())
	err := guard.Do(ctx, memory.Job{ID: doing}, 1, func(ctx context.Context, _ int) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		var value T
		done := make(chan error, 1)
		go func() {
			done <- parallel.Catch(func() (err error) {
				value, err = work(ctx)
				return err
			})
		}()
		select {
		case err := <-done:
			result = value
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	switch {
	case errors.Is(err, memory.ErrTooLarge):
		err = fault.Refusedf("stopped while %s: %w", doing, err).
			WithFix("raise the budget, or use a smaller population")
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		err = fault.Unavailablef("time ran out after %v, while %s", a.timeout, doing).WithFix("give a longer --timeout")
	}
	return result, err
}

// readPopulation reads a population's files. Unless p is nil, it checks them against that plan.
func (a *app) readPopulation(ctx context.Context, files []string, p *plan.Plan) (*population.Population, error) {
	return limited(ctx, a, "reading the population", func(context.Context) (*population.Population, error) {
		return population.ReadFor(p, files...)
	})
}

// readBase reads the inputs of a sweep.
func (a *app) readBase(ctx context.Context, o *sweepOptions) (*sweep.Base, error) {
	return limited(ctx, a, "reading the population", func(context.Context) (*sweep.Base, error) {
		return sweep.ReadBase(o.planFile, o.populationFiles)
	})
}
