package census

import (
	"flag"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

var cases = flag.Uint64("cases", 150, "how many random inputs to try")

// So few resolvers that the one with the least buffer is often alone in using TCP.
func TestNobodyUsesTCPWhileItIsTakenToBeIdle(t *testing.T) {
	testsize.Long(t)
	var mixed uint64
	for seed := range *cases {
		p, people := populationtest.Brief(seed, 4+int(seed%8)).Load(t)
		roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), seed))
		root := fastforward.NewRoot(root.NewWorld(roster.Timeline()))
		schedule := load.NewSchedule(root.Timeline)
		scene := &fastforward.Scene{Root: root, Shares: Shares(root.Timeline), Until: root.End, Cache: roster.Cache}
		taker := NewTaker(&fastforward.Player{Scene: scene}, Sample{Resolvers: roster.Len()})
		var h heading
		var overTCP []entry
		for shard := range roster.Shards() {
			sheet := must.Have(taker.Take(must.Have(roster.Shard(shard))))
			err := h.eachEntry(sheet, 2*len(root.Sites), func(_ int, e entry) {
				if e.way&load.OverTCP != 0 {
					overTCP = append(overTCP, e)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		idle := func(now int32) bool { return h.idlesTCP(schedule, keyset.Span{From: int64(now), To: int64(now) + 1}) }
		for _, e := range overTCP {
			if idle(e.first) || idle(e.last) {
				t.Fatalf("seed %d has %+v while TCP is idle", seed, e)
			}
		}
		if len(overTCP) > 0 && (idle(0) || idle(int32(root.End-1))) {
			mixed++
		}
	}
	t.Logf("%d inputs had TCP both in use and idle", mixed)
	if mixed < *cases/50 {
		t.Error("too few for this test to mean anything")
	}
}
