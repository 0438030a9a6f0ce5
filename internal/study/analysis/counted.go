package analysis

import (
	"context"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// lookBehindExcepted prepares a ranking for a cause that the limits count even where an excepted one hides it.
func (r *ranking) lookBehindExcepted(ctx context.Context) error {
	asked, excepted := verdict.CauseNamed(r.Cause), r.run.Job.Excepted()
	if r.Cause != "" && !asked.IsFailure() || excepted == 0 || excepted.Has(asked) {
		return nil
	}
	shares, err := r.run.FirstShares(ctx, r.run.Reported())
	if err == nil {
		r.hidden, err = r.run.Job.Hidden(ctx, shares)
	}
	return err
}

// uncover puts those of a shard's patients under the cause that is asked for who have it behind an excepted one.
// If none is asked for, it notes every such cause.
func (r *ranking) uncover(patients []patient, number int) error {
	if r.hidden == nil {
		return nil
	}
	shard, err := r.run.Job.Roster().Shard(number)
	if err != nil {
		return err
	}
	asked, t := verdict.CauseNamed(r.Cause), r.run.Job.Timeline()
	from := t.Phases[t.PhaseAt(r.phases[0].End()-1)].From
	var drawn population.Resolver
	for i := range patients {
		p := &patients[i]
		if !p.fails() || !r.run.Job.Excepted().Has(p.cause) {
			continue
		}
		shard.Draw(p.position, &drawn)
		failures, err := r.hidden(&drawn)
		if err != nil {
			return err
		}
		for _, f := range failures {
			inView := f.From < r.phases[len(r.phases)-1].End() && f.To > from
			counted := (verdict.SetOf(f.Cause) | f.Also) & verdict.AnyFailure &^ r.run.Job.Excepted()
			switch {
			case inView && r.Cause == "":
				p.covered |= counted
			case inView && counted.Has(asked):
				p.cause, p.culprit = asked, p.index
			}
		}
	}
	return nil
}

// lookForExposure notes whether a stolen key decides the phases in view, of those that can still be changed.
func (r *ranking) lookForExposure(ctx context.Context) error {
	isForAnother := r.Cause != "" && r.Cause != verdict.StolenKey.String()
	if isForAnother || r.run.Job.Timeline().Phases[len(r.run.Phases)-1].Stolen == 0 {
		return nil
	}
	for _, phase := range r.phases {
		number, _ := r.run.Find(phase.Step)
		sealed, err := r.run.ReportOf(ctx, r.run.Phases[number].Latest())
		if err != nil {
			return err
		}
		r.byExposure = sealed.Limit != nil && sealed.Limit.Rule == report.RuleExposed
		if sealed.Decision == report.NoGo && number >= r.run.Whole.Past() {
			break
		}
	}
	return nil
}

// expose has a patient that trusts a stolen key count under that too, and for its own owner, whatever else it suffers.
// A cache that fails it still answers for that, by the copy that this adds to some others.
func (r *ranking) expose(p *patient, copies []patient) []patient {
	if r.Cause != "" {
		p.cause, p.culprit = verdict.StolenKey, p.index
		return copies
	}
	if p.culprit != p.index {
		copies = append(copies, *p)
		p.culprit, p.twice = p.index, true
	}
	if p.cause != verdict.StolenKey {
		p.covered |= verdict.SetOf(verdict.StolenKey)
	}
	return copies
}
