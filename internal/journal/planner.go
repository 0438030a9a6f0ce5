package journal

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
)

// A Sender is what a certificate says of whoever writes.
type Sender struct {
	// Key, unless empty, is that of the certificate. Once the key is revoked, the sender's commands are refused.
	Key string
	// The same holds for Issuer, the key of the certificate's authority, and for the ID of its Generation.
	Issuer, Generation string
	// Planner is set if the sender may rehearse and branch, but change only their own rehearsals.
	Planner bool
}

type senderKey struct{}

// WithSender returns a context whose writes to a Store are the sender's.
func WithSender(ctx context.Context, sender Sender) context.Context {
	return context.WithValue(ctx, senderKey{}, sender)
}

// SenderOf returns what WithSender was given.
func SenderOf(ctx context.Context) Sender {
	sender, _ := ctx.Value(senderKey{}).(Sender)
	return sender
}

// checkPlanner refuses a planner's command unless it is known to be within that role. The ledger decides, since
// whose run a name stands for can change while a command is on its way.
func (l *Ledger) checkPlanner(c Command) error {
	switch {
	case !c.Planner || c.Withdraw:
		return nil
	case l.touchesRollover(c):
		return refusePlanner("write to the record of a real rollover")
	case l.changesNamedRun(c):
		return l.checkOwner(c, []string{c.Run})
	case c.Register != nil, c.Branch != nil, c.KeepStudy != nil && c.Format < formatOwnRuns:
		return nil // These change no run of a colleague's, but one that sweeps share.
	case c.Delete != nil && c.Delete.Sweep != "":
		return l.checkOwner(c, c.Delete.Runs, c.Delete.Sweep)
	case c.Delete != nil:
		return l.checkOwner(c, c.Delete.Runs)
	}
	return l.checkOwner(c, append([]string{c.Run}, c.CancelAlso...), c.CancelSweeps...)
}

// formatOwnRuns keeps a planner from moving a colleague's run on, adding to it, or having its writes refused.
const formatOwnRuns = 6

// changesNamedRun reports whether a registration would do anything to a run that exists, and is not left to sweeps.
func (l *Ledger) changesNamedRun(c Command) bool {
	request := c.registration()
	if c.Format < formatOwnRuns || request == nil {
		return false
	}
	b := l.peek(c.Run)
	if b == nil || b.Background {
		return b != nil && !request.Background
	}
	halted := b.Halted != ""
	for _, s := range b.Seeds {
		twin := l.peek(s.Run)
		halted = halted || twin != nil && twin.Halted != ""
	}
	return halted || request.Target > b.Target
}

// isBystander reports whether the sender is a planner, and the run a real rollover or one that a colleague has named.
func (l *Ledger) isBystander(c Command, run string) bool {
	s := l.runs[run]
	return c.Format >= formatOwnRuns && c.Planner && s != nil && (s.actual || !s.Background && c.Actor != s.createdBy)
}

// touchesRollover includes the branches that forecast a real rollover's step, since its gate heeds those.
func (l *Ledger) touchesRollover(c Command) bool {
	actual := func(name string) bool { return l.runs[name] != nil && l.runs[name].actual }
	run := l.runs[c.Run]
	switch {
	case c.Register != nil && c.Register.Actual:
		return true
	case run == nil && c.Branch != nil:
		run = &Summary{Name: c.Run, Parent: c.Branch.Parent, actual: c.Branch.Actual}
	case run == nil:
		return false
	}
	return run.actual || actual(run.SeedOf) || run.forecasts() && actual(run.Parent)
}

// checkOwner demands that an actor has begun some sweeps, and created those of the runs that no other sweep shares.
func (l *Ledger) checkOwner(c Command, runs []string, sweeps ...string) error {
	actor := c.Actor
	for _, sweep := range sweeps {
		if !l.began(actor, sweep) {
			return refusePlanner("change the sweep " + sweep + ", which is a colleague's")
		}
	}
	other := func(sweep string) bool { return len(sweeps) > 0 && !slices.Contains(sweeps, sweep) }
	for _, name := range runs {
		if s := l.runs[name]; s != nil && s.createdBy != actor && !slices.ContainsFunc(s.Sweeps, other) &&
			!l.servesOwnRun(c, s) {
			return refusePlanner("change run " + name + ", which is " + s.createdBy + "'s")
		}
	}
	return nil
}

// formatOwnBranches gives a planner the runs that a colleague's command has made for the sake of their rehearsal.
const formatOwnBranches = 8

// servesOwnRun reports whether a run goes with a rehearsal of the sender's, as the branch of a dry run does.
func (l *Ledger) servesOwnRun(c Command, s *Summary) bool {
	parent := l.runs[s.Parent]
	if c.Format < formatOwnBranches || !s.GoesWithParent() || parent == nil || parent.created >= s.created {
		return false
	}
	return !parent.actual && (parent.createdBy == c.Actor || l.servesOwnRun(c, parent))
}

// began reports whether an actor has created some run for a sweep.
func (l *Ledger) began(actor, sweep string) bool {
	for _, s := range l.runs {
		if s.createdBy == actor && slices.Index(s.Sweeps, sweep) == 0 {
			return true
		}
	}
	return false
}

func refusePlanner(what string) error {
	return fault.New(fault.Forbidden, "a planner may not %s", what).
		WithFix("try it in a run of your own with `rollcall branch`, or ask an operator")
}
