package service

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// RunRequest asks for a run or a sweep to be cancelled or deleted.
type RunRequest struct {
	Run  string `json:"run,omitempty"`
	Note string `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
}

func (r RunRequest) wish(verb string) wish {
	return wish{run: r.Run, requestID: r.RequestID, intent: []any{verb}, terms: termsOf(r.Note, "")}
}

// AllSweeps stands for every background run, unless a run or a sweep has that name.
const AllSweeps = "sweeps"

// discardTimeout bounds the wait for coordinators and workers to remove their copies.
const discardTimeout = time.Second

// family returns the run or the sweep's runs that a name stands for, and the background branches of those.
func family(ledger *journal.Ledger, name string) (members []*journal.Summary, err error) {
	runs := ledger.Summaries()
	for _, named := range []func(*journal.Summary) bool{
		func(r *journal.Summary) bool { return r.Name == name },
		func(r *journal.Summary) bool { return r.Background && slices.Contains(r.Sweeps, name) },
		func(r *journal.Summary) bool { return r.Background && r.SeedOf == "" && name == AllSweeps },
	} {
		if !slices.ContainsFunc(runs, named) {
			continue
		}
		in := map[string]bool{}
		for _, run := range runs { // A parent comes before its branches.
			in[run.Name] = named(run) || run.Background && in[run.Parent]
			if in[run.Name] {
				members = append(members, run)
			}
		}
		return members, nil
	}
	_, err = ledger.Run(name)
	if err == nil {
		return family(ledger, name) // It has just been registered.
	}
	return nil, err
}

// Cancel implements Service. For a sweep it returns the first of its runs.
func (l *Local) Cancel(ctx context.Context, request RunRequest) (journal.Run, error) {
	return l.attempt(ctx, request.wish("cancel"), func(ctx context.Context) (journal.Run, error) {
		return l.cancel(ctx, request)
	})
}

func (l *Local) cancel(ctx context.Context, request RunRequest) (journal.Run, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return journal.Run{}, err
	}
	members, err := family(ledger, request.Run)
	if err != nil {
		return journal.Run{}, err
	}
	command := journal.Command{
		Run: members[0].Name, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Cancel: true,
	}
	for _, run := range members[1:] {
		command.CancelAlso = append(command.CancelAlso, run.Name)
	}
	switch first := members[0]; {
	case first.Name == request.Run:
	case slices.Contains(first.Sweeps, request.Run):
		command.CancelSweeps = []string{request.Run}
	default: // It stands for all sweeps.
		for _, run := range members {
			command.CancelSweeps = append(command.CancelSweeps, run.Sweeps...)
		}
		slices.Sort(command.CancelSweeps)
		command.CancelSweeps = slices.Compact(command.CancelSweeps)
	}
	return l.store.Write(ctx, command)
}

// Delete implements Service.
func (l *Local) Delete(ctx context.Context, request RunRequest) (journal.Run, error) {
	return l.attempt(ctx, request.wish("delete"), func(ctx context.Context) (journal.Run, error) {
		return l.delete(ctx, request)
	})
}

func (l *Local) delete(ctx context.Context, request RunRequest) (journal.Run, error) {
	for {
		ledger, err := l.store.Read(ctx)
		if err != nil {
			return journal.Run{}, err
		}
		deletions := len(ledger.Deletions())
		members, err := family(ledger, request.Run)
		if err != nil {
			return journal.Run{}, err
		}
		deletion, err := l.deletionOf(ctx, ledger, members)
		if err != nil && len(ledger.Deletions()) > deletions {
			continue // Another deletion has taken a manifest away.
		}
		if err != nil {
			return journal.Run{}, err
		}
		keys := ledger.OwnKeys(members)
		run, err := l.store.Write(ctx, journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Delete: deletion,
		})
		if run.Deleted {
			l.discard(ctx, keys)
		}
		if !errors.Is(err, journal.ErrStale) {
			return run, err
		}
	}
}

// deletionOf finds the inventory chunks that no other run needs, among them those of writes that
// were refused or never came.
func (l *Local) deletionOf(
	ctx context.Context, ledger *journal.Ledger, runs []*journal.Summary,
) (*journal.Delete, error) {
	deletion := new(journal.Delete)
	for _, run := range runs {
		deletion.Runs = append(deletion.Runs, run.Name)
	}
	theirs, others := ledger.Populations(deletion.Runs)
	unused, err := l.chunksOf(ctx, theirs)
	if err != nil {
		return nil, err
	}
	idle, err := l.idleChunks()
	maps.Copy(unused, idle)
	if err != nil || len(unused) == 0 {
		return deletion, err
	}
	kept, err := l.chunksOf(ctx, others)
	maps.DeleteFunc(unused, func(hash string, _ bool) bool { return kept[hash] })
	deletion.Chunks, deletion.Kept = slices.Sorted(maps.Keys(unused)), others
	return deletion, err
}

func (l *Local) chunksOf(ctx context.Context, populations []string) (map[string]bool, error) {
	chunks := map[string]bool{}
	for _, hash := range populations {
		manifest, err := jobs.Manifest(ctx, l.store, hash)
		if err != nil {
			return nil, err
		}
		for _, sum := range manifest.ChunkHashes() {
			chunks[hex.EncodeToString(sum[:])] = true
		}
	}
	return chunks, nil
}

// discard has the reports and verdict blocks of some phases removed.
func (l *Local) discard(ctx context.Context, keys []string) {
	ctx, cancel := context.WithTimeout(ctx, discardTimeout)
	defer cancel()
	_ = l.compute.Discard(ctx, keys) // What stays is evicted in time, under a disk budget.
}

// Deletions implements Service.
func (l *Local) Deletions(ctx context.Context) ([]journal.Deletion, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	return append([]journal.Deletion{}, ledger.Deletions()...), nil
}
