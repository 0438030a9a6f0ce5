package plan

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

func (r *reader) zone(fields input.Fields) {
	zone := fields.Need("zone").Fields(
		"dnskey_ttl", "signature_validity", "resign_every", "inception_offset", "max_ttl", "zsk", "faults")
	ttl := length(zone.Need("dnskey_ttl"), 1, 0)
	r.Zone = Zone{
		DNSKEYTTL:         ttl,
		SignatureValidity: length(zone.Need("signature_validity"), 1, 0),
		ResignEvery:       length(zone.Need("resign_every"), 1, 0),
		InceptionOffset:   length(zone.Get("inception_offset"), 0, defaultInceptionOffset),
		MaxTTL:            length(zone.Get("max_ttl"), 1, ttl),
	}
	r.unsaid[maxTTL] = !zone.Get("max_ttl").Present()
	for _, value := range limited(zone.Need("zsk"), MaxSeries) {
		r.Zone.ZSK = append(r.Zone.ZSK, r.series(value))
	}
	for _, value := range limited(zone.Get("faults"), MaxOutages) {
		fault := value.Fields("from", "for", "kind")
		r.Zone.Faults = append(r.Zone.Faults, Fault{
			r.period(fault), fault.Need("kind").OneOf(SignerStopped, BadSignatures, BadDataSignatures),
		})
	}
	if gap := r.firstUncovered(Series.bounds); gap < r.End {
		zone.Get("zsk").Failf("no zone-signing key signs at %s", r.Date(gap)).
			WithFix("let the series' from and until cover the whole plan")
	}
	if gap := r.firstUncovered(Series.verifiable); gap < r.End {
		zone.Get("zsk").Failf("no published zone-signing key signs at %s", r.Date(gap)).
			WithFix("move published_from or published_until, so that one series is always published while it signs")
	}
	if sets := r.keySets(); sets > MaxKeySets {
		zone.Get("resign_every").Failf("the plan would sign about %d key sets, over the limit of %d", sets, MaxKeySets).
			WithFix("sign or roll less often")
	}
}

func (r *reader) series(value input.Value) Series {
	fields := value.Fields("algorithm", "bits", "from", "until", "first_roll", "roll_every", "rolls", "overlap",
		"published_from", "published_until", "signs_key_set", "key_bytes", "signature_bytes")
	for _, name := range []string{"bits", "first_roll", "rolls"} {
		r.unsaid[place{field: name, series: len(r.Zone.ZSK)}] = !fields.Get(name).Present()
	}
	key := shape(fields)
	series := Series{
		Algorithm: key.Algorithm, Bits: key.Bits, Sizes: key.Sizes,
		From: r.optionalTime(fields.Get("from")), Until: r.optionalTime(fields.Get("until")),
		PublishedFrom:  r.optionalTime(fields.Get("published_from")),
		PublishedUntil: r.optionalTime(fields.Get("published_until")),
		SignsKeySet:    flag(fields.Get("signs_key_set"), false),
		RollEvery:      length(fields.Get("roll_every"), 1, 0),
		Overlap:        length(fields.Get("overlap"), 0, defaultOverlap),
	}
	if from, until := series.bounds(); until <= from {
		fields.Get("until").Failf("the series ends before it begins").WithFix("give a time after from")
	}
	if from, until := series.verifiable(); until <= from {
		value.Failf("the series is never published while it signs").
			WithFix("let published_from and published_until overlap with from and until")
	}
	first, rolls := fields.Get("first_roll"), fields.Get("rolls")
	switch {
	case rolls.Present() && (first.Present() || series.RollEvery > 0):
		rolls.Failf("the series has both exact and regular rolls").
			WithFix("keep either rolls, or first_roll and roll_every")
	case series.RollEvery > 0:
		series.FirstRoll = series.usualFirstRoll()
		if first.Present() {
			series.FirstRoll = r.time(first)
		}
		if series.Overlap > 2*series.RollEvery {
			fields.Get("overlap").Failf("%s is more than twice roll_every", input.FormatDuration(series.Overlap)).
				WithFix("give a shorter one")
		}
	case first.Present():
		rolls = first
	}
	for _, item := range limited(rolls, MaxRolls) {
		series.Rolls = append(series.Rolls, r.roll(item, series))
	}
	return series
}

// roll reads the next of a series' exact rolls: a time, or {at, from, until} with its own overlap.
func (r *reader) roll(value input.Value, series Series) Roll {
	var roll Roll
	var begin, end *int64
	if value.IsMap() {
		fields := value.Fields("at", "from", "until")
		roll = series.RollAt(r.time(fields.Need("at")))
		begin, end = r.optionalTime(fields.Get("from")), r.optionalTime(fields.Get("until"))
	} else {
		roll = series.RollAt(r.time(value))
	}
	roll.From, roll.Until = *cmp.Or(begin, &roll.From), *cmp.Or(end, &roll.Until)
	r.unsaid[place{field: "from", series: len(r.Zone.ZSK), roll: len(series.Rolls)}] = begin == nil
	r.unsaid[place{field: "until", series: len(r.Zone.ZSK), roll: len(series.Rolls)}] = end == nil
	switch from, until := series.bounds(); {
	case roll.From > roll.At || roll.Until < roll.At:
		value.Failf("a key would sign while it is not published").WithFix("put at between from and until")
	case roll.At <= from || roll.At >= until:
		value.Failf("%s is outside the series", r.Date(roll.At)).WithFix("put it between the series' from and until")
	case len(series.Rolls) > 0 && roll.At <= series.Rolls[len(series.Rolls)-1].At:
		value.Failf("%s is not after the roll before it", r.Date(roll.At)).WithFix("list the rolls in order of time")
	}
	return roll
}

func (r *reader) optionalTime(value input.Value) *int64 {
	if !value.Present() {
		return nil
	}
	return new(r.time(value))
}

// firstUncovered returns the first moment from the start on that is within the bounds of no series.
func (r *reader) firstUncovered(bounds func(Series) (from, until int64)) (at int64) {
	for {
		i := slices.IndexFunc(r.Zone.ZSK, func(s Series) bool {
			from, until := bounds(s)
			return from <= at && at < until
		})
		if i < 0 {
			return at
		}
		_, at = bounds(r.Zone.ZSK[i])
	}
}

// keySets estimates how often the key set is signed, leaving out the few steps.
func (r *reader) keySets() int64 {
	span := r.Lookback() + r.End
	sets := span / max(r.Zone.ResignEvery, 1)
	for _, series := range r.Zone.ZSK {
		sets += 2 * int64(len(series.Rolls))
		if series.RollEvery > 0 {
			sets += 2 * max(r.End-series.FirstRoll, 0) / series.RollEvery
		}
	}
	return sets
}
