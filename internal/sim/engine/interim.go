package engine

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
)

// An Interim is what a rehearsal knows while its play goes on.
type Interim struct {
	// Phases holds the reports from the first phase on, as if the play had ended. So they show who fails anyway, and a
	// no-go among them stands. Those are final that have Shares.
	Phases []report.Phase
	Shares []Shares
}

// told is what the interims so far have had, so that no round is held for one without news.
type told struct {
	noGo bool
	// breached is set if that lay in the time already played, so that every later round would find it again.
	breached bool
	// falseAlarm is by how many users a poll was over the limits, when the last interim had no no-go after all.
	falseAlarm int64
	// sealsFrom is the first phase whose play would give another more final phases.
	sealsFrom int
}

// pause comes between two rounds of the records' play.
func (r *Rehearsal) pause(ctx context.Context, s *solution, h *holding) error {
	if r.SaveDue != nil && r.SaveDue() {
		r.Solved(Checkpoint{&solution{Census: s.Census, held: h.snapshot()}})
	}
	polls := r.PollDue != nil && !r.told.noGo && r.Job.plan.Limits != nil && r.PollDue()
	seals := r.InterimDue != nil && h.Phase >= r.told.sealsFrom && r.InterimDue()
	if !polls && !seals {
		return nil
	}
	soFar := &solution{Census: s.Census, held: held{
		Shares: h.encode(r.Job.Phases(), h.play.Reached), Until: h.play.Reached, Played: slices.Clone(h.Played),
	}}
	task := r.Job.NewTask(soFar.Shares, r.FirstPhase)
	task.unfinished = r.Job.Phases() - max(h.Phase, 0)
	if !seals {
		if alarm, err := r.raisesAlarm(ctx, task); !alarm {
			return err
		}
	}
	return r.giveInterim(ctx, task, soFar, h.Phase)
}

// raisesAlarm reports whether the poll foretells a no-go, and by clearly more than at any false alarm.
func (r *Rehearsal) raisesAlarm(ctx context.Context, task *Task) (alarm bool, err error) {
	const clearly = 8
	phases, err := r.foretell(ctx, task)
	last := r.told.falseAlarm
	for _, p := range phases {
		if p.Decision != report.NoGo {
			continue
		}
		if over := p.Limit.UsersFailing - p.Limit.Allowed(); last == 0 || over > last+p.Limit.UsersFailing/clearly {
			alarm, r.told.falseAlarm = true, max(r.told.falseAlarm, over)
		}
	}
	return alarm, err
}

// giveInterim has the task judged of a play that has come to some phase.
func (r *Rehearsal) giveInterim(ctx context.Context, task *Task, soFar *solution, playing int) error {
	phases, err := r.judge(ctx, task)
	if err == nil {
		err = r.gauge(ctx, soFar)
	}
	if err != nil {
		return err
	}
	interim := Interim{Phases: phases}
	r.told.sealsFrom = max(playing, r.FirstPhase) + 1
	for i := range phases {
		p, phase := &phases[i], r.FirstPhase+i
		soFar.describe(p, phase, r.Job.schedule)
		r.told.noGo = r.told.noGo || p.Decision == report.NoGo
		r.told.breached = r.told.breached || r.Job.isBreachedBefore(p, soFar.Until)
		switch {
		case phase >= playing || len(interim.Shares) < i:
		case p.Decision == report.Go && slices.Contains(soFar.shortOfMost()[:phase+2], true):
			r.told.sealsFrom = math.MaxInt // It waits for further lotteries, and all later phases wait for it.
		default:
			interim.Shares = append(interim.Shares, soFar.Shares[phase])
		}
	}
	r.Interim(interim)
	return nil
}

// tellNoGo gives an interim of the records, if they have one that is news. It need not wait for further lotteries.
func (r *Rehearsal) tellNoGo(phases []report.Phase) {
	if r.Interim != nil && !r.told.noGo && report.Decisive(phases).Decision == report.NoGo {
		r.Interim(Interim{Phases: slices.Clone(phases)})
	}
}

// isBreachedBefore reports whether a phase is a no-go by its whole minutes before some second.
func (j *Job) isBreachedBefore(p *report.Phase, second int64) bool {
	return p.Decision == report.NoGo && p.Limit.Rule != report.RuleExposed &&
		p.Limit.At.Before(j.schedule.Time(second-j.plan.Limits.For-2*input.Minute))
}
