package observe

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// firstUnlogged returns the first day whose finding was posted without a log that the gate needs, or the zero time.
//
// Such a finding does not say which addresses it has heard, or under which names. So it is believed only while there
// is no lag or lack for it to lift, and the resolvers are those with which it was compared.
func firstUnlogged(entries []journal.Entry) (first time.Time) {
	troubled := slices.ContainsFunc(entries, func(e journal.Entry) bool {
		return e.Signals.Lags() || e.Signals != nil && len(e.Signals.Lacks) > 0
	})
	for _, entry := range unlogged(entries) {
		found := entry.Signals
		if !first.IsZero() && !found.Day.Before(first) {
			continue
		}
		if troubled || hasOtherResolvers(entries, func(e journal.Entry) bool { return e.Seq == entry.Seq }) {
			first = found.Day
		}
	}
	return first
}

// unlogged returns the posted findings that name no log which the run keeps.
func unlogged(entries []journal.Entry) (posted []journal.Entry) {
	kept := map[int64][]string{}
	for _, log := range wholeLogs(journal.History{Entries: entries}) {
		kept[log.Day.Unix()] = append(kept[log.Day.Unix()], log.Hash)
	}
	for _, entry := range entries {
		found := entry.Signals
		if found != nil && !found.AllLogs && (len(found.Log) == 0 || !isWithin(found.Log, kept[found.Day.Unix()])) {
			posted = append(posted, entry)
		}
	}
	return posted
}

// listsOf returns a log's signals on the days of some findings.
func listsOf(log *signals.Log, findings []report.Signals) []signals.List {
	days := map[signals.Day]bool{}
	for _, found := range findings {
		days[signals.DayOf(found.Day)] = true
	}
	return log.Lists(days)
}

// postedLists returns those of a log that such findings name. The run may have their signals only spread over others.
func postedLists(log *signals.Log, entries []journal.Entry) []signals.List {
	var findings []report.Signals
	var named []string
	for _, entry := range unlogged(entries) {
		findings, named = append(findings, *entry.Signals), append(named, entry.Signals.Log...)
	}
	if named == nil {
		return nil
	}
	isOther := func(list signals.List) bool { return !slices.Contains(named, journal.Hash(list.Data)) }
	return slices.DeleteFunc(listsOf(log, findings), isOther)
}

// nameLog has each day of a finding name its signals, for a run that is not given them.
func nameLog(found *report.Signals, log *signals.Log) {
	hashes := map[signals.Day][]string{}
	for _, list := range listsOf(log, found.Each()) {
		hashes[list.Day] = append(hashes[list.Day], journal.Hash(list.Data))
	}
	for i, part := range found.Parts {
		found.Parts[i].Log = hashes[signals.DayOf(part.Day)]
	}
	if len(found.Parts) == 0 {
		found.Log = hashes[signals.DayOf(found.Day)]
	}
}
