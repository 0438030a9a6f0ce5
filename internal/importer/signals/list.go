package signals

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// A List is some signals of one day, as a run keeps them. Its Data is Zstandard, and holds a line for each signal in
// order of source: the decimal tags with commas, a tab, and the source. In an Excerpt, the tags of an earlier day
// are followed by "-" and the number of days since.
type List struct {
	Day  Day
	Data []byte
}

// listBytes is about the most text in a list.
const listBytes = 4 << 20

// A Past is the days Before one. Of those a log needs only each source's last, since that is the news of its resolver.
type Past struct {
	Before Day
	// Shared has the plain ids of the sources that are several resolvers, and so need all their days.
	Shared map[string]bool
}

// Join returns the log with the signals of some saved lists. Fresh lists its own that those lack, from the end of the
// past up to a day. It keeps no more of the past than is needed, if the lists come from the newest.
func (l *Log) Join(saved iter.Seq2[List, error], past Past, last Day) (joined *Log, fresh []List, _ error) {
	r, err := l.readSaved(saved, past)
	if err != nil {
		return nil, nil, err
	}
	isWithin := func(_ int, signal Signal) bool { return past.Before <= signal.Day && signal.Day <= last }
	if len(r.lines) == 0 {
		return l, l.lists(isWithin), nil
	}
	known := &Log{Sources: l.Sources}
	known.arrange(slices.DeleteFunc(slices.Clone(r.lines), func(one line) bool {
		return int(one.source) >= len(l.Sources) || !isWithin(0, one.Signal)
	}))
	fresh = l.lists(func(i int, s Signal) bool { return isWithin(i, s) && !slices.Contains(known.Of(i), s) })
	r.lines = l.appendLines(r.lines)
	return r.finish(), fresh, nil
}

// With returns the log with the signals of some saved lists. Of all its past it keeps only what is needed. So it makes
// no difference whether the lists are added one by one.
func (l *Log) With(saved iter.Seq2[List, error], past Past) (*Log, error) {
	r, err := l.readSaved(saved, past)
	if err != nil {
		return nil, err
	}
	r.lines = l.appendLines(r.lines)
	r.dropOutdated(0, past, r.dropOutdated(0, past, nil)) // The first pass finds each source's last day.
	return r.finish(), r.checkSaved()
}

func (l *Log) appendLines(lines []line) []line {
	lines = slices.Grow(lines, len(l.signals))
	for i := range l.Sources {
		for _, signal := range l.Of(i) {
			lines = append(lines, line{signal, int32(i)})
		}
	}
	return lines
}

