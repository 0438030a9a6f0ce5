package service

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// RunRequest asks for a run or a sweep to be cancelled or deleted.
type RunRequest struct {
	Run  string `json:"run,omitempty"`
	Note string `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

func (r RunRequest) wish(verb string) wish {
	return wish{Delivery: r.Delivery, run: r.Run, requestID: r.RequestID, intent: []any{verb}}
}

// AllSweeps stands for every run that a command has made for itself, unless a run or a sweep has that name.
const AllSweeps = "sweeps"

// discardTimeout bounds the wait for coordinators and workers to remove their copies.
const discardTimeout = time.Second

// A family is what a name stands for: a run or a sweep's runs, and those that commands have made for their sake.
type family struct {
	members []*journal.Summary
	// sweep is the name, if that is one sweep's. Then shared has those of its runs that another sweep has too.
	sweep  string
	shared []*journal.Summary
}

func familyOf(ledger *journal.Ledger, name string) (f family, err error) {
	runs := ledger.Summaries()
	named := func(r *journal.Summary) bool { return r.Name == name }
	inSweep := func(r *journal.Summary) bool { return r.InSweep() && slices.Contains(r.Sweeps, name) }
	switch {
	case slices.ContainsFunc(runs, named):
	case slices.ContainsFunc(runs, inSweep):
		named, f.sweep = inSweep, name
	case name == AllSweeps:
		named = func(r *journal.Summary) bool { return r.InSweep() || r.GoesWithParent() && r.SeedOf == "" }
	}
	in := map[string]bool{}
	for _, run := range runs { // A parent comes before its branches.
		switch {
		case named(run) && f.sweep != "" && len(run.Sweeps) > 1:
			f.shared = append(f.shared, run)
		case named(run) || in[run.Parent] && run.GoesWithParent():
			in[run.Name], f.members = true, append(f.members, run)
		}
	}
	if len(f.members)+len(f.shared) > 0 {
		return f, nil
	}
	_, err = ledger.Run(name)
	if err == nil {
		return familyOf(ledger, name) // It has just been registered.
	}
	return f, err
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
	f, err := familyOf(ledger, request.Run)
	if err != nil {
		return journal.Run{}, err
	}
	members := slices.Concat(f.members, f.shared) // The ledger only tells those that the sweep is cancelled.
	command := journal.Command{
		Run: members[0].Name, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Cancel: true,
	}
	for _, run := range members[1:] {
		command.CancelAlso = append(command.CancelAlso, run.Name)
	}
	switch {
	case members[0].Name == request.Run:
	case f.sweep != "":
		command.CancelSweeps = []string{request.Run}
	default: // It stands for all sweeps.
		for _, run := range members {
			command.CancelSweeps = append(command.CancelSweeps, run.Sweeps...)
		}
		slices.Sort(command.CancelSweeps)
		command.CancelSweeps = slices.Compact(command.CancelSweeps)
	}
	run, err := l.store.Write(ctx, command)
	if fault.KindOf(err) == fault.NotFound && command.Run != request.Run {
		if _, gone := l.store.Run(ctx, command.Run); fault.KindOf(gone) == fault.NotFound {
			return l.cancel(ctx, request) // The sweep has just lost its first run.
		}
	}
	return run, err
}

// Delete implements Service.
func (l *Local) Delete(ctx context.Context, request RunRequest) (journal.Run, error) {
	return l.attempt(ctx, request.wish("delete"), func(ctx context.Context) (journal.Run, error) {
		return l.delete(ctx, request)
	})
}

// thoroughTries is how often a deletion may lose to a new population, before it leaves its chunks to the next one.
const thoroughTries = 20

func (l *Local) delete(ctx context.Context, request RunRequest) (journal.Run, error) {
	var stock *stocktaking
	for try := 0; ; try++ {
		ledger, err := l.store.Read(ctx)
		if err != nil {
			return journal.Run{}, err
		}
		deletions := len(ledger.Deletions())
		f, err := familyOf(ledger, request.Run)
		if err == nil && stock == nil {
			stock, err = l.takeStock(ledger)
		}
		if err != nil {
			return journal.Run{}, err
		}
		deletion, whole, err := l.deletionOf(ctx, ledger, f, stock)
		if !whole && len(ledger.Deletions()) > deletions {
			continue // Another deletion may have taken a manifest away.
		}
		if err != nil {
			return journal.Run{}, err
		}
		if try >= thoroughTries {
			deletion.Chunks, deletion.Kept = nil, nil
		}
		keys := ledger.OwnKeys(f.members)
		run, err := l.store.Write(ctx, journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Delete: deletion,
		})
		if run.Deleted {
			l.uploads.overflowed.Store(false)
			l.discard(ctx, keys)
		}
		if !errors.Is(err, journal.ErrStale) {
			return run, err
		}
	}
}

// deletionOf finds the inventory chunks that no other run needs, and the inputs of writes that
// were refused or never came. It also reports whether every manifest could be read.
func (l *Local) deletionOf(
	ctx context.Context, ledger *journal.Ledger, f family, stock *stocktaking,
) (*journal.Delete, bool, error) {
	deletion := &journal.Delete{Runs: []string{}, Sweep: f.sweep}
	for _, run := range f.members {
		deletion.Runs = append(deletion.Runs, run.Name)
	}
	theirs, others := ledger.Populations(deletion.Runs)
	unused, whole, err := l.chunksOf(ctx, theirs, stock)
	if err != nil {
		return nil, false, err
	}
	maps.Copy(unused, l.idle(stock))
	if len(unused) == 0 {
		return deletion, whole, nil
	}
	kept, known, err := l.chunksOf(ctx, others, stock)
	if !known { // Any chunk may be one that a lost manifest names.
		return deletion, false, err
	}
	maps.DeleteFunc(unused, func(hash string, _ bool) bool { return kept[hash] })
	deletion.Chunks, deletion.Kept = slices.Sorted(maps.Keys(unused)), others
	return deletion, whole, err
}

// chunksOf passes over a manifest that is missing, so that a run which has lost one can be deleted.
func (l *Local) chunksOf(
	ctx context.Context, populations []string, stock *stocktaking,
) (chunks map[string]bool, whole bool, _ error) {
	chunks, whole = map[string]bool{}, true
	for _, hash := range populations {
		if _, read := stock.chunks[hash]; !read {
			manifest, err := jobs.Manifest(ctx, l.store, hash)
			if errors.Is(err, journal.ErrNoBlob) {
				whole = false
				continue
			} else if err != nil {
				return nil, false, err
			}
			stock.chunks[hash] = manifest.ChunkHashes()
		}
		for _, sum := range stock.chunks[hash] {
			chunks[hex.EncodeToString(sum[:])] = true
		}
	}
	return chunks, whole, nil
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
