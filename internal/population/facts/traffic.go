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

// Stored facts hold these. The first is a value of fieldTraffic, and the second comes With a number of users. The third
// comes With a value that traffic could have shown or suggested, but did not.
const fetchesKeys, byVolume, wasSet = "k", "v", "s"

// ofSomeSites comes With the only site at which a resolver was seen, if others were not captured.
const ofSomeSites = "p"

// shownByTraffic has the fields that captures can show, each with the mark of a value that they did not.
var shownByTraffic = [value.FieldCount]Assumed{value.TCP: assumedTCP, value.EDNS: assumedEDNS}

// isGuess reports whether a fact is a setting that its source cannot have seen: an importer's default, or a --set.
func (f *Fact) isGuess() bool {
	field := f.setting()
	if f.Source != Signal || field >= value.FieldCount || isLabel(f.Field) || field == value.Updates ||
		field == value.Assumed {
		return false
	}
	if field == value.Site { // Captures can show that it asks several, but not that it could reach no other.
		return f.Value != value.Default
	}
	return shownByTraffic[field] == 0 && field != value.Software || f.With == wasSet
}

// estimated has the settings that the importer of traffic guesses anew from each capture, unless the user states them.
const estimated value.FieldSet = 1<<value.Site | 1<<value.MaxTTL | 1<<value.MTU | 1<<value.Restarts

// isOnlySet reports whether --set has given a setting, and nothing surer has. Its values then have a past, like any
// others. Estimates alone have none, since each capture would make another.
func (d *derivation) isOnlySet(field int) bool {
	isSet := func(f Fact) bool {
		isCapture := func(c Fact) bool { return c.Field == fieldTraffic && c.Dates.sharedWith(f.Dates) != "" }
		return f.setting() == field && f.isGuess() &&
			(estimated&(1<<field) == 0 || f.With == wasSet || !slices.ContainsFunc(d.facts, isCapture))
	}
	f := d.latest[field]
	return f != nil && f.isGuess() && field != value.SettingsBefore && slices.ContainsFunc(d.facts, isSet)
}

// dropHopefulGuesses keeps traffic from confining a resolver to one site, or from shortening its TTLs, where another
// source describes it. That holds even if the source leaves the field at its default. One that was seen at another
// site than its own may ask any.
func (d *derivation) dropHopefulGuesses() {
	if !slices.ContainsFunc(d.facts, func(f Fact) bool { return f.Field == fieldTraffic }) {
		return
	}
	described := d.registered != nil && !IsSignal(d.registered.Row[value.Source])
	var site *Fact
	for i := range d.facts {
		if f := &d.facts[i]; f.Source != Signal {
			described = described || f.Field == value.Software
			if f.Field == value.Site {
				site = later(site, f)
			}
		}
	}
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == value.Site && f.isGuess() && site != nil && site.Value != f.Value {
			f.Value = value.Default
		}
	}
	d.facts = slices.DeleteFunc(d.facts, func(f Fact) bool {
		narrows := f.Field == value.Site || f.Field == value.MaxTTL
		return narrows && described && f.Turn != turnRegistered && f.isGuess()
	})
}

// assumesSite reports whether only captures that lack other sites keep the resolver to its own.
func (d *derivation) assumesSite() bool {
	site := d.latest[value.Site]
	return site != nil && site.isGuess() && !slices.ContainsFunc(d.facts, func(f Fact) bool {
		return f.Field == value.Site && f.Value == site.Value && f.With != ofSomeSites
	})
}

