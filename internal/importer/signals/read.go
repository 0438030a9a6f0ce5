package signals

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
)

// Limits on all the files together.
const (
	maxLines = 100_000_000
	maxSets  = 1_000_000
	// maxTags is more than the 12 that fit into the label of RFC 8145 section 5.1, for the EDNS option of section 4.
	maxTags = 64

	firstYear, lastYear = 1970, 2106
)

const format = `write each line like "2027-08-10 192.0.2.1 19036,20326 2": date, source, key tags and an optional count`

// Read reads some logs as one.
func Read(paths []string) (*Log, error) {
	r := newReader()
	for _, path := range paths {
		if err := r.readFile(path); err != nil {
			return nil, err
		}
	}
	return r.finish(), nil
}

// Parse reads one log. The name is only for messages.
func Parse(name string, text io.Reader) (*Log, error) {
	r := newReader()
	if err := r.read(name, text); err != nil {
		return nil, err
	}
	return r.finish(), nil
}

type reader struct {
	Log
	lines []line
	// spellings finds a set by its text, and sets by its tags.
	spellings, sets map[string]int32
	lastDate        []byte
	lastDay         Day
}

func newReader() *reader {
	return &reader{spellings: map[string]int32{}, sets: map[string]int32{}}
}

func (r *reader) finish() *Log {
	log := r.Log
	log.arrange(r.lines)
	return &log
}

func (r *reader) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return input.Unreadable(path, err)
	}
	defer file.Close()
	return r.read(path, file)
}

func (r *reader) read(name string, text io.Reader) error {
	lines := bufio.NewScanner(input.Text(text))
	lines.Buffer(make([]byte, bufio.MaxScanTokenSize), bufio.MaxScanTokenSize)
	lines.Split(anyLineEnd)
	var (
		number             int
		found              bool
		firstErr, firstOdd *fault.Error
		line               columns
		counts             countColumn
	)
	linesBefore, oddBefore := len(r.lines), r.OddLines
	for lines.Scan() {
		number++
		line.split(lines.Bytes())
		if len(line.cells) == 0 || line.cells[0][0] == '#' {
			continue
		}
		err := r.add(&line)
		if err == nil {
			counts.add(&line, name, number)
			found = len(r.lines) > linesBefore
			if firstOdd == nil && r.OddLines > oddBefore {
				firstOdd = notTags(line.cells[2]).At(name, number)
			}
			continue
		}
		// Words above the first signal are a title or headings.
		firstErr = cmp.Or(firstErr, err.At(name, number))
		if found || mayBeSignal(lines.Text()) {
			return err.At(name, number)
		}
	}
	switch {
	case lines.Err() != nil:
		return input.Unreadable(name, lines.Err()).At(name, number+1).WithFix(format)
	case !found:
		return cmp.Or(firstErr, fault.BadInputf("the file holds no signals").At(name, 0).WithFix(format))
	case 2*(r.OddLines-oddBefore) > len(r.lines)-linesBefore: // No sender does that, but a spreadsheet may.
		return firstOdd
	}
	r.doubtful = append(r.doubtful, counts.doubtful()...)
	return nil
}

func (r *reader) add(columns *columns) *fault.Error {
	words := columns.cells
	switch {
	case len(words) < 3 || len(words) > 4:
		return fault.BadInputf("the line has %s", display.Plural(len(words), "column")).WithFix(format)
	case columns.gap && len(words) == 3 && isNumber(words[2]):
		return fault.BadInputf("the line has an empty cell, so %s may be its count", words[2]).WithFix(format)
	case len(words) == 4 && !isCount(words[3]):
		return fault.BadInputf("%s is not a count", input.Quote(string(words[3]))).WithFix(format)
	}
	if !bytes.Equal(words[0], r.lastDate) {
		date, err := input.ParseDate(string(words[0]))
		if err != nil {
			return fault.From(err)
		}
		if date.Year() < firstYear || date.Year() > lastYear {
			return fault.BadInputf("the date %s is not between 1970 and 2106", input.Quote(string(words[0]))).
				WithFix("check the year")
		}
		r.lastDate, r.lastDay = append(r.lastDate[:0], words[0]...), DayOf(date)
	}
	if len(words) == 4 && isZero(words[3]) { // A full table of counts lists what was never sent.
		return nil
	}
	set, err := r.set(words[2])
	if err != nil {
		return err
	}
	known := len(r.Sources)
	source, err := r.source(words[1])
	if err == nil && len(r.Sources) > known { // A run's saved signals may have any source.
		if err := population.CheckID(r.Sources[source]); err != nil {
			return err.WithFix(format)
		}
	}
	if err != nil {
		return err
	}
	if len(r.lines) == maxLines {
		return overLimit(maxLines, "lines")
	}
	r.lines = append(r.lines, line{Signal{r.lastDay, set}, source})
	return nil
}

