package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A host's files date a hold-down by its own clock, which may have been further behind than the import was told.

// inTrueTime returns some facts with their hold-downs as late as that allows, or nothing if that changes none. If one
// then ends too late, the facts come a second time at their best.
func (d *derivation) inTrueTime(facts []Fact) (readings [][]Fact) {
	if d.row[value.ClockOffset]+d.row[value.ClockDrift]+d.row[value.SettingsBefore]+d.row[value.Candidates] == "" {
		return nil
	}
	var worst, best []Fact
	var late keyset.Keys
	for i := range facts {
		look := &facts[i]
		s := d.stateInFiles(look)
		if s.pending == 0 || s.drawn {
			continue
		}
		seen := look.Dates.first()
		told, isKnown := d.toldClockError(seen, s.timer)
		least, most := d.anyClockError(s.timer)
		if !isKnown || least >= told {
			continue
		}
		if worst == nil {
			worst, best = slices.Clone(facts), slices.Clone(facts)
		}
		delay := func(in []Fact, behind int64) (since int64) {
			since = min(s.timer+max(behind, 0), seen)
			for j := range in { // A look one second later only says when that clock ended the hold-down.
				if j == i || d.stateInFiles(&in[j]).accepted&s.pending != 0 && in[j].Dates == on(seen+1) {
					in[j].With = d.asLearned(s.accepted, s.pending, since)
				}
			}
			return since
		}
		delay(best, told-most)
		if probed := delay(worst, told-least) + rfc5011.HoldDown + day; !d.verifies(s.accepted, probed) {
			late |= s.pending
		}
	}
	switch {
	case worst == nil:
		return nil
	case late == 0:
		return [][]Fact{worst}
	}
	// Files may call a key trusted only because its timer has run out.
	return [][]Fact{slices.DeleteFunc(worst, func(f Fact) bool { return d.stateInFiles(&f).accepted&late != 0 }), best}
}

// stateInFiles is empty for any fact but a dated look at a host's files.
func (w *World) stateInFiles(f *Fact) state {
	if f.Field != fieldKeys || f.Source != Files || f.Dates == "" {
		return state{}
	}
	return w.state(f.With)
}

// toldClockError returns the clockError by which the import dated a look. That is of the first copy from then on,
// which a former row may lack.
func (d *derivation) toldClockError(seen, at int64) (told int64, isKnown bool) {
	copied := keyset.Never
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == value.Assumed && f.Source == Files && f.Dates.Last() >= seen {
			copied = min(copied, f.Dates.without(f.Dates.upTo(seen-1)).first())
		}
	}
	if copied == keyset.Never {
		return 0, false
	}
	told, _ = d.clockError(func(field int) string {
		for i := range d.facts {
			if f := &d.facts[i]; int(f.Field) == field && f.Source == Files && on(copied).within(f.Dates) {
				return f.Value
			}
		}
		return ""
	}, at)
	return told, true
}

// anyClockError bounds the clockError of every way, with any setting that it may have had on a date or since.
func (d *derivation) anyClockError(at int64) (least, most int64) {
	ways, _ := waysIn(d.row[value.Candidates])
	entries, _ := value.Split(nil, value.OpList, d.row[value.SettingsBefore])
	for _, entry := range entries {
		var fields [value.EarlierForwarder + 1]string
		value.Split(fields[:0], value.OpRecord, entry)
		if changed := d.date(fields[value.EarlierChangedBy]); changed == noDate || changed > at {
			var way value.Row
			for _, field := range [...]int{value.ClockOffset, value.ClockDrift, value.ClockSetAfter} {
				position, _ := value.EarlierPosition(field)
				way[field] = fields[position]
			}
			ways = append(ways, way)
		}
	}
	least, most = d.clockError(func(field int) string { return d.row[field] }, at)
	for i := range ways {
		low, high := d.clockError(func(field int) string { return overlaid(&d.row, &ways[i], field) }, at)
		least, most = min(least, low), max(most, high)
	}
	return least, most
}

// clockError bounds by how much a clock with some settings is ahead on a date.
func (w *World) clockError(setting func(field int) string, at int64) (least, most int64) {
	least, most = bounds(setting(value.ClockOffset))
	if soonest, latest := bounds(setting(value.ClockSetAfter)); soonest > 0 { // It is wrong only just after a start.
		least, most = 0, 0
	} else if latest > 0 {
		least, most = min(least, 0), max(most, 0)
	}
	slowest, fastest := bounds(setting(value.ClockDrift))
	run := min(max(at-w.start, -keyset.MaxPast), longestRun*day)
	return least + min(slowest*run, fastest*run)/draw.Billion, most + max(slowest*run, fastest*run)/draw.Billion
}

// bounds returns the least and the most of a stored number that is zero by default. One without a bound has a billion.
func bounds(stored string) (least, most int64) {
	least, most = draw.Billion, -draw.Billion
	anyOutcome(stored, func(outcome string) bool {
		var low, high int64
		var parts [value.LognormalPlus + 1]string
		switch in := value.CursorAt(cmp.Or(outcome, number(0))); value.Op(in.Byte()) {
		case value.OpNumber:
			low = in.Int()
			high = low
		case value.OpUniform:
			value.Split(parts[:0], value.OpList, outcome[1:])
			lowest, highest := bounds(parts[value.UniformLow])
			low, high = bounds(parts[value.UniformHigh])
			low, high = min(low, lowest), max(high, highest)
		case value.OpLognormal:
			value.Split(parts[:0], value.OpRecord, outcome[1:])
			low, _ = bounds(parts[value.LognormalPlus])
			median, _ := bounds(parts[value.LognormalMedian])
			low, high = low+min(median, 1), draw.Billion // It never adds nothing.
		default:
			low, high = -draw.Billion, draw.Billion
		}
		least, most = min(least, low), max(most, high)
		return false
	})
	return least, most
}
