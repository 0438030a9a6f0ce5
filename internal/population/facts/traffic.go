package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Traffic is the source, and the usual group, of a row made from captures. Its facts are those of a Signal, but it
// need not have one, and it leaves open whatever it does not say of the resolver's path.
const Traffic = "traffic"

var (
	trafficSource = word(value.Source, Traffic)
	tcpBlocked    = word(value.TCP, "false")
	fragmentsLost = word(value.Fragments, "false")
)

// Stored facts hold these. The first is a value of fieldTraffic, and the second comes With a number of users.
const fetchesKeys, byVolume = "k", "v"

// traffic adds that the resolver was seen at the root. Only for one that fetched the keys does the row assume any.
func (r *reading) traffic() {
	seen := ""
	if AssumedIn(r.row)&AssumedLearned != 0 {
		seen = fetchesKeys
	}
	r.add(fieldTraffic, seen, "")
	if r.row[value.Site] == "" {
		r.add(value.Site, value.Default, "")
	}
}

// trafficWays adds the ways that stay open for a resolver which only the root's traffic has registered.
func (d *derivation) trafficWays(ways []value.Row) []value.Row {
	var seen, fetches bool
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == fieldTraffic {
			seen, fetches = true, fetches || f.Value == fetchesKeys
		}
	}
	if !seen || d.registered != nil && !IsSignal(d.registered.Row[value.Source]) {
		return ways
	}
	if !d.signalled && !d.keysGiven && d.latest[value.Updates] == nil && d.answer == nil {
		if !fetches {
			return nil
		}
		d.assumed |= AssumedLearned
		ways = withEither(ways, value.Updates, manual)
	}
	if d.latest[value.TCP] == nil && d.row[value.TCP] != tcpOff {
		ways = withEither(ways, value.TCP, tcpBlocked)
	}
	if d.row[value.Fragments] == "" && d.mayGetFragments() {
		ways = withEither(ways, value.Fragments, fragmentsLost)
	}
	return ways
}

// withEither returns the ways, and then each again with another value of a field.
func withEither(ways []value.Row, field int, stored string) []value.Row {
	both := slices.Concat(ways, ways)
	for i := range ways {
		both[len(ways)+i][field] = stored
	}
	return both
}

func (d *derivation) mayGetFragments() bool {
	const wholeOverIPv6 = keyset.UnfragmentedBytes - 20
	if in := value.CursorAt(d.row[value.EDNS]); value.Op(in.Byte()) == value.OpNumber && in.Int() <= wholeOverIPv6 {
		return false
	}
	return d.plan.MaxReply > wholeOverIPv6
}
