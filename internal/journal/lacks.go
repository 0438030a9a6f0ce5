package journal

import (
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// A comparison adds up the lacks in the logs that a run keeps. A finding that comes without its log names its own,
// and the ledger adds those up.

// standingLacks returns the lacks in some findings that no later day has news of, by id.
func standingLacks(findings []Entry) []report.Lack {
	byID := map[string]report.Lack{}
	for _, entry := range findings {
		for _, lack := range entry.Signals.Lacks {
			if !lack.Day.Before(byID[lack.ID].Day) {
				byID[lack.ID] = lack
			}
		}
	}
	lacks := slices.SortedFunc(maps.Values(byID), func(a, b report.Lack) int { return strings.Compare(a.ID, b.ID) })
	return unheard(lacks, findings)
}

// unheard returns those of some lacks whose resolvers no entry has heard since.
func unheard(lacks []report.Lack, entries []Entry) (left []report.Lack) {
	heardIn := map[string][]*Entry{}
	for i, entry := range entries {
		if entry.Signals != nil {
			for _, id := range entry.Signals.Heard {
				heardIn[id] = append(heardIn[id], &entries[i])
			}
		}
	}
	for _, lack := range lacks {
		if !slices.ContainsFunc(heardIn[lack.ID], func(e *Entry) bool { return e.bringsNews(e.Signals.Day, lack) }) {
			left = append(left, lack)
		}
	}
	return left
}

// bringsNews reports whether the entry's signals of some day are later than a lack, and were not saved too early.
func (e Entry) bringsNews(day time.Time, of report.Lack) bool {
	return day.After(of.Day) && (!IsAhead(day, e.came()) || IsAhead(of.Day, e.came()))
}

// summedLacks holds the run's Lacks against what the last finding with any had to spare.
func (b *runRecord) summedLacks() *Lacking {
	var users, spare int64
	for _, lack := range b.Lacks {
		users += min(max(lack.Users, 0), b.Users)
	}
	for _, entry := range b.findings() {
		if len(entry.Signals.Lacks) > 0 {
			spare = max(entry.Signals.Spare, 0)
		}
	}
	return &Lacking{users, spare}
}

func (l *Lacking) obstacle() string {
	if l.Users <= l.Spare {
		return ""
	}
	return "the saved signals together lag the forecast (registered resolvers with " + display.Plural(l.Users, "user") +
		" contradict it)"
}
