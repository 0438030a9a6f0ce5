package journal

import (
	"context"
	"slices"
)

// formatSubjects ties an answer, and a registration that resumes a run, to the run that had the name when the write
// began. It ties a sweep's cancellation to the sweep, and no longer to its first run.
const formatSubjects = 6

// subject names the run or sweep that must exist for the command. A registration has none.
func (c Command) subject() string {
	switch {
	case c.Register != nil:
		return ""
	case c.Branch != nil:
		return c.Branch.Parent
	case c.Format >= formatSubjects && len(c.CancelSweeps) > 0:
		return c.CancelSweeps[0]
	}
	return c.Run
}

// Took reports whether the deletion ended a run or sweep of that name.
func (d Deletion) Took(name string) bool {
	return slices.Contains(d.Runs, name) || slices.Contains(d.Sweeps, name)
}

// nextDeletion returns the first deletion of a run or sweep after a version.
func (l *Ledger) nextDeletion(name string, after uint64) (Deletion, bool) {
	for _, d := range l.deletionsAfter(after) {
		if d.Took(name) {
			return d, true
		}
	}
	return Deletion{}, false
}

// doneToSameRun returns an answer's Done for the subject that an attempt began with, and not for a later namesake.
func (l *Ledger) doneToSameRun(a answer, since uint64) uint64 {
	d, deleted := l.nextDeletion(a.Of, since)
	if !deleted {
		return a.Done
	}
	for _, done := range append(slices.Clip(a.Gone), a.Done) {
		if done > since && done <= d.Version+1 { // The deletion's own answer follows it.
			return done
		}
	}
	return 0
}

// gone returns an answer's Gone for when its write is carried out again.
func (l *Ledger) gone(a answer) []uint64 {
	if _, deleted := l.nextDeletion(a.Of, max(a.Done, 2)-2); !deleted {
		return a.Gone
	}
	tooOld := func(done uint64) bool { return done < l.forgotten.before }
	return append(slices.DeleteFunc(slices.Clone(a.Gone), tooOld), a.Done)
}

// checkSameRun refuses a write to a run that was deleted after the attempt began, whoever has its name by now.
func (l *Ledger) checkSameRun(c Command) error {
	if c.Format < formatSameRun || c.Attempt.Since == 0 || c.Withdraw {
		return nil
	}
	for _, d := range l.deletionsAfter(c.Attempt.Since) {
		if name := c.subject(); slices.Contains(d.Runs, name) {
			return d.notFound(name)
		}
		if namesake := l.namesakeHit(c, d); namesake != "" {
			return d.notFound(namesake)
		}
		if l.resumesNamedRun(c) && slices.Contains(d.Runs, c.Run) {
			return d.notFound(c.Run)
		}
	}
	return nil
}

// RunOfAttempt is Run for the attempt that ctx belongs to, which never sees a later run of the same name.
func (s *Store) RunOfAttempt(ctx context.Context, name string) (Run, error) {
	run, err := s.Run(ctx, name)
	if err != nil {
		return run, err
	}
	s.ledger.mu.RLock()
	defer s.ledger.mu.RUnlock()
	return run, s.ledger.checkSameRun(Command{Format: CommandFormat, Run: name, Attempt: attemptOf(ctx)})
}

// resumesNamedRun leaves out the runs of sweeps and forecasts, whose names stand for their inputs.
func (l *Ledger) resumesNamedRun(c Command) bool {
	request := c.registration()
	return c.Format >= formatSubjects && request != nil && !request.Background && l.runs[c.Run] != nil
}

// registration returns what a Register or a Branch asks for, or nil.
func (c Command) registration() *Register {
	if c.Branch != nil {
		return &c.Branch.Register
	}
	return c.Register
}

// namesakeHit returns a name from a deletion that another run or sweep has taken,
// if the command would delete or cancel that one.
func (l *Ledger) namesakeHit(c Command, d Deletion) string {
	if c.Format < formatNamesakes || c.Delete == nil && !c.Cancel {
		return ""
	}
	runs, sweeps := c.CancelAlso, c.CancelSweeps
	if c.Delete != nil {
		runs = c.Delete.Runs
		if !slices.Contains(runs, c.Run) {
			sweeps = []string{c.Run}
		}
	}
	for _, sweep := range d.Sweeps {
		if slices.Contains(sweeps, sweep) && slices.Contains(sweepsOf(l.runs), sweep) {
			return sweep
		}
	}
	named := among(slices.Sorted(slices.Values(runs)))
	for _, run := range d.Runs {
		if named(run) && l.runs[run] != nil {
			return run
		}
	}
	return ""
}
