package facts

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// drawLooks returns facts whose dates mostly follow each other, as those of a resolver that learns a key do.
func drawLooks(r *rand.Rand, w *World) (set Set) {
	keys, image := keyset.Keys(1), w.asAnchors(1)
	oddness := []int{60, 600}[r.IntN(2)]
	hasState, signalOdds := r.IntN(2) == 0, []int{0, 50, 90, 100}[r.IntN(4)]
	for days := range int64(120) {
		if r.IntN(40) == 0 {
			keys = keyset.Keys(1 + r.IntN(4))
		}
		at, shown := w.start+days*day, keys
		if r.IntN(oddness) == 0 {
			shown = keyset.Keys(1 + r.IntN(4))
		}
		if r.IntN(100) < signalOdds {
			set = set.With(Fact{Field: fieldKeys, Source: Signal, Value: w.asAnchors(shown), Dates: on(at)})
		}
		if r.IntN(4) > 0 {
			continue
		}
		f := Fact{Field: fieldKeys, Source: Source(r.IntN(2)), Value: w.asAnchors(keys)}
		f.Dates = on(at + int64(r.IntN(3)/2)*r.Int64N(4)*day/4)
		if hasState {
			f.Value, f.With = image, w.asLearned(keys, 0, 0)
		}
		switch r.IntN(oddness) {
		case 0:
			image = w.asAnchors(keyset.Keys(1 + r.IntN(3)))
		case 1:
			f.Value = ""
		case 2:
			f.Field, f.With = fieldImage, ""
			f.Source = Configuration + Source(r.IntN(2))
		case 3:
			f.Turn, f.Saved = 1, at+9*day
		case 4:
			f.Source, f.With = Configuration, ""
		}
		set = set.With(f)
	}
	return set
}

func TestTheDatesThatAreLeftOutChangeNoHistory(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`{name: a, start: 2021-01-01, end: 200d,
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}},
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}, initial: {publish: [K1], sign: [K1]},
steps: [{id: publish, at: 10d, publish: [K2]}]}`)))
	w, r := NewWorld(OutlineOf(must.Have(keyset.Build(p))), nil), rand.New(rand.NewPCG(7, 700))
	told := func(h history) (all []any) {
		for _, looks := range append(h.alternatives(), h.looks) {
			for _, l := range looks {
				all = append(all, l.at, l.anchors, l.learned)
			}
			all = append(all, len(looks) > 0 && looks[len(looks)-1].isSignal())
		}
		return all
	}
	var dates, kept int
	for range 3000 {
		facts, m := drawLooks(r, w), mode(r.IntN(4))
		d := derivation{World: w, room: new(room)}
		var every []event
		for _, s := range d.seriesOf(facts, m) {
			for _, days := range s.runs {
				for at := days.first; at <= days.last; at += day {
					every = append(every, event{s.Fact, at})
				}
			}
		}
		slices.SortFunc(every, compareEvents)
		some := d.events(facts, m)
		dates, kept = dates+len(every), kept+len(some)
		if got, want := told(d.follow(some, m)), told(d.follow(every, m)); !reflect.DeepEqual(got, want) {
			t.Fatalf("in mode %d, %+v gives\n%q, not\n%q", m, facts, got, want)
		}
	}
	if kept > dates*3/4 {
		t.Errorf("%d of %d dates were kept, which shows too little", kept, dates)
	}
}
