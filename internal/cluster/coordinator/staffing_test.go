package coordinator

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
)

func TestTheWorkerWithTheMostIdlePowerConducts(t *testing.T) {
	worker := func(name string, threads int, rank float64, booked int) candidate {
		node := &link.Node{Instance: name, Threads: threads}
		return candidate{Node: node, rank: rank, engagements: engagements{booked: booked}}
	}
	all := []candidate{
		worker("quick and small", 1, 1.5, 0), worker("huge", 64, 0.9, 0), worker("large", 8, 1, 0),
		worker("large and slow", 8, 0.1, 0), worker("large and booked", 8, 1, 1),
	}
	sortCandidates(all, "")
	var deposed []string
	for _, want := range []string{"large", "huge", "large and booked", "quick and small", "large and slow"} {
		if got := all[bestConductor(all, deposed)].Instance; got != want {
			t.Fatalf("after %q, %q conducts, want %q", deposed, got, want)
		}
		deposed = append(deposed, want)
	}
}

var large = &ledPlay{shards: 1000, footprint: engine.FootprintOf(2_000_000, engine.UsualSites)}

func TestAPodiumConductsOnlyWhereItIsStronger(t *testing.T) {
	const ample = 64 << 30
	machine := func(threads, plays int, memory int64) candidate {
		return candidate{Node: &link.Node{Threads: threads, Memory: memory}, rank: 1, plays: plays}
	}
	for name, c := range map[string]struct {
		podium, worker candidate
		workers        int
		want           bool
	}{
		"many small workers":          {machine(8, 0, ample), machine(1, 0, 4<<30), 64, true},
		"and three other plays":       {machine(8, 3, ample), machine(1, 0, 4<<30), 64, true},
		"and two plays for each core": {machine(8, 16, ample), machine(1, 0, 4<<30), 64, false},
		"as small as they are":        {machine(1, 0, ample), machine(1, 0, 4<<30), 64, false},
		"with less memory":            {machine(8, 0, 1<<30), machine(1, 0, 4<<30), 64, false},
		"a lone worker":               {machine(64, 0, ample), machine(1, 0, 4<<30), 1, false},
		"large workers":               {machine(64, 0, ample), machine(8, 0, ample), 8, false},
		"two workers half its size":   {machine(8, 0, ample), machine(4, 0, ample), 2, false},
	} {
		got := strongerPodium([]candidate{c.podium}, c.worker.Threads, c.worker.Memory, c.workers, large) != nil
		if got != c.want {
			t.Errorf("%s: the podium conducts: %t", name, got)
		}
	}
}

// A go's two longest plays must outlive the leader, and still find a podium if that is the only one left.
func TestTheLeaderConductsLast(t *testing.T) {
	podium := func(plays int, leads bool) candidate {
		return candidate{Node: &link.Node{Threads: 8, Memory: 64 << 30}, rank: 0.7, plays: plays, leads: leads}
	}
	for _, c := range []struct {
		podiums []candidate
		want    int
	}{
		{[]candidate{podium(0, true), podium(1, false)}, 1},
		{[]candidate{podium(0, true), podium(2, false)}, 0},
		{[]candidate{podium(3, true)}, 0},
	} {
		if got := strongerPodium(c.podiums, 1, 4<<30, 64, large); got != &c.podiums[c.want] {
			t.Errorf("among %+v, %+v conducts", c.podiums, got)
		}
	}
}

func TestLotteriesDivideTheThreads(t *testing.T) {
	four := []load.Lottery{{}, {Number: 1, Most: true}, {Number: 2}, {Number: 3, Most: true}}
	for _, c := range []struct {
		all           []load.Lottery
		width, useful int
		want          []int
	}{
		{four[:1], 32, 64, []int{32}},
		{four[:1], 96, 64, []int{64}},
		{four[:2], 96, 64, []int{48, 48}},
		{four[1:], 96, 64, []int{48, 16, 32}},
		{four, 480, 120, []int{120, 180, 60, 120}},
		{four, 1000, 120, []int{120, 180, 120, 180}},
	} {
		var got []int
		for _, own := range c.all {
			got = append(got, threadsFor(own, c.all, c.width, c.useful))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%v get %v of %d threads, want %v", c.all, got, c.width, c.want)
		}
	}
}
