package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// observe gives the row its looks, and returns each way once for everything that the looks leave open.
func (d *derivation) observe(ways []value.Row) (observed []value.Row) {
	var forwarders []value.Row
	observed = d.observedRoom[:0]
	for i := range ways {
		way := &ways[i]
		if standsForForwarder(way) {
			forwarders = append(forwarders, *way)
			continue
		}
		sends, isSilent := false, true
		if d.signalled {
			sends, isSilent = d.signalling(overlaid(&d.row, way, value.Software))
		}
		if d.signalled && isSilent && !d.isKnown() && way[value.Anchors] == "" {
			observed = nil // Only its clients were ever seen.
			break
		}
		try := func(looks []Fact) {
			if sends {
				observed = d.appendSignalled(observed, way, looks)
			}
			if isSilent {
				observed = d.appendSilent(observed, way, looks)
			}
		}
		readings := [][]Fact{d.looksFor(way)}
		if corrected := d.inTrueTime(readings[0]); corrected != nil {
			readings = corrected
		}
		for _, own := range readings {
			try(own)
			if d.mayHoldHelpersKey(way, own) {
				try(slices.DeleteFunc(slices.Clone(own), d.mayCopyHelpersKey))
			}
		}
	}
	if len(observed) == 0 {
		h := d.history(d.facts, tracking)
		h.write(h.looks, &d.row)
		return nil
	}
	for _, f := range lookFields {
		d.row[f] = observed[0][f]
		for i := range observed {
			switch observed[i][f] {
			case d.row[f]:
				observed[i][f] = ""
			case "":
				observed[i][f] = value.Default
			}
		}
	}
	return append(observed, forwarders...)
}

// looksFor returns the facts about a way's keys. What a candidate says replaces only the look that it came with.
func (d *derivation) looksFor(way *value.Row) []Fact {
	if !givesLook(way) {
		return d.facts
	}
	stated, written := d.latest[value.Updates], d.date(way[value.ObservedAt])
	var theirs value.Row
	var others []Fact
	for _, f := range d.facts {
		cameWith := f.turn() == stated.turn() && f.Source == stated.Source &&
			(f.Dates == stated.Dates || f.Dates.sharedWith(on(stated.Dates.Last())) != "")
		if f.isLook() && cameWith {
			theirs[value.Anchors], theirs[value.Learned] = f.Value, f.With
			theirs[value.ObservedAt], f.Dates = f.written, f.Dates.without(stated.Dates)
		}
		// Other copies of a stale state are no newer than its last write.
		isStale := f.isLook() && stated.Source == Files && f.Source == Files &&
			written != noDate && f.Dates.Last() > written
		if isStale {
			f.Dates = f.Dates.upTo(written)
		}
		if f.isLook() && (!cameWith && !isStale || f.Dates != "") {
			others = append(others, f)
		}
	}
	if stated.Turn == 0 {
		theirs[value.ObservedAt] = value.Number(value.OpDate, stated.Dates.Last())
	}
	for _, f := range lookFields {
		theirs[f] = overlaid(&theirs, way, f)
	}
	theirs[value.Updates], theirs[value.Candidates] = stated.Value, stated.With
	r := rowReader{World: d.World, row: &theirs, source: stated.Source}
	r.dates = on(d.dateOfLook(theirs[value.ObservedAt], theirs[value.Learned]))
	r.looks()
	for i := range r.facts {
		own := &r.facts[i]
		others = slices.DeleteFunc(others, func(f Fact) bool {
			return f.Turn == stated.Turn && f.Turn != 0 && f.Dates == own.Dates
		})
		if own.Dates == "" || !stated.isUndated() {
			own.Turn, own.Saved = stated.Turn, stated.Saved
		}
		if own.Dates == "" && (own.Field == fieldImage || own.isUndated()) {
			own.Dates, own.written = stated.Dates, value.Default
		}
	}
	return append(others, r.facts...)
}

// appendWays appends a way with its looks, and once more for each alternative.
func (h *history) appendWays(ways []value.Row, way *value.Row) []value.Row {
	ways = h.appendWay(ways, way, h.looks)
	for _, looks := range h.alternatives() {
		ways = h.appendWay(ways, way, looks)
	}
	return ways
}

func (h *history) appendWay(ways []value.Row, way *value.Row, looks []look) []value.Row {
	ways = append(ways, *way)
	h.write(looks, &ways[len(ways)-1])
	return ways
}
