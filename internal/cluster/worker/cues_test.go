package worker

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	simulated "halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A line is a cue with its answer.
type line struct {
	order link.Order
	told  []byte
}

// conductWith takes a play to its end, with a cast of one seat.
func conductWith(t *testing.T, job *engine.Job, from *engine.Play, seat *link.Seat, cast simulated.Cast) *engine.Play {
	conductor := engine.Rehearsal{Job: job, Threads: 1}
	conductor.Round = func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 1})
	}
	conductor.Cast = func(casting engine.Casting) engine.Company {
		seat.Casting = casting
		return engine.Company{Cast: cast, Slack: func() int { return 1 << 12 }}
	}
	return must.Have(conductor.Conduct(t.Context(), from, engine.Audience{}))
}

// withScript has a worker play a storm in a seat that has a spare. It then calls a test with that, which is yet to
// hear of it.
func withScript(t *testing.T, test func(t *testing.T, spare *Worker, script []line)) {
	synctest.Test(t, func(t *testing.T) {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Threads: 1}))
		defer w.Close()
		spare := must.Have(New(Config{Name: "spare", Dir: t.TempDir(), Threads: 1}))
		defer spare.Close()
		order, play := storm()
		w.engage(&order)
		job := must.Have(w.jobs.Get(t.Context(), order.Inputs))
		seat := link.Seat{
			ID: 1, Worker: w.node.Instance, Spare: spare.node.Instance, Shards: dispatch.Range{To: job.Shards()},
		}
		var script []line
		cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
			order.Cue = &link.Cue{Seat: seat, Number: 1 + len(script), Packed: must.Have(link.Pack(cue))}
			told := must.Have(w.answerCue(ctx, order)).Told
			script, seat.Trail = append(script, line{order, told}), seat.TrailWith(told)
			answer, err := crew.Decode(told)
			return []*troupe.Answer{answer}, err
		}
		conductWith(t, job, play, &seat, cast)
		if len(script) < 8 {
			t.Fatalf("the play has only %d cues", len(script))
		}
		test(t, spare, script)
	})
}

// The first copy has had its cues without a pause. The spare has those of each batch backwards, and time to get ahead.
func TestASpareGivesTheSameBytesHoweverItsCuesCome(t *testing.T) {
	withScript(t, func(t *testing.T, spare *Worker, script []line) {
		for size := 1; len(script) > 0; size = size%4 + 1 {
			var asking sync.WaitGroup
			batch := script[:min(size, len(script))]
			for _, l := range slices.Backward(batch) {
				asking.Go(func() {
					if answer, err := spare.answerCue(t.Context(), l.order); err != nil || !bytes.Equal(answer.Told, l.told) {
						t.Errorf("cue %d has another answer, and the error %v", l.order.Cue.Number, err)
					}
				})
				synctest.Wait()
			}
			asking.Wait()
			time.Sleep(2 * sending)
			script = script[len(batch):]
		}
		if plays := spare.status().Plays; plays != 0 {
			t.Errorf("a spare seems busy with %d plays", plays)
		}
	})
}

func TestASpareGivesUp(t *testing.T) {
	withScript(t, func(t *testing.T, spare *Worker, script []line) {
		for reason, cause := range map[string]func(next *link.Cue){
			"other answers were taken": func(next *link.Cue) { next.Trail++ },
			"it has missed a cue":      func(next *link.Cue) { *next = *script[2].order.Cue },
			"it is far behind":         func(next *link.Cue) { next.Number += mostBehind },
			"it is given a troupe":     func(*link.Cue) { must.Have(spare.seatFor(script[0].order, link.Seat{ID: 2}, true)) },
			"another job has work": func(*link.Cue) {
				_, c := spare.computations.open(verdicts())
				spare.computations.resume(c, dispatch.Unattended)
			},
		} {
			must.Have(spare.answerCue(t.Context(), script[0].order))
			next := script[1].order
			next.Cue = new(*next.Cue)
			cause(next.Cue)
			if _, err := spare.answerCue(t.Context(), next); !errors.Is(err, link.ErrGone) {
				t.Errorf("%s, and it answers with the error %v", reason, err)
			}
			spare.computations.clear()
			synctest.Wait()
		}
	})
}

// Either copy misses cues while the other answers, and the play often begins afresh.
func TestAPlayEndsAlikeWhicheverCopyMissesCues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := playWithCopies(t, nil)
		for seed := range uint64(4) {
			if !reflect.DeepEqual(want, playWithCopies(t, rand.New(rand.NewPCG(seed, 0)))) {
				t.Errorf("with seed %d, the play is unlike a calm one", seed)
			}
		}
	})
}

// playWithCopies returns the result of a storm in a seat that has a spare. Without random, nothing goes wrong.
func playWithCopies(t *testing.T, random *rand.Rand) *engine.Play {
	var copies [2]*Worker
	for i := range copies {
		copies[i] = must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Threads: 1}))
		defer copies[i].Close()
	}
	order, from := storm()
	copies[0].engage(&order)
	job := must.Have(copies[0].jobs.Get(t.Context(), order.Inputs))
	seat := link.Seat{
		Worker: copies[0].node.Instance, Spare: copies[1].node.Instance, Shards: dispatch.Range{To: job.Shards()},
	}
	oneIn := func(odds int) bool { return random != nil && random.IntN(odds) == 0 }
	number, cutOff := 0, false
	cast := func(ctx context.Context, cue *troupe.Cue) ([]*troupe.Answer, error) {
		if !cue.Afresh && oneIn(4) {
			cutOff = false
			return nil, simulated.ErrRecast
		}
		if !cue.Afresh && !cutOff && oneIn(2) {
			cutOff = true
			slices.Reverse(copies[:])
		}
		number++
		order.Cue = &link.Cue{Seat: seat, Number: number, Packed: must.Have(link.Pack(cue))}
		var told []byte
		for i, w := range copies {
			if i == 0 && cutOff {
				continue
			}
			if answer, err := w.answerCue(ctx, order); err == nil && told == nil {
				told = answer.Told
			}
		}
		if told == nil {
			copies[0].dismiss(seat.ID)
			copies[1].dismiss(seat.ID)
			seat.ID, seat.Trail = seat.ID+1, 0
			cutOff = false
			return nil, simulated.ErrRecast
		}
		seat.Trail = seat.TrailWith(told)
		answer, err := crew.Decode(told)
		return []*troupe.Answer{answer}, err
	}
	return conductWith(t, job, from, &seat, cast)
}
