// Package journal holds what a rehearsal cannot recompute: plans, populations,
// saved steps, safe points and the seal of each report.
//
// A Ledger is the state machine. It is pure, so every replica that applies the
// same commands reaches the same state, and it is the only place where gates
// are decided. A Store runs a Ledger behind a replicated log.
package journal

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"halvard.example/rollcall/report"
)

// Journal is the journal as a coordinator sees it. Every call is safe to repeat.
type Journal interface {
	// Changes waits until some run has changed since version after, and returns those runs.
	// With after zero it returns at once with the runs that are pending or await memory. It returns no
	// runs after a fraction of a second without a change. It may lag, but never goes backwards.
	Changes(ctx context.Context, after uint64) (Changes, error)
	// Run reads a run's latest state.
	Run(ctx context.Context, name string) (Run, error)
	// Blob reads a plan, a manifest, an inventory chunk or small shares by their Hash.
	Blob(ctx context.Context, hash string) ([]byte, error)
	// Blobs reads the first of up to MaxBlobs, and as many of the next as fit in one answer.
	Blobs(ctx context.Context, hashes []string) ([][]byte, error)
	// Claim makes a coordinator the run's leader under a new epoch, or is refused.
	Claim(ctx context.Context, claim Claim) (Run, error)
	// Seal saves reports, and with them the steps that the run's target calls for.
	Seal(ctx context.Context, sealing Sealing) (Run, error)
	// Alarm stops a run.
	Alarm(ctx context.Context, alarm Alarm) (Run, error)
	// Halt stops a run's computation until an operator next asks for it.
	Halt(ctx context.Context, halt Halt) (Run, error)
}

// Changes lists the runs that changed up to a version of the journal, in the order they changed.
type Changes struct {
	Version uint64 `json:"version"`
	Runs    []Run  `json:"runs"`
}

// Claim asks for the lead of a run. Of two claims that name the same epoch, one is refused.
type Claim struct {
	Run         string `json:"run"`
	Coordinator string `json:"coordinator"`
	// After is the epoch that the coordinator last saw. It will lead under the next.
	After uint64 `json:"after"`
}

// Sealing offers reports in phase order. A coordinator offers every unsealed phase that
// it has computed: each seal may save the next step, so one write can finish a rehearsal.
//
// A seal is passed over if its step is not saved or an amendment has changed its key.
// The whole offer is refused if the epoch is not the run's. A report that miscounts, or
// contradicts one sealed under the same key, stops the run with an alarm.
type Sealing struct {
	Run   string `json:"run"`
	Epoch uint64 `json:"epoch"`
	Seals []Seal `json:"seals"`
}

// Seal is one phase's complete report.
type Seal struct {
	Phase  int          `json:"phase"`
	Key    string       `json:"key"`
	Report report.Phase `json:"report"`
	// SharesHash is the Hash of the phase's shares.
	SharesHash string `json:"cutoffs_hash"`
	// Shares may be left out. The journal keeps those of up to MaxSharesBytes,
	// so that a resolver can be explained while no coordinator is up.
	Shares []byte `json:"cutoffs,omitempty"`
}

// Alarm reports that a run cannot be trusted to go on, as when one key gave two results.
type Alarm struct {
	Run    string `json:"run"`
	Epoch  uint64 `json:"epoch"`
	Reason string `json:"reason"`
}

// Hash returns the name of data in the journal: its SHA-256 in hexadecimal.
func Hash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func parseHash(hash string) (sum [32]byte, ok bool) {
	decoded, err := hex.DecodeString(hash)
	if err != nil || len(decoded) != len(sum) {
		return sum, false
	}
	return [32]byte(decoded), true
}
