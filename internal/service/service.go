// Package service is what operators can ask of Rollcall.
//
// Service has two implementations: Local, which stands on a journal replica and
// serves both the embedded mode and the HTTP API, and the API's client.
// The functions of this package that take a Service work with either.
package service

import (
	"context"
	"io"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// Service answers operators. A write returns once it is saved on a majority of replicas
// and is safe to repeat. A refusal is final: no earlier copy of that write is saved afterwards.
// Await waits for the reports. Reads are linearizable.
type Service interface {
	// Rehearse registers a run, or resumes the one with the same name and inputs.
	Rehearse(ctx context.Context, request RehearseRequest) (journal.Run, error)
	// Step saves the plan's next step.
	Step(ctx context.Context, request StepRequest) (journal.Run, error)
	// TryStep is refused as Step would be, and otherwise says what that would save. It saves nothing in the run.
	TryStep(ctx context.Context, request StepRequest) (Trial, error)
	// Approve gives the sender's approval of a real rollover's next step, or takes that back.
	Approve(ctx context.Context, request ApproveRequest) (journal.Run, error)
	// SaveSignals enters what a comparison of real signals with the forecast found.
	SaveSignals(ctx context.Context, request SignalsRequest) (journal.Run, error)
	// SaveWatch enters what a look at the real root found.
	SaveWatch(ctx context.Context, request WatchRequest) (journal.Run, error)
	// Amend changes a run's unsaved steps, its population or its model.
	Amend(ctx context.Context, request AmendRequest) (journal.Run, error)
	// TryAmend is refused as Amend would be, and otherwise says what that would come to. It saves nothing in the run.
	TryAmend(ctx context.Context, request AmendRequest) (Preview, error)
	// Branch starts a run that shares another's history before one step.
	Branch(ctx context.Context, request BranchRequest) (journal.Run, error)
	// KeepStudy keeps the result of a search beside a run.
	KeepStudy(ctx context.Context, request StudyRequest) (journal.Run, error)
	// Cancel stops a run's computation. What was saved stays, and the next write to the run resumes it.
	Cancel(ctx context.Context, request RunRequest) (journal.Run, error)
	// Delete removes a rehearsal or a sweep, with the background runs that were made from it.
	Delete(ctx context.Context, request RunRequest) (journal.Run, error)
	// Withdraw settles a write whose outcome is unknown. It returns the run if the write took
	// effect. Otherwise it returns a refusal, and no copy of that write will ever take effect.
	Withdraw(ctx context.Context, requestID string) (journal.Run, error)

	// Runs lists every run, oldest first.
	Runs(ctx context.Context) ([]journal.Run, error)
	// Deletions lists the notes that deleted runs have left, oldest first.
	Deletions(ctx context.Context) ([]journal.Deletion, error)
	// Run reads one run's state.
	Run(ctx context.Context, name string) (journal.Run, error)
	// Watch returns as soon as the run's version is past after, and otherwise within
	// a fraction of a second with the progress that has been made.
	Watch(ctx context.Context, name string, after uint64) (Progress, error)
	// Report returns the baseline and each saved step's phase, complete or not.
	Report(ctx context.Context, name string) (report.Report, error)
	// SealedReport returns a phase's report by the hash in its seal, even a superseded one.
	SealedReport(ctx context.Context, hash string) (report.Phase, error)
	// Journal returns the run's entries.
	Journal(ctx context.Context, name string) (journal.History, error)
	// Sign returns the run's entries with a replica's signature. Package audit makes a whole record of that.
	Sign(ctx context.Context, name string) (SignedHistory, error)
	// Blocks returns a sealed phase's verdict blocks in shard order. The digest
	// names the seal, which an amendment may have superseded since.
	Blocks(ctx context.Context, name, step, digest string) ([][]byte, error)
	// Shares returns those of the sealed and forecast phases, with which a client can replay any resolver.
	Shares(ctx context.Context, name string) ([]engine.Shares, error)
	// Holdings lends the sheets of a holdings.Forecast that a coordinator has kept for the gate, or else none.
	Holdings(ctx context.Context, request HoldingsRequest) ([][]byte, error)
	// Explain tells one resolver's story through the phases that are sealed.
	Explain(ctx context.Context, name, resolver string) (*engine.Story, error)

	// MissingBlobs returns those of the hashes that the journal does not hold.
	MissingBlobs(ctx context.Context, hashes []string) ([]string, error)
	// PutBlobs saves inventory chunks. Upload calls it.
	PutBlobs(ctx context.Context, blobs [][]byte) error
	// Blob reads a plan, a manifest or an inventory chunk by its hash.
	Blob(ctx context.Context, hash string) ([]byte, error)
	// Blobs reads the first of up to journal.MaxBlobs, and as many of the next as fit in one answer.
	Blobs(ctx context.Context, hashes []string) ([][]byte, error)

	// Ready returns once a quorum of replicas has answered.
	Ready(ctx context.Context) error
	// Version returns the journal's version, for Delivery.Since.
	Version(ctx context.Context) (uint64, error)
	// Status lists the nodes. It needs no quorum.
	Status(ctx context.Context) (Status, error)
	// Computing reports whether any status that can be had shows that some run is being computed.
	Computing(ctx context.Context) bool
	// Backup writes a copy of the whole journal.
	Backup(ctx context.Context, w io.Writer) error
}

// Progress is a run's state, and how far the computation of its missing reports has come.
type Progress struct {
	Run journal.Run `json:"run"`
	// Fraction reaches 1 only when the run is complete. It starts again if the run changes hands or is amended.
	Fraction float64 `json:"fraction"`
	// Outlook is as in a report. It is absent whenever no coordinator has answered in time.
	Outlook *report.Outlook `json:"certain_no_go,omitempty"`
	// OtherModel is set if reports are missing that will not come, since no coordinator has the run's model.
	OtherModel bool `json:"other_model,omitempty"`
}

type actorKey struct{}

// WithActor returns a context whose writes the journal records under the actor's name.
// The HTTP API takes the name from the client's certificate, whatever the client says.
func WithActor(ctx context.Context, actor string) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}