func overLimit(limit int, what string) *fault.Error {
	return fault.BadInputf("the signals are over the limit of %s %s", display.Count(limit), what).
		WithFix("give fewer days")
}

func (r *reader) source(word []byte) (int32, *fault.Error) {
	if i, ok := r.sources.find(xxh3.Hash128(word)); ok {
		return i, nil
	}
	name := population.PlainID(string(word))
	hash := xxh3.HashString128(name)
	if i, ok := r.sources.find(hash); ok {
		return i, nil
	}
	if strings.ContainsAny(name, `";|`) {
		return 0, fault.BadInputf("%s is not a source", input.Quote(name)).WithFix(format)
	}
	if display.IsFormula(name) {
		return 0, fault.BadInputf("a spreadsheet would take %s for a formula", input.Quote(name)).
			WithFix("give an address or a name as the source")
	}
	if len(r.Sources) == population.MaxResolvers {
		return 0, overLimit(population.MaxResolvers, "sources")
	}
	i := int32(len(r.Sources))
	r.Sources, r.sources = append(r.Sources, name), r.sources.with(hash, i)
	return i, nil
}

func (r *reader) set(word []byte) (int32, *fault.Error) {
	if i, ok := r.spellings[string(word)]; ok {
		return i, nil
	}
	tags, odd, ok := parseTags(string(word))
	if !ok {
		return 0, notTags(word)
	}
	if len(r.spellings) == maxSets {
		return 0, overLimit(maxSets, "different lists of tags")
	}
	i := r.setOf(tags)
	if odd {
		r.OddLines++
	} else {
		r.spellings[string(word)] = i
	}
	return i, nil
}

func (r *reader) setOf(tags []uint16) int32 {
	key := fmt.Sprint(tags)
	i, ok := r.sets[key]
	if !ok {
		i = int32(len(r.Sets))
		r.Sets, r.sets[key] = append(r.Sets, tags), i
	}
	return i
}

func notTags(word []byte) *fault.Error {
	return fault.BadInputf("%s is not a list of key tags", input.Quote(string(word))).
		WithFix("write it like 19036,20326 or _ta-4a5c-4f66")
}

// parseTags reads decimal tags, or the query name of RFC 8145 section 5.1.
//
// Anybody can send a query, so a list may be odd although the log is sound: a number is too large, a name holds
// something else than tags, or there are too many. Only the tags that can be read count then.
func parseTags(text string) (tags []uint16, odd, ok bool) {
	separators, base := ",; ", 10
	label, isName := strings.CutPrefix(strings.ToLower(text), "_ta-")
	if isName {
		text = strings.TrimSuffix(label, ".")
		separators, base = "-", 16
	}
	for word := range strings.FieldsFuncSeq(text, func(c rune) bool { return strings.ContainsRune(separators, c) }) {
		switch tag, err := strconv.ParseUint(word, base, 16); {
		case err == nil && len(tags) < maxTags:
			tags = append(tags, uint16(tag))
		case !isName && !isNumber([]byte(word)):
			return nil, false, false
		default:
			odd = true
		}
	}
	slices.Sort(tags)
	cutOff := text == "" || strings.ContainsAny(text[len(text)-1:], separators)
	return slices.Compact(tags), odd || cutOff, isName || !cutOff
}
