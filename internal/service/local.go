package service

import (
	"context"
	"errors"
	"io"
	"time"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/journal/replica/disk"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// Config is what a Local stands on.
type Config struct {
	Store   *journal.Store
	Compute Compute
	Signer  Signer
	// Survey asks the cluster's nodes how they are.
	Survey func(ctx context.Context) Status
	// ReviewLogs and ReviewJumps may be nil where none are saved.
	ReviewLogs, ReviewJumps Reviewer
	// ReviewLuck may be nil where no amendment eases the terms.
	ReviewLuck LuckReviewer
	// LendHoldings asks a coordinator for those. It may be nil too.
	LendHoldings func(context.Context, HoldingsRequest) ([][]byte, error)
	// Embedded is set if the replica runs inside a command, so that nobody has chosen to upgrade it.
	Embedded bool
}

// Local is the Service of one journal replica.
//
// It parses and checks what operators send, reduces it to an outline for the ledger,
// and leaves every decision to that. It needs coordinators only for verdict blocks and
// large shares, so reports and journals stay readable while they are all down.
type Local struct {
	store   *journal.Store
	compute Compute
	signer  Signer
	survey  func(ctx context.Context) Status

	embedded bool

	reviewLogs, reviewJumps Reviewer
	reviewLuck              LuckReviewer
	lendHoldings            func(context.Context, HoldingsRequest) ([][]byte, error)

	uploads uploads
	turns   turns

	// Each of these is keyed by all that determines its values, so none can go stale.
	jobs    *jobs.Cache
	reports *memo.Memo[string, report.Phase]
	finds   *memo.Memo[runHead, journal.Found]
	shares  *memo.Memo[string, engine.Shares]
}

// NewLocal returns the service of a replica.
func NewLocal(config Config) *Local {
	return &Local{
		store: config.Store, compute: config.Compute, signer: config.Signer, survey: config.Survey,
		embedded:   config.Embedded,
		reviewLogs: config.ReviewLogs, reviewJumps: config.ReviewJumps, lendHoldings: config.LendHoldings,
		reviewLuck: config.ReviewLuck,
		turns:      newTurns(),
		jobs:       jobs.NewCache(config.Store),
		reports:    memo.NewShared[string](256, memo.AsJSON[report.Phase]),
		finds:      memo.NewShared[runHead](64, memo.AsJSON[journal.Found]),
		shares:     memo.NewShared[string](128, memo.Bytes[engine.Shares]),
	}
}

// Runs implements Service.
func (l *Local) Runs(ctx context.Context) ([]journal.Run, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	runs, err := ledger.Runs()
	byName := ByName(runs)
	for i, run := range runs {
		runs[i].Overdue = run.OverdueAt(time.Now())
		runs[i].ParentDeleted = run.Parent != "" && run.MadeFrom().IsGone(byName[run.Parent])
	}
	return runs, err
}

// Run implements Service.
func (l *Local) Run(ctx context.Context, name string) (journal.Run, error) {
	return l.store.Run(ctx, name)
}

// Watch implements Service. It asks a coordinator for the progress
// while it waits, so that a slow one never holds back the news of a seal.
func (l *Local) Watch(ctx context.Context, name string, after uint64) (Progress, error) {
	asking, cancel := context.WithTimeout(ctx, journal.LongPoll)
	defer cancel()
	answer := make(chan jobs.Headway, 1)
	go func() {
		defer close(answer)
		_ = parallel.Catch(func() error { // The run is worth having without its progress.
			headway, err := l.compute.Progress(asking, name)
			if err == nil {
				answer <- headway
			}
			return err
		})
	}()
	run, err := l.store.Watch(ctx, name, after)
	if err != nil {
		return Progress{}, err
	}
	const almostDone = 0.99 // Computed is not yet sealed.
	progress := Progress{Run: run, OtherModel: run.Computing() && run.Model != jobs.Model && l.onlyThisRelease(ctx)}
	if run.Complete() && !run.AwaitsSeeds() {
		progress.Fraction = 1
		return progress, nil
	}
	if len(answer) > 0 || after == 0 { // A first look has no earlier fraction to go on showing.
		headway := <-answer
		progress.Fraction, progress.Outlook = headway.Fraction, headway.OutlookFor(run)
	}
	progress.Fraction = min(l.onAllSeeds(ctx, run, progress.Fraction), almostDone)
	return progress, nil
}

// Journal implements Service.
func (l *Local) Journal(ctx context.Context, name string) (journal.History, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return journal.History{}, err
	}
	return ledger.History(name)
}

// MissingBlobs implements Service.
func (l *Local) MissingBlobs(ctx context.Context, hashes []string) ([]string, error) {
	l.uploads.expect(hashes...)
	return l.store.MissingBlobs(ctx, hashes)
}

// PutBlobs implements Service.
func (l *Local) PutBlobs(ctx context.Context, blobs [][]byte) error {
	hashes := make([]string, len(blobs))
	for i, blob := range blobs {
		hashes[i] = journal.Hash(blob)
	}
	l.uploads.expect(hashes...)
	err := l.store.PutBlobs(ctx, blobs)
	if errors.Is(err, disk.ErrFull) {
		l.uploads.overflowed.Store(true)
	}
	return err
}

// Blob implements Service.
func (l *Local) Blob(ctx context.Context, hash string) ([]byte, error) {
	if err := l.Ready(ctx); err != nil {
		return nil, err
	}
	return l.store.Blob(ctx, hash)
}

// Ready implements Service.
func (l *Local) Ready(ctx context.Context) error {
	_, err := l.store.Read(ctx)
	return err
}

// Status implements Service.
func (l *Local) Status(ctx context.Context) (Status, error) { return l.survey(ctx), nil }

// Computing implements Service.
func (l *Local) Computing(ctx context.Context) bool {
	status, err := l.Status(ctx)
	return err == nil && status.Computing()
}

// Backup implements Service.
func (l *Local) Backup(ctx context.Context, w io.Writer) error { return l.store.Backup(ctx, w) }
