package facts_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

func TestRowsAreMatchedByIDAcrossShardsGapsAndNewcomers(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(*orderFrom, 3))
	draw := func() *population.Roster {
		var files [3]strings.Builder // the registered, those that join, and those that it lacks
		gap := r.IntN(9000)
		for i := range 12_000 {
			if i < gap || i > gap+2500 {
				fmt.Fprintf(&files[max(r.IntN(10)-7, 0)], "\nr%05d", i)
			}
		}
		return bind(after(t, "id"+files[0].String(), "id"+files[1].String()))
	}
	for range 4 {
		own, other := draw(), draw()
		ranks := map[string]int{}
		for number := range own.Shards() {
			s := must.Have(own.Shard(number))
			for i := range s.Len() {
				ranks[string(s.AppendID(nil, i))] = s.First + i + 1
			}
		}
		for number := range other.Shards() {
			s := must.Have(other.Listing(number))
			for i, index := range must.Have(own.Match(s)) {
				if id := string(s.AppendID(nil, i)); index != ranks[id]-1 {
					t.Fatalf("%s is matched with %d, not %d", id, index, ranks[id]-1)
				}
			}
		}
	}
}
