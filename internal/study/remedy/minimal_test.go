package remedy

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// A trouble is the cells of an inventory's row before and after its owner has mended it by hand.
type trouble struct{ broken, mended string }

const troubleColumns = "id,owner,users,updates,installs,tcp,state,restarts,upstream\n"

// They strike at different times, so that the owners who matter differ from phase to phase.
var troubles = []trouble{
	{"manual,,,,,", "manual,at 59d anchors K1 K2,,,,"},
	{"manual,at 70d anchors K1 K2,,,,", "manual,at 59d anchors K1 K2,,,,"},
	{"manual,at 61d anchors K1 K2,,,,", "manual,at 59d anchors K1 K2,,,,"},
	{",,false,,,", ",,true,,,"},
	{",,,lost,at 100d,", ",at 59d anchors K1 K2,,lost,at 100d,"},
	{",,,,,", ",,,,,"},
}

// While K1 is revoked, the response is over 1,232 bytes.
var largeWhenRevoked = strings.Replace(limited, "zsk: {algorithm: RSASHA256, bits: 2048}",
	"zsk: {algorithm: RSASHA256, bits: 2048, rolls: [90d], overlap: 5d}", 1)

func TestNoFewerOwnersWouldDo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const owners = 7
	sizes := map[int]bool{}
	for number := range count(3, 12) {
		random := rand.New(rand.NewPCG(number, 15))
		var users, kinds [3 * owners]int
		for i := range users {
			users[i], kinds[i] = 1+random.IntN(100), random.IntN(len(troubles))
		}
		steady := 2000 + random.IntN(4000)
		inventory := func(mended uint) population.Source {
			text := fmt.Sprintf("%ssteady,,%d,,,,,,\n", troubleColumns, steady)
			for i, kind := range kinds {
				cells := troubles[kind].broken
				if mended&(1<<(i%owners)) != 0 {
					cells = troubles[kind].mended
				}
				text += fmt.Sprintf("r%d,owner-%d,%d,%s\n", i, i%owners, users[i], cells)
			}
			return rows(text)
		}
		fewest := owners + 1
		for set := range uint(1 << owners) {
			if bits.OnesCount(set) < fewest &&
				decide(t, parse(largeWhenRevoked), inventory(set)).Decision == report.Go {
				fewest = bits.OnesCount(set)
			}
		}
		found := len(leastFor(t, Owners, largeWhenRevoked, inventory(0)).Owners)
		sizes[fewest] = true
		if found != fewest {
			t.Errorf("case %d: %d owners are found, and trying every set finds %d", number, found, fewest)
		}
		// No draw decides who fails here, so other seeds are no reason to ask for more.
		var offered int
		if o := find(t, largeWhenRevoked, inventory(0)).option(Owners); o != nil {
			offered = len(o.Owners)
		}
		if offered != fewest {
			t.Errorf("case %d: %d owners are offered, and trying every set finds %d", number, offered, fewest)
		}
	}
	if len(sizes) < int(count(2, 4)) {
		t.Errorf("the cases are too alike: their answers are %v", sizes)
	}
}

func TestNoEarlierScheduleWouldDo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for number := range count(1, 5) {
		fleet := groups(fmt.Sprintf(`groups:
  - {name: slow, count: 40, updates: package, installs: [{at: {uniform: [20d, %dd]}, anchors: [K1, K2]}]}`, 70+17*number))
		earliest := int64(0)
		for p := parse(limited); decide(t, p, fleet).Decision != report.Go; earliest++ {
			p.Steps[1].At += input.Day
			p.Steps[2].At += input.Day
			p.End += input.Day
		}
		if o := leastFor(t, Later, limited, fleet); o.Days != earliest {
			t.Errorf("case %d: trying every day finds %d, and the search %d", number, earliest, o.Days)
		}
		// With this delay the last install falls within the grace, whatever the seed.
		certain := int64(7 + 17*number)
		if o := find(t, limited, fleet).option(Later); o == nil || o.Days < earliest || o.Days > certain {
			t.Errorf("case %d: the option is %+v, want from %d to %d days", number, o, earliest, certain)
		}
	}
}

