package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// longestSilence is the longest that a healthy resolver goes without a probe (RFC 5011 section 2.3).
const longestSilence = 15 * day

// appendSignalled appends what a way may be, if the signals from its address are its own.
func (d *derivation) appendSignalled(ways []value.Row, way *value.Row, looks []Fact) []value.Row {
	if isFixed(way[value.Updates]) {
		h := d.history(looks, fixed)
		if last := h.last(); last == nil || !last.isSignal() || h.modeAt(last.at) == fixed {
			return h.appendWays(ways, way)
		}
	}
	h, first := d.history(looks, tracking), len(ways)
	h.noteConfirmations(way)
	ways = h.appendWays(ways, way)
	mayBeStuck := d.mayBeStuck || h.doubt != nil || anyOutcome(way[value.Updates], isFixed) || h.staysBehind()
	if last := h.last(); last != nil && last.Source == Signal && last.Field == fieldKeys {
		// A signal has only trusted keys (RFC 8145 section 5.1), so any other may be up to a hold-down from that.
		missing, verifies := d.newerThan(last.trusted, last.at), d.verifies(last.trusted, last.at)
		if missing != 0 && verifies && !last.confirms {
			pending := d.newLook(last.event, last.anchors, d.asLearned(last.trusted, missing, last.at-rfc5011.HoldDown))
			ways = h.appendWay(ways, way, h.endingWith(pending))
		}
		if image, _ := d.anchors(last.anchors); d.ofPlan(last.trusted)&^image != 0 && d.mayBeReadOnly(way, last.at) {
			for _, forgetful := range ways[first:] { // A signal shows only what is in memory.
				forgetful[value.State] = lost
				ways = append(ways, forgetful)
			}
		}
	}
	if !mayBeStuck {
		return ways
	}
	for i := first; i < len(ways) && way[value.Updates] == manual; i++ {
		ways[i][value.Updates] = byPackage // Only the stuck one is manual for its whole past.
	}
	unchanging := *way
	unchanging[value.Updates] = manual
	h = d.history(looks, stuck)
	return h.appendWays(ways, &unchanging)
}

// appendSilent appends what a way may be, if its program sends no signals. Those of an earlier program still count,
// up to either end of the time in which that was replaced.
func (d *derivation) appendSilent(ways []value.Row, way *value.Row, looks []Fact) []value.Row {
	ends := []int64{noDate}
	for _, e := range d.earlier {
		if e.field != value.Software {
			continue
		}
		if _, isSilent := d.signalling(e.stored); !isSilent && d.signalled {
			ends = []int64{e.at, e.changedBy - 1}
		}
	}
	for _, end := range ends {
		if own := withSignalsUpTo(looks, end); own != nil {
			ways = d.appendSignalled(ways, way, own)
		} else {
			h := d.history(looks, silent)
			ways = h.appendWays(ways, way)
		}
	}
	return ways
}

// withSignalsUpTo returns some facts without the signals after a date, or nil if that leaves no signal.
func withSignalsUpTo(facts []Fact, end int64) (kept []Fact) {
	if !slices.ContainsFunc(facts, func(f Fact) bool { return f.isSignal() && f.Dates.upTo(end) != "" }) {
		return nil
	}
	for _, f := range facts {
		if f.isSignal() {
			f.Dates = f.Dates.upTo(end)
		}
		if !f.isSignal() || f.Dates != "" {
			kept = append(kept, f)
		}
	}
	return kept
}

// staysBehind reports whether a signal lacked a key that should have been learned by the last look, or could not be,
// and that look does not show it even as pending.
func (h *history) staysBehind() bool {
	last := h.last()
	return last != nil && slices.ContainsFunc(h.facts, func(f Fact) bool {
		if !f.isSignal() {
			return false
		}
		held, _ := h.anchors(f.Value)
		due := f.Dates.Last()
		if !last.isBareDate() {
			due = max(due, last.at)
		}
		return h.overdue(last.trusted, due, longestSilence)&^last.pending&^held != 0
	})
}

