package importer

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
)

// ReadSignals makes one row of each source in logs of RFC 8145 key-tag signals, dated by its latest signal.
//
// A signal shows what a resolver trusts and not how it came to. One that lacks
// the new key may be in hold-down or stuck for good, so every source is opaque,
// with a candidate for each. It validates only while both would.
func ReadSignals(paths []string, options InventoryOptions) (*Inventory, error) {
	if err := checkSetForSignals(options.Fields); err != nil {
		return nil, err
	}
	im, err := newInventoryImport(options)
	if err != nil {
		return nil, err
	}
	log, err := signals.Read(paths)
	if err != nil {
		return nil, err
	}
	if err := im.CheckCounts(log); err != nil {
		return nil, err
	}
	names, leftOut, err := im.signalledKeys(log)
	if err != nil {
		return nil, err
	}

	type evidence struct {
		anchors, seenBefore string
		day                 signals.Day
	}
	kept := sortedSet(slices.Collect(maps.Values(names)), slices.Collect(maps.Values(im.Tags)))
	shared, counts := map[evidence]Cells{}, map[string]int{}
	silent := 0
	im.Rows = make([]Row, len(log.Sources))
	for i, source := range log.Sources {
		own := log.Of(i)
		e := evidence{day: own[len(own)-1].Day}
		held := heldByAll(log, current(own), names)
		if len(held) > 0 {
			earlier := earlierLooks(log, own, names)
			if first := currentSince(own); earlier == nil && first < e.day && im.lacksSigners(look{e.day, held}) {
				earlier = []look{{first, held}} // Beside an older look, one day would not show that the failure lasted.
			}
			e.anchors, e.seenBefore = nameList(held), seenBefore(earlier)
		}
		cells := shared[e]
		if listed := im.Table[source] != nil; listed || cells == nil {
			given := im.given(source)
			if err := checkGivenForSource(source, given); err != nil {
				return nil, err
			}
			cells = im.sourceCells(look{e.day, held}, e.seenBefore, kept, given)
			if !listed {
				shared[e] = cells
			}
		}
		im.Rows[i] = Row{source, cells}
		if population.MayTrack(cells["software"]) {
			counts[e.anchors]++
		} else {
			silent++
		}
	}
	slices.SortFunc(im.Rows, func(a, b Row) int { return strings.Compare(a.ID, b.ID) })

	for _, anchors := range slices.Sorted(maps.Keys(counts)) {
		im.notef("%s with %s.", display.Plural(counts[anchors], "source"), cmp.Or(anchors, "no key of the rollover"))
	}
	im.notef("Each is opaque: it may follow RFC 5011 or be stuck. It gets a verdict where both would agree.")
	if silent > 0 {
		im.notef("Passed over the signals of %s whose software sends none. Give their anchors in --owners.",
			display.Plural(silent, "source"))
	}
	if im.Plan == nil && len(kept) == 1 {
		im.notef("No other key is known, so none is taken to be in a hold-down. Use --plan or --key TAG=NAME.")
	}
	if len(leftOut) > 0 {
		im.notef("Left out keys that take no part in the rollover: %s. Use --key TAG=NAME to keep one.",
			listTags(leftOut))
	}
	return im.finish()
}

// checkSetForSignals refuses what cannot be said of every source without hiding what each has signalled.
func checkSetForSignals(fields map[string]string) error {
	if fields["updates"] != "" {
		return fault.BadInputf("a signal does not show how a resolver updates").
			WithFix("leave out updates, and give it in --owners for the sources that you know")
	}
	for _, name := range []string{"learned", "observed_at", "seen_before", "candidates"} {
		if fields[name] != "" {
			return fault.BadInputf("--set: %s would replace what the signals show", name).WithFix("leave it out")
		}
	}
	return nil
}

// checkGivenForSource refuses what would hide a source's signals, unless it is part of the user's own observation.
func checkGivenForSource(source string, given Cells) error {
	const fix = "empty that cell, or give learned too for an observation of your own"
	switch {
	case given["learned"] != "":
	case given["observed_at"] != "":
		return fault.BadInputf("the table gives %s an observed_at, but the log dates its signals",
			input.Quote(source)).WithFix(fix)
	case given["candidates"] != "":
		return fault.BadInputf("the table gives %s candidates, which would replace what its signals show",
			input.Quote(source)).WithFix(fix)
	}
	return nil
}

