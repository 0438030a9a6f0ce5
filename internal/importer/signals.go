package importer

import (
	"maps"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/report"
)

// ReadSignals makes one row of each source in logs of RFC 8145 key-tag signals, dated by its latest signal.
//
// The rows hold only what was seen. Package facts derives what that means, once the plan and the profiles are known.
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

	rows := signalImport{inventoryImport: im}
	rows.nameSets(log, names)
	counts, err := rows.describeSources(log)
	if err != nil {
		return nil, err
	}
	for _, anchors := range slices.Sorted(maps.Keys(counts)) {
		im.notef("%s with %s.", display.Plural(counts[anchors], "source"), anchors)
	}
	im.notef("A signal does not show how a resolver updates. Unless that is known, it may follow RFC 5011 or be " +
		"stuck, and it gets a verdict where both would agree.")
	im.noteLeftOut(leftOut)
	return im.finish()
}

func (im *inventoryImport) noteLeftOut(tags []uint16) {
	var foreign []uint16
	for _, tag := range tags {
		if name := im.onceRevoked(tag); name != "" {
			im.notef("Left out %d, which may be the tag of %s once revoked. A revoked key is no anchor.", tag, name)
		} else {
			foreign = append(foreign, tag)
		}
	}
	if len(foreign) > 0 {
		im.notef("Left out keys that take no part in the rollover: %s. Use --key TAG=NAME to keep one.",
			listTags(foreign))
	}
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
	case given["candidates"]+given["seen_before"] != "":
		return fault.BadInputf("the table gives %s candidates or seen_before, which would replace its signals",
			input.Quote(source)).WithFix(fix)
	}
	return nil
}

// signalledKeys names the tags that belong to the rollover. Without a plan or
// names, those are the ones that at least one source in a hundred signals.
func (im *inventoryImport) signalledKeys(log *signals.Log) (names map[uint16]string, leftOut []uint16, err error) {
	names = map[uint16]string{}
	holders := log.Holders()
	for _, tag := range report.Ranked(holders) {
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
