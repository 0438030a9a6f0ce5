package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/report"
)

// An Interim is what a rehearsal knows while its play goes on.
type Interim struct {
	// Phases holds the reports from the first phase on, as if the play had ended. So they show who fails anyway, and a
	// no-go among them stands. Those are final that have Shares.
	Phases []report.Phase
	Shares []Shares
}

// pause comes between two rounds of the records' play.
func (r *Rehearsal) pause(ctx context.Context, s *solution, h *holding) error {
	if r.SaveDue != nil && r.SaveDue() {
		r.Solved(Checkpoint{&solution{s.Census, h.snapshot()}})
	}
	if r.InterimDue == nil || h.Phase < r.nextInterim || !r.InterimDue() {
		return nil
	}
	r.nextInterim = h.Phase + 1
	soFar := &solution{s.Census, held{
		Shares: h.encode(r.Job.Phases(), h.play.Reached), Until: h.play.Reached, Played: slices.Clone(h.Played),
	}}
	task := r.Job.NewTask(soFar.Shares, r.FirstPhase)
	task.unfinished = r.Job.Phases() - max(h.Phase, 0)
	phases, err := r.judge(ctx, task)
	if err == nil {
		err = r.gauge(ctx, soFar)
	}
	if err != nil {
		return err
	}
	interim, open := Interim{Phases: phases}, false
	for i := range phases {
		phase := r.FirstPhase + i
		soFar.describe(&phases[i], phase, r.Job.schedule)
		unconfirmed := phases[i].Decision == report.Go && slices.Contains(soFar.shortOfMost()[:phase+2], true)
		open = open || unconfirmed || phase >= h.Phase
		if !open {
			interim.Shares = append(interim.Shares, soFar.Shares[phase])
		}
	}
	r.Interim(interim)
	return nil
}
