package service

import (
	"context"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// recentBaselines is how many of a run's latest earlier populations a fall of users is measured from, beside the first.
const recentBaselines = 6

// fallOfUsers returns the most users that the members of an earlier population have lost between them, by leaving too,
// and how many of those the ones who stay lose by this amendment. The ledger's own sum would let later newcomers'
// raised estimates offset them.
func (l *Local) fallOfUsers(
	ctx context.Context, run journal.Run, before, after draft, d population.Difference,
) (fallen, now int64, _ error) {
	if !slices.Contains(d.Fields, "users") && d.LeftUsers == 0 {
		return 0, 0, nil
	}
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return 0, 0, err
	}
	baselines, dropped := baselinesOf(history, run)
	var worst draft
	for _, inputs := range baselines {
		earlier, err := l.savedDraft(ctx, inputs)
		if err != nil {
			return 0, 0, err
		}
		if !dropped && int64(earlier.manifest.Len()) == run.Resolvers {
			continue // Nobody has joined since.
		}
		lost, err := l.lostBetween(ctx, earlier, after, run.Seed)
		if err != nil {
			return 0, 0, err
		}
		if lost > fallen {
			fallen, worst = lost, earlier
		}
	}
	if fallen == 0 {
		return 0, 0, nil
	}
	already, err := l.lostBetween(ctx, worst, before, run.Seed)
	return fallen, fallen - max(already, 0) - d.LeftUsers, err
}

// baselinesOf returns inputs that a run had before its present population, since an amendment last gave a reason or
// changed its model. dropped is set if resolvers may have left in that time.
func baselinesOf(history journal.History, run journal.Run) (baselines []journal.Inputs, dropped bool) {
	later := run.Population
	for i, entry := range slices.Backward(history.Entries) {
		if entry.Model != run.Model {
			break
		}
		if entry.Population != later {
			baselines, later = append(baselines, entry.Inputs), entry.Population
		}
		if i > 0 && entry.Kind == journal.KindAmend && strings.TrimSpace(entry.Reason) != "" &&
			entry.Inputs != history.Entries[i-1].Inputs {
			break
		}
		dropped = dropped || len(entry.Loosens) > 0
	}
	if len(baselines) > recentBaselines {
		baselines = slices.Delete(baselines, recentBaselines, len(baselines)-1)
	}
	return baselines, dropped
}

func (l *Local) lostBetween(ctx context.Context, earlier, later draft, seed uint64) (int64, error) {
	rosters, err := l.rostersOf(ctx, []draft{earlier, later}, seed)
	if err != nil {
		return 0, err
	}
	difference, err := population.Compare(ctx, rosters[0], rosters[1])
	return difference.LeftUsers + difference.ShedUsers, err
}
