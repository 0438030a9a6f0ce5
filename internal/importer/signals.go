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
		if held := heldByAll(log, current(own), names); len(held) > 0 {
			e.anchors = nameList(held)
		}
		if shared[e] == nil {
			shared[e] = im.complete(signalCells(e.anchors, e.day))
		}
		im.Rows[i] = Row{source, shared[e]}
		counts[e.anchors]++
	}
	slices.SortFunc(im.Rows, func(a, b Row) int { return strings.Compare(a.ID, b.ID) })

	for _, anchors := range slices.Sorted(maps.Keys(counts)) {
		im.notef("%s with %s.", display.Plural(counts[anchors], "source"), cmp.Or(anchors, "no key of the rollover"))
	}
	im.notef("Each is opaque: it may follow RFC 5011 or be stuck. It gets a verdict where both would agree.")
	if len(leftOut) > 0 {
		im.notef("Left out keys that take no part in the rollover: %s. Use --key TAG=NAME to keep one.", listTags(leftOut))
	}
	return im.finish()
}

func signalCells(anchors string, day signals.Day) Cells {
	cells := Cells{"group": "signals", "updates": "opaque"}
	if anchors != "" {
		// It has learned no more than it signals, however long the new key has been published.
		cells["anchors"], cells["learned"], cells["candidates"] = anchors, nameList(nil), eitherWay
		cells["observed_at"] = input.FormatDate(day.Time())
	}
	return cells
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

// current drops the signals of sets that a source had left behind by the day on which it first signalled its latest ones.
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
