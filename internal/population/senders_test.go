package population_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

const network = "192.0.2.0/24"

func signalFrom(host int, keys string, day int) string {
	return fmt.Sprintf("id,source,anchors,observed_at\n192.0.2.%d,signal,%s,%dd", host, keys, day)
}

// Three addresses signal on days when K2 is overdue, the row is sometimes observed, and some signals are retracted.
func TestOnlyItsSenderOrALookEndsALackInAPrefix(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 64))
		var files, wrong, retractions []string
		lacking := map[int]bool{}
		for day := 60; day < 66; day++ {
			if day > 60 && random.IntN(8) == 0 {
				files = append(files, fmt.Sprintf("id,learned,observed_at\n%s,K1 K2,%dd", network, day))
				clear(lacking)
				continue
			}
			for host := range 3 {
				keys := []string{"K1", "K1 K2", "K1 K2"}[random.IntN(3)]
				switch signal := signalFrom(host+1, keys, day); {
				case random.IntN(2) == 0 || day == 60:
					files, lacking[host] = append(files, signal), keys == "K1"
				case random.IntN(3) == 0:
					wrong, retractions = append(wrong, signal), append(retractions, "-"+signal)
				}
			}
		}
		const first = "id,software\n" + network + ",unbound|"
		inOrder := after(t, first+strings.Join(files, "|"))
		files = append(files, wrong...)
		random.Shuffle(len(files), reflect.Swapper(files))
		all := first + strings.Join(slices.Concat(files, retractions), "|")
		shuffled, want := after(t, all), !lacking[0] && !lacking[1] && !lacking[2]
		if trustsK2(shuffled, network) != want {
			t.Errorf("case %d: every lack has ended: %t, unlike the row after %q", seed, want, all)
		}
		checkMembers(t, all, membersOf(t, shuffled), membersOf(t, inOrder))
		written := must.Have(shuffled.Files(t.Context()))[0]
		checkMembers(t, all, membersOf(t, after(t, string(written.Data))), membersOf(t, inOrder))
		outcomes[want]++
	}
	same(t, 2, len(outcomes))
}

func TestALackInAPrefixOutlastsItsNeighboursSignals(t *testing.T) {
	lack, mended := signalFrom(7, "K1", 60), signalFrom(7, "K1 K2", 62)
	neighbour := signalFrom(8, "K1 K2", 64)
	const ownRow = "id,software\n192.0.2.7,bind"
	counted := strings.NewReplacer("id,", "id,users,", ".7,", ".7,1,").Replace
	unnamed := strings.NewReplacer("192.0.2.7", network).Replace
	for _, c := range []struct {
		name  string
		files []string
		want  bool
	}{
		{"an address leaves in its hold-down", []string{signalFrom(7, "K1", 30)}, true},
		{"it leaves when that can have ended", []string{signalFrom(7, "K1", 41)}, false},
		{"it leaves when the key is overdue", []string{lack}, false},
		{"it is mended in a row of its own", []string{lack, ownRow, mended}, true},
		{"its row alone", []string{lack, ownRow}, false},
		{"it has users", []string{counted(lack)}, false},
		{"it has users, and is mended", []string{counted(mended), counted(lack)}, true},
		{"that is retracted", []string{counted(mended), counted(lack), "-" + counted(mended)}, false},
		{"a neighbour's equal signal is retracted", []string{lack, signalFrom(9, "K1", 60), "-" + lack}, false},
		{"the sender is not known", []string{unnamed(lack), mended}, false},
		{"such a signal is retracted by address", []string{unnamed(lack), lack, "-" + lack}, true},
	} {
		r := after(t, "id,software\n"+network+",unbound|"+strings.Join(append(c.files, neighbour), "|"))
		same(t, []any{c.name, c.want}, []any{c.name, trustsK2(r, network)})
	}
}

