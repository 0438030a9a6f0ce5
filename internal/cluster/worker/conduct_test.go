package worker

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	simulated "halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// storm returns an order whose site is overloaded on the first day, and its play.
func storm() (link.Order, *engine.Play) {
	p := must.Have(plan.Parse("plan.yaml", []byte(servicetest.Plan+"sites: [{name: a, udp_per_second: 20}]")))
	const groups = "groups: [{name: all, count: 1000, restarts: {at: 2h}}]"
	text := must.Have(json.Marshal(p))
	manifest := must.Have(population.Parse("population.yaml", []byte(groups))).Manifest.Encode()
	order := link.Order{
		Inputs: journal.Inputs{Plan: journal.Hash(text), Population: journal.Hash(manifest), Model: jobs.Model},
		Blobs:  [][]byte{text, manifest},
	}
	return order, &engine.Play{ShortFrom: []int64{keyset.Never, 7000}, Hopeless: 1}
}

func withWorker(t *testing.T, test func(*testing.T, *Worker)) {
	synctest.Test(t, func(t *testing.T) {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir()}))
		near, far := link.Pipe()
		w.inputs.use(near)
		test(t, w)
		w.Close()
		far.Close()
		near.Close()
		time.Sleep(time.Minute)
	})
}

func briefed(t *testing.T, w *Worker, order link.Order, brief link.Brief) *link.Report {
	order.Brief = &brief
	return must.Have(w.brief(t.Context(), order))
}

// A leader that was frozen comes back after its play has lapsed, and another has had it done again.
func TestALeaderHearsTheResultOfAPlayThatWasBegunAgain(t *testing.T) {
	withWorker(t, func(t *testing.T, w *Worker) {
		order, play := storm()
		begin := link.Brief{Key: order.PlayKey(play), Play: must.Have(link.Pack(play))}
		heard := briefed(t, w, order, begin).Serial
		time.Sleep(2 * orphanLife)
		briefed(t, w, order, begin)
		if report := briefed(t, w, order, link.Brief{Key: begin.Key, Heard: heard}); !report.Done || report.Told == nil {
			t.Errorf("it would take what it last heard for the result: %+v", report)
		}
	})
}

func TestWhoeverJoinsAPlayIsNotToldOfItsBeginning(t *testing.T) {
	withWorker(t, func(t *testing.T, w *Worker) {
		order, play := storm()
		order.Blobs = nil // So it waits.
		key := order.PlayKey(play)
		briefed(t, w, order, link.Brief{Key: key, Play: must.Have(link.Pack(play))})
		if briefed(t, w, order, link.Brief{Key: key, Heard: 1}).Told != nil {
			t.Error("a leader is told a play without legs")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var told []int
		tell := func(p *engine.Play) { told = append(told, len(p.Legs)) }
		if _, err := w.playHere(ctx, order, play, engine.Audience{Tell: tell}); err == nil || slices.Contains(told, 0) {
			t.Errorf("a whole run is told plays with %v legs, and ends with %v", told, err)
		}
	})
}

func TestAStopGivesThePlayNoOrder(t *testing.T) {
	withWorker(t, func(t *testing.T, w *Worker) {
		order, play := storm()
		key := order.PlayKey(play)
		briefed(t, w, order, link.Brief{Key: key, Play: must.Have(link.Pack(play))})
		p := w.plays.byKey[key]
		briefed(t, w, link.Order{}, link.Brief{Key: key, Stop: true})
		if p.order.Load().Inputs != order.Inputs || len(w.plays.keys()) > 0 {
			t.Error("the play goes on, or its last cues name no inputs")
		}
	})
}

func TestTheStopOfAnEarlierAttemptEndsNoPlay(t *testing.T) {
	withWorker(t, func(t *testing.T, w *Worker) {
		order, play := storm()
		key := order.PlayKey(play)
		for attempt, cramped := range []bool{false, false, true} {
			play.Cramped = cramped
			briefed(t, w, order, link.Brief{Key: key, Attempt: uint64(1 + attempt), Play: must.Have(link.Pack(play))})
			briefed(t, w, link.Order{}, link.Brief{Key: key, Attempt: uint64(attempt), Stop: true})
			if p := w.plays.byKey[key]; p == nil || p.cramped != cramped {
				t.Fatalf("attempt %d has been stopped, or goes on with the memory of the last", attempt)
			}
		}
	})
}

// The conductor falls silent until its seat has expired. A frozen coordinator then passes on a cue that it was holding.
func TestALateCopyOfACueChangesNoPlay(t *testing.T) {
	withWorker(t, func(t *testing.T, w *Worker) {
		order, play := storm()
		w.engage(&order)
		job := must.Have(w.jobs.Get(t.Context(), order.Inputs))
		seat, number := link.Seat{Shards: dispatch.Range{To: job.Shards()}}, 0
		var late link.Order
		cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
			number++
			order.Cue = &link.Cue{Seat: seat, Number: number, Packed: must.Have(link.Pack(cue))}
			switch number {
			case 1:
				late = order
			case 5:
				time.Sleep(2 * seatExpiry)
				must.Have(w.answerCue(ctx, late))
			}
			told, err := w.answerCue(ctx, order)
			if errors.Is(err, link.ErrGone) {
				seat.ID, seat.Trail = seat.ID+1, 0
				return nil, simulated.ErrRecast
			}
			seat.Trail = seat.TrailWith(must.Have(told, err).Told)
			answer := new(troupe.Answer)
			return []*troupe.Answer{answer}, answer.UnmarshalBinary(told.Told)
		}
		round := func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 1})
		}
		conductor := engine.Rehearsal{Job: job, Round: round, Threads: 1}
		want := must.Have(conductor.Conduct(t.Context(), play, engine.Audience{}))
		conductor.Cast = func(casting engine.Casting) engine.Company {
			seat.Casting = casting
			return engine.Company{Cast: cast, Slack: func() int { return 0 }}
		}
		if got := must.Have(conductor.Conduct(t.Context(), play, engine.Audience{})); number <= 5 || !reflect.DeepEqual(got, want) {
			t.Errorf("after %d cues, the play is unlike a calm one", number)
		}
	})
}
