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

// noteSeed says on which of a run's several seeds its resolvers are shown.
func (a *app) noteSeed(ctx context.Context, svc service.Service, run journal.Run, shown uint64) error {
	deciding, err := records.DecidingSeed(ctx, svc, run)
	switch {
	case err != nil || len(run.Seeds) == 0:
	case shown == deciding:
		a.notef("Run %s is shown on seed %d, the worst of its %d.", run.Name, shown, len(run.Seeds)+1)
	default:
		a.notef("Run %s is shown on seed %d. For its worst, add --seed %d.", run.Name, shown, deciding)
	}
	return err
}

// keepingSeed has some commands about a run go on with the seed that is shown.
func keepingSeed(run journal.Run, shown uint64, next []suggestion) []suggestion {
	for i := 0; i < len(next) && len(run.Seeds) > 0; i++ {
		next[i].words = append(next[i].words, "--seed", strconv.FormatUint(shown, 10))
	}
	return next
}
