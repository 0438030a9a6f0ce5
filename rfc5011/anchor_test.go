package rfc5011

import (
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

const (
	day = 24 * 3600

	a, b keyset.Keys = 1, 2
	all              = ^keyset.Keys(0)
)

var (
	onlyA     = keyset.KeySet{Published: a, Signers: a}
	signedByA = keyset.KeySet{Published: a | b, Signers: a}
	signedByB = keyset.KeySet{Published: a | b, Signers: b}
	onlyB     = keyset.KeySet{Published: b, Signers: b}
	aRevoked  = keyset.KeySet{Published: b, Revoked: a, Signers: a | b}
)

type sighting struct {
	day int64
	set keyset.KeySet
}

func storeOf(software string, anchors keyset.Keys) *Store {
	p, _ := profile.Builtin(software)
	s := new(Store)
	s.Seed(p, all, anchors, false)
	return s
}

func TestStateTableOfRFC5011(t *testing.T) {
	learned := []sighting{{0, signedByA}, {30, signedByA}}
	for _, test := range []struct {
		name      string
		sightings []sighting
		want      States
	}{
		{"NewKey", []sighting{{0, signedByA}}, States{Trusted: a, Pending: b}},
		{"an unverified set adds nothing", []sighting{{0, onlyA}, {1, signedByB}}, States{Trusted: a}},
		{"the hold-down is 30 days", []sighting{{0, signedByA}, {29, signedByA}}, States{Trusted: a, Pending: b}},
		{"AddTime", learned, States{Trusted: a | b}},
		{"AddTime needs a verified set", []sighting{{0, signedByA}, {30, signedByB}}, States{Trusted: a, Pending: b}},
		{"KeyRem of a pending key", []sighting{{0, signedByA}, {1, onlyA}, {30, signedByA}},
			States{Trusted: a, Pending: b}},
		{"KeyRem of a valid key", append(learned, sighting{31, onlyB}), States{Trusted: a | b, Missing: a}},
		{"KeyPres", append(learned, sighting{31, onlyB}, sighting{32, signedByA}), States{Trusted: a | b}},
		{"RevBit", append(learned, sighting{31, aRevoked}), States{Trusted: b, Revoked: a}},
		{"RemTime", append(learned, sighting{31, aRevoked}, sighting{40, onlyB}, sighting{70, onlyB}),
			States{Trusted: b}},
		{"RemTime counts from the absence", append(learned, sighting{31, aRevoked}, sighting{99, aRevoked}),
			States{Trusted: b, Revoked: a}},
		{"trust point deletion", []sighting{{0, onlyA}, {1, aRevoked}}, States{Revoked: a, Off: true}},
	} {
		s := storeOf("rfc5011", a)
		for _, seen := range test.sightings {
			s.Observe(&seen.set, true, seen.day*day)
		}
		if s.States != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, s.States, test.want)
		}
	}
}

func TestUnboundKeepsADSWhoseKeyIsRevoked(t *testing.T) {
	s := storeOf("unbound", a)
	s.Seed(s.profile, all, a, true)
	s.Observe(&aRevoked, true, 0)
	if s.Off || s.Trusted != a || s.Verifies(&aRevoked) {
		t.Errorf("it should stay bogus, but has %+v", s.States)
	}
}

func TestKnotStoresEachKeyWithTheTTLThatItCameWith(t *testing.T) {
	const hour, configured = 3600, 2 * day
	s := storeOf("knot", a)
	for i, step := range []struct {
		set       keyset.KeySet
		ttl, want int64
	}{
		{onlyA, 2 * hour, configured}, {signedByA, 2 * day, day}, {signedByA, 2 * hour, day},
		{onlyA, day, configured}, {signedByA, 2 * hour, 2 * hour},
	} {
		step.set.TTL = step.ttl
		s.Observe(&step.set, true, int64(i))
		if s.StoredTTL(configured) != step.want {
			t.Errorf("set %d: the shortest TTL is %d, want %d", i, s.StoredTTL(configured), step.want)
		}
	}
	s.Seed(s.profile, all, a, true)
	s.Observe(&keyset.KeySet{Published: a, Signers: a, TTL: 2 * day}, true, 0)
	if s.StoredTTL(configured) != day {
		t.Errorf("a DS is replaced by a key with the TTL %d, want the cap of a day", s.StoredTTL(configured))
	}
}

func TestRestartOnceTheOnlyAnchorIsRevoked(t *testing.T) {
	for software, want := range map[string]struct{ offAtOnce, offAfterRestart bool }{
		"unbound": {true, true}, "bind": {false, true}, "knot": {false, false},
	} {
		s := storeOf(software, a)
		s.Observe(&onlyA, true, 0)
		s.Observe(&aRevoked, true, day)
		offAtOnce := s.Off
		s.Restart(2 * day)
		if offAtOnce != want.offAtOnce || s.Off != want.offAfterRestart {
			t.Errorf("%s stops validating: at once %t, after a restart %t; want %+v", software, offAtOnce, s.Off, want)
		}
	}
}

// The schedulers skip fetches on the strength of this promise.
func TestASetThatChangedNothingChangesNothingBeforeTheDeadline(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		someKeys := func() keyset.Keys { return keyset.Keys(random.IntN(8)) }
		software := profile.Names()[random.IntN(len(profile.Names()))]
		s, now := storeOf(software, a|someKeys()), int64(0)
		for range 30 {
			now += (1 + random.Int64N(40)) * day
			set := keyset.KeySet{Published: someKeys()}
			set.Revoked = someKeys() &^ set.Published
			set.Signers = someKeys()&set.Published | set.Revoked
			before := s.States
			s.Observe(&set, true, now)
			if s.States != before {
				continue
			}
			repeat := *s
			repeat.Observe(&set, true, min(s.NextDeadline(now)-1, now+500*day))
			if repeat.States != s.States {
				t.Fatalf("seed %d, %s: %+v became %+v", seed, software, s.States, repeat.States)
			}
		}
	}
}

func TestEachOfManyKeysHasItsOwnTimerInEachCopy(t *testing.T) {
	const late, last keyset.Keys = 1 << fewKeys, 1 << (keyset.MaxKeys - 1)
	s := storeOf("rfc5011", a)
	s.Observe(&keyset.KeySet{Published: a | late, Signers: a}, true, day)
	earlier, all := *s, keyset.KeySet{Published: a | late | last, Signers: a}
	s.Observe(&all, true, 5*day)
	s.Observe(&all, true, 31*day)
	if s.Trusted != a|late || s.HoldDownEnd(31*day) != 35*day {
		t.Errorf("on day 31 it has %+v, with a hold-down until %d", s.States, s.HoldDownEnd(31*day))
	}
	if got := earlier.records.get(keyset.MaxKeys - 1); got != (record{}) || earlier.stamps.get(keyset.MaxKeys-1) != 0 {
		t.Errorf("the copy has changed to %+v", got)
	}
}
