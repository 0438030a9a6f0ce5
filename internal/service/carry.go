package service

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
)

// CarriedOver returns a run's roster as this release's model takes it. See population.Roster.CarryOver.
func CarriedOver(
	ctx context.Context, s Service, run journal.Run, roster *population.Roster,
) (*population.Roster, error) {
	if run.Model == jobs.Model {
		return roster, nil
	}
	if roster.IsOutdated() {
		versions, err := blurredVersions(ctx, s, run.Name, run.Head)
		if err == nil {
			roster, err = roster.CarryOver(ctx, versions)
		}
		if err != nil {
			return nil, err
		}
	}
	return roster.WithSharedSignals(ctx)
}

// Revised is population.Roster.Revise for a run's roster, whose journal says whether a retraction may mean a repeat.
func Revised(
	ctx context.Context, s Service, run journal.Run, roster *population.Roster, revision population.Revision,
) (*population.Population, []population.Change, error) {
	if len(revision.Retract) > 0 {
		versions, err := blurredVersions(ctx, s, run.Name, run.Head)
		if err != nil {
			return nil, nil, err
		}
		hasRows := func(v population.Version) bool { return len(v.Inventory) > 0 }
		revision.Blurred = slices.ContainsFunc(versions, hasRows)
	}
	return roster.Revise(ctx, revision)
}

// carried returns a draft with the population of a run that moves to this release's model.
func (l *Local) carried(ctx context.Context, d draft, run journal.Run) (draft, error) {
	if run.Model == jobs.Model {
		return d, nil
	}
	_, roster, err := l.savedRoster(ctx, run.Inputs)
	if err == nil {
		roster, err = CarriedOver(ctx, l, run, roster)
	}
	if err == nil && roster.Unsaved() != nil {
		d.posted, d.manifest = roster.Unsaved(), roster.Unsaved().Manifest
	}
	return d, err
}

// withFactsOf returns a draft whose whole new population keeps what a run's updates have brought about those who stay.
func (l *Local) withFactsOf(ctx context.Context, d, saved draft, run journal.Run) (_ draft, err error) {
	var versions []population.Version
	if run.Model != jobs.Model && len(saved.manifest.Inventory) > 0 {
		versions, err = blurredVersions(ctx, l, run.Name, run.Head)
	}
	if err != nil || !saved.manifest.DerivesRows() && len(versions) < 2 {
		return d, err
	}
	old, err := l.roster(ctx, saved, run.Seed)
	if err != nil {
		return d, err
	}
	job, err := l.checkedJob(ctx, d, run.Seed)
	if err != nil {
		return d, err
	}
	kept, err := old.Replace(ctx, versions, job.Roster())
	if kept == nil {
		return d, err
	}
	if d.posted != nil {
		maps.Copy(kept.Chunks, d.posted.Chunks)
	}
	d.posted, d.manifest = kept, kept.Manifest
	return d, nil
}

// blurredVersions returns a run's populations that blur updates, up to some entry and after those of its parents.
func blurredVersions(ctx context.Context, s Service, run, head string) (versions []population.Version, _ error) {
	history, err := s.Journal(ctx, run)
	if err != nil && fault.KindOf(err) != fault.NotFound {
		return nil, err
	}
	last := slices.IndexFunc(history.Entries, func(e journal.Entry) bool { return e.Hash == head })
	entries := history.Entries[:last+1]
	for i, entry := range entries {
		if entry.Kind == journal.KindBranch && i == 0 {
			versions, err = blurredVersions(ctx, s, entry.Parent, entry.ParentHead)
			if err != nil {
				return nil, err
			}
		}
		if i > 0 && entry.Population == entries[i-1].Population {
			continue
		}
		m, err := jobs.Manifest(ctx, s, entry.Population)
		if fault.KindOf(err) == fault.NotFound {
			continue
		}
		if err != nil || !m.BlursUpdates() {
			return versions, err
		}
		versions = append(versions, population.Version{Manifest: m, SavedAt: entry.SavedAt})
	}
	return versions, nil
}