// readSaved returns a reader with the lines of some lists, which numbers sources and sets as the log does.
func (l *Log) readSaved(saved iter.Seq2[List, error], past Past) (*reader, error) {
	r := l.reopen()
	var latest []Day
	for list, err := range saved {
		had := len(r.lines)
		if err == nil {
			err = r.readList(list)
		}
		if err == nil && list.Day < past.Before {
			latest = r.dropOutdated(had, past, latest)
		}
		if err := cmp.Or(err, r.checkSaved()); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *reader) checkSaved() error {
	if len(r.lines) > maxLines {
		return fault.BadInputf("the signals bear on saved ones that are over the limit of %s lines",
			display.Count(maxLines)).WithFix("enter old signals with `import signals` and `amend --update`")
	}
	return nil
}

// dropOutdated drops those lines, from one on, that are older than their source's latest in the past. It updates that.
func (r *reader) dropOutdated(from int, past Past, latest []Day) []Day {
	const keepsAll Day = math.MinInt32
	for _, name := range r.Sources[len(latest):] {
		if len(past.Shared) > 0 && past.Shared[population.PlainID(name)] {
			latest = append(latest, keepsAll)
		} else {
			latest = append(latest, 0)
		}
	}
	kept := slices.DeleteFunc(r.lines[from:], func(one line) bool {
		if one.Day < past.Before && latest[one.source] != keepsAll {
			latest[one.source] = max(latest[one.source], one.Day)
		}
		return one.Day < latest[one.source]
	})
	r.lines = r.lines[:from+len(kept)]
	return latest
}

// reopen returns a reader without lines, which numbers sources and sets as the log does.
func (l *Log) reopen() *reader {
	r := newReader()
	r.Sources = slices.Clip(l.Sources)
	r.sources = slices.Clone(l.sources)
	for _, tags := range l.Sets {
		r.setOf(tags)
	}
	return r
}

func (r *reader) readList(list List) error {
	text, err := zstd.DecodeTo(nil, list.Data)
	if err != nil {
		return err
	}
	r.spellings[""] = r.setOf(nil)
	for one := range bytes.Lines(text) {
		tags, name, _ := bytes.Cut(one[:len(one)-1], []byte{'\t'})
		tags, since, isEarlier := bytes.Cut(tags, []byte{'-'})
		var days int
		if isEarlier {
			days, err = strconv.Atoi(string(since))
		}
		set, badSet := r.set(tags)
		source, badSource := r.source(name)
		if bad := cmp.Or(badSet, badSource); bad != nil {
			return bad
		}
		if err != nil {
			return err
		}
		r.lines = append(r.lines, line{Signal{list.Day - Day(days), set}, source})
	}
	return nil
}

// Lists returns all the signals of some days, as a run would keep them if it had no others.
func (l *Log) Lists(days map[Day]bool) []List {
	return l.lists(func(_ int, signal Signal) bool { return days[signal.Day] })
}

// lists returns those of each source's signals that are wanted.
func (l *Log) lists(wanted func(source int, signal Signal) bool) []List {
	byDay := map[Day][]line{}
	for i := range l.Sources {
		for _, signal := range l.Of(i) {
			if wanted(i, signal) {
				byDay[signal.Day] = append(byDay[signal.Day], line{signal, int32(i)})
			}
		}
	}
	days, spellings := slices.Sorted(maps.Keys(byDay)), l.spellSets()
	lists := make([][]List, len(days))
	parallel.For(len(days), func(d int) { lists[d] = l.write(days[d], byDay[days[d]], spellings, listBytes) })
	return slices.Concat(lists...)
}

// Excerpt returns one list for a day, with the signals that each of some sources sent on that or one earlier day.
func (l *Log) Excerpt(day Day, sentOn map[int]Day) List {
	var lines []line
	for source, on := range sentOn {
		for _, signal := range l.Of(source) {
			if signal.Day == on {
				lines = append(lines, line{signal, int32(source)})
			}
		}
	}
	return l.write(day, lines, l.spellSets(), math.MaxInt)[0]
}

func (l *Log) spellSets() []string {
	spellings := make([]string, len(l.Sets))
	for i, tags := range l.Sets {
		for _, tag := range tags {
			spellings[i] += "," + strconv.Itoa(int(tag))
		}
		spellings[i] = strings.TrimPrefix(spellings[i], ",")
	}
	return spellings
}

// write returns one list, or as many as keep each to about a size. The order of the lines changes no byte.
func (l *Log) write(day Day, lines []line, spellings []string, size int) (lists []List) {
	parallel.Sort(lines, func(a, b line) int {
		if a.source == b.source {
			return strings.Compare(spellings[a.Set], spellings[b.Set])
		}
		return strings.Compare(l.Sources[a.source], l.Sources[b.source])
	})
	var text []byte
	finish := func() { lists, text = append(lists, List{day, slices.Clone(zstd.EncodeTo(nil, text))}), text[:0] }
	for _, one := range slices.Compact(lines) {
		if len(text) >= size {
			finish()
		}
		text = append(text, spellings[one.Set]...)
		if one.Day < day {
			text = strconv.AppendInt(text, int64(one.Day-day), 10)
		}
		text = append(append(append(text, '\t'), l.Sources[one.source]...), '\n')
	}
	finish()
	return lists
}