func added(o *Option) (perSecond int64) {
	for _, a := range o.Capacity {
		perSecond += a.To - a.From
	}
	return perSecond
}

func TestNoLessCapacityWouldDo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for number := range count(1, 3) {
		fleet := groups(fmt.Sprintf(`groups:
  - {name: east, count: %d, site: east, restarts: {at: 84d}}
  - {name: west, count: %d, site: west, restarts: {at: 84d}}`, 30+11*number, 70-9*number))
		planWith := func(east, west int) string {
			return strings.Replace(servicetest.Plan, "end: 120d", "end: 85d", 1) +
				fmt.Sprintf("limits: {users_failing: 1%%}\nsites: [{name: east, udp_per_second: %d}, "+
					"{name: west, udp_per_second: %d}, {name: idle, udp_per_second: 2}]\n", east, west)
		}
		least := int64(1000)
		for east, west := 2, 30; east <= 30; east++ { // With more in the east, the west needs no more.
			for west >= 2 && decide(t, parse(planWith(east, west)), fleet).Decision == report.Go {
				least, west = min(least, int64(east+west-4)), west-1
			}
		}
		if found := added(leastFor(t, Capacity, planWith(2, 2), fleet)); found != least {
			t.Errorf("case %d: %d more a second are found, and trying every pair finds %d", number, found, least)
		}
		if !*thorough {
			continue
		}
		offered := added(find(t, planWith(2, 2), fleet).option(Capacity))
		if offered < least || offered > least+least/4 {
			t.Errorf("case %d: %d more a second are offered for other seeds, where one needs %d",
				number, offered, least)
		}
	}
}

func TestNoShorterMoveClearsTheOverlap(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// The revoked key is published from day 80 to day 100, and two ZSKs for five days either side of a roll.
	noTCP := groups("groups: [{name: firewalled, count: 10, tcp: false}]")
	for roll, want := range map[int]string{78: "Take revoke 2 days later.", 103: "Take remove 1 day earlier."} {
		text := strings.NewReplacer("bits: 2048}\nkeys",
			fmt.Sprintf("bits: 2048, rolls: [%dd], overlap: 5d}\nkeys", roll),
			"K2: {algorithm: RSASHA256, bits: 2048}", "K2: {algorithm: RSASHA256, bits: 1024}",
			", peak: 100%", "", "limits:", "  - {id: remove, at: 100d, remove: [K1]}\nlimits:").Replace(limited)
		shortest := int64(1000)
		for days := int64(-15); days <= 15; days++ {
			for step := 2; step <= 3; step++ {
				p := parse(text)
				p.Steps[step].At += days * input.Day
				if decide(t, p, noTCP).Decision == report.Go {
					shortest = min(shortest, max(days, -days))
				}
			}
		}
		result := find(t, text, noTCP)
		if o := result.option(Response); o == nil || o.Days != shortest || o.Summary != want {
			t.Errorf("with a roll on day %d: trying every move finds %d days, and the options are\n%s",
				roll, shortest, summaries(result))
		}
	}
}

func TestCoverIsTheSmallest(t *testing.T) {
	for number := range uint64(300) {
		random := rand.New(rand.NewPCG(number, 1))
		const owners = 10
		demands := make([]*userDemand, 1+random.IntN(4))
		for i := range demands {
			demands[i] = &userDemand{gains: map[string]int64{}}
			for owner := range owners {
				gain := random.Int64N(2) * random.Int64N(100)
				demands[i].gains[fmt.Sprint(owner)], demands[i].users = gain, demands[i].users+gain*random.Int64N(2)
			}
		}
		meets := func(chosen []string) bool {
			for _, d := range demands {
				if d.gainOf(chosen) < d.users {
					return false
				}
			}
			return true
		}
		got := cover(demands)
		for set := range uint(1 << owners) {
			var chosen []string
			for owner := range owners {
				if set&(1<<owner) != 0 {
					chosen = append(chosen, fmt.Sprint(owner))
				}
			}
			if !meets(got) || len(chosen) < len(got) && meets(chosen) {
				t.Fatalf("case %d: got %v, though %v would do", number, got, chosen)
			}
		}
	}
}
