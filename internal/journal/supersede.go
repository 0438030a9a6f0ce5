package journal

import "slices"

// superseded lists the entries that the change from before has made obsolete.
// A safe point whose step was taken is history, and stays in force.
func (b *runRecord) superseded(before Run, format int) []int {
	var entries []int
	for i, phase := range before.Phases {
		switch kept := i < len(b.Phases) && b.Phases[i].Latest() != nil; {
		case !kept && phase.Seal != nil:
			entries = append(entries, b.latest(KindReport, phase.Step).Seq)
		case !kept && phase.Forecast != nil:
			entries = append(entries, b.latest(KindForecast, phase.Step).Seq)
		}
	}
	if b.Saved+1 < len(before.Phases) && before.Complete() {
		guarded := before.Phases[b.Saved+1]
		stands := b.Complete() && b.next().Irreversible && b.next().Step == guarded.Step
		if guarded.Irreversible && !stands {
			entries = append(entries, b.latest(KindSafePoint, guarded.Step).Seq)
		}
	}
	if format >= formatSupersededForecasts {
		entries = append(entries, b.outdatedForecasts(before)...)
	}
	slices.Sort(entries)
	return slices.Compact(entries)
}

// outdatedForecasts lists the entries that foretold a phase which has changed, also if its step has been saved since,
// and those of other seeds that will be entered again.
func (b *runRecord) outdatedForecasts(before Run) (entries []int) {
	kept := func(was Phase) bool {
		return slices.ContainsFunc(b.Phases, func(p Phase) bool { return p.Key == was.Key })
	}
	changed := slices.DeleteFunc(slices.Clone(before.Phases), kept)
	again := len(changed) > 0 && b.AwaitsSeeds()
	by := History{Entries: b.Entries}.SupersededBy()
	for _, entry := range b.Entries {
		ofChanged := slices.ContainsFunc(changed, func(p Phase) bool { return p.Step == entry.Step })
		outdated := entry.Kind == KindForecast && ofChanged || entry.Kind == KindSeed && (ofChanged || again)
		if outdated && by[entry.Seq] == 0 {
			entries = append(entries, entry.Seq)
		}
	}
	return entries
}
