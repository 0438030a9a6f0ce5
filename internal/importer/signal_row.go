package importer

import (
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/rfc5011"
)

// sourceCells makes a source's row from its last look, the cell of its earlier ones, and what the user says.
func (im *inventoryImport) sourceCells(last look, earlier string, kept []string, given Cells) Cells {
	if !population.MayTrack(given["software"]) {
		return silentCells(given).complete(given)
	}
	cells := im.signalCells(last, kept, given)
	cells["seen_before"] = earlier
	if earlier != "" && given["seen_before"] == "" {
		cells.assume(population.LoggedMark)
	}
	return cells.complete(given)
}

// signalCells describes a source by its last look. kept names the keys of the rollover. It takes updates out of
// given, unless that leaves the source only one way to be.
func (im *inventoryImport) signalCells(last look, kept []string, given Cells) Cells {
	cells := Cells{"group": population.SignalGroup, "updates": "opaque"}
	if given["learned"] == "" {
		cells.assume(population.SignalMark)
	}
	held, day := last.held, last.day.Time()
	if len(held) == 0 {
		if given["learned"] == "" {
			delete(given, "updates") // It would trust the default anchors, or others that it did not signal.
		}
		return cells
	}
	// It trusts no more than it signals, however long the new key has been published.
	cells["anchors"], cells["learned"] = nameList(held), nameList(nil)
	cells["observed_at"] = input.FormatDate(day)
	if given["learned"] != "" {
		cells["candidates"] = recordList(eitherWay)
		return cells
	}

	// One that follows RFC 5011 has the later keys only in its state, which it can lose.
	automatic, manual := "updates: automatic", "updates: manual"
	var learned []string
	image := im.image(held, day)
	hasLater := !slices.Equal(image, held) || im.Plan == nil && len(held) > 1
	if isFixed(given["updates"]) {
		hasLater = false // It has no state, so its image is what it signalled.
		delete(given, "anchors")
	}
	if im.Plan == nil {
		image = nil // That is the default: the initial signers of whichever plan is rehearsed.
	}
	switch {
	case given["anchors"] != "": // That is its image, and the signal still shows what it trusts.
		cells["learned"] = learnedList(held, nil)
		manual += ", anchors: " + jsonText(held)
	case hasLater:
		automatic += ", anchors: " + jsonText(image)
	}
	if hasLater || given["anchors"] != "" {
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
	candidates := []string{having(learned), "{" + manual + "}"}
	if pending := im.mayBePending(last, kept); len(pending) > 0 {
		candidates = append(candidates, having(slices.Concat(learned, pending)))
	}
	if hasLater && mayBeReadOnly(given, day) {
		candidates = append(candidates, "{"+automatic+", learned: "+recordList(learned)+", state: lost}")
	}

	switch tracks := strings.EqualFold(given["updates"], host.Automatic); {
	case tracks && len(candidates) > 2:
		delete(given, "updates")
		candidates = slices.Delete(candidates, 1, 2)
	case tracks && hasLater:
		cells["anchors"], cells["learned"] = "", learnedList(held, nil)
		if image != nil {
			cells["anchors"] = nameList(image)
		}
	case !tracks && !isFixed(given["updates"]):
		delete(given, "updates") // The candidates cover every outcome of a draw.
	}
	cells["candidates"] = recordList(candidates)
	return cells
}

// silentCells describes a source whose program does not signal. What came from its address was a client's, so only
// the user can say which keys it has.
func silentCells(given Cells) Cells {
	cells := Cells{"group": population.SignalGroup}
	switch {
	case given["anchors"]+given["learned"] == "":
		delete(given, "updates") // It would trust the default anchors.
		cells["updates"] = "opaque"
		cells.assume(population.SignalMark)
	case given["observed_at"] == "":
		cells.assume(population.UndatedMark)
	}
	return cells
}

// seenBefore writes earlier looks as a cell.
func seenBefore(looks []look) string {
	var records []string
	for _, l := range looks {
		held := jsonText(l.held)
		records = append(records, "{at: "+input.FormatDate(l.day.Time())+", anchors: "+held+", learned: "+held+"}")
	}
	return recordList(records)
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

// lacksSigners reports whether the plan shows that a source held none of the keys that signed on that day.
func (im *inventoryImport) lacksSigners(l look) bool {
	isHeld := func(name string) bool { return slices.Contains(l.held, name) }
	return im.Plan != nil && !slices.ContainsFunc(im.stateAt(l.day.Time()).Signers, isHeld)
}

// mayBePending returns a record for each key whose hold-down may be running unseen, with the earliest start that
// it can have had. A signal has only trusted keys (RFC 8145 section 5.1).
func (im *inventoryImport) mayBePending(l look, kept []string) (records []string) {
	date := l.day.Time()
	if im.lacksSigners(l) {
		return nil // It cannot verify the set that has them.
	}
	if im.Plan != nil {
		kept = slices.DeleteFunc(im.publishedAt(date), func(name string) bool {
			return slices.Contains(im.Plan.Initial.Established(), name)
		})
	}
	for _, name := range kept {
		if slices.Contains(l.held, name) {
			continue
		}
		since := date.Add(-time.Duration(rfc5011.HoldDown) * time.Second)
		if im.Plan != nil {
			since = latest(im.firstPublished(name), since)
		}
		records = append(records, "{key: "+jsonText(name)+", pending_since: "+jsonText(input.FormatDate(since))+"}")
	}
	return records
}
