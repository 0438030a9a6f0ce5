package signals

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"halvard.example/rollcall/internal/base/parallel"
)

// A List is some signals of one day, as a run keeps them. Its Data is Zstandard, and holds a line for each signal in
// order of source: the decimal tags with commas, a tab, and the source.
type List struct {
	Day  Day
	Data []byte
}

// listBytes is about the most text in a list.
const listBytes = 4 << 20

// Join returns the log with the signals of some saved lists. Fresh lists its own that those lack, within some days.
func (l *Log) Join(saved []List, first, last Day) (joined *Log, fresh []List, _ error) {
	if len(saved) == 0 {
		return l, l.lists(first, last, func(int) []Signal { return nil }), nil
	}
	r := l.reopen()
	for _, list := range saved {
		if err := r.readList(list); err != nil {
			return nil, nil, err
		}
	}
	fresh = l.lists(first, last, r.finish().Of)
	for i := range l.Sources {
		for _, signal := range l.Of(i) {
			r.lines = append(r.lines, line{signal, int32(i)})
		}
	}
	return r.finish(), fresh, nil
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
		set, badSet := r.set(tags)
		source, badSource := r.source(name)
		if err := cmp.Or(badSet, badSource); err != nil {
			return err
		}
		r.lines = append(r.lines, line{Signal{list.Day, set}, source})
	}
	return nil
}

// lists leaves out the signals that are known of each source. The order of the log's lines changes no byte.
func (l *Log) lists(first, last Day, known func(source int) []Signal) []List {
	spellings := make([]string, len(l.Sets))
	for i, tags := range l.Sets {
		for _, tag := range tags {
			spellings[i] += "," + strconv.Itoa(int(tag))
		}
		spellings[i] = strings.TrimPrefix(spellings[i], ",") + "\t"
	}
	byDay := map[Day][]line{}
	for i := range l.Sources {
		for _, signal := range l.Of(i) {
			if first <= signal.Day && signal.Day <= last && !slices.Contains(known(i), signal) {
				byDay[signal.Day] = append(byDay[signal.Day], line{signal, int32(i)})
			}
		}
	}
	days := slices.Sorted(maps.Keys(byDay))
	lists := make([][]List, len(days))
	parallel.For(len(days), func(d int) {
		lines := byDay[days[d]]
		parallel.Sort(lines, func(a, b line) int {
			if a.source == b.source {
				return strings.Compare(spellings[a.Set], spellings[b.Set])
			}
			return strings.Compare(l.Sources[a.source], l.Sources[b.source])
		})
		lines = slices.Compact(lines)
		var text []byte
		for i, one := range lines {
			text = append(append(append(text, spellings[one.Set]...), l.Sources[one.source]...), '\n')
			if len(text) >= listBytes || i == len(lines)-1 {
				lists[d], text = append(lists[d], List{one.Day, slices.Clone(zstd.EncodeTo(nil, text))}), text[:0]
			}
		}
	})
	return slices.Concat(lists...)
}