func TestALateAddressTakesJustItsOwnSignals(t *testing.T) {
	own := signalFrom(8, "K1 K2", 50)
	signals := "|" + signalFrom(8, "K1", 20) + "|" + own + "|" + signalFrom(7, "K1", 60)
	const first, row = "id\n" + network, "|id,software\n192.0.2.8,bind"
	same(t, drawAll(after(t, first+row+signals))["192.0.2.8"].Behaviours,
		drawAll(after(t, first+signals+row))["192.0.2.8"].Behaviours)
	retracted := after(t, first+"|"+own+row+"|-"+own)
	same(t, []bool{false, false}, []bool{trustsK2(retracted, "192.0.2.8"), trustsK2(retracted, network)})
}

func TestALateAddressLeavesItsPrefixNoKey(t *testing.T) {
	const first, row = "id,updates\n" + network + ",package", "|id,software\n192.0.2.8,bind"
	signal := "|" + signalFrom(8, "K1 K2", 50)
	same(t, false, trustsK2(after(t, first+row+signal), network))
	same(t, true, trustsK2(after(t, first+signal), network))
	late := after(t, first+signal+row)
	same(t, []bool{false, true}, []bool{trustsK2(late, network), trustsK2(late, "192.0.2.8")})

	// Only a lack after the hold-down puts the prefix in doubt then.
	for day, want := range map[int]bool{20: false, 49: true} {
		r := after(t, "id,software\n"+network+",unbound|"+signalFrom(8, "K1", day)+signal+row)
		same(t, []any{day, want}, []any{day, drawAll(r)[network].Opaque})
	}
}

func TestALateAddressIsRoutine(t *testing.T) {
	const row = "|id,software\n192.0.2.8,bind"
	lack, sound := signalFrom(8, "K1", 49), signalFrom(8, "K1 K2", 50)
	first := "id,software\n" + network + ",unbound|" + lack + "|" + sound + "|" + signalFrom(8, "K1 K2", 51)
	for _, c := range []struct {
		earlier, more string
		want          bool
	}{
		{first, row, true},
		{first, "|-" + sound, false},
		{first, "|-" + lack, false},
		{first, row + "|-" + lack, false},
		{first + row, "|-" + lack, false},
	} {
		d := must.Have(population.Compare(t.Context(), after(t, c.earlier), after(t, c.earlier+c.more)))
		same(t, []any{c.more, c.want}, []any{c.more, len(d.NotRoutine) == 0})
	}
}

func TestANeighboursSignalMakesNoRetractionRoutine(t *testing.T) {
	isRoutine := func(neighboursDay int) bool {
		lack := signalFrom(8, "K1", 60)
		earlier := "id,software\n" + network + ",unbound|" + signalFrom(9, "K1", neighboursDay) + "|" + lack
		return len(must.Have(population.Compare(t.Context(), after(t, earlier), after(t, earlier+"|-"+lack))).NotRoutine) == 0
	}
	same(t, false, isRoutine(61))
	expected := errors.New("the retraction passes for routine")
	var wrong error
	if isRoutine(60) {
		wrong = expected
	}
	known.Issue(t, wrong, expected)
}

func TestARetractionFindsTheSignalsOfALateAddress(t *testing.T) {
	const first, row = "id,software\n" + network + ",unbound", "|id,updates,anchors\n192.0.2.8,manual,K1"
	lack, sound := signalFrom(8, "K1", 60), signalFrom(8, "K1 K2", 60)
	same(t, false, drawAll(after(t, first+"|"+lack+row+"|-"+lack))[network].Opaque)
	same(t, false, trustsK2(after(t, first+"|"+sound+row+"|"+sound+"|-"+sound), "192.0.2.8"))
}

