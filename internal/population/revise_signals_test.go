package population_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
)

const (
	fixedRow    = "id,updates,anchors,observed_at\n192.0.2.1:1,manual,K1,20d"
	twinRow     = "id\n192.0.2.1:2"
	lookWithK2  = "id,anchors,observed_at\n192.0.2.1:1,K1 K2,70d"
	signalsHead = "id,source,anchors,observed_at\n192.0.2.1,signal,"
)

func TestASharedSignalsBadNewsCountsBesideAnUnseenKey(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(strings.Replace(planText, "publish: [K2]}",
		"publish: [K2]}, {id: switch, at: 60d, sign: [K2], compromise: [K1]}", 1))))
	for signal, isBad := range map[string]bool{"K2,50d": true, "K1 K2,90d": true, "K1 K2,50d": false, "K2,90d": false} {
		for _, updates := range []string{"automatic", "manual"} {
			rows := strings.Replace(fixedRow, "manual", updates, 1) + "\n192.0.2.1:2,,,"
			was := bind(p, must.Have(combine("i.csv", rows)))
			is, _ := revise(t, p, was, signalsHead+signal)
			counts := !reflect.DeepEqual(drawAll(was)["192.0.2.1:1"].Behaviours, drawAll(is)["192.0.2.1:1"].Behaviours)
			same(t, []any{signal, updates, isBad, false}, []any{signal, updates, counts, trustsK2(is, "192.0.2.1:1")})
		}
	}
}

func TestALateTwinTakesBackTheKeyThatASignalGave(t *testing.T) {
	const sound = signalsHead + "K1 K2,60d"
	for files, want := range map[string]bool{
		sound: true, sound + "|" + twinRow: false, sound + "|" + twinRow + "\n192.0.2.1:3": false,
		sound + "|" + twinRow + "|-" + sound: false, sound + "|" + twinRow + "|" + sound: false,
	} {
		same(t, []any{files, want}, []any{files, trustsK2(after(t, fixedRow+"|"+files), "192.0.2.1:1")})
	}
}

func TestALaterLookLetsNoSharedSignalGiveItsKey(t *testing.T) {
	const twins, sound = fixedRow + "|" + twinRow + "|", signalsHead + "K1 K2,60d"
	checkMembers(t, "the look first", membersOf(t, after(t, twins+lookWithK2+"|"+sound)),
		membersOf(t, after(t, twins+sound+"|"+lookWithK2)))
}

func TestASharedSignalLosesTheKeyOfARetractedLook(t *testing.T) {
	files := []string{fixedRow, twinRow, lookWithK2, signalsHead + "K1 K2,80d", "-" + lookWithK2}
	same(t, false, trustsK2(after(t, strings.Join(files, "|")), "192.0.2.1:1"))
}

// Looks and signals come in any order, and some looks are retracted.
func TestASharedSignalGivesNoKeyThatTheLastLookLacks(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 82))
		var files, retractions []string
		seen := false
		for day := 50; day < 56; day++ {
			keys := []string{"K1", "K1 K2", "K1 K2"}[random.IntN(3)]
			look := fmt.Sprintf("id,anchors,observed_at\n192.0.2.1:1,%s,%dd", keys, day)
			switch random.IntN(4) {
			case 0:
				files, seen = append(files, look), keys != "K1"
			case 1:
				files, retractions = append(files, look), append(retractions, "-"+look)
			default:
				files = append(files, fmt.Sprintf("%sK1 K2,%dd", signalsHead, day))
			}
		}
		random.Shuffle(len(files), reflect.Swapper(files))
		all := strings.Join(slices.Concat([]string{fixedRow, twinRow}, files, retractions), "|")
		if trustsK2(after(t, all), "192.0.2.1:1") != seen {
			t.Errorf("case %d: its last look has K2: %t, unlike the row after %q", seed, seen, all)
		}
		outcomes[seen]++
	}
	same(t, 2, len(outcomes))
}

func TestASharedSignalGivesBackNoKeyThatMayBeLost(t *testing.T) {
	const seen = "id,anchors,learned,observed_at\n192.0.2.1:1,K1,K1 K2,50d\n192.0.2.1:2,,,"
	for _, loss := range []string{"state\n192.0.2.1:1,lost", "installs\n192.0.2.1:1,at 55d anchors K1"} {
		const good, bad = "|" + signalsHead + "K1 K2,60d", "|" + signalsHead + "K2,60d"
		loss := "|id," + loss
		for files, want := range map[string]string{loss + good: loss, good + loss: loss, bad + loss: loss + bad} {
			checkMembers(t, files, membersOf(t, after(t, seen+files)), membersOf(t, after(t, seen+want)))
		}
		doubted := drawAll(after(t, seen+loss+bad))["192.0.2.1:1"]
		same(t, []any{loss, int64(50 * 24 * 3600)}, []any{loss, doubted.Behaviours[0].ObservedAt})
	}
}

// An address signals well, and later badly. Its prefix and its own row come at any time, or never.
func TestABadSignalReachesThePrefixOrTheAddressInAnyOrder(t *testing.T) {
	const prefix, address = "192.0.2.0/24", "192.0.2.1/unbound"
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 24))
		signal := func(keysAndDay string) string {
			return fmt.Sprintf("id,source,users,anchors,observed_at\n192.0.2.1,%s,%s",
				[]string{"signal,", "signal,1", "traffic,1"}[random.IntN(3)], keysAndDay)
		}
		files, sender := []string{signal("K1 K2,50d"), signal("K1,90d"), "id,software\n" + prefix + ",bind"}, prefix
		if seed%2 == 0 {
			files, sender = append(files, "id,software\n"+address+",bind"), address
		}
		random.Shuffle(len(files), reflect.Swapper(files))
		all := "id\nother|" + strings.Join(files, "|")
		r := after(t, all)
		if heard := drawAll(r)[sender]; heard.ObservedAt() != 90*24*3600 || trustsK2(r, sender) {
			t.Errorf("case %d: %s has missed its signal after %q", seed, sender, all)
		}
	}
}

func TestANewPopulationMissesNoSignal(t *testing.T) {
	for rows, want := range map[string]bool{
		"192.0.2.1/b": true, "192.0.2.1:53": true, "198.51.100.7": true, "192.0.2.2": false, "192.0.2.0/24": false,
	} {
		const first = "id\n192.0.2.1/a\n198.51.100.0/24\n"
		was := after(t, first+"|"+signalsHead+"K1,90d\n198.51.100.7,signal,K1,90d")
		_, err := was.Replace(t.Context(), nil, after(t, first+rows))
		same(t, []any{rows, want}, []any{rows, err != nil && strings.Contains(err.Error(), "shares its source")})
	}
}

func TestARegisteredSignalCannotMissItsPrefix(t *testing.T) {
	_, err := combine("a.csv", "id\n192.0.2.0/24", "b.csv", signalsHead+"K1,90d")
	same(t, true, err != nil && strings.Contains(err.Error(), "has signalled from"))
}
