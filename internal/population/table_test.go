package population_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// thinlyUpdated returns an inventory of three shards, a few of whose rows are signals, after some small updates.
func thinlyUpdated(t *testing.T, seed uint64) (pop *population.Population) {
	const rows = 2*population.ShardSize + 500
	r, p := rand.New(rand.NewPCG(seed, 87)), testPlan()
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	row := func(n int) string {
		return fmt.Sprintf("r%d,%s,%s,%s,K1,%dd,\n", n, pick("", "east"), pick("", "a", fmt.Sprint("o", n)),
			pick("", "", "manual", "package"), r.IntN(9))
	}
	const headings = "id,group,owner,updates,anchors,observed_at,source\n"
	var text strings.Builder
	for n := range rows {
		if n%2000 == 77 {
			fmt.Fprintf(&text, "r%d,,,,K1,3d,signal\n", n)
		} else {
			text.WriteString(row(n))
		}
	}
	roster := bind(p, must.Have(combine("i.csv", headings+text.String())))
	for range 3 {
		text.Reset()
		for range 1 << r.IntN(9) {
			text.WriteString(row(r.IntN(rows + rows/10)))
		}
		roster, pop = revise(t, p, roster, headings+text.String())
	}
	return pop
}

func TestRowsThatAreCopiedOrLoadedAloneAreThoseThatDerivingGives(t *testing.T) {
	t.Parallel()
	for seed := range *reviseCases {
		pop := thinlyUpdated(t, seed)
		roster, fresh := bind(testPlan(), pop), bind(testPlan(), pop)
		want := roster.DeriveEach()
		for k := range roster.Shards() {
			shard := must.Have(roster.Shard(k))
			for i := range shard.Len() {
				index, id := shard.Index(i), string(shard.AppendID(nil, i))
				if got := shard.Derived(i); got != want[index] || index != shard.First+i {
					t.Fatalf("case %d: %s at %d is %+v, not %+v", seed, id, index, got, want[index])
				}
				if i%20 > 0 {
					continue
				}
				alone, at, err := fresh.ShardWith(index)
				if err != nil || alone.Derived(at) != want[index] || string(alone.AppendID(nil, at)) != id {
					t.Fatalf("case %d: %s differs when it is loaded alone: %v", seed, id, err)
				}
			}
		}
	}
}

// forewarned is a remote source that notes which blobs it is told of.
type forewarned struct {
	population.ChunkSource
	expected sync.Map
	// deaf is set once it notes no more, and gives no others.
	deaf bool
}

func (f *forewarned) Expect(hash [sha256.Size]byte) {
	if !f.deaf {
		f.expected.Store(hash, true)
	}
}

func (f *forewarned) Chunk(hash [sha256.Size]byte) ([]byte, error) {
	if _, told := f.expected.Load(hash); !told && f.deaf {
		return nil, fmt.Errorf("%x was not expected", hash[:4])
	}
	return f.ChunkSource.Chunk(hash)
}

func TestAllThatAShardOrARowReadsIsFetchedAhead(t *testing.T) {
	t.Parallel()
	p, pop := testPlan(), thinlyUpdated(t, 1)
	for shard := range 3 {
		source := &forewarned{ChunkSource: pop.AllChunks()}
		roster := must.Have(population.Bind(pop.Manifest, source, p, must.Have(keyset.Build(p)), 7))
		index := (shard*population.ShardSize + 2500) % roster.Len()
		source.expected.Clear()
		roster.Expect(shard)
		roster.ExpectWith(index)
		source.deaf = true
		if _, err := roster.ID(index); err != nil {
			t.Errorf("row %d: %v", index, err)
		}
		if _, err := roster.Shard(shard); err != nil {
			t.Errorf("shard %d: %v", shard, err)
		}
	}
}

// A listing opens only the first columns of a chunk that needs no deriving.
func TestAShardIsListedIfOnlyOneOfItsChunksHasANewOwner(t *testing.T) {
	t.Parallel()
	headings, rows := unlikeRows(population.ShardSize)
	p := testPlan()
	roster := bind(p, must.Have(combine("i.csv", headings+strings.Join(rows, ""))))
	roster, _ = revise(t, p, roster, "id,owner\n"+must.Have(roster.ID(7))+",another")
	if owner := membersOf(t, roster)[7].Owner; owner != "another" {
		t.Errorf("the owner is %s", owner)
	}
}
