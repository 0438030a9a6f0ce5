package journal

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

func (l *Ledger) register(c Command) error {
	request := *c.Register
	if err := cmp.Or(CheckName(c.Run), request.check()); err != nil {
		return err
	}
	if b := l.run(c.Run); b != nil {
		return l.resume(b, c, request)
	}
	if err := l.checkTwins(c.Run, request.Seeds); err != nil {
		return err
	}
	b := l.open(c, request)
	b.append(c.At, Entry{
		Kind: KindRegister, Actor: c.Actor, Note: c.Note, Actual: b.Actual, Seeds: b.OtherSeeds(),
		ApprovalsNeeded: b.ApprovalsNeeded,
	})
	b.noteTimely(c)
	b.aim(c, request.Target)
	l.changed(b, c)
	return nil
}

// check guards the ledger's indexing against a malformed command.
func (r Register) check() error {
	if r.Target < 0 || r.Target >= len(r.Phases) || r.Actual && r.Target > 0 {
		return errors.New("the target is not a phase that can be rehearsed")
	}
	return r.checkOrigin()
}

func (l *Ledger) open(c Command, request Register) *runRecord {
	b := &runRecord{Run: Run{
		Name: c.Run, Actual: request.Actual, Background: request.Background, CreatedBy: c.Actor, CreatedAt: c.At,
		Created: l.version, Epoch: l.firstEpoch(c.Run), ApprovalsNeeded: request.Approvals, Origin: request.Origin,
	}}
	b.Forecasts = b.Actual && c.Format >= formatForecasts
	b.join(request.Sweep)
	b.adopt(c.At, request.Outline)
	b.label(request)
	l.active[c.Run] = b
	return b
}

// adopt gives the run new inputs.
func (b *runRecord) adopt(at time.Time, outline Outline) {
	b.Inputs, b.Phases = outline.Inputs, keepReports(outline.Phases, b.Phases)
	b.Resolvers, b.Users = outline.Resolvers, outline.Users
	b.Basis, b.Variants = outline.Basis, nil
	b.adoptSeeds(outline.Seeds)
	b.noteForeseen(at)
}

// keepReports returns a copy of some phases, in which each keeps its report exactly when it keeps its key.
func keepReports(phases, earlier []Phase) []Phase {
	phases = slices.Clone(phases)
	for i := range phases {
		phases[i].Seal, phases[i].Forecast = nil, nil
		if i < len(earlier) && earlier[i].Key == phases[i].Key {
			phases[i].Seal, phases[i].Forecast = earlier[i].Seal, earlier[i].Forecast
		}
	}
	return phases
}

// aim moves the target forward and sets off towards it. It reports whether the target moved.
func (b *runRecord) aim(c Command, target int) bool {
	if target <= b.Target {
		return false
	}
	b.Target, b.Driver = target, c.Actor
	b.append(c.At, b.wordedTarget(c))
	b.advance(c.At, c.Actor)
	return true
}

// wordedTarget is the entry that has the run's target and the command's note.
func (b *runRecord) wordedTarget(c Command) Entry {
	return Entry{Kind: KindTarget, Through: b.Phases[b.Target].Step, Actor: c.Actor, Note: c.Note}
}

// formatOtherModel no longer refuses a registration that may have been saved before an upgrade.
const formatOtherModel = 6

// resume takes a registration for a run that exists. It must repeat all that is fixed in the run. It can then only
// move the target on, bring a note, join a sweep or bring the run to the foreground.
func (l *Ledger) resume(b *runRecord, c Command, request Register) error {
	request.NoBudget = b.NoBudget // It follows from Actual, which has refusals of its own.
	switch {
	case c.Format >= formatOtherModel && b.Model != request.Model && b.Seed == request.Seed:
		// Releases may store the same files differently, so this may be the repeat of what made the run.
		return fault.Unavailablef("run %s is saved, but by a release with another model version", b.Name).
			WithCode(otherModel).WithFix("run `rollcall amend %s --new-model` and ask again, or choose a new name",
			display.Argument(b.Name))
	case b.Inputs != request.Inputs:
		return fault.Refusedf("run %s already exists with another %s", b.Name, differences(b.Inputs, request.Inputs)).
			WithFix("choose a new name, or change that run with `rollcall amend`")
	case !slices.Equal(b.OtherSeeds(), seedNumbers(request.Seeds)):
		return fault.Refusedf("run %s already exists with other seeds", b.Name).WithFix("choose a new name")
	case b.Actual && request.Target > b.Saved:
		return fault.Refusedf("run %s is the record of an actual rollover", b.Name).
			WithFix("save a step with `rollcall step`, or forecast with `rollcall branch`")
	case request.Actual && !b.Actual:
		return fault.Refusedf("run %s is a rehearsal, and cannot become the record of an actual rollover", b.Name).
			WithFix("choose a new name")
	case request.Approvals != 0 && request.Approvals != b.ApprovalsNeeded:
		return fault.Refusedf("run %s already exists, and needs %s", b.Name,
			display.Plural(b.ApprovalsNeeded, "approval")).WithFix("that number never changes, so choose a new name")
	}
	noted := c.Format >= formatKeptWords && b.Actual && !b.hasWords(c.Note, "")
	if noted {
		b.append(c.At, b.wordedTarget(c))
	}
	promoted := b.Background && !request.Background
	b.Background = b.Background && request.Background
	joined, labelled := b.join(request.Sweep), b.label(request)
	if b.aim(c, request.Target) || promoted || joined || labelled || noted {
		l.changed(b, c)
	}
	return nil
}

