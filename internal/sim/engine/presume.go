package engine

import (
	"bytes"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A play goes on long after its last drop, to show that it was the last. So the workers compute the verdicts
// meanwhile, presuming that. They count only if the finished play calls for the very same task.

// mostPresumptions bounds the work that is wasted on a play whose drops come and go.
const mostPresumptions = 3

// A Presumed is the result of a task whose records are not kept until Final is called.
type Presumed struct {
	*Result
	Final func()
}

// A presumption is the latest such round of a rehearsal, or none.
type presumption struct {
	*venture[Presumed]
	task  []byte
	count int
}

// playedOut returns the outcome of a play's first phases, if it drops nothing more.
func (j *Job) playedOut(p *Play, phases int) held {
	h := j.outcome(p).upTo(phases)
	for phase := p.finished(); phase < phases; phase++ {
		h.Shares[phase] = load.PlayedOut(h.Shares[phase])
		h.Played[phase] = &playedPhase{Events: p.Legs[len(p.Legs)-1].Next.Play.Events, Dropped: true}
	}
	return h
}

// presume follows the records' play. ctx is the rehearsal's.
func (r *Rehearsal) presume(ctx context.Context, s solution, p *Play) {
	if r.Presume == nil || !p.Presumes || p.finished() == p.phases() {
		return
	}
	if !p.Settled {
		r.presumed.dismiss()
		return
	}
	s.held = r.Job.playedOut(p, p.phases())
	s.Until = keyset.Never
	task, _ := r.recordsTask(&s, r.Job.Phases(), true)
	if r.presumed.isFor(task) {
		return
	}
	r.presumed.dismiss()
	if r.presumed.count < mostPresumptions && r.abreast(true) > 1 {
		work := func(ctx context.Context) (Presumed, error) { return r.Presume(ctx, task) }
		r.presumed = presumption{launch(ctx, parallel.NewGroup(), work), encoded(task), r.presumed.count + 1}
	}
}

func encoded(task *Task) []byte { return must.Have(task.MarshalBinary()) }

func (p *presumption) isFor(task *Task) bool {
	return p.venture != nil && bytes.Equal(p.task, encoded(task))
}

func (p *presumption) dismiss() {
	if p.venture != nil {
		p.stop()
		<-p.over.Done()
		p.venture = nil
	}
}

// records returns the result of a task that gives them.
func (r *Rehearsal) records(ctx context.Context, task *Task) (*Result, error) {
	if r.presumed.isFor(task) {
		presumed, err := r.presumed.wait()
		r.presumed.dismiss()
		if err == nil && slices.Equal(presumed.covered, []Range{task.Shards()}) {
			presumed.Final()
			return presumed.Result, nil
		}
	} else if task.unfinished == 0 {
		r.presumed.dismiss()
	}
	return r.round(ctx, task)
}