// overdue returns the keys that should have been learned beside some others by a date, given some time for probes, or
// that no longer can be.
func (w *World) overdue(held keyset.Keys, at, probes int64) keyset.Keys {
	if w.verifies(held, at) {
		at -= rfc5011.HoldDown + probes
	}
	return w.newerThan(held, at)
}

// ever reports whether a way may, now or earlier, have had a value that passes a test.
func (d *derivation) ever(way *value.Row, field int, test func(string) bool) bool {
	held := func(e earlierValue) bool { return e.field == field && anyOutcome(e.stored, test) }
	return anyOutcome(overlaid(&d.row, way, field), test) || slices.ContainsFunc(d.earlier, held)
}

func (d *derivation) losesState(way *value.Row) bool {
	return d.ever(way, value.State, func(state string) bool { return state == lost })
}

// mayLoseState reports whether the row, or any of the candidates that it has been given, may ever do so.
func (d *derivation) mayLoseState() bool {
	ways, plain := waysIn(d.row[value.Candidates])
	loses := func(way value.Row) bool { return d.losesState(&way) }
	return !plain || slices.ContainsFunc(append(ways, value.Row{}), loses)
}

// mayHoldHelpersKey reports whether some looks may show a key that a way loses at its next start. It must, now or
// earlier, have lost its state and had a helper with a timer.
func (d *derivation) mayHoldHelpersKey(way *value.Row, looks []Fact) bool {
	hasTimer := func(refresh string) bool {
		fields, _ := value.Split(nil, value.OpRecord, refresh)
		return len(fields) > value.RefreshEvery && given(fields[value.RefreshEvery]) != ""
	}
	return d.losesState(way) && d.ever(way, value.AnchorRefresh, hasTimer) &&
		slices.ContainsFunc(looks, d.mayCopyHelpersKey)
}

// mayCopyHelpersKey reports whether a copy without a date shows a new key. The simulator doubts only a dated one, and
// would take this for the image at the plan's start.
func (w *World) mayCopyHelpersKey(f Fact) bool {
	if !f.isLook() || f.Dates != "" && !f.isUndated() || f.Source != Files && f.Source != Configuration {
		return false
	}
	held, _ := w.anchors(f.Value)
	return w.hasNewKey(held)
}

// mayBeReadOnly reports whether a way may have been unable to write its state by some date.
func (d *derivation) mayBeReadOnly(way *value.Row, at int64) bool {
	if from := overlaid(&d.row, way, value.ReadOnlyFrom); from != "" {
		return d.date(from) <= at
	}
	return mayBe(overlaid(&d.row, way, value.State), readOnly)
}

// signalledWays returns the ways of a resolver of which signals may be all that is known. A signal does not show
// how the keys came there, so unless somebody has said, the resolver may follow RFC 5011 or be stuck.
func (d *derivation) signalledWays(ways []value.Row) []value.Row {
	stated := d.latest[value.Updates]
	unanswered := len(ways) == 0 && !d.isUnread() && len(d.rivals()) == 0 && (stated == nil || stated.With == "")
	unsaid := stated == nil && d.answer == nil && (!d.isKnown() || d.assumed&AssumedUpdates != 0)
	if !d.signalled || !unanswered && !unsaid {
		return ways
	}
	if sends, _ := d.signalling(d.row[value.Software]); sends && unanswered {
		ways = make([]value.Row, 1)
	}
	d.mayBeStuck = true
	return ways
}

// isKnown reports whether the resolver has keys apart from its signals, if only by default.
func (d *derivation) isKnown() bool {
	return d.keysGiven || d.registered != nil && !slices.ContainsFunc(d.facts, func(f Fact) bool {
		return f.Turn == turnRegistered && f.Source == Signal
	})
}

// IsOnlySignal reports whether a row's source is a log of signals, and not the whole traffic.
func IsOnlySignal(source string) bool { return source == signalSource }
