package journal

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Baseline names the phase before the first step.
const Baseline = plan.Baseline

// Inputs is everything that determines a run's verdicts.
type Inputs struct {
	// Plan and Population are the hashes of the plan and of the population's manifest.
	Plan       string `json:"plan"`
	Population string `json:"population"`
	Seed       uint64 `json:"seed"`
	// Model is the version of the model that computes the verdicts.
	Model string `json:"model"`
	Effort
}

// Names reports whether a request that gives these inputs means a run's.
// It need not give the Effort, which nobody can amend.
func (in Inputs) Names(own Inputs) bool {
	in.Effort = own.Effort
	return in == own
}

// Effort says how far overload is played once a run can be no go. By default that is up to a budget of events.
type Effort struct {
	// PlayAll lifts the budget, and has everybody's load counted where a sample would do.
	PlayAll bool `json:"play_all,omitempty"`
	// NoBudget only lifts the budget. It is set for a real rollover, whose forecasts become its saved phases.
	NoBudget bool `json:"no_budget,omitempty"`
	// StopEarly makes the budget small, unless it is lifted. It is for a search that asks only whether a run is a go.
	StopEarly bool `json:"stop_early,omitempty"`
	// DecideOnce keeps the budget, but gives up further lotteries as StopEarly does. The others outrank it.
	DecideOnce bool `json:"decide_once,omitempty"`
}

