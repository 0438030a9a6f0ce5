package analysis

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// backOutStep is the id of the step that both of a back-out's rehearsals end with.
const backOutStep = "back-out"

// backOutsAtOnce keeps the workers busy with some back-outs while others are being compared.
const backOutsAtOnce = 4

// shortestWatch leaves time for caches to expire after a back-out near the plan's end.
const shortestWatch = 7 * input.Day

// BackOutQuery says which back-outs to try.
type BackOutQuery struct {
	// Before is the only step to back out before. Empty means each irreversible step that the run has come to.
	Before string
	// At, unless nil, is the only moment to back out at. The steps before it are taken, saved or not.
	// But a real rollover stops short of an unsaved step that would leave no way back.
	At *input.Time
	// After is the seconds for which to follow it. Zero is until the plan's end, and for shortestWatch at least.
	After int64
	// Examples is how many resolvers to name.
	Examples int
}

// A BackOut is the effect of returning to the earlier signers instead of taking a step.
//
// It is measured against holding, which is to take no step at all: only then is
// every difference the back-out's own doing. Both are branches of the run.
type BackOut struct {
	// Before is the first step that is not taken. It is empty for a back-out after the last.
	Before string    `json:"before"`
	At     time.Time `json:"at"`
	// Unsaved are the steps that are taken as planned, although a real rollover has not saved them.
	Unsaved []string `json:"unsaved_steps,omitempty"`
	// Impossible, if not empty, says why there is no way back. The other fields are then empty.
	Impossible string `json:"impossible,omitempty"`
	// Signers are the keys that would sign again.
	Signers    []string  `json:"signers,omitempty"`
	MeasuredAt time.Time `json:"measured_at,omitzero"`
	// PlayedUntil is present if the play of overload ended before that in either branch. The harm may then be greater.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	HoldRun     string    `json:"hold_run,omitempty"`
	BackOutRun  string    `json:"back_out_run,omitempty"`
	// Effect compares how long each resolver fails up to MeasuredAt, and AtEnd who is still failing then.
	Effect *PhaseDiff `json:"effect,omitempty"`
	AtEnd  *PhaseDiff `json:"at_end,omitempty"`
	// WorstUsers is the users failing in the worst minute after the back-out, and HoldWorstUsers without it.
	// Like Effect, they count the causes that the limits leave out.
	WorstUsers     int64 `json:"worst_users"`
	HoldWorstUsers int64 `json:"hold_worst_users"`
}

const sameSigners = "the signers have not changed yet"

// Obstacle puts Impossible into a sentence.
func (b *BackOut) Obstacle() string {
	if b.Impossible == sameSigners {
		return "There is nothing to back out of: " + sameSigners + "."
	}
	return "There is no way back: " + b.Impossible + "."
}

// BackOuts tries a back-out at each moment that the query asks for. It adds two runs for each, and
// leaves the run as it is.
func BackOuts(ctx context.Context, svc service.Service, run *records.Run, query BackOutQuery) ([]BackOut, error) {
	moments, err := query.moments(run)
	if err != nil {
		return nil, err
	}
	results := make([]BackOut, len(moments))
	err = parallel.Limited(ctx, len(moments), backOutsAtOnce, func(ctx context.Context, i int) (err error) {
		results[i], err = tryBackOut(ctx, svc, run, moments[i], query)
		return err
	})
	return results, err
}

func (q BackOutQuery) moments(run *records.Run) (moments []int64, err error) {
	p := run.Job.Plan()
	if q.At != nil {
		at := q.At.After(p.Start)
		if at < 0 || at > p.End {
			return nil, fault.BadInputf("%s is outside the plan", q.At).
				WithFix("use a time from %s to %s", p.Date(0), p.Date(p.End))
		}
		return []int64{at}, nil
	}
	var reached []string
	for _, step := range p.Steps[:min(run.Saved+1, len(p.Steps))] {
		reached = append(reached, step.ID)
		if step.ID == q.Before || q.Before == "" && step.Irreversible() {
			moments = append(moments, step.At)
		}
	}
	if q.Before != "" && len(moments) == 0 {
		return nil, fault.BadInputf("%s is not a step that run %s has come to", input.Quote(q.Before), run.Name).
			WithFix("use one of %s", strings.Join(reached, ", "))
	}
	return moments, nil
}

func tryBackOut(
	ctx context.Context, svc service.Service, run *records.Run, at int64, query BackOutQuery,
) (BackOut, error) {
	p := run.Job.Plan()
	position := sort.Search(len(p.Steps), func(i int) bool { return p.Steps[i].At >= at })
	observed, err := run.Job.Roster().LastObserved()
	if err != nil {
		return BackOut{}, err
	}
	if query.At == nil && run.Actual && position >= run.Saved { // The step may have slipped.
		at = max(at, observed)
	}
	result := BackOut{At: p.Time(at)}
	hold := plan.Step{ID: backOutStep, At: at}
	for p.StepIndex(hold.ID) >= 0 {
		hold.ID += "-again"
	}
	back, impossible := wayBack(p, position, hold)
	unsaved := func() []plan.Step {
		if !run.Actual {
			return nil
		}
		return p.Steps[min(run.Saved, position):position]
	}
	for impossible != "" && slices.ContainsFunc(unsaved(), plan.Step.Irreversible) {
		position--
		back, impossible = wayBack(p, position, hold)
	}
	if position < len(p.Steps) {
		result.Before = p.Steps[position].ID
	}
	result.Impossible = cmp.Or(impossible, undoesEvidence(run, position, at, observed))
	if result.Impossible != "" {
		return result, nil
	}
	for _, step := range unsaved() {
		result.Unsaved = append(result.Unsaved, step.ID)
	}
	after := cmp.Or(query.After, min(max(p.End-at, shortestWatch), plan.MaxLength-at))
	var held, backedOut *records.Run
	var both errgroup.Group
	both.Go(func() (err error) {
		held, err = rehearseInstead(ctx, svc, run, position, hold, after, "hold")
		return err
	})
	both.Go(func() (err error) {
		backedOut, err = rehearseInstead(ctx, svc, run, position, back, after, "back-out")
		return err
	})
	if err := both.Wait(); err != nil {
		return result, err
	}
	result.Signers, result.MeasuredAt = back.Sign, p.Time(at+after)
	result.HoldRun, result.BackOutRun = held.Name, backedOut.Name
	err = result.weigh(ctx, held, backedOut, query.Examples)
	return result, err
}

