// Package record holds what clients sent to a cluster and got back, and checks it against the
// promises of ../README.md. It knows the product only from its documents, and imports none of it.
package record

import (
	"cmp"
	"fmt"
	"time"
)

// Kind is what a client asked for.
type Kind string

// A kind is named after its command, or else after its route.
const (
	Rehearse Kind = "rehearse"
	Step     Kind = "step"
	Amend    Kind = "amend"
	Branch   Kind = "branch"
	Cancel   Kind = "cancel"
	Delete   Kind = "delete"
	Sweep    Kind = "sweep" // its Run is the sweep's name

	// These keep a real rollover's books, and only CheckBooks knows them.
	RehearseSeeds Kind = "rehearse-seeds"
	Update        Kind = "amend-update"
	Correct       Kind = "step-correct"
	SaveSignals   Kind = "observe-save"
	Mistake       Kind = "amend-mistake" // an update that is later retracted
	Retract       Kind = "amend-retract"
	SaveLook      Kind = "looks"
	DryRun        Kind = "step-dry-run"
	NewModel      Kind = "amend-new-model"

	// Only CheckApprovals knows these.
	Approve  Kind = "approve"
	TakeBack Kind = "approve-take-back"

	ReadJournal   Kind = "journal"
	ReadSigned    Kind = "signed-journal"
	ReadReport    Kind = "report"
	ReadVerdicts  Kind = "verdicts"
	ReadRun       Kind = "run"
	ReadRuns      Kind = "runs" // of the list, only the call's run is kept
	ReadProgress  Kind = "progress"
	ReadDeletions Kind = "deletions" // likewise

	// These ask about a finished run.
	Remedy  Kind = "remedy"
	Observe Kind = "observe"
	Explain Kind = "explain"
	Owners  Kind = "owners"
	Size    Kind = "size"

	// These are about the study that one writer keeps beside a run.
	KeepStudy Kind = "studies"
	ReadStudy Kind = "study"

	// These are about a guest's certificate, and no run.
	Revoke          Kind = "revoke"
	Visit           Kind = "visit" // a read by the guest
	ReadRevocations Kind = "revocations"

	// Backup is about every run at once, and only CheckBackups knows it.
	Backup Kind = "backup"
)

// Writes reports whether calls of this kind can change a run.
func (k Kind) Writes() bool { return entryKinds[k] != "" || k == Delete }

// Outcome is what a client may conclude from an answer.
type Outcome string

// A fault may make any outcome Unknown. It never excuses Broken.
const (
	Done    Outcome = "done"
	Refused Outcome = "refused" // exit code 2 or 3: nothing was saved
	Unknown Outcome = "unknown" // exit code 4, a lost connection or a killed client
	Broken  Outcome = "broken"  // an internal error, or an answer that cannot be read
)

// Keep stands for the plan or population that an amendment leaves as it is.
const Keep = -1

// Inputs determine a run's reports. Plan and Population number the variants of a Script.
type Inputs struct {
	Plan, Population int
	Seed             uint64
}

// Timing says when a real rollover's step was performed.
type Timing int

// Only a Script's movable steps are ever performed late.
const (
	OnTime Timing = iota
	AnHourLate
	BeforeTheStart
)

// Call is one request and its answer.
type Call struct {
	Client string
	Actor  string `json:",omitempty"` // the name in the client's certificate
	Kind   Kind
	Run    string
	Parent string `json:",omitempty"` // of a branch
	Guest  string `json:",omitempty"`
	Phase  int    // the step to take, branch at or rehearse through, or the phase to export
	Inputs Inputs
	Note   string `json:",omitempty"` // unique, so it leads from a journal entry back to its call
	// Request is the id of a write over HTTP. Its copies also share their note.
	Request string `json:",omitempty"`
	// Retries is the note of a refused write that this one makes anew.
	Retries string `json:",omitempty"`

	Actual    bool    `json:",omitempty"` // it registers a real rollover, or takes one's step
	Timing    Timing  `json:",omitempty"`
	Performed string  `json:",omitempty"` // the date that Timing stands for
	Reason    string  `json:",omitempty"`
	Saw       *Report `json:",omitempty"` // the report whose seal a step names

	// Due is the outcome that a story demands, unless the call is in a race.
	Due Outcome `json:",omitempty"`

	Edition int `json:",omitempty"` // of the study that was sent or read, from 1

	Sent, Answered time.Duration
	Outcome        Outcome
	ExitCode       int        `json:",omitempty"`
	Message        string     `json:",omitempty"`
	Journal        *Journal   `json:",omitempty"`
	Report         *Report    `json:",omitempty"`
	Export         *Export    `json:",omitempty"`
	Standing       *Standing  `json:",omitempty"`
	Deletions      []Deletion `json:",omitempty"`
	Revoked        []string   `json:",omitempty"`
	Answer         string     `json:",omitempty"` // to a question about a finished run, without the run's name

	Heads map[string]string `json:",omitempty"` // of the runs in a backup
}

// write is what all copies of one write have in common.
type write struct {
	kind        Kind
	run, parent string
	phase       int
	inputs      Inputs
	timing      Timing
}

func (c *Call) write() write { return write{c.Kind, c.Run, c.Parent, c.Phase, c.Inputs, c.Timing} }

// CertainNoGo returns the one that its answer tells of, if any.
func (c *Call) CertainNoGo() *Outlook {
	return cmp.Or(cmp.Or(c.Report, new(Report)).CertainNoGo, cmp.Or(c.Standing, new(Standing)).CertainNoGo)
}

func (c *Call) String() string {
	return fmt.Sprintf("%s's %s of %s (phase %d, note %q, %.3f s to %.3f s, %s %s)",
		c.Client, c.Kind, c.Run+c.Guest, c.Phase, c.Note, c.Sent.Seconds(), c.Answered.Seconds(), c.Outcome, c.Message)
}

// Truth gives the answers of runs that met no fault.
type Truth interface {
	// Identify finds the variants behind the hashes in a journal entry.
	Identify(planHash, populationHash string) (plan, population int, ok bool)
	Report(Inputs) *Report
	Export(in Inputs, phase int) *Export
	Answer(question Kind, in Inputs) string
}

// Promise names what a violation breaks.
type Promise string

// The first four are the numbered promises.
const (
	Saved     Promise = "saved steps stay, in order"
	Identical Promise = "identical verdicts"
	Counted   Promise = "each resolver counts once"
	Gated     Promise = "irreversible steps wait"
	OneChain  Promise = "one history"
	Final     Promise = "a refusal is final"
	Performed Promise = "a record has the dates performed"
	Visible   Promise = "what loosens stays visible"
	Stopped   Promise = "cancelled and deleted runs stay so"
	ShutOut   Promise = "a revoked key is shut out"
	Kept      Promise = "a study that was kept stays"
	Identity  Promise = "a run is more than its name"
	Fits      Promise = "runs that fit one by one all finish"
	BackedUp  Promise = "a backup holds all that was saved"
	Seconded  Promise = "nobody revokes a key alone"
	Told      Promise = "a recovery tells what is lost"
	Heeded    Promise = "a saved departure is heeded"
	Certain   Promise = "an early no-go is certain"
	OnlyTime  Promise = "a fault costs only time"
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Detail) }