func TestNoLateAddressGetsASignalThatIsBeingRetracted(t *testing.T) {
	signal := signalFrom(8, "K1 K2", 60)
	_, _, err := after(t, "id,software\n"+network+",unbound|"+signal).Revise(t.Context(), population.Revision{
		Retract: []population.Source{{Name: "log.csv", Data: []byte(signal)}},
		Update:  []population.Source{{Name: "host.csv", Data: []byte("id,software\n192.0.2.8,bind")}},
	})
	if err == nil || !strings.Contains(err.Error(), "gets a new row while its signal is retracted") {
		t.Error("it was not refused:", err)
	}
}

func planWithATheft() *plan.Plan {
	return must.Have(plan.Parse("plan.yaml", []byte(strings.Replace(planText, "publish: [K2]}",
		"publish: [K2]}, {id: switch, at: 50d, sign: [K2], compromise: [K1]}, {id: revoke, at: 60d, revoke: [K1]}", 1))))
}

func TestANeighbourHidesNoStolenKeyThatShouldBeGone(t *testing.T) {
	p := planWithATheft()
	for _, c := range []struct {
		day, next int
		want      bool
	}{{55, 8, false}, {62, 8, true}, {80, 8, true}, {80, 7, false}} {
		r := bind(p, must.Have(combine("i.csv", "id\n"+network)))
		r, _ = revise(t, p, r, signalFrom(c.next, "K2", 85))
		r, _ = revise(t, p, r, signalFrom(7, "K1 K2", c.day))
		accepted, _ := drawAll(r)[network].Behaviours[0].Stored()
		same(t, []any{c.day, c.next, c.want}, []any{c.day, c.next, accepted&1 != 0})
	}
}

// A lack on the hold-down's last day is harmless to an Unbound, so it cannot stand in for later bad news.
func TestALackHidesNoStolenKeyOfANeighbour(t *testing.T) {
	p := planWithATheft()
	rowAfter := func(files ...string) string {
		r := bind(p, must.Have(combine("i.csv", "id,software\n"+network+",unbound")))
		for _, file := range files {
			r, _ = revise(t, p, r, file)
		}
		return string(must.Have(r.Files(t.Context()))[0].Data)
	}
	lack := signalFrom(7, "K1", 40)
	alone := rowAfter(lack)
	same(t, alone, rowAfter(lack, signalFrom(8, "K2", 65)))
	if rowAfter(lack, signalFrom(8, "K1 K2", 65)) == alone {
		t.Error("the stolen key has left no trace in", alone)
	}
}

func TestAHealthyPrefixShowsItsKey(t *testing.T) {
	counted := strings.NewReplacer("id,", "id,users,", ".7,", ".7,1,").Replace
	doubted := errors.New("the prefix is not believed to have the key")
	for name, files := range map[string]string{
		"a row of its own is mended":   counted(signalFrom(7, "K1", 60)) + "|" + counted(signalFrom(7, "K1 K2", 62)),
		"a resolver changes addresses": signalFrom(7, "K1", 40) + "|" + signalFrom(8, "K1 K2", 41),
	} {
		t.Run(name, func(t *testing.T) {
			var wrong error
			if !trustsK2(after(t, "id,software\n"+network+",|"+files), network) {
				wrong = doubted
			}
			known.Issue(t, wrong, doubted)
		})
	}
}

// Such an address has no hold-down whose end would bring it the key.
func TestALackInAPrefixWithFixedAnchorsCountsFromThePublication(t *testing.T) {
	const fixed, automatic = "id,software,updates\n" + network + ",unbound,manual|", "id,software\n" + network + ",unbound|"
	lack, neighbour := signalFrom(7, "K1", 30), "|"+signalFrom(8, "K1 K2", 64)
	for files, want := range map[string]bool{
		fixed + lack:                   false,
		automatic + lack:               true,
		fixed + signalFrom(7, "K1", 5): true,
		fixed + lack + "|" + signalFrom(7, "K1 K2", 35):           true,
		automatic + lack + "|id,updates\n" + network + ",package": false,
	} {
		same(t, []any{files, want}, []any{files, trustsK2(after(t, files+neighbour), network)})
	}
}
