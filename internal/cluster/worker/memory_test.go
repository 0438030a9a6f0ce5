package worker

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/turns"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// verdicts returns the order for the round of a run of eight shards.
func verdicts() link.Order {
	p := must.Have(plan.Parse("plan.yaml", []byte(servicetest.Plan)))
	pop := must.Have(population.Parse("population.yaml", []byte("groups: [{name: all, count: 16000}]")))
	task := must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 0)).NewTask(nil, 0)
	text, manifest := must.Have(json.Marshal(p)), pop.Manifest.Encode()
	return link.Order{
		Inputs: journal.Inputs{Plan: journal.Hash(text), Population: journal.Hash(manifest), Model: jobs.Model},
		Blobs:  [][]byte{text, manifest}, Task: &link.Task{Task: task}, Key: "verdicts",
	}
}

func TestAWorkerThatIsShortOfMemoryComputesInPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answers []*link.Answer
		for _, threads := range []int{0, 1} {
			w, order := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Threads: 4})), verdicts()
			defer w.Close()
			known := &job{appetite: newAppetite(), expiry: time.AfterFunc(jobExpiry, func() {})}
			known.threads, w.computations.jobs[order.Inputs] = threads, known
			l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
			l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: 1, Shards: dispatch.Range{To: 8}}})
			answers = append(answers, &nextReply(l).Answer)
		}
		if whole, pieces := answers[0], answers[1]; len(whole.Results) != 1 || len(pieces.Results) != 8 ||
			whole.Conflicts(pieces) {
			t.Errorf("%d results and %d do not say the same", len(whole.Results), len(pieces.Results))
		}
	})
}

func TestManyRangesOfOneRunWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, order := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Threads: 1})), verdicts()
		defer w.Close()
		// More urgent work pauses each range that begins.
		urgent := &computation{Assign: &link.Assign{}, job: &job{}, running: true, stop: func() {}}
		w.computations.all, order.Priority = []*computation{urgent}, dispatch.Background
		l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
		for shard := range 8 {
			shards := dispatch.Range{From: shard, To: shard + 1}
			l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: dispatch.Ticket(shard + 1), Shards: shards}})
		}
		time.Sleep(time.Second)
		w.computations.change(func() {
			urgent.running = false
			waiting := slices.DeleteFunc(slices.Clone(w.computations.all[1:]), func(c *computation) bool { return c.running })
			if len(waiting) != 8-rangesAtOnce {
				t.Errorf("%d of 8 ranges wait", len(waiting))
			}
		})
		for range 8 {
			if reply := nextReply(l); reply.Failure != nil {
				t.Error(reply.Failure)
			}
		}
	})
}

func TestAWorkerOfACrowdDropsWhatItHoldsBeforeTheNextHasItsTurn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "turns")
	must.Have(0, turns.Create(path, 1))
	pool := must.Have(turns.Open(path))
	for _, resting := range []int64{1, 1 << 40} {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Turns: pool, Resting: resting}))
		defer w.Close()
		order, dropped := verdicts(), make(chan struct{})
		defer memo.Shared.Claim(1, func() { close(dropped) }).Release()
		l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
		l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: 1, Shards: dispatch.Range{To: 1}}})
		nextReply(l, order.Blobs...)
		must.Have(pool.Take(t.Context()))()
		select {
		case <-dropped:
			if resting > 1 {
				t.Error("it dropped what it had room for")
			}
		default:
			if resting == 1 {
				t.Error("it kept more than it may")
			}
		}
	}
}

func TestWorkersLendEachOtherTheirPortions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "portions")
		if err := turns.Create(path, 2); err != nil {
			t.Fatal(err)
		}
		var sizes []int
		var mu sync.Mutex
		large := portions{pool: must.Have(turns.Open(path)), resize: func(n int) {
			mu.Lock()
			defer mu.Unlock()
			sizes = append(sizes, n)
		}}
		small := portions{pool: must.Have(turns.Open(path))}
		mustWait := func(p *portions, wanted int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := p.take(ctx, wanted); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("it got %d portions that were in use", wanted)
			}
		}
		leave := must.Have(small.take(t.Context(), 1))
		mustWait(&large, 2)
		leave()
		leave = must.Have(large.take(t.Context(), 2))
		mustWait(&small, 1)
		leave()
		must.Have(small.take(t.Context(), 1))()
		time.Sleep(2 * keepPortions)
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(sizes, []int{2, 1}) {
			t.Errorf("its budget was that of %v portions", sizes)
		}
	})
}
