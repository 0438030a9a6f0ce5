package observe

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A lack lasts until there is news of its resolver, so those of different days add up, however their logs were saved.
// Reading every earlier log again would cost more each day. So a finding comes with a summary: the signals whose lacks
// last beyond its last day. The next comparison reads that in place of the logs that it covers.

// A lack is the keys that a resolver did not signal on one day, against its forecast.
type lack struct {
	day  int
	keys keyset.Keys
}

// countLack lets a lack last until the day of the resolver's next signal, unless a later observation outranks it.
// It returns the first day for which the lack does not count.
func (c *comparing) countLack(t *tally, l sender, found lack, next int) (day int) {
	if found.keys&c.known == 0 || c.isObservedFrom(l, c.second(found.day+1)) {
		return found.day
	}
	for day = found.day; day < next && found.keys&c.known&c.needed[day] != 0; day++ {
		for k, key := range c.keys {
			if found.keys&c.needed[day]&key != 0 {
				behind := t.lacking[[2]int{day, k}]
				behind.Add(l.served)
				t.lacking[[2]int{day, k}] = behind
			}
		}
	}
	return day
}

// A lasting lack is a resolver's, which counts from its day until some other.
type lasting struct {
	report.Lack
	lack
	until int
}

// lacksOn returns those of some lacks that count on a day.
func (c *comparing) lacksOn(date time.Time, lacks []lasting) (on []lasting) {
	day := int(signals.DayOf(date) - c.first)
	for _, l := range lacks {
		if l.day <= day && day < l.until {
			on = append(on, l)
		}
	}
	return on
}

// isOwed reports whether a large resolver has lacked a key ever since it had a part in a lag.
func (c *comparing) isOwed(key keyset.Keys, lacks []lasting) bool {
	var last signals.Day
	for day := range c.contradicted {
		last = max(last, day)
	}
	return slices.ContainsFunc(lacks, func(l lasting) bool {
		return l.keys&key != 0 && l.Users > c.spare/largeParts && c.first+signals.Day(l.day) <= last
	})
}

// A carriedLack is a source's signal that belongs in the summary of a day.
type carriedLack struct {
	source       int
	sent, summed signals.Day
}

// carry notes a lack for each summary before the next signal. An observation may be retracted, so none stops that.
func (c *comparing) carry(t *tally, found addressDay) {
	if found.keys&c.needed[found.day] == 0 {
		return
	}
	lasts := dayRange{c.first + signals.Day(found.day), c.first + signals.Day(found.next-1)}
	for _, day := range c.summed {
		if lasts.has(day) {
			t.carried = append(t.carried, carriedLack{found.source, lasts.first, day})
		}
	}
}

func (c *comparing) summaries(tallies []*tally, anyForecast bool) (lists []signals.List) {
	for _, day := range c.summed {
		if anyForecast && day < c.given.first {
			lists = append(lists, c.log.Excerpt(day, c.lastLacking(day)))
			continue
		}
		sentOn := map[int]signals.Day{}
		for _, t := range tallies {
			for _, carried := range t.carried {
				if carried.summed == day {
					sentOn[carried.source] = carried.sent
				}
			}
		}
		lists = append(lists, c.log.Excerpt(day, sentOn))
	}
	return lists
}

// lastLacking returns the last day, up to one, of each source that lacked any key on it. At a shared address, later
// signals do not matter.
func (c *comparing) lastLacking(by signals.Day) map[int]signals.Day {
	sentOn := map[int]signals.Day{}
	for source := range c.log.Sources {
		last := signals.Day(-1)
		for _, signal := range slices.Backward(c.log.Of(source)) {
			if signal.Day > by {
				continue
			}
			last = max(last, signal.Day)
			if c.lacksAny(signal) {
				if signal.Day == last || c.isShared(c.log.Sources[source]) {
					sentOn[source] = signal.Day
				}
				break
			}
		}
	}
	return sentOn
}

// isWholeBy reports whether a log is no summary, and of some day or an earlier one.
func isWholeBy(log journal.SavedLog, day signals.Day) bool {
	return log.Covers == 0 && signals.DayOf(log.Day) <= day
}

func countWhole(logs []journal.SavedLog, by signals.Day) (n int) {
	for _, log := range logs {
		if isWholeBy(log, by) {
			n++
		}
	}
	return n
}

// sinceSummary returns the latest summary from before a day that no log has outdated, and the logs of later days.
func sinceSummary(logs []journal.SavedLog, before signals.Day) (needed []journal.SavedLog) {
	summed := signals.Day(-1)
	for _, log := range slices.Backward(logs) {
		day := signals.DayOf(log.Day)
		if log.Covers > 0 && summed < day && day < before && log.Covers == countWhole(logs, day) {
			needed, summed = []journal.SavedLog{log}, day
		}
	}
	for _, log := range logs {
		if log.Covers == 0 && !isWholeBy(log, summed) {
			needed = append(needed, log)
		}
	}
	return needed
}

// toJudge returns the given days among some. The later ones stay too if lacks make a lag on any, or had made one.
func (c *comparing) toJudge(days []Day) []Day {
	first, last := c.given.first.Time(), c.given.last.Time()
	lags := slices.ContainsFunc(days, func(day Day) bool {
		return day.Date.After(last) && slices.ContainsFunc(day.Keys, c.lacksTooMany)
	})
	if saved := c.run.Whole.Signals; saved.Lags() {
		lagged := func(lag report.Signals) bool { return lag.Day.After(last) && lag.Users > 0 }
		lags = lags || slices.ContainsFunc(saved.Each(), lagged)
	}
	return slices.DeleteFunc(days, func(day Day) bool {
		return day.Date.Before(first) || day.Date.After(last) && !lags
	})
}

func (c *comparing) lacksTooMany(share Share) bool { return share.UsersLacking > c.spare }
