package population_test

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

func TestExtendEqualsCombiningTheFiles(t *testing.T) {
	more := []population.Source{
		{Name: "more.csv", Data: []byte("id,group,upstream\nadded-cache,aaa,\nadded.example,,added-cache\n")},
		{Name: "more.yaml", Data: []byte("groups: [{name: added, count: 3, upstream: aaa}]")},
	}
	for seed := range uint64(60) {
		example := populationtest.New(seed)
		p, pop := example.Load(t)
		want := must.Have(population.Combine(append([]population.Source{
			{Name: "groups.yaml", Data: []byte(example.Groups)}, {
				Name: "inventory.csv", Data: []byte(example.Inventory),
			},
		}, more...)...))
		same(t, want.Manifest, must.Have(bind(p, pop).Extend(t.Context(), more...)).Manifest)
	}
	pop := must.Have(combine("a.csv", "id\nns1\n"))
	_, err := bind(testPlan(), pop).Extend(t.Context(), population.Source{Name: "b.csv", Data: []byte("id\nns1\n")})
	if err == nil || !strings.Contains(err.Error(), `b.csv:2: duplicate id "ns1"`) ||
		!strings.Contains(err.Error(), "the one in the run's population") {
		t.Errorf("got %v", err)
	}
}

// sites writes an inventory in which every second row is the cache of the next, and some users are drawn.
func sites(count int) string {
	var rows strings.Builder
	rows.WriteString("id,group,users,upstream\n")
	for n := range count {
		users := fmt.Sprint(1 + n%97)
		if n%1500 == 0 {
			users = `"{uniform: [1, 900]}"`
		}
		fmt.Fprintf(&rows, "s%d.ns,g%d,%s,\ns%d.gw,g%d,5,s%d.ns\n", n, n%7, users, n, n%5, n)
	}
	return rows.String()
}

func TestOneMoreRowChangesOnlyTheChunksNearIt(t *testing.T) {
	pop := must.Have(combine("a.csv", sites(20_000)))
	for _, row := range []string{"a,,", "s1000.x,a-new-group,", "s5.y,,s77.gw", "zz,,s3.ns"} {
		larger := must.Have(combine("a.csv", sites(20_000), "b.csv", "id,group,upstream\n"+row+"\n"))
		fresh := 0
		for hash := range larger.Chunks {
			if pop.Chunks[hash] == nil {
				fresh++
			}
		}
		if fresh == 0 || fresh > 4 {
			t.Errorf("the row %s makes %d of %d chunks new", row, fresh, len(larger.Chunks))
		}
	}
}

func TestShardsDoNotShowWhereChunksEnd(t *testing.T) {
	roster := bind(testPlan(), must.Have(combine("g.yaml", "groups: [{name: g, count: 7}]", "a.csv", sites(4100))))
	same(t, 6, roster.Shards())
	var users int64
	var r population.Resolver
	for number := range roster.Shards() {
		shard := must.Have(roster.Shard(number))
		for i := range shard.Len() {
			id := string(shard.AppendID(nil, i))
			if index, ok, err := roster.Find(id); err != nil || !ok || index != shard.First+i {
				t.Fatalf("%s is at %d, and found at %d: %v", id, shard.First+i, index, err)
			}
			if _, ok, _ := roster.Find(id + "!"); ok {
				t.Fatalf("%s! was found", id)
			}
			users += shard.Users(i)
			shard.Draw(i, &r)
			if site, forwards := strings.CutSuffix(id, ".gw"); forwards {
				same(t, site+".ns", must.Have(roster.ID(r.Behaviours[0].Upstreams[0])))
				same(t, shard.First+i+1, r.Behaviours[0].Upstreams[0])
			}
		}
	}
	same(t, users, must.Have(roster.Users()))
}

func TestGroupsThatOneFileCannotHoldAreWrittenAsSeveral(t *testing.T) {
	groups := func(prefix string) string {
		text := []string{"groups:"}
		for n := range 4500 {
			text = append(text,
				fmt.Sprintf("- {name: %s%d, count: 1, owner: %s}", prefix, n, strings.Repeat("o", 1000)))
		}
		return strings.Join(text, "\n")
	}
	pop := must.Have(combine("a.yaml", groups("a"), "b.yaml", groups("b"), "c.csv", "id\nns1\n"))
	dir := t.TempDir()
	for _, file := range must.Have(bind(testPlan(), pop).Files(t.Context())) {
		err := os.WriteFile(filepath.Join(dir, file.Name), file.Data, 0o600)
		if err != nil || len(file.Data) > input.MaxFileBytes {
			t.Fatalf("%s has %d bytes: %v", file.Name, len(file.Data), err)
		}
	}
	same(t, pop.Manifest.Hash(), must.Have(population.Read(filepath.Join(dir, "population.yaml"))).Manifest.Hash())
}

// The archive holds what release 76e6ec1 stored for sites(2100).
func TestAnInventoryOfFormat1HasTheSameShards(t *testing.T) {
	archive := must.Have(zip.OpenReader("testdata/sites-format-1.zip"))
	defer archive.Close()
	stored := &population.Population{Chunks: population.Chunks{}}
	stored.Manifest = must.Have(population.DecodeManifest(must.Have(fs.ReadFile(archive, "manifest.json"))))
	for _, hash := range stored.Manifest.ChunkHashes() {
		stored.Chunks[hash] = must.Have(fs.ReadFile(archive, fmt.Sprintf("%x", hash)))
	}
	fresh := must.Have(combine("a.csv", sites(2100)))
	was, is := bind(testPlan(), stored), bind(testPlan(), fresh)
	same(t, drawAll(was), drawAll(is))
	for number := range was.Shards() {
		same(t, must.Have(was.Shard(number)).Len(), must.Have(is.Shard(number)).Len())
	}
	same(t, fresh.Manifest, must.Have(was.Extend(t.Context())).Manifest)
}
