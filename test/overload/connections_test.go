package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/load"
)

// The site's connections answer 100 queries a second that stay for the whole 30 seconds.
func TestOpenConnectionsLimitASiteByHowLongEachStays(t *testing.T) {
	for software, answered := range map[string]float64{"unbound": 100, "knot": 3000 / 12.1, "bind": 2000} {
		c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_per_second: 2000, tcp_connections: 3000}"}
		r := playAll(t, jobOf(t, overTCP(c.with("count: 4000, "+static+"born: 5000s, software: "+software)), 1))
		if got := shareOverTCP(r, 5000) * 4000; got > answered || got < answered*0.965 {
			t.Errorf("of %s it answers %.0f in a second, want %.0f", software, got, answered)
		}
		if peak := r.phases[1].Sites[0].UDP.Peak; peak != 4000 {
			t.Errorf("of %s it is offered %d over UDP", software, peak)
		}
	}
}

func TestIdleConnectionsKeepOutThoseWhoCloseTheirs(t *testing.T) {
	const closers = "count: 300, " + static + "software: bind, born: {uniform: [5000s, 5009s]}"
	for others, fail := range map[string]bool{"bind": false, "unbound": true} {
		c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_connections: 150}"}.with(
			closers, "count: 3000, "+static+"born: {uniform: [4995s, 5004s]}, software: "+others)
		r := compareWithPlain(t, jobOf(t, overTCP(c), 1))
		for _, group := range r.phases[1].Groups {
			if group.Name == "g0" && (group.Fails > 0) != fail {
				t.Errorf("beside %s, %d fail", others, group.Fails)
			}
		}
	}
}

func TestABurstIsAnsweredJustIfItFitsTheFreeConnections(t *testing.T) {
	for bursts, fit := range map[string]bool{
		"150, born: 5000s": true, "151, born: 5000s": false,
		"150, born: {uniform: [5000s, 5005s]}": true, "151, born: {uniform: [5000s, 5005s]}": false,
		"100, born: 5000s; 100, born: 5030s": true, "100, born: 5000s; 100, born: 5029s": false,
		"100, born: 3599s; 100, born: 3600s": false, "149, born: 5000s; 2, born: 5020s": false,
		"150, born: 3599s; 4, born: 3600s": false, "146, born: 3599s; 4, born: 3600s": true,
		"148, born: 3590s; 3, born: 3619s": false, "150, born: 3590s; 3, born: 3620s": true,
	} {
		var groups []string
		for burst := range strings.SplitSeq(bursts, "; ") {
			groups = append(groups, static+"software: unbound, count: "+burst)
		}
		c := trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_connections: 150}"}.with(groups...)
		if compareWithPlain(t, jobOf(t, overTCP(c), 1)).dropped() == fit {
			t.Errorf("with %s, queries are dropped: %t", bursts, fit)
		}
	}
}

func TestACheckpointChangesNothingAboutFullConnections(t *testing.T) {
	const group = static + "software: unbound, count: "
	for _, groups := range [][]string{
		{group + "150, born: 5000s", group + "4, born: 5005s"},
		{group + "140, born: 5000s", group + "30, born: 5029s"},
		{group + "600, born: {uniform: [4960s, 5060s]}"},
	} {
		shares := func(checkpoint string) (all []float64) {
			c := overTCP(trial{ttl: "2d", end: "2h", sites: "{name: a, tcp_connections: 150}"}.with(groups...))
			c.Plan = strings.Replace(c.Plan, "at: 1h, }", "at: 1h}"+checkpoint, 1)
			r := compareWithPlain(t, jobOf(t, c, 1))
			for second := int64(4950); second < 5200; second++ {
				all = append(all, shareOverTCP(r, second))
			}
			return all
		}
		whole := shares("")
		for at := 4981; at < 5040; at += 10 {
			got := shares(fmt.Sprintf(", {id: between, at: %ds}", at))
			if !slices.Equal(got, whole) || slices.Min(whole) == 1 {
				t.Errorf("%s: the shares are %v, but %v with a checkpoint at %d", groups, whole, got, at)
			}
		}
	}
}

func TestWhatASiteNeedsDoesNotDependOnItsConnections(t *testing.T) {
	for _, software := range []string{"bind", "knot", "unbound"} {
		needed := func(limits string) int64 {
			c := trial{ttl: "2d", end: "2h", sites: "{name: a" + limits + "}"}.with(
				"count: 400, " + static + "born: 5000s, software: " + software)
			return rehearse(t, jobOf(t, overTCP(c), 1)).phases[1].Sites[0].TCP.Needed
		}
		if got, want := needed(", tcp_per_second: 100, tcp_connections: 150"), needed(""); got != want {
			t.Errorf("for %s it needs %d, but %d without limits", software, got, want)
		}
	}
}

// overTCP makes the key set too large for UDP.
func overTCP(c populationtest.Case) populationtest.Case {
	c.Plan = strings.ReplaceAll(c.Plan, "ED25519", "RSASHA256, bits: 4096")
	return c
}

func shareOverTCP(r rehearsal, second int64) float64 {
	share, _ := r.shares().At(0, load.OverTCP, second)
	return float64(share) / float64(load.All)
}

// Any bursts at any sites get the plain scheduler's shares, and the same ones with a checkpoint among them.
func TestRandomBurstsFillConnectionsAlikeWithACheckpoint(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := range *cases {
		random := rand.New(rand.NewPCG(seed, 4))
		pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		at := []int{5000, 3590, -20, -3000}[random.IntN(4)]
		var sites, groups []string
		for i := range 1 + random.IntN(3) {
			change := fmt.Sprintf(", changes: [{at: %ds, tcp_per_second: %d}]", 5000+random.IntN(40), 1+random.IntN(9))
			sites = append(sites, fmt.Sprintf("{name: s%d, tcp_connections: %d, tcp_idle: %s%s}",
				i, 60+random.IntN(60), pick("1s", "7s", "30s", "50s"), pick("", "", ", tcp_per_second: 50", change)))
		}
		for range 2 + random.IntN(4) {
			from := at + random.IntN(40)
			groups = append(groups, fmt.Sprintf("%ssoftware: %s, count: %d, born: {uniform: [%ds, %ds]}", static,
				pick("unbound", "unbound", "knot", "bind"), 1+random.IntN(120), from, from+1+random.IntN(20)))
		}
		if random.IntN(4) == 0 {
			groups = append(groups, "count: 2, updates: opaque")
		}
		c := overTCP(trial{ttl: "2d", end: "2h", sites: strings.Join(sites, ", ")}.with(groups...))
		whole := compareWithPlain(t, jobOf(t, c, seed))
		c.Plan = strings.Replace(c.Plan, "at: 1h, }", fmt.Sprintf("at: 1h}, {id: between, at: %ds}",
			max(at, 3601)+random.IntN(70)), 1)
		compareShares(t, whole.shares(), compareWithPlain(t, jobOf(t, c, seed)).shares())
	}
}
