package worker

import (
	"encoding/json"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

func TestPresumedBlocksAreStoredOnlyOnceTheyAreFinal(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(servicetest.Plan)))
	people := must.Have(population.Parse("population.yaml", []byte(servicetest.Population)))
	job := must.Have(jobs.New(p, people.Manifest, people.Chunks, 0, journal.Effort{}))
	blobs := [][]byte{must.Have(json.Marshal(p)), people.Manifest.Encode()}
	order := must.Have(link.Order{
		Inputs: journal.Inputs{Plan: journal.Hash(blobs[0]), Population: journal.Hash(blobs[1]), Model: jobs.Model},
		Blobs:  blobs, Keep: true, Presumed: true,
	}.For(job.NewTask(nil, 0)))
	successors := order
	successors.Presumed = false
	for _, byNextLeader := range []bool{false, true} {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir()}))
		t.Cleanup(w.Close)
		l := connect(t, func(l *link.Link) error { return w.serve(t.Context(), l, link.DeadTicks) })
		var ticket dispatch.Ticket
		do := func(order link.Order) *link.Reply {
			ticket++
			l.Send(link.Message{Assign: &link.Assign{Order: order, Ticket: ticket, Shards: dispatch.Range{To: 1}}})
			return nextReply(l)
		}
		stored := func() int { return len(do(link.Order{Collect: new(job.PhaseKey(0))}).Answer.Blocks) }
		do(order)
		l.Send(link.Message{Final: "another task"})
		if stored() != 0 {
			t.Error("a presumed block is stored")
		}
		if byNextLeader {
			do(successors)
		} else {
			l.Send(link.Message{Final: order.Key})
		}
		if stored() != 1 {
			t.Errorf("the final block is not stored; asked for again: %v", byNextLeader)
		}
	}
}

func TestAPresumedComputationEndsOnceItIsCancelled(t *testing.T) {
	withComputations(t, func(t *testing.T, d *slowComputations) {
		l, m := d.connect(t), assign("task", 4, dispatch.Foreground)
		m.Assign.Presumed = true
		l.Send(m)
		time.Sleep(time.Second / 20)
		l.Send(link.Message{Cancel: m.Assign.Ticket})
		time.Sleep(time.Second)
		if steps := d.computed.Load(); steps > 0 {
			t.Errorf("it took %d more steps", steps)
		}
	})
}