// signalledKeys names the tags that belong to the rollover. Without a plan or
// names, those are the ones that at least one source in a hundred signals.
func (im *inventoryImport) signalledKeys(log *signals.Log) (names map[uint16]string, leftOut []uint16, err error) {
	names = map[uint16]string{}
	holders := log.Holders()
	for _, tag := range CommonFirst(holders) {
		name, err := im.OfTag(tag)
		if err != nil {
			return nil, nil, err
		}
		_, given := im.Tags[strconv.Itoa(int(tag))]
		if name == "" || !given && im.Plan == nil && holders[tag]*100 < len(log.Sources) {
			leftOut = append(leftOut, tag)
		} else {
			names[tag] = name
		}
	}
	if len(names) == 0 {
		return nil, nil, im.NoneNamed(leftOut)
	}
	return names, leftOut, nil
}

// currentSince returns the day on which a source first signalled any of its latest sets.
func currentSince(own []signals.Signal) signals.Day {
	lastDay := own[len(own)-1].Day
	onLastDay := slices.IndexFunc(own, func(s signals.Signal) bool { return s.Day == lastDay })
	latest := map[int32]bool{}
	for _, signal := range own[onLastDay:] {
		latest[signal.Set] = true
	}
	return own[slices.IndexFunc(own, func(s signals.Signal) bool { return latest[s.Set] })].Day
}

// current drops the signals of sets that a source had left behind by then.
func current(own []signals.Signal) []signals.Signal {
	since, lastDay := currentSince(own), own[len(own)-1].Day
	return own[slices.IndexFunc(own, func(s signals.Signal) bool { return s.Day > since || s.Day == lastDay }):]
}

// A look is the keys that a source held on one day.
type look struct {
	day  signals.Day
	held []string
}

// earlierLooks returns, for a source whose keys changed, its first day and those on either side of each change,
// without its last.
// A day without any key of the rollover says nothing, as it may be another resolver's at that address.
func earlierLooks(log *signals.Log, own []signals.Signal, names map[uint16]string) (earlier []look) {
	if !slices.ContainsFunc(own, func(s signals.Signal) bool { return s.Set != own[0].Set }) {
		return nil
	}
	var days []look
	latest, since := current(own), currentSince(own)
	for len(own) > 0 && own[0].Day <= since {
		end := slices.IndexFunc(own, func(s signals.Signal) bool { return s.Day > own[0].Day })
		if end < 0 {
			break
		}
		common := own[:end]
		if own[0].Day == since {
			common = own // It may have gone back and forth since.
		}
		if held := heldByAll(log, common, names); len(held) > 0 {
			days = append(days, look{own[0].Day, held})
		}
		own = own[end:]
	}
	held := heldByAll(log, latest, names)
	if latest[0].Day < latest[len(latest)-1].Day {
		days = append(days, look{latest[0].Day, held})
	}
	days = append(days, look{latest[len(latest)-1].Day, held})
	if !slices.ContainsFunc(days, func(l look) bool { return !slices.Equal(l.held, held) }) {
		return nil
	}
	for i, l := range days[:len(days)-1] {
		if i == 0 || !slices.Equal(l.held, days[i-1].held) || !slices.Equal(l.held, days[i+1].held) {
			earlier = append(earlier, l)
		}
	}
	return earlier
}

// heldByAll names the keys that are in every one of the signals. Several
// resolvers can share an address, and one that forgets its state goes back and forth.
func heldByAll(log *signals.Log, own []signals.Signal, names map[uint16]string) (held []string) {
	for _, tag := range log.Sets[own[0].Set] {
		lacks := func(s signals.Signal) bool { return !slices.Contains(log.Sets[s.Set], tag) }
		if name, ok := names[tag]; ok && !slices.ContainsFunc(own, lacks) {
			held = append(held, name)
		}
	}
	slices.Sort(held)
	return slices.Compact(held)
}