// Run is the state of one rehearsal at one version of the journal.
type Run struct {
	Name string `json:"name"`
	Inputs
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
	report.Basis
	// Phases holds the baseline and then one phase for each of the plan's steps, saved or not.
	Phases []Phase `json:"phases"`
	// Seeds are the others on which the run is judged. SeedOf is set on the run that computes one of them.
	Seeds  []OtherSeed `json:"seeds,omitempty"`
	SeedOf string      `json:"seed_of,omitempty"`
	// Saved counts the saved steps, and so is the index of the current phase.
	Saved int `json:"saved"`
	// Target is the phase up to which the journal saves steps by itself, as reports are sealed.
	Target int `json:"target"`
	// Actual marks the record of a real rollover, which advances only by an explicit step.
	Actual bool `json:"actual"`
	// Forecasts is set on such a record, which also has a report for each step to come, unless format 1 last judged it.
	Forecasts bool `json:"forecasts,omitempty"`
	// Approval names the reports that the next step would rest on. It is empty unless that is
	// irreversible and they are complete.
	Approval string `json:"seal,omitempty"`
	// ApprovalsNeeded is how many other operators must approve each irreversible step. It never changes.
	ApprovalsNeeded int `json:"approvals_needed,omitempty"`
	// Approvals are those that the next step has.
	Approvals []report.Approval `json:"approvals,omitempty"`
	// Amendments lists those that every report shows, of this run or of its parent before it.
	Amendments []report.Amendment `json:"amendments,omitempty"`
	// Turned names the steps whose phases an amendment has turned into a go since the last irreversible step.
	Turned []string `json:"turned,omitempty"`
	// DroppedInDoubt is set if, since that step, resolvers have left while some rested on promises or assumptions.
	DroppedInDoubt bool `json:"dropped_in_doubt,omitempty"`
	// Unassumed is set if, since that step, an amendment has deleted an assumption without answering it.
	Unassumed bool `json:"unassumed,omitempty"`
	// PromisedInstalls is set if, since that step, an amendment has brought installs that were still to come.
	PromisedInstalls bool `json:"promised_installs,omitempty"`
	// Signals is the standing of the real signals that were saved in the run.
	Signals *report.Signals `json:"signals,omitempty"`
	// Lacks holds those of the findings without logs, of whose resolvers there is no later news.
	Lacks []report.Lack `json:"lacks,omitempty"`
	// TermsSince is the entry of the last step whose reason answered for eased terms. Earlier plans count no more.
	TermsSince int `json:"terms_since,omitempty"`
	// KeyTags gives the key for which each tag in their logs stands, unless the plan does.
	KeyTags map[string]string `json:"key_tags,omitempty"`
	// Retagged is the last entry before a saved log changed one of those names, or went against the plan's.
	Retagged int `json:"retagged,omitempty"`
	// RivalTag is set if, since the last irreversible step, a key has got a new tag in place of one that is signalled.
	RivalTag bool `json:"rival_tag,omitempty"`
	// Watch is what stands of the saved looks at the real root.
	Watch report.Watch `json:"watch,omitempty"`
	// LastLag is the hash of the last entry that brought a lag or a departure, up to format 5. The Approval covers it.
	LastLag string `json:"last_lag,omitempty"`
	// Background runs, such as a sweep's, give way to the others.
	Background bool `json:"background"`
	// Sweeps names those that a background run is part of.
	Sweeps []string `json:"sweeps,omitempty"`
	// Variants has what it stands for in those that said so, for as long as it keeps its inputs.
	Variants map[string]Variant `json:"variants,omitempty"`
	// Origin is that of a trial or a branch, from log format 7 on.
	Origin Origin `json:"origin,omitzero"`
	// Cancels holds the version at which each sweep was last cancelled or deleted, which tells its client to stop.
	Cancels map[string]uint64 `json:"cancels,omitempty"`
	// Parent is the run from which this one branched.
	Parent    string    `json:"parent,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	// Created is the version of the journal just before the run was registered. No other run ever has the same.
	Created uint64 `json:"created"`
	// Epoch counts the claims on the run. Only Coordinator, who made the last, can seal.
	Epoch       uint64 `json:"epoch"`
	Coordinator string `json:"coordinator,omitempty"`
	// Alarm says why the run has stopped for as long as it has its model.
	Alarm string `json:"alarm,omitempty"`
	// Halted says why its computation has stopped, until an operator next asks for its reports.
	Halted string `json:"halted,omitempty"`
	// Outgrown is that of the Halt.
	Outgrown Memory `json:"outgrown,omitzero"`
	// Overdue is set only in a list of runs, as that is read: see OverdueAt.
	Overdue []report.Overdue `json:"overdue,omitempty"`
	// ParentDeleted is also set only there, and on a page. Another run may have the Parent's name.
	ParentDeleted bool `json:"parent_deleted,omitempty"`
	// Deleted is set in the news of a run's deletion, which has only a name, a version and its Remains besides.
	Deleted bool `json:"deleted,omitempty"`
	// Studies holds the latest of each kind.
	Studies map[string]Study `json:"studies,omitempty"`
	// Head is the hash of the run's last entry.
	Head string `json:"head"`
	// Version is the version of the journal at which the run last changed.
	Version uint64 `json:"version"`
}

// Phase is what the journal knows of one step and the time until the next.
type Phase struct {
	Step         string `json:"step"`
	Irreversible bool   `json:"irreversible"`
	// From is the date of the step, in a real rollover and in the branches that forecast one of its steps.
	From time.Time `json:"from,omitzero"`
	// Key is the hash of everything that determines the phase's report.
	Key string `json:"key"`
	// Seal is nil until the report for this key is complete.
	Seal *Sealed `json:"seal,omitempty"`
	// Forecast stands in for Seal until the step is saved, in a run that Forecasts.
	Forecast *Sealed `json:"forecast,omitempty"`
}

// Sealed identifies a complete report.
type Sealed struct {
	// Report is the Hash of the report's JSON.
	Report     string          `json:"report"`
	Digest     string          `json:"digest"`
	Decision   report.Decision `json:"decision"`
	SharesHash string          `json:"cutoffs_hash"`
	// FewestUsers is how many users the run must have for a go to stand: see report.Limit.FewestUsers.
	FewestUsers int64 `json:"fewest_users,omitempty"`
}

// Replaces reports whether the run took its name after the other, which must then have been deleted.
func (r Run) Replaces(earlier Run) bool { return r.Created >= earlier.Version }

// Find returns the index of the phase that a step begins.
func (r Run) Find(step string) (phase int, ok bool) {
	phase = slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Step == step })
	return phase, phase >= 0
}

// FirstUnsealed returns the index of the first phase without a seal, or len(r.Phases).
func (r Run) FirstUnsealed() int {
	if phase := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Seal == nil }); phase >= 0 {
		return phase
	}
	return len(r.Phases)
}

// Complete reports whether the current phase and all before it are sealed, and any forecast is whole.
// The record of a real rollover also needs the reports of its other seeds.
func (r Run) Complete() bool { return r.hasOwnReports() && (!r.Actual || !r.AwaitsSeeds()) }

func (r Run) hasOwnReports() bool {
	for phase := range r.Phases {
		if r.Awaits(phase) {
			return false
		}
	}
	return len(r.Phases) > 0
}

// Pending reports whether the run is waiting for a coordinator to seal a report.
func (r Run) Pending() bool { return r.alive() && !r.hasOwnReports() }

// Computing reports whether any report is still to come, on the run's own seed or another.
func (r Run) Computing() bool { return r.Pending() || r.alive() && r.AwaitsSeeds() }

func (r Run) alive() bool { return r.Alarm == "" && r.Halted == "" && !r.Deleted }

// Stopped says why the run's missing reports will not come, or returns nil.
func (r Run) Stopped() error {
	switch {
	case r.Alarm != "":
		return fault.Refusedf("run %s was stopped by an alarm: %s", r.Name, r.Alarm).
			WithFix("check the workers' hardware and releases, and rehearse under a new name; " +
				"if that stops too, the earlier result is in doubt, so `rollcall delete` the runs that sealed it; " +
				"under a release with a later model, `rollcall amend --new-model` lets the run go on")
	case r.AwaitsMemory():
		return fault.Refusedf("run %s has stopped: %s", r.Name, r.Halted).
			WithFix("on a cluster it needs %s, and then goes on by itself; "+
				"what was saved is kept, and `rollcall rehearse`, `step` or `amend` resumes it", r.Outgrown.more())
	case r.Halted != "":
		return fault.Refusedf("run %s has stopped: %s", r.Name, r.Halted).
			WithFix("what was saved is kept, and `rollcall rehearse`, `step` or `amend` resumes it")
	case r.Deleted:
		return fault.NotFoundf("run %s was deleted", r.Name)
	}
	return nil
}
