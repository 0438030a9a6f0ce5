package overload_test

import (
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/overload"
)

// Encoding joins equal series. How far a census is joined depends on how its shards were shared out.
func TestACensusSolvesAlikeBeforeAndAfterItTravels(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 100}")
	for seed := range uint64(40) {
		random, census := rand.New(rand.NewPCG(seed, 0)), newCensus(calendar)
		for second := range int64(256) {
			census.fleet(patient, 20+random.IntN(9)+int(256-second)*int(seed)/1500, 5120+second)
		}
		travelled := must.Have(overload.ReadCount(&varint.Reader[[]byte]{Rest: census.Append(nil)}))
		_, here := solve(t, calendar, &census.Count)
		_, there := solve(t, calendar, travelled)
		if diff := cmp.Diff(here, there); diff != "" {
			t.Fatalf("seed %d (-here +there):\n%s", seed, diff)
		}
	}
}
