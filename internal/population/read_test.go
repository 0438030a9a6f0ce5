package population_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/keyset"
)

func TestRowsDrawLikeGroups(t *testing.T) {
	want := drawGroup(1, `owner: "[Acme], Inc.", users: 1200, anchors: [K1, K2], learned: [K1, {key: K2, pending_since: 2026-12-30T10:00:00Z}],
		restarts: [{mean_gap: 9d}, {at: 2027-02-01}], offline: [{every: 7d, offset: 1d, for: {uniform: [1h, 2h]}}],
		installs: [{at: 5d, anchors: [K1, K2], share: 100%}], tcp: false`)
	const headings = "id,owner,users,anchors,learned,restarts,offline,installs,tcp\n"
	same(t, want,
		drawFiles("short.csv",
			headings+`g-1,"[Acme], Inc.","1,200",K1 K2,K1 K2@2026-12-30T10:00:00Z,mean_gap 9d; 1 Feb 2027,`+
				`"{every: 7d, offset: 1d, for: {uniform: [1h, 2h]}}",at 5d anchors K1 K2 share 100%,FALSE`))
	same(t, want,
		drawFiles("rows.jsonl",
			`{"id": "g-1", "owner": "[Acme]\u002c Inc.", "users": 1200, "anchors": ["K1", "K2"], "#note": {},`+
				`"learned": ["K1", {"key": "K2", "pending_since": "2026-12-30T10:00:00Z"}], "restarts": "[{mean_gap: 9d}, {at: 2027-02-01}]",`+
				`"offline": [{"every": "7d", "offset": "1d", "for": {"uniform": ["1h", "2h"]}}], "site": null, "born": "",`+
				`"installs": {"at": "5d", "anchors": "K1 K2"}, "tcp": false}`))
}

func TestSpreadsheetsReadLikeCleanFiles(t *testing.T) {
	const clean = "id,group,clock_offset,tcp,born,loss\nb,lab,90s,false,2027-02-01,0.5%\nä,lab,,true,,\n"
	want := must.Have(combine("clean.csv", clean)).Manifest
	for name, text := range map[string]string{
		"semicolons": "sep=;\r\nID;Group;Clock Offset;TCP;Born;Loss\r\nb;lab;1m30s;FALSE;1 Feb 2027;0,5%\r\n" +
			"ä;lab;;TRUE;;\r\n",
		"Macintosh":  strings.ReplaceAll(clean, "\n", "\r"),
		"tabs":       strings.ReplaceAll(clean, ",", "\t"),
		"title":      "Resolvers, March,,,,\n,,,,,\n" + clean + ",,,,,\n\n",
		"spaces":     strings.ReplaceAll(clean, ",", " , "),
		"UTF-8 mark": "\ufeff" + clean,
		"UTF-16":     must.Have(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
		"reordered": "loss,born,# note,tcp,clock_offset,group,id,\n,,\"two\nlines\",yes,,lab,ä,\n" +
			"0.005,2027/02/01,,no,90s,lab,b",
	} {
		t.Run(name, func(t *testing.T) { same(t, want, must.Have(combine("saved.CSV", text)).Manifest) })
	}
}

func TestRowsAndGroupsForwardToEachOther(t *testing.T) {
	all := drawFiles(
		"p.yaml", "groups: [{name: core, count: 3}, {name: homes, count: 200, upstream: edge}]",
		"a.csv", "id,group,upstream\nams,edge,core-2\nlon,edge,ams\nlaptop,,lon\n")
	same(t, [][]string{{"core-2"}, {"ams"}, {"lon"}}, [][]string{
		all["ams"].Upstreams, all["lon"].Upstreams, all["laptop"].Upstreams,
	})
	picks := map[string]float64{}
	for n := 1; n <= 200; n++ {
		picks[all[fmt.Sprint("homes-", n)].Upstreams[0]]++
	}
	near(t, "homes behind ams", picks["ams"], 100, 25)
	near(t, "homes behind either", picks["ams"]+picks["lon"], 200, 0)
}

// unlikeRows returns an inventory's rows, in no order, of which no two are alike.
func unlikeRows(count int) (headings string, rows []string) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, i := range random.Perm(count) {
		upstream := ""
		if i%3 == 1 {
			upstream = fmt.Sprintf("host%d.example", random.IntN(count/1000)*999)
		}
		rows = append(rows,
			fmt.Sprintf("host%d.example,region%d,\"Owner\n%d\",%d,%s,K1,%ds,\"[{mean_gap: %dh}]\",at %dm for %ds,%s\n",
				i, i%50, random.IntN(count/20), random.IntN(5000), []string{"bind", "unbound", "knot"}[random.IntN(3)],
				random.IntN(20_000)-10_000, 200+random.IntN(9000), random.IntN(140_000), 1+random.IntN(90_000),
				upstream))
	}
	return "id,group,owner,users,software,anchors,clock_offset,restarts,offline,upstream\n", rows
}

