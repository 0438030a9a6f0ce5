package engine_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/bench/workload"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/keyset"
)

// heldUp keeps the process from its own portion, so that it cannot win a race.
type heldUp struct {
	context.Context
	until *sync.WaitGroup
}

func (h heldUp) Err() error {
	h.until.Wait()
	return h.Context.Err()
}

func TestACensusIsTheSameWhoeverAddsItUp(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	read := func(name string) string { return string(must.Have(os.ReadFile("../../../examples/halvard/" + name))) }
	w := workload.Workload{Plan: read(workload.PlanFile), Population: read(workload.PopulationFile)}.Scaled(0.02)
	w.Plan = strings.Replace(w.Plan, "dnskey_ttl: 48h", "dnskey_ttl: 30m", 1) // So some series are spread.
	job := jobOfWorkload(w)
	sheets := must.Have(job.Sheets(t.Context(), census.Look{}))
	want := must.Have(census.Tally(t.Context(), sheets))
	if slices.Min(want.OverFrom) == keyset.Never {
		t.Fatal("no site is short")
	}
	for name, helper := range map[string]census.Helper{
		"answers": job.AddUp,
		"hangs":   job.AddUp,
		"fails":   func(context.Context, []byte) ([]byte, error) { return nil, errors.New("lost") },
		"babbles": func(_ context.Context, portion []byte) ([]byte, error) { return fmt.Append(nil, len(portion)), nil },
	} {
		const helpers = 4 // Each gets a site.
		var asked sync.WaitGroup
		asked.Add(helpers)
		counted := func(ctx context.Context, portion []byte) ([]byte, error) {
			answer, err := helper(ctx, portion)
			asked.Done()
			if name == "hangs" {
				<-ctx.Done()
			}
			return answer, err
		}
		sheets.Helpers = slices.Repeat([]census.Helper{counted}, helpers)
		if got := must.Have(census.Tally(heldUp{t.Context(), &asked}, sheets)); !reflect.DeepEqual(got, want) {
			t.Errorf("if a helper %s, got %+v, want %+v", name, got, want)
		}
	}
}
