package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica"
)

func TestOnlyALastingWantOfAQuorumStands(t *testing.T) {
	const noQuorum, timeout = "the journal would lose its quorum: of 3 voters", 100*time.Second + time.Millisecond
	for name, c := range map[string]struct {
		refusal                string
		patience, lasts, takes time.Duration
	}{
		"a new leader":     {noQuorum, electionPatience, time.Second, time.Second},
		"replicas down":    {noQuorum, electionPatience, time.Minute, 2 * time.Second},
		"a slow start":     {noQuorum, startPatience, 40 * time.Second, 40 * time.Second},
		"a start in vain":  {noQuorum, startPatience, time.Hour, startPatience},
		"time runs out":    {noQuorum, time.Hour, time.Hour, timeout},
		"some other cause": {"replica-2 runs an older release", startPatience, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			began := time.Now()
			_, err := askAgainForQuorum(ctx, c.patience, func(context.Context, replica.Change) (replica.Roster, error) {
				if time.Since(began) < c.lasts {
					return replica.Roster{}, fault.Refusedf("%s", c.refusal)
				}
				return replica.Roster{}, nil
			}, replica.Change{Remove: "replica-1"})
			if took := time.Since(began); took != c.takes || (err != nil) != (c.takes < c.lasts) {
				t.Errorf("%s: after %s it gives %v", name, took, err)
			}
		})
	}
}