// differences names the inputs that differ, as in "plan and seed".
func differences(a, b Inputs) string {
	var names []string
	note := func(name string, differs bool) {
		if differs {
			names = append(names, name)
		}
	}
	note("plan", a.Plan != b.Plan)
	note("population", a.Population != b.Population)
	note("seed", a.Seed != b.Seed)
	note("model version", a.Model != b.Model)
	note("choice of --play-all", a.PlayAll != b.PlayAll)
	note("choice of stop_early", a.StopEarly != b.StopEarly)
	note("choice of decide_once", a.DecideOnce != b.DecideOnce)
	return strings.Join(names, " and ")
}

func (l *Ledger) branch(c Command) error {
	request := *c.Branch
	if err := cmp.Or(CheckName(c.Run), request.check()); err != nil {
		return err
	}
	parent := l.run(request.Parent)
	if parent == nil {
		return l.noSuchRun(request.Parent)
	}
	if b := l.run(c.Run); b != nil {
		if b.Parent != parent.Name {
			return fault.Refusedf("run %s already exists and is no branch of %s", b.Name, parent.Name).
				WithFix("choose a new name")
		}
		if b.Shared != request.Shared {
			return fault.Refusedf("run %s already exists, and branched from %s at another step", b.Name, parent.Name).
				WithFix("choose a new name")
		}
		return l.resume(b, c, request.Register)
	}
	if err := cmp.Or(parent.checkBranch(request), l.checkTwins(c.Run, request.Seeds)); err != nil {
		return err
	}
	b := l.open(c, request.Register)
	b.Parent, b.Shared = parent.Name, request.Shared
	amended := parent
	if c.Format >= formatFollowingTwins {
		amended = cmp.Or(l.ownerOf(parent), parent)
	}
	kept := request.Shared
	if c.Format >= formatPastOfTwins {
		kept = max(kept, request.Origin.Past)
	}
	if c.Format >= formatOrigins {
		b.Origin.Run, b.Origin.Past = parent.Name, min(amended.Past(), kept)
	}
	b.inheritTurns(amended)
	b.inheritLosses(amended.losses)
	b.append(c.At, Entry{Kind: KindBranch, Actor: c.Actor, Note: c.Note, Parent: parent.Name, ParentHead: parent.Head})
	b.inherit(c, parent, request.Shared)
	b.aim(c, max(request.Target, request.Shared))
	b.advance(c.At, c.Actor)
	l.changed(b, c)
	return nil
}

func (b *runRecord) checkBranch(request Branch) error {
	switch {
	case b.Alarm != "":
		return b.Stopped()
	case b.Inputs != request.ParentInputs:
		return ErrStale
	case request.Shared > b.Saved:
		next := b.next()
		return fault.Refusedf("run %s has not saved the step %s, so a branch cannot share it", b.Name, next.Step).
			WithFix("branch at %s or earlier", next.Step)
	}
	return b.checkKeeps(request.Outline, request.Shared)
}

// inherit copies the parent's first steps, and the seals whose keys the branch shares.
// The steps pass the branch's own gate. If that stops one, it waits for its report like any other.
func (b *runRecord) inherit(c Command, parent *runRecord, shared int) {
	for i, phase := range parent.Phases[:shared+1] {
		if i > 0 {
			step := parent.savedStep(phase.Step)
			step.Parent = parent.Name
			if !b.saveStep(c.At, step) {
				return
			}
		}
		if phase.Seal != nil && phase.Key == b.Phases[i].Key {
			sealed := parent.latest(KindReport, phase.Step)
			sealed.Parent = parent.Name
			b.sealPhase(c.At, i, sealed)
		}
	}
}
