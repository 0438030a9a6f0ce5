package facts

import "halvard.example/rollcall/internal/population/value"

// A doubt is a fact too: a sign of a fault that may have another explanation. It makes no resolver fail and lets none
// validate that the fault would stop, so it only ever adds a way. What a host's files leave in doubt is such a way
// already, among the candidates of its row.

var blockedPath = Fact{Field: value.TCP, Value: tcpBlocked}

// doubtStands reports whether a doubt has not been lifted, which takes a later value that is no guess.
func (d *derivation) doubtStands() bool {
	known := d.latest[value.TCP]
	return d.tcpDoubt != nil && (known == nil || known.isGuess() || byRank(d.tcpDoubt, known) >= 0)
}

func (d *derivation) lacksTCP() bool {
	return d.row[value.TCP] == tcpOff || d.row[value.TCP] == tcpBlocked
}

// doubtsTCP reports whether the resolver may lack TCP although its row has it.
func (d *derivation) doubtsTCP() bool { return d.doubtStands() && !d.lacksTCP() }

// appendDoubtsDate dates TCP by a standing doubt, so that this outranks earlier promises. Where the row has TCP, the
// entries must leave both of its ways open, so they block it after its last date, for any time up to the doubt.
func (d *derivation) appendDoubtsDate(all []earlierValue) []earlierValue {
	if !d.Promises || !d.doubtStands() || d.tcpDoubt.isUndated() || d.tcpDoubt.Dates == "" {
		return all
	}
	last := d.tcpDoubt.Dates.Last()
	since := min(d.start, last-day)
	for _, e := range all {
		if e.field == value.TCP {
			since = max(since, e.changedBy)
		}
	}
	switch {
	case since >= last:
		return all
	case d.lacksTCP():
		return append(all, earlierValue{last - 1, last, value.TCP, d.row[value.TCP]})
	}
	return append(all,
		earlierValue{since, since + 1, value.TCP, tcpOn}, earlierValue{since + 1, last, value.TCP, tcpBlocked})
}
