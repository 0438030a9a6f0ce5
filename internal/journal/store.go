package journal

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// A Log replicates commands and applies them to a ledger. A *replica.Node is one.
type Log interface {
	// Propose returns what the ledger made of the command, once a majority holds it.
	Propose(ctx context.Context, command []byte) (any, error)
	// Barrier returns once the ledger reflects every write that was acknowledged before the call.
	Barrier(ctx context.Context) error
	// Changed returns a channel that is closed when the next command has been applied.
	Changed() <-chan struct{}
	// PutBlobs returns once a majority holds the blobs.
	PutBlobs(ctx context.Context, blobs [][]byte) error
	HasBlob(hash [32]byte) bool
	Blob(hash [32]byte) ([]byte, error)
	// Vouch returns once a majority holds each of the blobs that this replica holds. The others it returns.
	Vouch(ctx context.Context, hashes [][32]byte) (missing [][32]byte, err error)
	// Arrival is the latest time at which a blob can have been put through another replica.
	Arrival(hash [32]byte) time.Time
	// FindBlobs returns the hashes of the blobs that match. Match must not keep what it is given.
	FindBlobs(match func(blob []byte) bool) ([][32]byte, error)
	Backup(ctx context.Context, w io.Writer) error
}

// LongPoll is how long a watcher is kept waiting for a change. It is short, so that
// a watcher soon notices a replica that has frozen or lost touch with the others.
const LongPoll = 250 * time.Millisecond

// A Store is one replica's way into the journal. It implements Journal.
type Store struct {
	ledger *Ledger
	log    Log
	// Now is the clock by which it dates commands.
	Now func() time.Time
}

// NewStore joins a ledger and the log that applies commands to it.
func NewStore(ledger *Ledger, log Log) *Store { return &Store{ledger, log, time.Now} }

// Write dates a command and returns the run as the command left it.
func (s *Store) Write(ctx context.Context, command Command) (Run, error) {
	if err := command.checkNewLimits(); err != nil {
		return Run{}, err
	}
	command.At, command.Attempt = s.Now().Truncate(time.Millisecond), attemptOf(ctx)
	command.Key, command.Planner = SenderOf(ctx).Key, SenderOf(ctx).Planner
	command.Issuer, command.Generation = SenderOf(ctx).Issuer, SenderOf(ctx).Generation
	encoded, err := command.encodeRequest()
	if err != nil {
		return Run{}, err
	}
	applied, err := s.log.Propose(ctx, encoded)
	if err != nil {
		return Run{}, err
	}
	outcome, ok := applied.(Outcome)
	if !ok {
		return Run{}, fault.Unavailablef("the write was saved, but its outcome was lost").WithFix("repeat it")
	}
	return outcome.Run, outcome.Err
}

// encodeRequest is Encode for a command that somebody has asked for, who is to blame if that fails.
func (c Command) encodeRequest() ([]byte, error) {
	encoded, err := c.Encode()
	if err != nil {
		return nil, fault.BadInputf("the request cannot be saved: %w", err)
	}
	return encoded, nil
}

// Read returns the ledger once it holds every write that was acknowledged before the call.
func (s *Store) Read(ctx context.Context) (*Ledger, error) {
	if err := s.log.Barrier(ctx); err != nil {
		return nil, err
	}
	return s.ledger, nil
}

// Run implements Journal.
func (s *Store) Run(ctx context.Context, name string) (Run, error) {
	ledger, err := s.Read(ctx)
	if err != nil {
		return Run{}, err
	}
	return ledger.Run(name)
}

// Watch returns a run the instant its version is past after, or as it stands after LongPoll.
func (s *Store) Watch(ctx context.Context, name string, after uint64) (Run, error) {
	err := s.await(ctx, func() bool {
		run, err := s.ledger.Run(name)
		return err != nil || run.Version > after
	})
	if err != nil {
		return Run{}, err
	}
	return s.ledger.Run(name)
}

// Changes implements Journal. What is newer than an earlier answer needs no quorum, since it has been committed.
// That there is nothing newer does, and so does a first answer.
func (s *Store) Changes(ctx context.Context, after uint64) (Changes, error) {
	news := func() bool { return s.ledger.Version() > after }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var confirmed chan error
	for {
		changed := s.log.Changed()
		if after > 0 && news() {
			return s.ledger.Changes(after)
		}
		if confirmed == nil {
			confirmed = make(chan error, 1)
			go func() { confirmed <- s.await(ctx, news) }()
		}
		select {
		case <-changed:
		case err := <-confirmed:
			if err != nil {
				return Changes{}, err
			}
			return s.ledger.Changes(after)
		}
	}
}

// await waits until ready, for LongPoll at most, and then for every write that was
// acknowledged before the call. Whatever this replica sees meanwhile may be from an old disk.
func (s *Store) await(ctx context.Context, ready func() bool) error {
	timeout := time.After(LongPoll)
	if err := s.log.Barrier(ctx); err != nil {
		return err
	}
	for {
		changed := s.log.Changed()
		if ready() {
			return nil
		}
		select {
		case <-changed:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Recall is Ledger.Recall, as far as this replica knows.
func (s *Store) Recall(c Command) (outcome Outcome, ok bool) { return s.ledger.Recall(c) }

// FoundOf is Ledger.FoundOf, as far as this replica knows.
func (s *Store) FoundOf(run Run) (_ Found, sealed bool) { return s.ledger.FoundOf(run) }

// Report returns a sealed report by its hash.
func (s *Store) Report(ctx context.Context, hash string) (phase report.Phase, err error) {
	encoded, err := s.Blob(ctx, hash)
	if err != nil {
		return phase, err
	}
	if err := json.Unmarshal(encoded, &phase); err != nil || !phase.Complete {
		return phase, fault.NotFoundf("%s is not the hash of a report", hash)
	}
	return phase, nil
}

// Claim implements Journal.
func (s *Store) Claim(ctx context.Context, claim Claim) (Run, error) {
	return s.Write(ctx, Command{Run: claim.Run, Claim: &claim})
}

// Seal implements Journal.
func (s *Store) Seal(ctx context.Context, sealing Sealing) (Run, error) {
	offer, err := sealing.Pack()
	if err != nil {
		return Run{}, err
	}
	return s.Write(ctx, Command{Run: sealing.Run, Sealing: offer})
}

// Alarm implements Journal.
func (s *Store) Alarm(ctx context.Context, alarm Alarm) (Run, error) {
	return s.Write(ctx, Command{Run: alarm.Run, Alarm: &alarm})
}

// Halt implements Journal.
func (s *Store) Halt(ctx context.Context, halt Halt) (Run, error) {
	return s.Write(ctx, Command{Run: halt.Run, Halt: &halt})
}

// Backup writes a copy of the whole journal.
func (s *Store) Backup(ctx context.Context, w io.Writer) error { return s.log.Backup(ctx, w) }
