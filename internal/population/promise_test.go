package population_test

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

const clocks = `id,owner,users,clock_offset,observed_at
never-seen,port,1,2h,
seen-before,port,10,2h,5d
seen-after,port,100,2h,25d
sound,port,1000,,
others,mill,10000,2h,
`

func mendedClocks(mends string) *population.Roster {
	return bind(testPlan(), must.Have(combine("i.csv", clocks, "m.yaml", "mends: ["+mends+"]")))
}

func TestALaterObservationOutranksAPromise(t *testing.T) {
	roster := mendedClocks("{owners: [port], from: 20d, clock_offset: 0s}")
	for id, drawn := range drawAll(roster) {
		b := drawn.Behaviours[0]
		if id != "never-seen" && id != "seen-before" {
			same(t, []any{id, 0}, []any{id, len(b.Mends)})
			continue
		}
		m := b.Mends[0]
		same(t, []int64{7200, 20 * day, 0}, []int64{b.ClockOffset, m.At, m.Then.ClockOffset})
	}
	same(t, true, must.Have(roster.Promised()))
	same(t, 25*day, must.Have(roster.LastObserved()))
}

func TestAnyObservationOutranksAMendWithoutADate(t *testing.T) {
	drawn := drawAll(mendedClocks("{owners: [port], clock_offset: 0s}"))
	for id, offset := range map[string]int64{"never-seen": 0, "seen-before": 7200, "seen-after": 7200, "others": 7200} {
		same(t, []any{id, offset}, []any{id, drawn[id].Behaviours[0].ClockOffset})
	}
}

func TestSpreadingDelaysOnlyTheRestartsToCome(t *testing.T) {
	const file = `groups:
  - {name: g, count: 100, restarts: [{at: 1d}, {at: 21d}, {every: 10d, offset: 5d}]}
mends: [{owners: [g], from: 20d, spread_restarts: 10m}]`
	delays := map[int64]bool{}
	for id, drawn := range drawAll(bind(testPlan(), must.Have(combine("m.yaml", file)))) {
		times := drawn.Behaviours[0].Restarts.During(keyset.Span{From: 0, To: 30 * day})
		delay := times[len(times)-1] - 25*day
		same(t, []int64{day, 5 * day, 15 * day, 21*day + delay, 25*day + delay}, times)
		same(t, []any{id, true}, []any{id, delay >= 0 && delay < 600})
		delays[delay] = true
	}
	same(t, true, len(delays) > 80)
}

func TestAMendThatChangesNobodyPromisesNothing(t *testing.T) {
	const rows = "id,owner,clock_offset,observed_at\nseen,port,2h,25d\nsound,dock,,\nlast,mill,2h,\n"
	for owner, promised := range map[string]bool{"port": false, "dock": false, "mill": true} {
		p := must.Have(combine("i.csv", rows, "m.yaml",
			"groups: [{name: g, count: 9000}]\nmends: [{owners: ["+owner+"], from: 20d, clock_offset: 0s}]"))
		same(t, []any{owner, promised}, []any{owner, must.Have(bind(testPlan(), p).Promised())})
	}
}

func TestNoObservationShowsHowSoonAnOwnerRepairs(t *testing.T) {
	m := drawAll(
		mendedClocks(
			"{owners: [port], from: 20d, repair_after: 1d, add_keys: [K2]}"))["seen-after"].Behaviours[0].Mends[0]
	same(t, []any{day, keyset.Keys(0), false}, []any{m.Then.RepairAfter, m.Keys, m.Restarts})
}

func TestAMendDoesNotReachACandidateThatStandsForAForwarder(t *testing.T) {
	const rows = `id,owner,updates,candidates
a,port,opaque,"[{updates: manual}, {updates: manual, assumed: [upstream]}, {updates: manual, assumed: [users]}]"
`
	p := must.Have(combine("i.csv", rows, "m.yaml", "mends: [{owners: [port], from: 20d, add_keys: [K2]}]"))
	var mends []int
	for _, b := range drawAll(bind(testPlan(), p))["a"].Behaviours {
		mends = append(mends, len(b.Mends))
	}
	same(t, []int{1, 0, 1}, mends)
}

func TestAMendReachesItsShareOfTheResolvers(t *testing.T) {
	p := must.Have(combine("p.yaml",
		"groups: [{name: g, count: 1000}]\nmends: [{owners: [g], from: 3d, add_keys: [K2], share: 30%}]"))
	n := 0
	for _, drawn := range drawAll(bind(testPlan(), p)) {
		n += len(drawn.Behaviours[0].Mends)
	}
	if n < 250 || n > 350 {
		t.Errorf("%d of 1,000 are mended, want about 300", n)
	}
}

