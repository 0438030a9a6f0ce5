package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Ending is one behaviour's record of a phase.
type Ending struct {
	verdict.Record
	// serving is set if it validates in the phase's last second.
	serving bool
}

// Account turns what happens to one behaviour of a resolver into a record for each phase.
// It can be used again for another resolver. A nil Account keeps nothing.
type Account struct {
	// Records has one element for each phase that has ended.
	Records []Ending
	// Failures holds the times in which it was failing, in order.
	Failures []verdict.Failure

	current  Ending
	phaseEnd int64
	// on and failure have held since the second since.
	since   int64
	on      bool
	failure verdict.Cause
}

func (c *Account) open(r *Resolver) {
	if c != nil {
		*c = Account{
			Records: c.Records[:0], Failures: c.Failures[:0],
			phaseEnd: r.env.World.Phases[0].To, on: r.life.on, failure: r.failure,
		}
	}
}

// reach ends every phase that is over at the given second. Call it before anything in that second changes.
func (c *Account) reach(r *Resolver, now int64) {
	for c != nil && now >= c.phaseEnd {
		c.endPhase(r)
	}
}

func (c *Account) note(r *Resolver, now int64) {
	if c != nil && (c.on != r.life.on || c.failure != r.failure) {
		if now > c.since {
			c.credit(now)
		}
		c.on, c.failure = r.life.on, r.failure
	}
}

// phaseOver returns the end of the current phase, when the resolver's state must be up to date.
func (c *Account) phaseOver() int64 {
	if c == nil {
		return keyset.Never
	}
	return c.phaseEnd
}

// noteTCP records a fetch that asked the root over TCP. The first in each phase must not be skipped.
func (c *Account) noteTCP(a *asker) {
	if c != nil {
		c.current.UsedTCP = true
		a.calm = min(a.calm, c.phaseEnd)
	}
}

// credit adds the time up to the given second to the current phase.
func (c *Account) credit(until int64) {
	record := &c.current
	switch {
	case c.failure != verdict.NoCause:
		if record.Verdict != verdict.Fails {
			record.Verdict, record.Cause, record.FirstFailure = verdict.Fails, c.failure, c.since
		}
		record.SecondsFailing += until - c.since
		if last := len(c.Failures) - 1; last >= 0 && c.Failures[last].To == c.since && c.Failures[last].Cause == c.failure {
			c.Failures[last].To = until
		} else {
			c.Failures = append(c.Failures, verdict.Failure{Span: keyset.Span{From: c.since, To: until}, Cause: c.failure})
		}
	case c.on && record.Verdict == verdict.Unknown:
		record.Verdict = verdict.Validates
	}
	c.since = until
}

func (c *Account) endPhase(r *Resolver) {
	w, index := r.env.World, len(c.Records)
	c.credit(c.phaseEnd)
	record := &c.current
	if record.Verdict == verdict.Unknown {
		record.Cause = verdict.Offline
	}
	record.FailingAtEnd = c.failure != verdict.NoCause
	record.Trusts = r.store.Trusted
	record.serving = c.on && !record.FailingAtEnd
	if next := w.Phases[index].NextSigners; record.serving && next != 0 && record.Trusts&next == 0 {
		record.Risk = r.diagnose(next, int(w.eraOf[w.setAt(c.phaseEnd-1)]), c.phaseEnd)
	}
	c.Records = append(c.Records, *record)

	c.current, c.phaseEnd = Ending{}, keyset.Never
	if index+1 < len(w.Phases) {
		c.phaseEnd = w.Phases[index+1].To
	}
}

var opaque = Ending{Record: verdict.Record{Cause: verdict.Opaque}}

// Judge fills in a resolver's record for each phase, from the accounts of its
// behaviours: one, or one for each candidate of an opaque resolver.
func Judge(records []verdict.Record, accounts []Account) {
	for phase := range records {
		record := opaque
		if len(accounts) > 0 {
			record = accounts[0].Records[phase]
		}
		for i := 1; i < len(accounts); i++ {
			record = reconcile(record, accounts[i].Records[phase])
		}
		record.NewlyFailing = record.Verdict == verdict.Fails && (phase == 0 || records[phase-1].Verdict != verdict.Fails)
		records[phase] = record.Record
	}
}

// reconcile keeps the first candidate's details for as long as the others reach its verdict.
func reconcile(first, other Ending) Ending {
	serving, risk := first.serving && other.serving, first.Risk
	if risk == verdict.NoCause {
		risk = other.Risk
	}
	if first.Verdict != other.Verdict {
		first = opaque
	}
	if first.serving, first.Risk = serving, risk; !serving {
		first.Risk = verdict.NoCause
	}
	return first
}
