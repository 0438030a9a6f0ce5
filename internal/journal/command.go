package journal

import (
	"encoding/json"
	"time"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// A Command is one write to a ledger. Exactly one of its actions is set.
//
// It carries all that is needed to decide it. The ledger never parses a plan, asks the
// model or reads a clock, so replicas agree even when they run different releases.
type Command struct {
	Format int       `json:"format"`
	Run    string    `json:"run"`
	Actor  string    `json:"actor,omitempty"`
	At     time.Time `json:"at"`
	Note   string    `json:"note,omitempty"`
	// Issuer, Key, Generation and Planner are the Sender's.
	Issuer     string `json:"issuer,omitempty"`
	Key        string `json:"key,omitempty"`
	Generation string `json:"generation,omitempty"`
	Planner    bool   `json:"planner,omitempty"`
	// RequestID, unless empty, is remembered, and a later command with the same one does nothing.
	RequestID string `json:"request_id,omitempty"`

	// Attempt, unless empty, makes the answer to this command hold for the earlier copies of its write.
	Attempt Attempt `json:"attempt,omitzero"`

	// Deletions is how many there had been when the blobs that the command names were found
	// in the journal. After any more, the command fails with ErrStale.
	Deletions *int `json:"deletions,omitempty"`

	// Shown is set on an amendment or a finding, if the run stands before an irreversible step.
	Shown Shown `json:"shown,omitzero"`

	Register *Register      `json:"register,omitempty"`
	Branch   *Branch        `json:"branch,omitempty"`
	Step     *Step          `json:"step,omitempty"`
	Amend    *Amend         `json:"amend,omitempty"`
	Observe  *Observe       `json:"observe,omitempty"`
	Watched  *Watched       `json:"watched,omitempty"`
	Approve  *Approve       `json:"approve,omitempty"`
	Claim    *Claim         `json:"claim,omitempty"`
	Sealing  *PackedSealing `json:"offer,omitempty"`
	Alarm    *Alarm         `json:"alarm,omitempty"`
	Halt     *Halt          `json:"halt,omitempty"`
	Delete   *Delete        `json:"delete,omitempty"`
	ShutOut  *ShutOut       `json:"revoke,omitempty"`
	// KeepStudy changes nothing but the run's Studies.
	KeepStudy *KeepStudy `json:"keep_study,omitempty"`
	// Found changes nothing but what the next readers of the gate need not look for.
	Found *SealedFound `json:"found,omitempty"`
	// Recover notes in every run that later entries may have been lost. It belongs to no run.
	Recover bool `json:"recover,omitempty"`
	// Recoveries counts the cluster's, with that one. It is left out before formatGaps.
	Recoveries uint64 `json:"recoveries,omitempty"`
	// Restored ends every approval, in a journal that was made from a backup. It belongs to no run.
	Restored bool `json:"restored,omitempty"`
	// Cancel stops the run's computation until an operator next asks for its reports.
	Cancel bool `json:"cancel,omitempty"`
	// CancelAlso names the background runs that are cancelled with it, such as the rest of a sweep.
	CancelAlso []string `json:"cancel_also,omitempty"`
	// CancelSweeps names the sweeps that are cancelled as a whole.
	CancelSweeps []string `json:"cancel_sweeps,omitempty"`
	// Withdraw makes sure that no command with this RequestID, and no earlier copy of this Attempt, takes effect
	// from now on. Its outcome is the run if one has in the meantime, and otherwise ErrWithdrawn.
	Withdraw bool `json:"withdraw,omitempty"`

	// dryRun is set on a command that is only tried, and so is never encoded.
	dryRun bool
}

// An Outline is all that the ledger needs to know of a plan and a population.
type Outline struct {
	Inputs
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
	report.Basis
	// Phases have no seals.
	Phases []Phase `json:"phases"`
	// Seeds are the others on which the run is judged.
	Seeds []OtherSeed `json:"seeds,omitempty"`
}

// A Position is the state of a run against which a command was checked.
// If the run has moved on, the command fails with ErrStale.
type Position struct {
	Inputs
	Saved int `json:"saved"`
}

// Position returns where the run stands.
func (r Run) Position() Position { return Position{r.Inputs, r.Saved} }

// ErrStale refuses a command that follows a position which the run has left.
// The sender may read the run again and decide anew.
var ErrStale = fault.Refusedf("the run changed while the request was on its way").
	WithCode("stale").WithFix("read it and ask again")

// Register creates a run, or resumes the one that has the same name and inputs.
type Register struct {
	Outline
	// Target is the index of the phase to rehearse up to.
	Target     int  `json:"target"`
	Actual     bool `json:"actual,omitempty"`
	Background bool `json:"background,omitempty"`
	// Approvals is the run's ApprovalsNeeded.
	Approvals int `json:"approvals,omitempty"`
	// Sweep names the sweep that a background run is part of, and Variant is what the run stands for in it.
	Sweep   string  `json:"sweep,omitempty"`
	Variant Variant `json:"variant,omitzero"`
	// Origin is that of a new trial. A branch takes the Run and the Past from its parent.
	Origin Origin `json:"origin,omitzero"`
}

// Branch registers a run that begins with the first Shared steps of Parent.
type Branch struct {
	Register
	Parent       string `json:"parent"`
	ParentInputs Inputs `json:"parent_inputs"`
	Shared       int    `json:"shared"`
}

// Step saves the step that follows a position.
type Step struct {
	ID          string    `json:"id"`
	After       Position  `json:"after"`
	PerformedAt time.Time `json:"performed_at,omitzero"`
	Reason      string    `json:"reason,omitempty"`
	// Approval is the run's, as the operator saw it.
	Approval string `json:"seal,omitempty"`
	// SealUnread is set if the operator gave none, so that Approval is only the latest.
	SealUnread bool `json:"seal_unread,omitempty"`
	// Dated is the run with this step at PerformedAt, unless that is its planned date.
	Dated *Outline `json:"dated,omitempty"`
	// Forecast names a run that has rehearsed Dated to its end.
	Forecast string `json:"forecast,omitempty"`
	// Found is for the planned date, and FoundOnDate what the reports of Forecast add.
	Found
	FoundOnDate Found `json:"found_on_date,omitzero"`
}

// Amend gives a run other inputs.
type Amend struct {
	Outline
	After Position `json:"after"`
	// Loosens words the changes that every later report shows, whatever comes of them. Changes words the others.
	Loosens []string `json:"loosens,omitempty"`
	Changes []string `json:"changes,omitempty"`
	// Routine is set if it asks no reason of a real rollover's next irreversible step. Otherwise NotRoutine names the
	// parts of the run that it changes so.
	Routine    bool     `json:"routine,omitempty"`
	NotRoutine []string `json:"not_routine,omitempty"`
	// Exempt is set if it has only other dates for unsaved steps, and newer observations of the same resolvers.
	Exempt bool `json:"exempt,omitempty"`
	// Prolongs is set, up to format 6, if it would be Exempt but for a later end.
	Prolongs bool `json:"prolongs,omitempty"`
	// KeepsRoot is set if it brings another plan, under which the root shows the same up to the next step.
	KeepsRoot bool `json:"keeps_root,omitempty"`
	// Left counts the resolvers whose ids it drops.
	Left Size `json:"left,omitzero"`
	// Shed is how many fewer users those who stay have between them. It may be negative.
	Shed int64 `json:"shed,omitempty"`
	// Fallen is, in format 4, the most users that the members of an earlier population had lost since the last reason.
	Fallen int64  `json:"fallen,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Stakes replaces those of a real rollover.
	Stakes *Stakes `json:"stakes,omitempty"`
	// TakesBack is set if some resolver's evidence is gone, or has an earlier date than it had.
	TakesBack bool `json:"takes_back,omitempty"`
	// Promises is set if it gives resolvers of a real rollover installs that are still to come.
	Promises bool `json:"promises,omitempty"`
	// Unassumes is set if it deletes what was assumed of some of them, without an answer.
	Unassumes bool `json:"unassumes,omitempty"`
	// Ungates words the irreversible actions that it takes out of a real rollover's plan.
	Ungates []string `json:"ungates,omitempty"`
	// Corrects is set if all that it changes is the date of a saved step.
	Corrects *Correction `json:"corrects,omitempty"`
}

// A PackedSealing is a Sealing as it travels in the log.
type PackedSealing struct {
	Epoch uint64       `json:"epoch"`
	Seals []PackedSeal `json:"seals"`
}

// A PackedSeal holds its report as compressed JSON. The ledger hashes and keeps
// those bytes as they are, so a seal does not depend on the release that reads it.
type PackedSeal struct {
	Phase      int    `json:"phase"`
	Key        string `json:"key"`
	Report     []byte `json:"report"`
	SharesHash string `json:"cutoffs_hash"`
	Shares     []byte `json:"cutoffs,omitempty"`
}

// MaxOfferBytes bounds the JSON of a PackedSealing, so that it fits a request and a command.
const MaxOfferBytes = 14 << 20

// Pack returns the sealing in the form that a Command takes.
// It leaves out the last seals if they do not fit, and the run then still awaits those.
func (s Sealing) Pack() (*PackedSealing, error) {
	offer, size := &PackedSealing{Epoch: s.Epoch}, 0
	for _, seal := range s.Seals {
		encoded, err := json.Marshal(seal.Report)
		if err != nil {
			return nil, err
		}
		packed := PackedSeal{Phase: seal.Phase, Key: seal.Key, Report: pack(encoded), SharesHash: seal.SharesHash}
		if len(seal.Shares) <= MaxSharesBytes {
			packed.Shares = seal.Shares
		}
		size += len(mustEncode(packed))
		switch {
		case size <= MaxOfferBytes:
			offer.Seals = append(offer.Seals, packed)
		case len(offer.Seals) > 0:
			return offer, nil
		default:
			return nil, fault.BadInputf("the report for %s has %d bytes as stored, and the limit is %d",
				seal.Report.Step, size, MaxOfferBytes)
		}
	}
	return offer, nil
}

// Lists returns the hashes of the blobs that a command names beside its plan and population.
func (c Command) Lists() (sums [][32]byte) {
	var hashes []string
	switch {
	case c.Amend != nil:
		hashes = c.Amend.Stakes.lists()
	case c.Observe != nil:
		hashes = Entry{Logs: c.Observe.Logs}.Lists()
	case c.Watched != nil:
		hashes = Entry{Watch: c.Watched.Looks}.Lists()
	}
	for _, hash := range hashes {
		sum, _ := parseHash(hash) // No blob has the hash zero.
		sums = append(sums, sum)
	}
	return sums
}

// Encode returns the bytes that Ledger.Apply takes.
func (c Command) Encode() ([]byte, error) {
	c.Format, c.At = CommandFormat, c.At.UTC()
	return json.Marshal(c)
}

// An Outcome is what Ledger.Apply returns: the run after the command, or why it was refused.
type Outcome struct {
	Run Run
	Err error
	// unused holds the hashes of the blobs that a deletion has left without a run.
	unused []string
}

// Freed implements replica.Freeing.
func (o Outcome) Freed() (blobs [][32]byte, freed bool) {
	for _, hash := range o.unused {
		if sum, ok := parseHash(hash); ok {
			blobs = append(blobs, sum)
		}
	}
	return blobs, o.Run.Deleted
}

// Neither constructor can fail with these options.
var (
	packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
)

func pack(data []byte) []byte { return packer.EncodeAll(data, nil) }

func unpack(packed []byte) ([]byte, error) { return unpacker.DecodeAll(packed, nil) }
