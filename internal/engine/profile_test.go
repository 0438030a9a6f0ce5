package engine_test

import (
	"errors"
	"runtime"
	"testing"

	"halvard.example/rollcall/internal/engine"
	"halvard.example/rollcall/internal/plan"
	"halvard.example/rollcall/internal/population"
)

// BenchmarkHalvard is the source of the compiler's profile. After a large change to the model, run:
//
//	go test -trimpath -run '^$' -bench Halvard -benchtime 1x -cpuprofile cmd/rollcall/default.pgo ./internal/engine
func BenchmarkHalvard(b *testing.B) {
	p, planErr := plan.Read("../../examples/halvard/plan.yaml")
	pop, err := population.Read("../../examples/halvard/population.yaml")
	if err := errors.Join(planErr, err); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		job, err := engine.NewJob(p, pop.Manifest, pop.Chunks, 1)
		if err == nil {
			_, _, err = job.Run(b.Context(), engine.Options{Threads: runtime.GOMAXPROCS(0)})
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