func TestLargeInventory(t *testing.T) {
	const count = 30_000 // several blocks
	headings, rows := unlikeRows(count)
	pop := must.Have(combine("a.csv", headings+strings.Join(rows, "")))

	slices.Reverse(rows)
	split := must.Have(combine("a.csv", headings+strings.Join(rows[:100], ""), "b.csv",
		headings+strings.Join(rows[100:], "")))
	same(t, pop.Manifest, split.Manifest)

	var loads atomic.Int64
	counted := population.ChunkFunc(func(hash [32]byte) ([]byte, error) { loads.Add(1); return pop.Chunks.Chunk(hash) })
	roster := must.Have(population.Bind(pop.Manifest, counted, testPlan(), must.Have(keyset.Build(testPlan())), 1))
	shard := must.Have(roster.Shard(7))
	var r population.Resolver
	for i := range shard.Len() {
		shard.Draw(i, &r)
		if len(r.Behaviours[0].Upstreams) > 0 {
			must.Have(roster.Cache(r.Behaviours[0].Upstreams[0]))
		}
	}
	must.Have(roster.Users())
	needed, first := len(pop.Manifest.Caches), 0
	for _, c := range pop.Manifest.Inventory {
		if first < shard.First+shard.Len() && first+c.Rows > shard.First {
			needed++
		}
		first += c.Rows
	}
	same(t, []int{count, count / population.ShardSize, needed}, []int{roster.Len(), roster.Shards(), int(loads.Load())})
	same(t, count, len(drawAll(roster)))

	rows[count-5] = strings.Replace(rows[count-5], ",K1,", ",K7,", 1)
	err := must.Have(combine("a.csv", headings+strings.Join(rows, ""))).Check(testPlan())
	same(t, 2+2*(count-5), fault.From(err).Line)
}

