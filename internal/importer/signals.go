package importer

import (
	"bufio"
	"cmp"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/population"
)

// sighting is one set of key tags from one source, with the first and last day on which it was signalled.
type sighting struct {
	tags        []uint16
	first, last int64
}

// signals holds each source's sightings.
type signals map[string][]sighting

// ReadSignals makes one row of each source in logs of RFC 8145 key-tag signals.
//
// A signal shows what a resolver trusts and not how it came to. One that lacks
// the new key may be in hold-down or stuck for good, so every source is opaque,
// with a candidate for each. It validates only while both would.
func ReadSignals(paths []string, options InventoryOptions) (*Inventory, error) {
	if _, given := options.Fields["updates"]; given {
		return nil, fault.BadInputf("a signal does not show how a resolver updates").
			WithFix("leave out updates, and edit the rows that you know")
	}
	im, err := newInventoryImport(options)
	if err != nil {
		return nil, err
	}
	sources := signals{}
	for _, path := range paths {
		if err := sources.read(path); err != nil {
			return nil, err
		}
	}
	names, err := im.signalledKeys(sources)
	if err != nil {
		return nil, err
	}
	counts := map[string]int{}
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		row := im.signalRow(source, sources[source], names)
		counts[cmp.Or(row["anchors"], "no key of the rollover")]++
		im.add(row)
	}
	for _, anchors := range slices.Sorted(maps.Keys(counts)) {
		im.notef("%s with %s.", display.Plural(counts[anchors], "source"), anchors)
	}
	im.notef("Each is opaque: it may follow RFC 5011 or be stuck. " +
		"One that lacks the new key is at risk before the switch and unknown after it.")
	return im.finish()
}

func (s signals) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return input.Unreadable(path, err)
	}
	defer file.Close()
	lines, line, found := bufio.NewScanner(input.Text(file)), 0, false
	var firstErr *fault.Error
	for lines.Scan() {
		line++
		words := strings.FieldsFunc(lines.Text(), func(r rune) bool { return r <= ' ' || r == ';' || r == '|' || r == '"' })
		if len(words) == 0 || words[0][0] == '#' {
			continue
		}
		err := s.add(words)
		if err == nil {
			found = true
			continue
		}
		// Words above the first signal are a title or headings.
		firstErr = cmp.Or(firstErr, err.At(path, line))
		if found || strings.IndexAny(words[0], "0123456789") == 0 {
			return err
		}
	}
	switch {
	case lines.Err() != nil:
		return input.Unreadable(path, lines.Err()).At(path, line+1).WithFix(signalFormat)
	case !found:
		return cmp.Or(firstErr, fault.BadInputf("the file holds no signals").At(path, 0).WithFix(signalFormat))
	}
	return nil
}

const signalFormat = `write each line like "2027-08-10 192.0.2.1 19036,20326 2": date, source, key tags and an optional count`

func (s signals) add(words []string) *fault.Error {
	if len(words) < 3 || len(words) > 4 {
		return fault.BadInputf("the line has %s", display.Plural(len(words), "column")).WithFix(signalFormat)
	}
	date, err := input.ParseDate(words[0])
	if err != nil {
		return fault.From(err)
	}
	source, day := words[1], date.Unix()/input.Day
	if err := checkNotFormula(source); err != nil {
		return err.WithFix("give an address or a name as the source")
	}
	tags, ok := parseTags(words[2])
	if !ok {
		return fault.BadInputf("%s is not a list of key tags", input.Quote(words[2])).
			WithFix("write it like 19036,20326 or _ta-4a5c-4f66")
	}
	const mostSets = 1000
	seen := s[source]
	switch i := slices.IndexFunc(seen, func(other sighting) bool { return slices.Equal(other.tags, tags) }); {
	case i >= 0:
		seen[i].first, seen[i].last = min(seen[i].first, day), max(seen[i].last, day)
	case len(seen) == mostSets:
		return fault.BadInputf("%s signals over %d different sets of keys", input.Quote(source), mostSets).
			WithFix("remove its lines")
	case len(s) >= population.MaxResolvers:
		return fault.BadInputf("the signals are over the limit of %d sources", population.MaxResolvers).
			WithFix("import fewer days")
	default:
		s[strings.Clone(source)] = append(seen, sighting{tags, day, day})
	}
	return nil
}

// parseTags reads decimal tags, or the query name of RFC 8145 section 5.1.
func parseTags(text string) (tags []uint16, ok bool) {
	separator, base := ",", 10
	if label, isName := strings.CutPrefix(strings.ToLower(text), "_ta-"); isName {
		text, separator, base = strings.TrimSuffix(label, "."), "-", 16
	}
	for word := range strings.SplitSeq(text, separator) {
		tag, err := strconv.ParseUint(word, base, 16)
		if err != nil {
			return nil, false
		}
		tags = append(tags, uint16(tag))
	}
	slices.Sort(tags)
	return slices.Compact(tags), true
}

// signalledKeys names the tags that belong to the rollover. Without a plan or
// names, those are the ones that at least one source in a hundred signals.
func (im *inventoryImport) signalledKeys(sources signals) (map[uint16]string, error) {
	holders := map[uint16]int{}
	for _, seen := range sources {
		var tags []uint16
		for _, one := range seen {
			tags = append(tags, one.tags...)
		}
		slices.Sort(tags)
		for _, tag := range slices.Compact(tags) {
			holders[tag]++
		}
	}
	names := map[uint16]string{}
	for _, tag := range slices.Sorted(maps.Keys(holders)) {
		name, ok := im.nameOf(tag, func(key dnskey.Key) bool { return key.Tag() == tag })
		_, given := im.Names[strconv.Itoa(int(tag))]
		switch {
		case !ok || !given && im.Plan == nil && holders[tag]*100 < len(sources):
			im.leftOut[tag] = holders[tag]
		case !given && im.keysWithTag(tag) > 1:
			return nil, fault.BadInputf("the plan has two keys with the tag %d, which a signal cannot tell apart", tag).
				WithFix("choose one with --key %d=NAME", tag)
		default:
			im.named, names[tag] = true, name
		}
	}
	return names, nil
}

func (im *inventoryImport) keysWithTag(tag uint16) (count int) {
	if im.Plan == nil {
		return 0
	}
	for _, key := range im.Plan.Keys {
		if key.Real() && key.Tag() == tag {
			count++
		}
	}
	return count
}

// signalRow gives a source the keys that all its current sets have. Several
// resolvers can share an address, and one that forgets its state goes back and forth.
func (im *inventoryImport) signalRow(source string, seen []sighting, names map[uint16]string) Row {
	var held []string
	seen = current(seen)
	for _, tag := range seen[0].tags {
		inAll := !slices.ContainsFunc(seen, func(other sighting) bool { return !slices.Contains(other.tags, tag) })
		if name, ok := names[tag]; ok && inAll {
			held = append(held, name)
		}
	}
	row := Row{"id": source, "group": "signals", "updates": "opaque"}
	if slices.Sort(held); len(held) > 0 {
		// It has learned no more than it signals, however long the new key has been published.
		row["anchors"], row["learned"], row["candidates"] = keyList(held), keyList(nil), eitherWay
	}
	return row
}

// current drops the sets that a source had left behind by the day on which it first signalled its latest ones.
func current(seen []sighting) []sighting {
	latest := slices.MaxFunc(seen, func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(b.first, a.first))
	})
	return slices.DeleteFunc(seen, func(one sighting) bool { return one.last < latest.last && one.last <= latest.first })
}
