// Package signals reads logs of RFC 8145 key-tag signals.
//
// Ten million lines name far fewer sources, days and sets of tags. So each of those is
// parsed and kept once, and a line becomes three small numbers.
package signals

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
)

// Day counts days from the Unix epoch.
type Day int32

// DayOf returns the day of a time, in UTC.
func DayOf(t time.Time) Day { return Day(t.Unix() / input.Day) }

// Time returns the day's first second.
func (d Day) Time() time.Time { return time.Unix(int64(d)*input.Day, 0).UTC() }

// A Signal is one set of key tags on one day.
type Signal struct {
	Day Day
	// Set indexes Log.Sets.
	Set int32
}

// Log is the signals of some files, by source.
type Log struct {
	// Sources is in the order of first appearance.
	Sources []string
	// Sets holds each distinct set of tags, sorted.
	Sets [][]uint16
	// OddLines counts those whose sender wrote something else than key tags.
	OddLines int

	sources index
	signals []Signal
	// The signals of source i are those from starts[i] up to starts[i+1].
	starts []int32
	// days and holders are found once, since a log never changes.
	days    func() []Day
	holders func() map[uint16]int
	// doubtful is in the order of the lines.
	doubtful []doubtfulCount
}

// Of returns the signals of the i-th source, in order of their days. A line that was repeated is repeated here.
func (l *Log) Of(i int) []Signal { return l.signals[l.starts[i]:l.starts[i+1]] }

// Find returns the place of a name among the Sources, however either is spelt, or -1.
func (l *Log) Find(name []byte) (i int, found bool) {
	place, found := l.sources.find(xxh3.Hash128(name))
	if !found {
		place, found = l.sources.find(xxh3.HashString128(population.PlainID(string(name))))
	}
	return int(place), found
}

// Bytes estimates the memory that the log holds.
func (l *Log) Bytes() int {
	const sourceBytes, slotBytes, signalBytes = 56, 16, 8
	return len(l.Sources)*sourceBytes + len(l.sources)*slotBytes + len(l.signals)*signalBytes
}

// Oddities words the OddLines. It is empty without any.
func (l *Log) Oddities() string {
	if l.OddLines == 0 {
		return ""
	}
	return "Passed over what is no key tag in " + display.Plural(l.OddLines, "line") + "."
}

// line is a Signal with its source.
type line struct {
	Signal
	source int32
}

// arrange sorts the lines by source, with a counting sort, and each source's by day.
func (l *Log) arrange(lines []line) {
	l.days, l.holders = sync.OnceValue(l.findDays), sync.OnceValue(l.countHolders)
	l.starts = make([]int32, len(l.Sources)+1)
	for _, one := range lines {
		l.starts[one.source+1]++
	}
	for i := range l.Sources {
		l.starts[i+1] += l.starts[i]
	}
	next := slices.Clone(l.starts)
	l.signals = make([]Signal, len(lines))
	for _, one := range lines {
		l.signals[next[one.source]] = one.Signal
		next[one.source]++
	}
	for i := range l.Sources {
		slices.SortFunc(l.Of(i), func(a, b Signal) int { return cmp.Compare(a.Day, b.Day) })
	}
}

// Days returns the distinct ones that have a signal. The caller must not change them.
func (l *Log) Days() []Day { return l.days() }

func (l *Log) findDays() []Day {
	days := map[Day]bool{}
	var lately [64]Day
	for _, signal := range l.signals {
		if noted := &lately[uint32(signal.Day)%uint32(len(lately))]; *noted != signal.Day || signal.Day == 0 {
			*noted, days[signal.Day] = signal.Day, true
		}
	}
	return slices.Sorted(maps.Keys(days))
}

// Holders counts the sources that ever signalled each tag. The caller must not change that.
func (l *Log) Holders() map[uint16]int { return l.holders() }

func (l *Log) countHolders() map[uint16]int {
	counts, lastSource := make([]int32, 1<<16), make([]int32, 1<<16)
	for i := range l.Sources {
		for _, signal := range l.Of(i) {
			for _, tag := range l.Sets[signal.Set] {
				if lastSource[tag] != int32(i+1) {
					lastSource[tag] = int32(i + 1)
					counts[tag]++
				}
			}
		}
	}
	holders := map[uint16]int{}
	for tag, count := range counts {
		if count > 0 {
			holders[uint16(tag)] = int(count)
		}
	}
	return holders
}