func TestBadInputNamesFileLineAndFix(t *testing.T) {
	group := func(fields string) []string {
		return []string{"p.yaml", "groups:\n  - {name: a, count: 2}\n  - name: b\n    count: 2\n    " + fields + "\n"}
	}
	rows := func(text string) []string { return append(group("users: 1"), "i.csv", text) }
	lines := func(text string) []string { return []string{"i.jsonl", text} }
	chain := "id,upstream\nr0,\n"
	for i := range population.MaxChain + 1 {
		chain += fmt.Sprintf("r%d,r%d\n", i+1, i)
	}
	for want, files := range map[string][]string{
		`p.yaml:5: groups: unknown field "restart"; did you mean "restarts"?`: group("restart: []"),
		`p.yaml:7: restarts: unknown field "evry"; did you mean "every"?`: group(
			"restarts:\n      - at: 1d\n      - evry: 1d"),
		`p.yaml:7: installs: unknown key "K3"; use one of K1, K2`: group(
			"installs:\n      - at: 1d\n        anchors: [K3]"),
		`p.yaml:5: site: unknown site "nort"; did you mean "north"?`: group("site: nort"),
		`p.yaml:5: software: unknown software "unbond"`:              group("software: unbond"),
		`p.yaml:5: software: unknown software "Knot 5.7.4"; use one of knot, knot-5.6, knot-5.7`: group(
			"software: Knot 5.7.4"),
		`p.yaml:5: restarts: expected exactly one of at, every, mean_gap`: group(
			"restarts: [{at: 1d, every: 2d}]"),
		`p.yaml:5: restarts: "offset" belongs to "every"`: group(
			"restarts: [{at: 1d, offset: 2d}]"),
		`p.yaml:5: restarts: every: "0s" is out of range`: group("restarts: [{every: 0s}]"),
		`p.yaml:5: restarts: a resolver could have 864001 of these`: group(
			"restarts: [{mean_gap: {uniform: [10s, 1d]}}]"),
		`p.yaml:5: candidates: offline: a resolver could have`: group(
			"candidates: [{offline: every 1s for 1s}]\n    updates: opaque"),
		`p.yaml:5: offline: "for" is missing`: group("offline: [{at: 1d}]"),
		`p.yaml:5: tcp: mix: the shares add up to 90%`: group(
			"tcp: {mix: [{share: 90%, value: true}]}"),
		`p.yaml:5: tcp: this value cannot be drawn with uniform`: group(
			"tcp: {uniform: [true, false]}"),
		`p.yaml:5: born: uniform: the first bound is above the second`: group(
			"born: {uniform: [2027-03-01, 1d]}"),
		`p.yaml:5: users: unknown draw "zipff"`: group(
			"users: {zipff: {total: 1}}"),
		`p.yaml:5: users: "-1" is out of range`: group("users: -1"),
		`p.yaml:5: candidates: only an opaque resolver has them`: group(
			"candidates: [{software: bind}]"),
		`p.yaml:5: upstream: unknown cache "a-3"`: group("upstream: a-3"),
		`p.yaml:5: upstream: forwarding loop: "b" -> "b"`: group(
			"upstream: {zipf: {among: b, exponent: 1}}"),
		`p.yaml:6: name: there is already a group "a"`: group(
			"users: 1\n  - {name: a, count: 1}"),
		`p.yaml:6: count: the population is over the limit`: group(
			"users: 1\n  - {name: c, count: 50000000}"),
		`p.yaml:5: upstream: the list has 5 items`: group(
			"upstream: [a, b, c, d, e]"),
		`p.yaml:8: max_ttl: "soon" is not a duration`: group(
			"users: 1\nprofiles:\n  box:\n    max_ttl: soon"),
		`p.yaml:5: upstream: forwarding loop: "b" -> "x" -> "b"`: append(group("upstream: edge"),
			"i.csv", "id,group,upstream\nx,edge,b-1\n"),
		`p.yaml: the population has no resolvers`:                                    {"p.yaml", "groups: []"},
		`i.csv:4: duplicate id "x"; remove or rename this row or the one at i.csv:2`: rows("id\nx\ny\nx\n"),
		`i.csv:3: duplicate id "a-2"`:                                                rows("id\na-3\na-2\n"),
		`i.csv:2: upstream: forwarding loop: "x" -> "y" -> "x"`:                      rows("id,upstream\nx,y\ny,x\n"),
		`i.csv:3: upstream: unknown cache "z"`:                                       rows("id,upstream\nx,\ny,z\n"),
		`i.csv:3: upstream: unknown cache "w"`:                                       rows("id,upstream\nx,\ny,x w\n"),
		`i.csv:102: upstream: the chain of caches is over the limit`:                 rows(chain),
		`i.csv:2: unknown field "colour"`:                                            rows("title\nid,colour\nx,red\n"),
		`i.csv:1: no row of headings`:                                                rows("x,bind\n"),
		`i.csv:1: there are two columns "tcp"`:                                       rows("id,tcp,TCP\n"),
		`i.csv:2: id: it is empty`:                                                   rows("id,users\n,4\n"),
		`i.csv:2: the row has 3 cells, and there are 2 headings`:                     rows("id,anchors\nx,K1,K2\n"),
		`i.csv:3: "Total" looks like a row of totals`:                                rows("id,users\nx,4\nTotal,4\n"),
		`i.csv:2: not valid CSV`:                                                     rows("id,owner\nx,\"open\ny,b\n"),
		`i.csv:2: born: the date "01/02/2027" has its day and month`:                 rows("id,born\nx,01/02/2027\n"),
		`i.csv:2: owner: "M\xfcller" is not UTF-8 text`:                              rows("id,owner\nx,M\xfcller\n"),
		`i.csv:2: restarts: expected a comma or ]`: rows(
			"id,restarts\nx,[{at: 1d}\n"),
		`i.csv:2: users: zipf: a total can be shared out only`: rows(
			"id;users\nx;{zipf: {total: 5, exponent: 1}}\n"),
		`i.csv: the inventory has no rows`: rows("id,users\n"),
		`i.jsonl:3: the line is not one whole JSON object`: lines(
			"{\"id\": \"x\"}\n\n{\"id\": \"y\", \"us"),
		`i.jsonl:1: "ID" is given twice`:         lines(`{"id": "x", "ID": "y"}`),
		`i.json:1: this looks like an inventory`: {"i.json", `[{"id": "x"}]`},
		`i.jsonl:1: expected fewer levels of brackets`: lines(`{"id": ` +
			strings.Repeat("[", 100) + "}"),
	} {
		pop, err := combine(files...)
		if err == nil {
			err = pop.Check(testPlan())
		}
		if err == nil || !strings.HasPrefix(err.Error(), want) || fault.KindOf(err) != fault.BadInput ||
			fault.From(err).Fix == "" {
			t.Errorf("got  %v\nwant %s", err, want)
		}
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	_, err := population.DecodeManifest([]byte(`{"format": 6, "groups": "different"}`))
	if err == nil || !strings.Contains(err.Error(), "use a newer release") {
		t.Errorf("manifest: %v", err)
	}
	pop := must.Have(combine("i.csv", "id\nx\n"))
	replaceChunk(pop, append([]byte{store.NewestFormat + 1}, "different"...))
	if err := pop.Check(testPlan()); err == nil || !strings.Contains(err.Error(), "use a newer release") {
		t.Errorf("chunk: %v", err)
	}
}

func replaceChunk(pop *population.Population, stored []byte) {
	hash := sha256.Sum256(stored)
	pop.Chunks[hash], pop.Manifest.Inventory[0].Hash = stored, hash
}

func TestChunkThatDoesNotMatchItsHashIsRefused(t *testing.T) {
	pop := must.Have(combine("i.csv", "id,users\nx,5\n"))
	pop.Chunks[pop.Manifest.Inventory[0].Hash][9] ^= 1
	if err := pop.Check(testPlan()); err == nil || !strings.Contains(err.Error(), "does not match its hash") {
		t.Errorf("got %v", err)
	}
}

// Workers draw whatever a server accepted, so bytes that pass Check must never panic there.
func TestAlteredBytesAreRefusedOrDrawable(t *testing.T) {
	testsize.Long(t)
	random := rand.New(rand.NewPCG(3, 4))
	encoder, decoder := must.Have(zstd.NewWriter(nil)), must.Have(zstd.NewReader(nil))
	defer decoder.Close()
	alter := func(data []byte) []byte {
		data = slices.Clone(data)
		data[random.IntN(len(data))] = byte(random.IntN(pick(random, 12, 256)))
		return data
	}
	refused := 0
	for seed := range uint64(40) {
		p, original := populationtest.New(seed).Load(t)
		raw := must.Have(decoder.DecodeAll(original.Chunks[original.Manifest.Inventory[0].Hash][1:], nil))
		for range 50 {
			pop := &population.Population{
				Manifest: must.Have(population.DecodeManifest(original.Manifest.Encode())), Chunks: original.Chunks,
			}
			if g := &pop.Manifest.Groups[random.IntN(len(pop.Manifest.Groups))]; len(g.Fields) > 0 {
				g.Fields = alter(g.Fields)
			} else {
				replaceChunk(pop, encoder.EncodeAll(alter(raw), []byte{population.Format}))
			}
			if pop.Check(p) != nil {
				refused++
			} else {
				drawAll(bind(p, pop))
			}
		}
	}
	near(t, "share refused", float64(refused)/2000, 0.75, 0.2)
}

func pick(random *rand.Rand, options ...int) int { return options[random.IntN(len(options))] }

func BenchmarkReadInventory(b *testing.B) {
	headings, rows := unlikeRows(2_000_000)
	source := population.Source{Name: "a.csv", Data: []byte(headings + strings.Join(rows, ""))}
	b.SetBytes(int64(len(source.Data)))
	for b.Loop() {
		if err := must.Have(population.Combine(source)).Check(testPlan()); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDrawInventory(b *testing.B) {
	headings, rows := unlikeRows(200_000)
	benchmarkDraws(b, bind(testPlan(), must.Have(combine("a.csv", headings+strings.Join(rows, "")))))
}

func TestDocsDescribeEveryFieldWithExamplesThatWork(t *testing.T) {
	page := string(must.Have(os.ReadFile("../../docs/reference/population-file.md")))
	for _, field := range population.Fields() {
		if !strings.Contains(page, "`"+field+"`") {
			t.Errorf("the docs lack the field %s", field)
		}
	}
	files := map[string]string{"yaml": "p.yaml", "csv": "i.csv"}
	examples := regexp.MustCompile("(?s)```(yaml|csv)\n(.*?)```").FindAllStringSubmatch(page, -1)
	for _, example := range examples {
		if err := must.Have(combine(files[example[1]], example[2])).Check(testPlan()); err != nil {
			t.Error(err)
		}
	}
	if len(examples) == 0 {
		t.Error("the docs have no examples")
	}
}
