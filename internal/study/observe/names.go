package observe

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
)

// checkNames refuses to give a key another tag than a run has for it, if that would turn what a saved signal lacks
// into what it holds. One of the two namings is a mix-up, and only whoever gives that signal again can say which.
func (s Signals) checkNames(ctx context.Context, had map[string]string, history journal.History) error {
	for _, former := range slices.Sorted(maps.Keys(had)) {
		for tag, key := range s.Tags {
			if key != had[former] || tag == former {
				continue
			}
			saved, err := recentSignals(ctx, s.SaveIn, wholeLogs(history))
			if err != nil {
				return err
			}
			hasFormer := func(set []uint16) bool { return hasTag(set, former) }
			if had[tag] == "" && !slices.ContainsFunc(slices.Concat(saved.Sets, s.Log.Sets), hasFormer) {
				continue // Nobody has that tag, so it was mistyped.
			}
			given := apart(s.Log, tag, former)
			for sighting := range apart(saved, tag, former) {
				if !given[sighting] {
					return fault.Refusedf("earlier signals were saved with --key %s=%s", former, key).
						WithFix("keep to that, or correct it by giving their logs again together with this one")
				}
			}
		}
	}
	return nil
}

type sourceOnDay struct {
	source string
	day    signals.Day
}

// apart returns who has signalled just one of two tags, and when.
func apart(log *signals.Log, one, other string) map[sourceOnDay]bool {
	separates := make([]bool, len(log.Sets))
	for i, set := range log.Sets {
		separates[i] = hasTag(set, one) != hasTag(set, other)
	}
	found := map[sourceOnDay]bool{}
	for i, source := range log.Sources {
		for _, signal := range log.Of(i) {
			if separates[signal.Set] {
				found[sourceOnDay{source, signal.Day}] = true
			}
		}
	}
	return found
}

func hasTag(set []uint16, tag string) bool {
	return slices.ContainsFunc(set, func(held uint16) bool { return strconv.Itoa(int(held)) == tag })
}
