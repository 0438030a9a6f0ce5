package engine_test

import (
	"runtime"
	"testing"

	"halvard.example/rollcall/bench/workload"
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
	options := engine.Options{Threads: runtime.GOMAXPROCS(0)}
	jobIn := func(folder string) *engine.Job {
		p := must.Have(plan.Read("../../../" + folder + "/plan.yaml"))
		pop := must.Have(population.Read("../../../" + folder + "/population.yaml"))
		return must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
	}
	for b.Loop() {
		if _, _, err := jobIn("examples/halvard").Run(b.Context(), options); err != nil {
			b.Fatal(err)
		}
		// A part of each of these is enough to show the paths that the example seldom takes.
		for _, name := range []string{"lossy-forwarders", "giant-caches", "many-steps"} {
			job := jobIn("bench/cases/" + name)
			must.Have(job.Compute(b.Context(), job.NewTask(nil, 0), engine.Range{To: job.Shards() / 20}, options))
		}
		for _, seed := range []uint64{308, 310, 322, 326} {
			job := jobOfWorkload(must.Have(workload.Random(seed)))
			must.Have(job.Compute(b.Context(), job.NewTask(nil, 0), engine.Range{To: job.Shards() / 8}, options))
		}
		// These have lasting overload.
		for _, seed := range []uint64{239, 244} {
			w := must.Have(workload.Random(seed)).Scaled(0.05)
			if _, _, err := jobOfWorkload(w).Run(b.Context(), options); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func jobOfWorkload(w workload.Workload) *engine.Job {
	pop := must.Have(population.Parse(workload.PopulationFile, []byte(w.Population)))
	p := must.Have(plan.Parse(workload.PlanFile, []byte(w.Plan)))
	return must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))
}
