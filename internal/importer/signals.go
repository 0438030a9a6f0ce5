package importer

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/rfc5011"
)

// ReadSignals makes one row of each source in logs of RFC 8145 key-tag signals, dated by its latest signal.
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
		anchors string
		day     signals.Day
	}
	shared, counts := map[evidence]Cells{}, map[string]int{}
	im.Rows = make([]Row, len(log.Sources))
	for i, source := range log.Sources {
		own := log.Of(i)
		e := evidence{day: own[len(own)-1].Day}
		held := heldByAll(log, current(own), names)
		if len(held) > 0 {
			e.anchors = nameList(held)
		}
		cells := shared[e]
		if listed := im.Table[source] != nil; listed || cells == nil {
			given := im.given(source)
			cells = im.signalCells(held, e.day, given).complete(given)
			if !listed {
				shared[e] = cells
			}
		}
		im.Rows[i] = Row{source, cells}
		counts[e.anchors]++
	}
	slices.SortFunc(im.Rows, func(a, b Row) int { return strings.Compare(a.ID, b.ID) })

	for _, anchors := range slices.Sorted(maps.Keys(counts)) {
		im.notef("%s with %s.", display.Plural(counts[anchors], "source"), cmp.Or(anchors, "no key of the rollover"))
	}
	im.notef("Each is opaque: it may follow RFC 5011 or be stuck. It gets a verdict where both would agree.")
	if len(leftOut) > 0 {
		im.notef("Left out keys that take no part in the rollover: %s. Use --key TAG=NAME to keep one.",
			listTags(leftOut))
	}
	return im.finish()
}

func (im *inventoryImport) signalCells(held []string, day signals.Day, given Cells) Cells {
	cells := Cells{"group": "signals", "updates": "opaque"}
	if len(held) == 0 {
		return cells
	}
	// It trusts no more than it signals, however long the new key has been published.
	cells["anchors"], cells["learned"] = nameList(held), nameList(nil)
	cells["observed_at"] = input.FormatDate(day.Time())

	// One that follows RFC 5011 has the later keys only in its state, which it can lose.
	automatic, learned := "updates: automatic", []string(nil)
	image := im.image(held, day.Time())
	hasLater := !slices.Equal(image, held) || im.Plan == nil && len(held) > 1
	if hasLater && given["anchors"] == "" && given["learned"] == "" {
		if im.Plan == nil {
			image = nil // That is the default: the initial signers of whichever plan is rehearsed.
		}
		automatic += ", anchors: " + jsonText(image)
		for _, name := range held {
			learned = append(learned, jsonText(name))
		}
	}
	having := func(records []string) string {
		if len(records) == 0 {
			return "{" + automatic + "}"
		}
		return "{" + automatic + ", learned: " + recordList(records) + "}"
	}
	candidates := []string{having(learned), "{updates: manual}"}
	if pending := im.mayBePending(held, day.Time()); len(pending) > 0 {
		candidates = append(candidates, having(slices.Concat(learned, pending)))
	}
	if len(learned) > 0 && mayBeReadOnly(given, day.Time()) {
		candidates = append(candidates, "{"+automatic+", learned: "+recordList(learned)+", state: lost}")
	}
	cells["candidates"] = recordList(candidates)
	return cells
}

// mayBeReadOnly reports whether the user says that a source could not write its state by some day.
// A signal shows what is in memory, so such a source may have the later keys nowhere else.
func mayBeReadOnly(given Cells, day time.Time) bool {
	if from := given["read_only_from"]; from != "" {
		date, err := input.ParseDate(from)
		return err != nil || !date.After(day)
	}
	return strings.Contains(strings.ToLower(given["state"]), "read")
}

// mayBePending returns a record for each key whose hold-down may be running unseen, with the earliest start that
// it can have had. A signal has only trusted keys (RFC 8145 section 5.1).
func (im *inventoryImport) mayBePending(held []string, date time.Time) (records []string) {
	if im.Plan == nil {
		return nil
	}
	state := im.stateAt(date)
	if !slices.ContainsFunc(state.Signers, func(name string) bool { return slices.Contains(held, name) }) {
		return nil // It cannot verify the set that has them.
	}
	for _, name := range im.publishedAt(date) {
		if slices.Contains(held, name) || slices.Contains(im.Plan.Initial.Established(), name) {
			continue
		}
		since := latest(im.firstPublished(name), date.Add(-time.Duration(rfc5011.HoldDown)*time.Second))
		records = append(records, "{key: "+jsonText(name)+", pending_since: "+jsonText(input.FormatDate(since))+"}")
	}
	return records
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

// current drops the signals of sets that a source had left behind by the day on which it first
// signalled its latest ones.
func current(own []signals.Signal) []signals.Signal {
	lastDay := own[len(own)-1].Day
	onLastDay := slices.IndexFunc(own, func(s signals.Signal) bool { return s.Day == lastDay })
	latest := map[int32]bool{}
	for _, signal := range own[onLastDay:] {
		latest[signal.Set] = true
	}
	since := own[slices.IndexFunc(own, func(s signals.Signal) bool { return latest[s.Set] })].Day
	return own[slices.IndexFunc(own, func(s signals.Signal) bool { return s.Day > since || s.Day == lastDay }):]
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