func TestANewMendMayNotActInThePast(t *testing.T) {
	known := must.Have(combine("i.csv", clocks, "m.yaml",
		"mends: [{owners: [port, dock], from: 2d, loss: 0%}]")).Manifest
	for mend, allowed := range map[string]bool{
		"{owners: [port], from: 2d, loss: 0%}":                                   true,
		"{owners: [mill], from: 2d, loss: 0%}":                                   false,
		"{owners: [mill], from: 30d, loss: 0%}":                                  true,
		"{owners: [mill], from: {uniform: [29d, 40d]}, loss: 0%}":                false,
		"{owners: [mill], loss: 0%}":                                             false,
		"{owners: [mill], installs: [{at: 31d, anchors: [K2]}]}":                 true,
		"{owners: [mill], installs: [{at: 29d, anchors: [K2]}]}":                 false,
		"{owners: [mill], installs: [{at: 31d, anchors: [K2]}], add_keys: [K2]}": false,
	} {
		if err := mendedClocks(mend).CheckNewPromises(known, 30*day); (err == nil) != allowed {
			t.Errorf("%s: got %v", mend, err)
		}
	}
}

func TestMendsCostNoAllocations(t *testing.T) {
	roster := mendedClocks(
		"{owners: [port, mill], from: 30d, clock_offset: 0s}, {owners: [port], from: 20d, tcp: false}")
	shard := must.Have(roster.Shard(0))
	var drawn population.Resolver
	allocations := testing.AllocsPerRun(10, func() {
		for i := range shard.Len() {
			shard.Draw(i, &drawn)
		}
	})
	if allocations > 0 || len(drawn.Behaviours[0].Mends) != 1 {
		t.Errorf("it takes %v allocations to draw mends such as %+v", allocations, drawn.Behaviours[0].Mends)
	}
}

func TestAPromiseThatHasSlippedHoldsFromItsNewDate(t *testing.T) {
	behaviour := func(mends string) population.Behaviour {
		return drawAll(mendedClocks(mends))["never-seen"].Behaviours[0]
	}
	mend := func(from, what string) string { return "{owners: [port], from: " + from + ", " + what + "}," }
	for _, what := range []string{"add_keys: [K2]", "clock_offset: 0s", "anchors: [K1, K2]", "repair_after: 1d"} {
		first, late := mend("10d", what), mend("40d", what)
		same(t, behaviour(late), behaviour(first+late))
		same(t, behaviour(mend("10d", "tcp: false")+late), behaviour(mend("10d", what+", tcp: false")+late))
		if reflect.DeepEqual(behaviour(late+first), behaviour(late)) {
			t.Errorf("%s cannot be brought forward", what)
		}
	}
	install := func(at string) string { return "{owners: [port], installs: [{at: " + at + ", anchors: [K1, K2]}]}," }
	same(t, behaviour(install("40d")), behaviour(install("10d")+install("40d")))
	for _, stages := range []string{
		mend("10d", "clock_offset: 1h") + mend("40d", "clock_offset: 0s"),
		mend("10d", "add_keys: [K2], share: 99.99%") + mend("40d", "add_keys: [K2]"),
	} {
		same(t, 10*day, behaviour(stages).Mends[0].At)
	}
}

func TestAPromiseIsRetractedForTheOwnersThatAFileNames(t *testing.T) {
	const both, clock = "{owners: [mill, port], from: 9d, tcp: false}", "{owners: [port], from: 20d, clock_offset: 0s}"
	retract := func(r *population.Roster, mends string) (*population.Population, error) {
		file := population.Source{Name: "m.yaml", Data: []byte("mends: [" + mends + "]")}
		pop, _, err := r.Revise(t.Context(), population.Revision{Retract: []population.Source{file}})
		return pop, err
	}
	r := mendedClocks(both + "," + clock)
	for retracted, left := range map[string]string{
		both: clock, clock + "," + both: "",
		"{owners: [port], from: 9d, tcp: false}": "{owners: [mill], from: 9d, tcp: false}," + clock,
	} {
		same(t, drawAll(mendedClocks(left)), drawAll(bind(testPlan(), must.Have(retract(r, retracted)))))
	}
	for _, unknown := range []string{"", "{owners: [port], from: 8d, tcp: false}", "{owners: [x], from: 9d, tcp: false}"} {
		if _, err := retract(r, unknown); err == nil {
			t.Errorf("%q is retracted", unknown)
		}
	}
}