// undoesEvidence says why no back-out can be weighed, if the run has evidence of the history that it would replace.
// Both branches would take that for their own: a key that the real revocation took would be gone without one.
func undoesEvidence(run *records.Run, position int, at, observed int64) string {
	p := run.Job.Plan()
	if position < run.Saved { // A date without an hour may mean a moment after that step.
		at = min(at, p.Time(p.Steps[position].At).Truncate(24*time.Hour).Unix()-p.Start.Unix()-1)
	}
	if observed <= at {
		return ""
	}
	return "the run has evidence of " + display.Time(p.Time(observed)) + ", from what an earlier back-out would undo"
}

// weigh compares the last phases of the two branches.
func (b *BackOut) weigh(ctx context.Context, held, backedOut *records.Run, examples int) error {
	last := len(held.Phases) - 1
	step := held.Phases[last].Step
	compare := func(into **PhaseDiff, query DiffQuery) error {
		diff, err := Compare(ctx, held, backedOut, query)
		if err == nil {
			*into = diff.Phases[0]
		}
		return err
	}
	var both errgroup.Group
	both.Go(func() error { return compare(&b.Effect, DiffQuery{Phase: step, ByTime: true, Examples: examples}) })
	both.Go(func() error { return compare(&b.AtEnd, DiffQuery{Phase: step, AtEnd: true, Examples: examples}) })
	if err := both.Wait(); err != nil {
		return err
	}
	without, err := held.Report(ctx, last)
	if err != nil {
		return err
	}
	with, err := backedOut.Report(ctx, last)
	b.HoldWorstUsers, b.WorstUsers = worstOfAllCauses(without), worstOfAllCauses(with)
	for _, until := range []time.Time{without.PlayedUntil, with.PlayedUntil} {
		if !until.IsZero() && (b.PlayedUntil.IsZero() || until.Before(b.PlayedUntil)) {
			b.PlayedUntil = until
		}
	}
	return err
}

// WorstUsers returns the users failing in a phase's worst minute, as the limits count them if the plan has any.
func WorstUsers(phase report.Phase) int64 {
	if phase.Limit != nil {
		return phase.Limit.WorstUsers
	}
	return worstOfAllCauses(phase)
}

func worstOfAllCauses(phase report.Phase) (users int64) {
	for _, point := range phase.Curve {
		users = max(users, point.Users)
	}
	return users
}

// wayBack fills in the step that undoes the last change of signers before a position in the plan, or says why none can.
func wayBack(p *plan.Plan, position int, step plan.Step) (back plan.Step, impossible string) {
	states := p.States()
	now := states[position]
	for _, state := range slices.Backward(states[:position]) {
		if !slices.Equal(state.Signers, now.Signers) && len(state.Signers) > 0 {
			step.Sign = state.Signers
			break
		}
	}
	if step.Sign == nil {
		return step, sameSigners
	}
	for _, key := range step.Sign {
		for _, earlier := range p.Steps[:position] {
			if slices.Contains(earlier.Revoke, key) {
				return step, fmt.Sprintf("%s was revoked in the step %s", key, earlier.ID)
			}
			if slices.Contains(earlier.Destroy, key) {
				return step, fmt.Sprintf("%s was destroyed in the step %s", key, earlier.ID)
			}
		}
		if !slices.Contains(now.Published, key) {
			step.Publish = append(step.Publish, key)
		}
	}
	return step, ""
}

// rehearseInstead rehearses a branch that takes the given step at a position in the plan, and ends a while after it.
// The name follows from the inputs and the steps that it shares, so asking again finds it already computed.
func rehearseInstead(
	ctx context.Context, svc service.Service, run *records.Run, position int, step plan.Step, after int64, label string,
) (*records.Run, error) {
	p, planned := *run.Job.Plan(), run.Job.Plan().Steps
	p.Steps, p.End = append(slices.Clone(p.Steps[:position]), step), step.At+after
	document, err := json.Marshal(&p)
	if err != nil {
		return nil, err
	}
	shared := min(position, run.Saved, len(planned)-1)
	if run.SeedOf != "" { // Its own journal has no step to share.
		shared = 0
	}
	inputs := sha256.Sum256(fmt.Append(document, run.Name, run.Inputs, shared))
	rehearsal, err := svc.Branch(ctx, service.BranchRequest{
		Run: run.Name, At: planned[shared].ID,
		Name: fmt.Sprintf("%s-%x", label, inputs[:5]), Plan: document, Rehearse: true, Background: true,
	})
	if err != nil {
		return nil, err
	}
	rehearsal, err = service.Await(ctx, svc, rehearsal, service.Wait{})
	if err != nil {
		return nil, err
	}
	return records.Open(ctx, svc, rehearsal)
}
