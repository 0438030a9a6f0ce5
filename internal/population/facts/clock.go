package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// correctHoldDowns dates later those that a host's files show, by as much as its clock may have been further behind
// than the import was told. It reports whether there were any.
func (d *derivation) correctHoldDowns() (corrected bool) {
	if d.row[value.ClockOffset]+d.row[value.ClockDrift]+d.row[value.SettingsBefore]+d.row[value.Candidates] == "" {
		return false
	}
	for i := range d.facts {
		look := &d.facts[i]
		if look.Field != fieldKeys || look.Source != Files || look.Dates == "" {
			continue
		}
		s := d.state(look.With)
		if s.pending == 0 || s.drawn {
			continue
		}
		told := func(field int) string {
			i := slices.IndexFunc(d.facts, func(f Fact) bool {
				return int(f.Field) == field && f.Source == Files && look.Dates.within(f.Dates)
			})
			if i < 0 {
				return ""
			}
			return d.facts[i].Value
		}
		if behind := d.clockError(told, s.timer) - d.leastClockError(s.timer); behind > 0 {
			seen := look.Dates.Last()
			for _, days := range look.Dates.appendRuns(nil) {
				seen = min(seen, days.first)
			}
			look.With, corrected = d.asLearned(s.accepted, s.pending, min(s.timer+behind, seen)), true
			for j := range d.facts { // A look one second later only says when that clock ended the hold-down.
				if end := &d.facts[j]; end.Field == fieldKeys && end.Source == Files && end.Dates == on(seen+1) {
					end.With = look.With
				}
			}
		}
	}
	return corrected
}

// leastClockError returns the least clockError of any way, with any setting that it may have had on a date or since.
func (d *derivation) leastClockError(at int64) int64 {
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
	least := d.clockError(func(field int) string { return d.row[field] }, at)
	for i := range ways {
		least = min(least, d.clockError(func(field int) string { return overlaid(&d.row, &ways[i], field) }, at))
	}
	return least
}

// clockError returns the least by which a clock with some settings is ahead on a date.
func (w *World) clockError(setting func(field int) string, at int64) int64 {
	offset, _ := bounds(setting(value.ClockOffset))
	if soonest, latest := bounds(setting(value.ClockSetAfter)); soonest > 0 { // It is wrong only just after a start.
		offset = 0
	} else if latest > 0 {
		offset = min(offset, 0)
	}
	slowest, fastest := bounds(setting(value.ClockDrift))
	run := min(max(at-w.start, -keyset.MaxPast), longestRun*day)
	return offset + min(slowest*run, fastest*run)/draw.Billion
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