func TestAPromiseIsNoRepeatIfItPostponesALaterOne(t *testing.T) {
	const early, late = "{owners: [port], from: 10d, tcp: true},", "{owners: [mill, port], from: 40d, tcp: true},"
	const stranger = "{owners: [dock], from: 5d, tcp: true},"
	for known, want := range map[string]bool{
		late: true, early + late + stranger: true, late + early: false, early: false, "": false,
	} {
		r := mendedClocks(known)
		extended := must.Have(r.Extend(t.Context(), population.Source{Name: "m.yaml", Data: []byte("mends: [" + late + "]")}))
		if r.RepeatedBy(extended.Manifest) != want {
			t.Errorf("after %s it is a repeat: %v", known, !want)
		}
	}
	slipped := must.Have(combine("i.csv", clocks, "m.yaml", "mends: ["+early+late+"]")).Manifest
	if mendedClocks(early+late+early).CheckNewPromises(slipped, 30*day) == nil {
		t.Error("a date that has slipped and passed is promised again")
	}
}

func TestAPromiseSlipsInEveryFormAndForASmallerShare(t *testing.T) {
	for _, forms := range [][]string{
		{"from: 10d, add_keys: [K2]", "from: 40d, add_keys: [K2], share: 0.0001%"},
		{"from: 10d, clock_offset: 0s", "from: 40d, clock_offset: 0s, share: 0.0001%"},
		{"from: 10d, anchors: [K1, K2]", "from: 40d, anchors: [K2, K1]", "installs: [{at: 40d, anchors: [K1, K2]}]"},
		{"installs: [{at: 10d, anchors: [K1, K2]}]", "from: 40d, anchors: [K1, K2]",
			"installs: [{at: 40d, anchors: [K1, K2], share: 0.0001%}]"},
	} {
		for _, late := range forms[1:] {
			late = "{owners: [port], " + late + "}"
			both := drawAll(mendedClocks("{owners: [port], " + forms[0] + "}," + late))
			if !reflect.DeepEqual(both, drawAll(mendedClocks(late))) {
				t.Errorf("%s still holds after %s", forms[0], late)
			}
		}
	}
}

// Files of one or two promises arrive in any order, and again.
func TestACopyOfAPromiseOnlyEverPostpones(t *testing.T) {
	pool := []string{
		"from: 10d, add_keys: [K2]", "from: 40d, add_keys: [K2]", "from: {uniform: [10d, 60d]}, add_keys: [K2]",
		"from: 5d, tcp: false", "from: 20d, anchors: [K1, K2]", "installs: [{at: 15d, anchors: [K1, K2]}]",
		"installs: [{at: 5d, anchors: [K1]}, {at: 50d, anchors: [K1, K2]}]",
		"installs: [{at: {uniform: [20d, 70d]}, anchors: [K1, K2]}]",
	}
	// helped returns when a resolver first gets the new key.
	helped := func(r *population.Roster) int64 {
		b, at := drawAll(r)["never-seen"].Behaviours[0], keyset.Never
		for _, m := range b.Mends {
			if m.Keys != 0 {
				at = min(at, m.At)
			}
		}
		for _, install := range b.Installs {
			if install.Anchors != b.Anchors {
				at = min(at, install.At)
			}
		}
		return at
	}
	for seed := range uint64(150) {
		dice, known := rand.New(rand.NewPCG(seed, 0)), ""
		for range 6 {
			mend := "{owners: [port], " + pool[dice.IntN(len(pool))] + "},"
			file := mend + strings.Repeat("{owners: [mill], from: 9d, tcp: false},", dice.IntN(2))
			was, is := mendedClocks(known), mendedClocks(known+file)
			before, after := helped(was), helped(is)
			if strings.Contains(known, mend) && (after < before || after == keyset.Never && before != after) {
				t.Fatalf("after %s a copy of %s moves the key from %d to %d", known, mend, before, after)
			}
			source := population.Source{Name: "m.yaml", Data: []byte("mends: [" + file + "]")}
			extended := must.Have(was.Extend(t.Context(), source))
			if was.RepeatedBy(extended.Manifest) && !reflect.DeepEqual(drawAll(was), drawAll(is)) {
				t.Fatalf("after %s nothing is saved of %s, which makes a difference", known, file)
			}
			known += file
		}
	}
}
