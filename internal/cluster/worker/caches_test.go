package worker

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each shard asks shared caches of its own. Their histories fit the budget, but those of all the shards do not.
func TestAWorkerDropsTheCachesOfEarlierShardsAndGoesOn(t *testing.T) {
	const shards, each = 16, 100
	groups := "groups:\n"
	for i := range shards {
		groups += fmt.Sprintf("  - {name: caches%d, count: %d}\n", i, each)
		groups += fmt.Sprintf("  - {name: clients%d, count: %d, upstream: {zipf: {among: caches%[1]d, exponent: 0}}}\n",
			i, 2000-each)
	}
	often := strings.NewReplacer("ttl: 48h", "ttl: 1h", "resign_every: 10d", "resign_every: 6h")
	p := must.Have(plan.Parse("plan.yaml", []byte(often.Replace(servicetest.Plan))))
	pop := must.Have(population.Parse("population.yaml", []byte(groups)))
	text, manifest := must.Have(json.Marshal(p)), pop.Manifest.Encode()
	order := link.Order{
		Inputs: journal.Inputs{Plan: journal.Hash(text), Population: journal.Hash(manifest), Model: jobs.Model},
		Blobs:  [][]byte{text, manifest}, Key: "verdicts",
	}

	job := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 0))
	var want link.Answer
	rehearsal := engine.Rehearsal{Job: job, Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		result := must.Have(job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2}))
		order.Task, want.Results = &link.Task{Task: task}, [][]byte{must.Have(result.MarshalBinary())}
		return result, nil
	}}
	_, shares, err := rehearsal.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	rebuild := link.Rebuild{Phase: len(shares) - 1, Shares: shares}
	blocks := link.Answer{Blocks: map[int][]byte{}}
	for shard := range shards {
		rebuild.Shards = append(rebuild.Shards, shard)
		blocks.Blocks[shard] = must.Have(job.Block(t.Context(), shares, rebuild.Phase, shard))
	}
	withHistories := liveBytes()
	runtime.KeepAlive(job)
	without := liveBytes()
	guard := memory.NewGuard((without + (withHistories-without)/3) / 4 * 5)

	w := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Threads: 1, Memory: guard}))
	defer w.Close()
	l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
	for ticket, want := range []link.Answer{want, blocks} {
		assign := link.Assign{Order: order, Ticket: dispatch.Ticket(ticket + 1), Shards: dispatch.Range{To: shards}}
		l.Send(link.Message{Assign: &assign})
		if reply := nextReply(l, text, manifest); reply.Failure != nil || reply.Answer.Conflicts(&want) {
			t.Errorf("order %d has failed, or has another answer: %v", ticket+1, reply.Failure)
		}
		order = link.Order{Inputs: order.Inputs, Rebuild: &rebuild}
	}

	_, conductor := w.computations.open(order)
	held := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 0))
	conductor.job.prepared.Store(new(weak.Make(held)))
	for shard := range shards {
		must.Have(held.Block(t.Context(), shares, rebuild.Phase, shard))
	}
	laden := liveBytes()
	w.shed(&try{computation: conductor})
	if freed := laden - liveBytes(); freed < (withHistories-without)/2 {
		t.Errorf("while a play holds the job, only %d bytes of %d are freed", freed, withHistories-without)
	}
	runtime.KeepAlive(held)
}
