package service

import (
	"encoding/json"
	"time"

	"halvard.example/rollcall/internal/journal"
)

// RehearseRequest registers a run and sets its target. The cluster then saves
// the steps up to the target and seals their reports, with or without the client.
type RehearseRequest struct {
	// Run defaults to the plan's name.
	Run        string   `json:"run,omitempty"`
	Plan       Document `json:"plan"`
	Population Document `json:"population"`
	Seed       uint64   `json:"seed"`
	// Seeds stands in for Seed. The first is the run's own, and its decision is the worst on any of them.
	Seeds []uint64 `json:"seeds,omitempty"`
	// Through is the last step to save: "baseline" for none, empty for the whole plan.
	Through string `json:"through,omitempty"`
	Note    string `json:"note,omitempty"`
	// Actual registers the record of a real rollover, and saves no step.
	Actual bool `json:"actual,omitempty"`
	// Approvals is how many other operators must approve each irreversible step of that record.
	Approvals int `json:"approvals,omitempty"`
	// Amendments and branches keep the Effort.
	journal.Effort
	// Background lets other runs go first.
	Background bool `json:"background,omitempty"`
	// Sweep names the sweep that a background run is part of, by which it can be cancelled and deleted.
	Sweep string `json:"sweep,omitempty"`
	// Variant is what the run stands for in that sweep.
	Variant journal.Variant `json:"variant,omitzero"`
	// Origin is the run of which a new rehearsal is a trial.
	Origin journal.Origin `json:"origin,omitzero"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// StepRequest saves one step.
type StepRequest struct {
	Run  string `json:"run,omitempty"`
	Step string `json:"step"`
	Note string `json:"note,omitempty"`
	// PerformedAt and Note are required on the record of a real rollover.
	PerformedAt time.Time `json:"performed_at,omitzero"`
	// Reason is required there for an irreversible step unless the current phase and the forecast are all a go.
	Reason string `json:"reason,omitempty"`
	// Correct gives a saved step of a real rollover the date PerformedAt, by a later entry. It needs a Reason.
	Correct bool `json:"correct,omitempty"`
	// Approval is the run's, or the report's Seal, as the operator saw it. The step is refused if the run now has
	// another or none. An irreversible step on the record of a real rollover must name it.
	Approval string `json:"seal,omitempty"`
	// SealUnread says that Approval was only fetched. The Reason then answers no objection that may be newer than it.
	SealUnread bool `json:"seal_unread,omitempty"`
	// Inputs, if given, refuses the step if the run has since been amended to others.
	Inputs *journal.Inputs `json:"inputs,omitempty"`
	// RequestID lets the request be withdrawn.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// AmendRequest changes a run's inputs. What it leaves out stays as it is.
type AmendRequest struct {
	Run        string   `json:"run,omitempty"`
	Plan       Document `json:"plan,omitempty"`
	Population Document `json:"population,omitempty"`
	// Update is an inventory, as a File, whose rows add facts. It excludes Population.
	Update Document `json:"update,omitempty"`
	// Retract is one whose rows' facts are taken back first, or a File of mends to take back. It needs a Reason.
	Retract Document `json:"retract,omitempty"`
	// NewModel carries a run that another release computed over to this one's model.
	NewModel bool   `json:"new_model,omitempty"`
	Note     string `json:"note,omitempty"`
	// Reason is required to drop more than a tenth of the resolvers or of the users,
	// and to take an irreversible action out of a real rollover's plan.
	Reason string `json:"reason,omitempty"`
	// Inputs, if given, refuses the amendment if the run has since been amended to others.
	Inputs *journal.Inputs `json:"inputs,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// BranchRequest starts the run Name with the steps that Run saved before the step At.
type BranchRequest struct {
	Run  string `json:"run,omitempty"`
	At   string `json:"at"`
	Name string `json:"name"`
	// Plan defaults to that of Run, for a forecast of it.
	Plan Document `json:"plan,omitempty"`
	// Rehearse goes on from the shared history as far as Through, or else to the plan's end.
	Rehearse   bool   `json:"rehearse,omitempty"`
	Through    string `json:"through,omitempty"`
	Note       string `json:"note,omitempty"`
	Background bool   `json:"background,omitempty"`
	Sweep      string `json:"sweep,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// Document is a plan or a population in a request. It is one of: a JSON string that holds the
// text of a YAML file, a File, a plan as JSON, or a manifest whose chunks have been uploaded.
type Document = json.RawMessage

// File is a Document as it was saved. Its name tells an inventory from YAML, and appears in messages.
type File struct {
	Name string `json:"file"`
	Data []byte `json:"data"`
}
