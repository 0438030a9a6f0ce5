package facts

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
)

// During its hold-down a healthy resolver signals just the keys that it had before, and no signal shows a timer. To go
// on from such a look, the simulation would have to guess when the hold-down began. So the look is marked as_forecast:
// it keeps its date, and outranks earlier mends, but the simulation runs on from the look before.

var yes = number(1)

// noteConfirmations marks each signal that lacks only keys which a way cannot have accepted yet.
func (h *history) noteConfirmations(way *value.Row) {
	if len(h.changes) > 0 || h.latest[value.SeenBefore] != nil { // Then it is open which look came before.
		return
	}
	for i := range h.looks {
		l := &h.looks[i]
		if !l.whole {
			continue
		}
		missing := h.newerThan(l.trusted, l.at)
		if missing != 0 && h.followsFromLookBefore(i) && h.verifies(l.trusted, l.at) && !h.mayHaveOtherKeys(way, l) {
			entries, _ := value.Split(make([]string, 0, 8), value.OpList, l.learned)
			l.confirms, l.learned = true, value.Join(value.OpList, eachKey(entries, missing, func(k int) string {
				return value.Join(value.OpRecord, h.stored[k], "", yes)
			})...)
		}
	}
}

// followsFromLookBefore reports whether that has the keys of the i-th, and says what is pending. Before the first
// comes the image.
func (h *history) followsFromLookBefore(i int) bool {
	l := &h.looks[i]
	if i == 0 {
		return h.isItsImage(l)
	}
	before := &h.looks[i-1]
	hidesTimers := before.isSignal() && !before.confirms && h.newerThan(before.trusted, before.at) != 0
	isLater := before.at == noDate && l.at <= h.start && (before.learned != "" || !h.isItsImage(l))
	return !before.drawn && before.trusted == l.trusted && !hidesTimers && !isLater
}

func (w *World) isItsImage(l *look) bool {
	image, plain := w.anchors(l.anchors)
	return plain && image == l.trusted
}

// mayHaveOtherKeys reports whether a way's forecast can have left the keys of a signal by its date, so that the signal
// may refute it. It errs towards true: each way in which the model changes a resolver's keys needs a case here.
func (d *derivation) mayHaveOtherKeys(way *value.Row, l *look) bool {
	field := func(f int) string { return overlaid(&d.row, way, f) }
	forgets := mayBe(field(value.State), lost) || d.mayBeReadOnly(way, l.at)
	installs := anyOutcome(field(value.Installs), func(list string) bool { return d.installsOtherKeys(list, l) })
	bornSince := anyOutcome(field(value.Born), func(born string) bool {
		return born != "" && (d.date(born) == noDate || d.newerThan(l.trusted, d.date(born)) != 0)
	})
	return anyOutcome(field(value.Software), func(software string) bool {
		p := d.profileNamed(nameIn(software))
		goesByImage := forgets || !p.TracksKeys
		byImage := goesByImage && !d.isItsImage(l)
		byInstall := installs && (goesByImage || p.InstallsReseed || field(value.Born) != "")
		byFirstStart := p.TrustsAllAtFirstStart && (forgets || bornSince)
		byClock := p.DistrustsLaterKeys && field(value.ClockSetAfter) != ""
		return byImage || byInstall || byFirstStart || byClock || d.mayEndHoldDown(way, l, p.AddHoldDown)
	})
}

// installsOtherKeys reports whether a stored list may put other keys than a look's into the image, by its date.
func (w *World) installsOtherKeys(list string, l *look) bool {
	installs, plain := value.Split(nil, value.OpList, list)
	return !plain && list != "" || slices.ContainsFunc(installs, func(install string) bool {
		var fields [value.InstallShare + 1]string
		_, plain := value.Split(fields[:0], value.OpRecord, install)
		image, alsoPlain := w.anchors(fields[value.InstallAnchors])
		return !plain || w.date(fields[value.InstallAt]) <= l.at && (!alsoPlain || image != l.trusted)
	})
}

// mayEndHoldDown reports whether so many seconds can have passed on a way's clock, from the publication of a key that
// a look lacks up to that look.
func (d *derivation) mayEndHoldDown(way *value.Row, l *look, holdDown int64) bool {
	endsWithin := func(seconds int64) bool { return d.newerThan(l.trusted, l.at-seconds-1) != 0 }
	offset := ""
	if overlaid(&d.row, way, value.ClockSetAfter) != "" { // Only then does the clock leap.
		offset = overlaid(&d.row, way, value.ClockOffset)
	}
	return anyNumber(offset, func(leap int64) bool {
		return anyNumber(overlaid(&d.row, way, value.ClockDrift), func(ppb int64) bool {
			return endsWithin(holdDown - max(leap, -leap) - holdDown*max(ppb, 0)/draw.Billion)
		})
	})
}

// anyNumber is anyOutcome for a number that is zero by default. One that is drawn from a range passes any test.
func anyNumber(stored string, test func(int64) bool) bool {
	return anyOutcome(stored, func(outcome string) bool {
		if outcome == "" {
			return test(0)
		}
		in := value.CursorAt(outcome)
		return value.Op(in.Byte()) != value.OpNumber || test(in.Int())
	})
}
