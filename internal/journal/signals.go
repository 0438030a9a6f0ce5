package journal

import (
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// Observe enters what a comparison of real signals with the forecast found.
type Observe struct {
	// Of are the inputs whose forecast was compared.
	Of      Inputs         `json:"of"`
	Signals report.Signals `json:"signals"`
	// Logs holds those of its signals that the run lacked when it had so many KnownLogs.
	Logs      []SavedLog `json:"logs,omitempty"`
	KnownLogs int        `json:"known_logs,omitempty"`
	// From is the first day of the operator's own log. The finding may also cover the kept logs of other days.
	From time.Time `json:"from,omitzero"`
	// Tags adds to the run's KeyTags. Retags is set if they change a name.
	Tags   map[string]string `json:"tags,omitempty"`
	Retags bool              `json:"retags,omitempty"`
	// RivalTag is set if they give a key a new tag, although its former one is signalled.
	RivalTag bool `json:"rival_tag,omitempty"`
}

// formatKeptLogs knows a repeat by its log and its words, and lets a kept log replace a posted finding.
const formatKeptLogs = 7

// A SavedLog names a blob with some signals of one day.
type SavedLog struct {
	Day  time.Time `json:"day"`
	Hash string    `json:"hash"`
	// Covers is set if the blob only sums up so many other logs, which are all up to that day: it has those of their
	// signals by which a resolver still lacks a key.
	Covers int `json:"covers,omitempty"`
	// AnyForecast is set if it has each source's last signals that lack any key at all, whatever was forecast.
	AnyForecast bool `json:"any_forecast,omitempty"`
}

// Logs lists all that the run has saved, in order.
func (h History) Logs() (logs []SavedLog) {
	for _, entry := range h.Entries {
		logs = append(logs, entry.Logs...)
	}
	return logs
}

// Without returns those of some logs that others lack.
func Without(logs, others []SavedLog) []SavedLog {
	return slices.DeleteFunc(slices.Clone(logs), func(log SavedLog) bool {
		return slices.ContainsFunc(others, func(o SavedLog) bool {
			return o.Hash == log.Hash && o.Day.Equal(log.Day) && o.Covers == log.Covers
		})
	})
}

// missesLogs reports whether a finding is said to cover all saved logs, although another has come meanwhile.
func (c Command) missesLogs(saved []SavedLog) bool {
	o := c.Observe
	claims := slices.ContainsFunc(o.Signals.Each(), func(day report.Signals) bool { return day.AllLogs })
	since := saved[min(max(o.KnownLogs, 0), len(saved)):]
	return c.Format >= formatSavedLogs && claims && len(Without(since, o.Logs)) > 0
}

// observe enters a finding. A repeat of what the run holds succeeds without an entry, however old the state that it was
// compared with. Any other must have been compared with the run's present inputs, and with all its logs if it says so.
func (l *Ledger) observe(b *runRecord, c Command) error {
	found, saved := c.Observe.Signals, History{Entries: b.Entries}.Logs()
	fresh, tags := Without(c.Observe.Logs, saved), b.TagsWith(c.Observe.Tags)
	repeats := b.hasLog(c)
	switch {
	case slices.ContainsFunc(found.Each(), incomplete):
		return fault.BadInputf("a finding needs a day, its sources and the keys that were compared")
	case repeats && (!c.Observe.Of.Names(b.Inputs) || c.missesLogs(saved)),
		repeats && maps.Equal(tags, b.KeyTags) && !b.isMovedBy(c),
		len(fresh) == 0 && b.hasFinding(c) && (maps.Equal(tags, b.KeyTags) || !c.Observe.Of.Names(b.Inputs)):
		l.changed(b, c) // It is remembered, so that a late copy cannot undo later news.
		return nil
	case !c.Observe.Of.Names(b.Inputs):
		return fault.Refusedf("run %s has been amended since the signals were compared with it", b.Name).
			WithFix("compare them again")
	case c.missesLogs(saved):
		return fault.Refusedf("other signals have been saved in run %s since these were compared", b.Name).
			WithFix("compare them again")
	}
	if repeats {
		c.Note = ""
	}
	b.KeyTags = tags
	before, news := b.findings(), b.news(c)
	shown := b.asPlanned(c.Format, c.At, c.Shown.Before)
	if c.Observe.Retags {
		b.Retagged, b.RivalTag = len(b.Entries), b.RivalTag || c.Observe.RivalTag
	}
	unsure := b.missed(c.Shown, func(e Entry) bool { return e.Signals != nil })
	b.noteShown(c)
	if len(fresh) > 0 {
		news[len(news)-1].Logs = fresh
	}
	for _, entry := range news {
		b.appendEvidence(c, entry)
	}
	b.outvotePosted(c)
	if c.Format >= formatLagByKey {
		was := b.Signals
		b.Lacks = standingLacks(b.findings())
		b.Signals = standingOf(b.findings())
		// The gate also counts a lag that only news from after the step has lifted.
		onItsDay := func(e Entry) bool {
			return isOtherLag(standingOn(e.Signals.Day, before), standingOn(e.Signals.Day, b.findings()))
		}
		worse := isOtherLag(was, b.Signals) || slices.ContainsFunc(news, onItsDay)
		if worse && b.Actual && c.Format < formatWholeSeals {
			b.LastLag = b.Head
		}
		if worse || unsure || !slices.Equal(shown, b.asPlanned(c.Format, c.At, Found{Review: c.Shown.After})) {
			b.revise(c)
		}
	} else {
		b.Signals = standingOfFormat3(b.Signals, found)
	}
	l.changed(b, c)
	return nil
}

// echoes keeps the entries that must stay in the chain from counting as findings.
type echoes struct {
	// Echoes lists the entries that are no news: a finding in other words, or a posted one whose log has come.
	Echoes []int `json:"echoes,omitempty"`
}

func (e *echoes) noteEcho(seq int) { e.Echoes = append(slices.Clip(e.Echoes), seq) }

// outvotePosted stops counting the good news that was posted of a day, once the run keeps a log of that day.
func (b *runRecord) outvotePosted(c Command) {
	if c.Format < formatKeptLogs {
		return
	}
	findings := b.findings()
	for _, posted := range findings {
		covers := func(e Entry) bool { return e.Signals.AllLogs && e.Signals.Day.Equal(posted.Signals.Day) }
		if !posted.Signals.AllLogs && !posted.Signals.Lags() && slices.ContainsFunc(findings, covers) {
			b.noteEcho(posted.Seq)
		}
	}
}

// hasLog reports whether the run keeps all of a command's signals, and has its operator's words for them.
func (b *runRecord) hasLog(c Command) bool {
	fresh := Without(c.Observe.Logs, History{Entries: b.Entries}.Logs())
	hasWords := func(e Entry) bool {
		return e.Signals != nil && e.Signals.AllLogs && !e.Signals.Day.Before(c.Observe.From) &&
			e.Actor == c.Actor && e.Note == c.Note
	}
	return c.Format >= formatKeptLogs && !c.Observe.From.IsZero() &&
		!slices.ContainsFunc(fresh, func(log SavedLog) bool { return log.Covers == 0 }) &&
		slices.ContainsFunc(b.Entries, hasWords)
}

// isMovedBy reports whether a command's finding changes which keys lag, or may renew one that a step's date outdated.
func (b *runRecord) isMovedBy(c Command) bool {
	after := standingOf(append(b.findings(), c.findingEntries()...))
	renewed := func(e Entry) bool { return slices.ContainsFunc(b.sinceBackdating(), e.sameFinding) }
	return !slices.Equal(standingOf(b.findings()).Lagging, after.Lagging) ||
		b.outdated() != "" && !renewed(c.wordedFinding())
}

// TagsWith returns some tags, with the run's names of other tags and other keys.
func (r Run) TagsWith(tags map[string]string) map[string]string {
	if len(tags) == 0 {
		return r.KeyTags
	}
	keys, all := slices.Collect(maps.Values(tags)), maps.Clone(tags) // Readers share the run's map.
	for tag, key := range r.KeyTags {
		if tags[tag] == "" && !slices.Contains(keys, key) {
			all[tag] = key
		}
	}
	return all
}

func isOtherLag(was, now *report.Signals) bool { return now.Lags() && (was == nil || !was.Equal(*now)) }

func incomplete(found report.Signals) bool {
	return found.Day.IsZero() || found.Sources <= 0 || len(found.Keys) == 0 || len(found.Parts) > 0
}

// findingEntries has one for each part of the command's finding. The last has its note.
func (c Command) findingEntries() (entries []Entry) {
	for _, part := range c.Observe.Signals.Each() {
		entries = append(entries, Entry{Kind: KindSignals, Actor: c.Actor, SavedAt: c.At, Signals: &part})
	}
	entries[len(entries)-1].Note = c.Note
	return entries
}

// wordedFinding is the entry that has the command's note.
func (c Command) wordedFinding() Entry {
	entries := c.findingEntries()
	return entries[len(entries)-1]
}

func (e Entry) sameFinding(other Entry) bool {
	return other.Signals != nil && other.Signals.Equal(*e.Signals)
}

func (e Entry) sameWordedFinding(other Entry) bool {
	return e.sameFinding(other) && other.Actor == e.Actor && other.Note == e.Note
}

func (e Entry) savedEarly() bool { return IsAhead(e.Signals.Day, e.came()) }

// findings returns the entries that count for the standing of the signals.
func (b *runRecord) findings() (entries []Entry) {
	for _, entry := range b.Entries {
		if entry.Signals != nil && !slices.Contains(b.Echoes, entry.Seq) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// news returns the entries that a finding needs. A log that has grown repeats its earlier days, which need none.
func (b *runRecord) news(c Command) []Entry {
	lastOn := map[int64]Entry{}
	for _, saved := range b.sinceBackdating() {
		lastOn[saved.Signals.Day.Unix()] = saved
	}
	entries := c.findingEntries()
	earlier := slices.DeleteFunc(entries[:len(entries)-1], func(e Entry) bool {
		saved := lastOn[e.Signals.Day.Unix()]
		lastOn[e.Signals.Day.Unix()] = e
		return e.sameFinding(saved) && e.savedEarly() == saved.savedEarly()
	})
	return append(earlier, c.wordedFinding())
}

// standingOf returns what stands of some findings.
// One that was saved before its own day is right only in a drill, so it lifts no lag that was not.
func standingOf(findings []Entry) *report.Signals {
	var all, timely []report.Signals
	for _, entry := range findings {
		all = append(all, *entry.Signals)
		if !entry.savedEarly() {
			timely = append(timely, *entry.Signals)
		}
	}
	if standing := report.Standing(timely); standing.Lags() {
		return standing
	}
	return report.Standing(all)
}

// standingOn returns what stands of the findings up to a date.
func standingOn(date time.Time, findings []Entry) *report.Signals {
	later := func(e Entry) bool { return e.Signals.Day.After(date) }
	return standingOf(slices.DeleteFunc(slices.Clone(findings), later))
}

// lagOnDate objects to a lag that stood on the date of a real rollover's step.
func (b *runRecord) lagOnDate(c Command, review Review) objection {
	then := standingOn(c.Step.PerformedAt, b.reviewedFindings(review))
	switch {
	case c.Format < formatLagByKey || !then.Lags():
		return objection{}
	case b.reviewedSignals(review).Lags():
		return objection{text: then.String(), dated: true}
	}
	return objection{text: then.String() + ", with better news only from after the step", dated: true}
}

// hasFinding reports whether the run has the command's finding already, in the same operator's words.
// A lag that news of its own day has lifted is new again, since of those two the later one counts.
func (b *runRecord) hasFinding(c Command) bool {
	entries := c.findingEntries()
	isNew := func(e Entry) bool { return !slices.ContainsFunc(b.Entries, e.sameFinding) }
	isOutdated := func(e Entry) bool { return !slices.ContainsFunc(b.sinceBackdating(), e.sameFinding) }
	worded := c.wordedFinding()
	hasWords := func(e Entry) bool { // Another log may have changed that day's finding since they were saved.
		return worded.sameWordedFinding(e) || c.Format >= formatWholeSeals && e.Signals != nil && e.Signals.AllLogs &&
			e.Signals.Day.Equal(worded.Signals.Day) && e.Actor == c.Actor && e.Note == c.Note
	}
	switch current := c.Observe.Of.Names(b.Inputs); {
	case c.Format < formatLagByKey:
		return current && entries[0].sameWordedFinding(b.latest(KindSignals, ""))
	case slices.ContainsFunc(entries, isNew), !slices.ContainsFunc(b.Entries, hasWords):
		return false
	case !current:
		return true
	case slices.ContainsFunc(entries, isOutdated):
		return false
	}
	standing := standingOf(b.findings())
	lifted := func(key string) bool { return !slices.Contains(standing.Lagging, key) }
	return !slices.ContainsFunc(standingOf(append(b.findings(), entries...)).Lagging, lifted)
}

// LastSignals returns the latest day of any saved signals, or the zero time.
func (h History) LastSignals() (last time.Time) {
	for _, entry := range h.Entries {
		if entry.Signals != nil && entry.Signals.Day.After(last) {
			last = entry.Signals.Day
		}
	}
	return last
}
