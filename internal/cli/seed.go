package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
)

func seedFlag(cmd *cobra.Command, seed *string, usual string) {
	cmd.Flags().StringVar(seed, "seed", "", "of a run's several seeds, show this `SEED` (default "+usual+")")
	offer(cmd, "seed", []string{records.WorstSeed})
}

// A chooser picks one of a run's seeds.
type chooser func(context.Context, service.Service, journal.Run) (records.Choice, error)

// withChoice is withService for a command that shows one of a run's seeds, and says which.
func (a *app) withChoice(
	cmd *cobra.Command, name string, choose chooser, use func(context.Context, service.Service, records.Choice) error,
) error {
	return a.withService(cmd, func(ctx context.Context, svc service.Service) error {
		whole, err := a.currentRun(ctx, svc, name)
		if err != nil {
			return err
		}
		chosen, err := choose(ctx, svc, whole)
		if err == nil {
			err = a.noteSeed(ctx, svc, whole, chosen.Seed)
		}
		if err != nil {
			return err
		}
		return use(ctx, svc, chosen)
	})
}

// noteSeed says on which of a run's several seeds its resolvers are shown.
func (a *app) noteSeed(ctx context.Context, svc service.Service, run journal.Run, shown uint64) error {
	if len(run.Seeds) == 0 {
		return nil
	}
	whole, err := svc.Report(ctx, run.Name)
	if err != nil {
		return err
	}
	deciding := whole.RulingFrom(run.Behind()).Seed
	whole.Seed = shown
	if shown == deciding {
		a.notef("Run %s is shown on seed %d, the worst of its %d.", run.Name, shown, len(run.Seeds)+1)
	} else {
		a.notef("Run %s is shown on seed %d. For its worst, add --seed %d.", run.Name, shown, deciding)
	}
	for _, other := range whole.OtherDecidingSeeds() {
		if other.Seed != deciding {
			a.notef("Its phase %s is %s on seed %d. See --seed %[3]d.", other.Step, other.Decision, other.Seed)
		}
	}
	return nil
}

// keepingSeed has some commands about a run go on with the seed that is shown.
func keepingSeed(run journal.Run, shown uint64, next []suggestion) []suggestion {
	for i := 0; i < len(next) && len(run.Seeds) > 0; i++ {
		next[i].words = append(next[i].words, "--seed", strconv.FormatUint(shown, 10))
	}
	return next
}