// daysOfTCP returns when the captures showed TCP, and when they left it in doubt. An entry of settings_before gives
// such a day with both of its dates. All days from the first doubt to the last count.
func (r *rowReader) daysOfTCP() (seen, doubted Dates) {
	seen = r.dates
	var doubts []int64
	position, _ := value.EarlierPosition(value.TCP)
	entries, _ := value.Split(nil, value.OpList, r.row[value.SettingsBefore])
	for _, entry := range entries {
		fields, plain := value.Split(nil, value.OpRecord, entry)
		if !plain || fields[value.EarlierAt] != fields[value.EarlierChangedBy] {
			return r.dates, r.dates
		}
		switch at, tcp := r.date(fields[value.EarlierAt]), fields[position]; {
		case at != noDate && tcp == tcpBlocked && AssumedIn(r.row)&AssumedNoTCP != 0:
			doubts = append(doubts, at)
		case tcp != "" && tcp == r.row[value.TCP]:
			seen = on(at)
		default:
			return r.dates, r.dates
		}
	}
	if len(entries) > 0 {
		r.facts = slices.DeleteFunc(r.facts, func(f Fact) bool { return f.Field == value.SettingsBefore })
	}
	if doubts == nil {
		return seen, r.dates
	}
	return seen, daily(slices.Min(doubts), slices.Max(doubts))
}

// qualifyTraffic marks the facts that were only set, and gives those of TCP their own days.
func (r *rowReader) qualifyTraffic() {
	marks := listedIn(r.row[value.Assumed])
	seen, doubted := r.daysOfTCP()
	for i := range r.facts {
		switch f := &r.facts[i]; {
		case f.setting() >= value.FieldCount:
		case f.Field == fieldTCPDoubt:
			f.Dates = doubted
		case marks&shownByTraffic[f.setting()] != 0, estimated&StatedFields(r.row)&(1<<f.setting()) != 0:
			f.With = wasSet
		case f.Field == value.Site && marks&AssumedPath != 0:
			f.With = ofSomeSites
		case f.setting() == value.TCP:
			f.Dates = seen
		}
	}
}

// traffic adds that the resolver was seen at the root. Only for one that fetched the keys does the row assume any.
func (r *rowReader) traffic() {
	seen := ""
	if AssumedIn(r.row)&AssumedLearned != 0 {
		seen = fetchesKeys
	}
	r.add(fieldTraffic, seen, "")
	if r.row[value.Site] == "" {
		r.add(value.Site, value.Default, "")
	}
}

// captured reports whether only the root's traffic has registered the resolver, and whether it fetched the keys there.
// Updates have no order, so of one that they have added, the source with the earliest date has registered it.
func (d *derivation) captured() (only, fetches bool) {
	seen, described := keyset.Never, keyset.Never
	for i := range d.facts {
		switch f := &d.facts[i]; {
		case f.Field == fieldTraffic:
			seen, fetches = min(seen, f.Dates.first()), fetches || f.Value == fetchesKeys
			only = true
		case d.registered == nil && f.Field == value.Software && f.Source != Signal && f.Value != "" && f.isDated():
			described = min(described, f.Dates.first())
		}
	}
	if d.registered != nil {
		return only && IsSignal(d.registered.Row[value.Source]), fetches
	}
	return only && seen <= described, fetches
}

// trafficWays adds the ways that stay open for such a resolver under any plan.
func (d *derivation) trafficWays(ways []value.Row) []value.Row {
	only, fetches := d.captured()
	if !only {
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
	return ways
}

// openFragments sets the row's ways again, now also without fragments, if such a resolver may be sent any.
// Where the row had only one way, the other says that it assumes the path, by which package population knows it.
func (d *derivation) openFragments(ways []value.Row) {
	if d.row[value.Fragments] != "" || !d.mayGetFragments() {
		return
	}
	if only, _ := d.captured(); !only {
		return
	}
	both := withEither(ways, value.Fragments, fragmentsLost)
	for i := len(ways); i < len(both) && d.row[value.Updates] != opaque; i++ {
		both[i][value.Assumed] = AssumedPath.stored()
	}
	d.setWays(both)
}

// withEither returns the ways, and then each again with another value of a field.
func withEither(ways []value.Row, field int, stored string) []value.Row {
	both := slices.Concat(ways, ways)
	for i := range ways {
		both[len(ways)+i][field] = stored
	}
	return both
}

const wholeOverIPv6 = keyset.UnfragmentedBytes - 20

func (d *derivation) mayGetFragments() bool {
	if in := value.CursorAt(d.row[value.EDNS]); value.Op(in.Byte()) == value.OpNumber && in.Int() <= wholeOverIPv6 {
		return false
	}
	return d.plan.MaxReply > wholeOverIPv6
}
