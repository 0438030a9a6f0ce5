package worker

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

// connect returns a coordinator's end of a link on which serve is at work.
func connect(t *testing.T, serve func(*link.Link) error) *link.Link {
	near, far := link.Pipe()
	t.Cleanup(near.Close)
	go func() { _ = serve(far) }()
	near.Send(link.Message{Hello: &link.Node{Model: jobs.Model, Protocol: link.Protocol}})
	return near
}

// nextReply meanwhile answers heartbeats, and sends any of these blobs that is wanted.
func nextReply(l *link.Link, blobs ...[]byte) *link.Reply {
	for {
		m := must.Have(l.Receive())
		if m.Reply != nil {
			return m.Reply
		}
		var answer link.Message
		for _, blob := range blobs {
			if journal.Hash(blob) == m.Want {
				answer.Blob = &link.Blob{Hash: m.Want, Data: blob}
			}
		}
		l.Send(answer)
	}
}

func TestAPanicIsOneAssignmentsError(t *testing.T) {
	w := must.Have(New(Config{Name: "worker", Dir: t.TempDir()}))
	defer w.Close()
	l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
	p := must.Have(json.Marshal(must.Have(plan.Parse("plan.yaml", []byte(servicetest.Plan)))))
	manifest := must.Have(population.Parse("population.yaml", []byte(servicetest.Population))).Manifest.Encode()
	order := link.Order{
		Inputs: journal.Inputs{Plan: journal.Hash(p), Population: journal.Hash(manifest), Model: jobs.Model},
		Blobs:  [][]byte{p, manifest}, Rebuild: &link.Rebuild{},
	}
	// It lists no shards.
	l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: 1, Shards: dispatch.Range{To: 5}}})
	if reply := nextReply(l); reply.Failure == nil || !strings.Contains(reply.Failure.Message, "panic: runtime error") {
		t.Errorf("got %+v", reply)
	}
	l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: 2}})
	if reply := nextReply(l); reply.Failure != nil {
		t.Errorf("afterwards: %v", reply.Failure)
	}
}

// A slowComputations takes a second for each shard, and counts them.
type slowComputations struct {
	computations
	computed atomic.Int64
}

func (d *slowComputations) connect(t *testing.T) *link.Link {
	compute := func(ctx context.Context, c *computation) (link.Answer, error) {
		d.change(func() { c.running = true })
		for range 10 * c.Shards.Len() {
			for paused := true; paused && parallel.Sleep(ctx, time.Second/10); {
				paused = c.job.paused.Load()
			}
			if ctx.Err() != nil {
				break
			}
			d.computed.Add(1)
		}
		return link.Answer{Blocks: map[int][]byte{}}, ctx.Err()
	}
	return connect(t, func(l *link.Link) error {
		return link.Attendant{
			Other: func(link.Message) {}, Patience: link.DeadTicks,
			Do: func(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
				return d.answer(ctx, assign, attempt, compute)
			},
		}.Attend(t.Context(), l)
	})
}

func withComputations(t *testing.T, test func(*testing.T, *slowComputations)) {
	synctest.Test(t, func(t *testing.T) {
		d := &slowComputations{
			computations: computations{forget: func(journal.Inputs) {}, jobs: map[journal.Inputs]*job{}},
		}
		defer d.clear()
		test(t, d)
	})
}

func assign(key string, shards int, priority dispatch.Priority) link.Message {
	order := link.Order{Inputs: journal.Inputs{Plan: key}, Key: key, Priority: priority}
	return link.Message{
		Assign: &link.Assign{Order: order, Ticket: dispatch.Ticket(shards), Shards: dispatch.Range{To: shards}},
	}
}

func TestAComputationOutlivesItsLink(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		began := time.Now()
		for _, stay := range []time.Duration{time.Second, 0, 0} {
			l := d.connect(t)
			l.Send(assign("task", 4, dispatch.Foreground))
			time.Sleep(stay)
			if stay == 0 {
				nextReply(l)
			}
			l.Close()
			time.Sleep(stay)
		}
		if took := time.Since(began); took != 4*time.Second || d.computed.Load() != 40 {
			t.Errorf("three coordinators had four shards computed in %v, with %d tenths of work",
				took, d.computed.Load())
		}
		d.release(journal.Inputs{Plan: "task"})
		if len(d.holdings()) > 0 {
			t.Error("it holds results of a rehearsal that has ended")
		}
	})
}

func TestAComputationOutlivesOneLinkAfterAnother(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		for range 4 {
			l := d.connect(t)
			l.Send(assign("task", 8, dispatch.Foreground))
			time.Sleep(time.Second / 2)
			l.Close()
			time.Sleep(orphanLife / 2)
		}
		l := d.connect(t)
		l.Send(assign("task", 8, dispatch.Foreground))
		nextReply(l)
		if d.computed.Load() != 80 {
			t.Errorf("eight shards took %d tenths of work", d.computed.Load())
		}
	})
}

func TestFinishedWorkGivesWayWhenMemoryIsShort(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		var forgotten []string
		d.forget = func(inputs journal.Inputs) { forgotten = append(forgotten, inputs.Plan) }
		l := d.connect(t)
		l.Send(assign("short", 1, dispatch.Foreground))
		l.Send(assign("long", 3, dispatch.Foreground))
		nextReply(l)
		synctest.Wait()
		memo.Shared.Empty()
		if held := d.holdings(); len(held) != 1 || held["long"] == nil || !slices.Equal(forgotten, []string{"short"}) {
			t.Errorf("it holds %v, and has forgotten %v", held, forgotten)
		}
		if reply := nextReply(l); reply.Failure != nil {
			t.Errorf("the work under way: %v", reply.Failure)
		}
	})
}

func TestWorkThatNobodyAsksForSoonEnds(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		l := d.connect(t)
		l.Send(assign("task", 100, dispatch.Foreground))
		l.Send(link.Message{Cancel: 100})
		time.Sleep(3 * orphanLife)
		if d.computed.Load() > int64(orphanLife/(time.Second/10)) || len(d.holdings()) > 0 {
			t.Errorf("it did %d tenths of a shard", d.computed.Load())
		}
	})
}

func TestLessUrgentWorkIsPaused(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		l := d.connect(t)
		l.Send(assign("abandoned", 1, dispatch.Unattended))
		l.Send(assign("sweep", 2, dispatch.Background))
		l.Send(assign("awaited", 3, dispatch.Foreground))
		for _, want := range []dispatch.Ticket{3, 2, 1} {
			if got := nextReply(l).Ticket; got != want {
				t.Errorf("ticket %d ended when %d should have", got, want)
			}
		}
	})
}
