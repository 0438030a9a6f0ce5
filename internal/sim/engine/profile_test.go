package engine_test

import (
	"runtime"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// BenchmarkRehearsals is the source of the compiler's profile. After a large change to the model, run:
//
//	go test -trimpath -run '^$' -bench Rehearsals -benchtime 1x \
//		-cpuprofile cmd/rollcall/default.pgo ./internal/sim/engine
func BenchmarkRehearsals(b *testing.B) {
	for _, folder := range []string{
		"examples/halvard", "examples/recurring", "bench/cases/lossy-forwarders", "bench/cases/giant-caches",
	} {
		p := must.Have(plan.Read("../../../" + folder + "/plan.yaml"))
		pop := must.Have(population.Read("../../../" + folder + "/population.yaml"))
		b.Run(p.Name, func(b *testing.B) {
			for b.Loop() {
				job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
				if _, _, err := job.Run(b.Context(), engine.Options{Threads: runtime.GOMAXPROCS(0)}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
