package population_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
)

func TestWrittenFilesReadBackAsTheSamePopulation(t *testing.T) {
	for seed := range uint64(60) {
		p, original := populationtest.New(seed).Load(t)
		again := must.Have(population.Combine(must.Have(bind(p, original).Files(t.Context()))...))
		same(t, original.Manifest, again.Manifest)
		same(t, original.Manifest, must.Have(original.Manifest.WithYAML(must.Have(original.Manifest.YAML()))))
	}
}

// Each row is a file of its own, so whatever is accepted by itself meets all the rest only when it is written.
func TestWhateverRowsAreAcceptedReadBackFromCellsThatNoSpreadsheetRuns(t *testing.T) {
	names := []string{
		"a", "hq", "ns1.example", "ns2.example", "Head office", "=1+1", "'=x", "''", "+49", "-x", "@home", "' =y", "[a]",
		"[]", "none", "null", "id", "owner", "7", "a,b", `"q"`, "{x}", "#7", "a;b", "x|y", "two\nlines, a, b, c, d, e",
	}
	accepted := 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 32))
		pick := func(values ...any) any { return values[random.IntN(len(values))] }
		name := func() string { return names[random.IntN(len(names))] }
		var files []string
		first := name()
		for i, id := range []string{first, name(), name()} {
			row := map[string]any{"id": id, "users": pick(nil, 100, 100, 200), "group": pick(nil, nil, name())}
			row["owner"], row["clock_offset"] = pick(nil, name()), pick(nil, "-2h")
			if i > 0 {
				row["upstream"] = pick(nil, "none", []string{}, first, []string{first}, []any{nil}, []any{first, nil})
			}
			files = append(files, fmt.Sprint(i, ".jsonl"), string(must.Have(json.Marshal(row))))
		}
		original, err := combine(files...)
		if err != nil {
			continue
		}
		accepted++
		written := must.Have(bind(testPlan(), original).Files(t.Context()))[0]
		again, err := population.Combine(written)
		cells := slices.Concat(must.Have(csv.NewReader(bytes.NewReader(written.Data)).ReadAll())...)
		if err != nil || again.Manifest.Hash() != original.Manifest.Hash() ||
			slices.ContainsFunc(cells, display.IsFormula) {
			t.Fatalf("%q is written as\n%s%v", files, written.Data, err)
		}
	}
	if accepted < 150 {
		t.Errorf("only %d populations were accepted", accepted)
	}
}

func TestAwkwardNamesSurviveWriting(t *testing.T) {
	original := must.Have(combine("p.yaml", `
profiles: {"my: own": {base: bind, algorithms: [RSASHA256, ED25519], max_ttl: 1h}}
groups: [{name: "null", count: 1, owner: "# a, [b]", software: "my: own", anchors: []}]
mends: [{owners: ["- x", "~"], tcp: true}]`,
		"i.csv", "id,owner,anchors,installs\n\"a,\"\"b\",[x] y,none,at 2027-02-01T10:00:00Z anchors K1 K2\n"))
	same(t, original.Manifest,
		must.Have(population.Combine(must.Have(bind(testPlan(), original).Files(t.Context()))...)).Manifest)
}

func TestTheNameNullIsNotTheDefault(t *testing.T) {
	hashOf := func(files ...string) any { return must.Have(combine(files...)).Manifest.Hash() }
	p := must.Have(plan.Parse("plan.yaml", []byte(strings.ReplaceAll(planText, "K2", `"null"`))))
	p.Sites[0].Name = "null"
	for field, value := range map[string]string{
		"anchors": `["null"]`, "learned": `"null"`, "site": `"null"`, "upstream": `"null"`,
	} {
		original := must.Have(combine("i.jsonl", `{"id": "null"}`+"\n"+`{"id": "a", "`+field+`": `+value+"}"))
		written := must.Have(bind(p, original).Files(t.Context()))
		same(t, original.Manifest, must.Have(population.Combine(written...)).Manifest)
		unset := hashOf("i.csv", "id\nnull\na\n")
		same(t, unset, hashOf("i.csv", "id,"+field+"\nnull,\na,null\n"))
		if original.Manifest.Hash() == unset {
			t.Errorf("%s was dropped", field)
		}
	}
}

func TestAMendReachesOnlyItsOwnersResolvers(t *testing.T) {
	const rows = `id,group,owner,tcp,updates,candidates,installs
own,,bank,false,,,at 30d anchors K1
mixed,,bank,false,,,"{mix: [{share: 100%, value: [{at: 30d, anchors: [K1]}]}, {share: 0%}]}"
opaque,,bank,,opaque,"[{tcp: false, installs: [{at: 30d, anchors: [K1]}]}]",
nobodys,boxes,,false,,,at 30d anchors K1
other,boxes,isp,false,,,at 30d anchors K1
`
	mended := must.Have(combine("i.csv", rows, "m.yaml",
		"mends: [{owners: [boxes, bank], tcp: true, installs: [{at: 20d, anchors: [K1, K2]}]}]"))
	same(t, mended.Manifest, must.Have(must.Have(combine("i.csv", rows)).Manifest.WithPromise(
		[]string{"bank", "boxes"}, map[string]string{"tcp": "true", "installs": "[{at: 20d, anchors: [K1, K2]}]"})))

	roster := bind(testPlan(), mended)
	all := drawAll(roster)
	for id, d := range all {
		installs := []population.Install{{At: 20 * day, Anchors: k1 | k2}, {At: 30 * day, Anchors: k1}}
		if id == "other" {
			installs = installs[1:]
		}
		same(t, []any{id, id != "other", installs}, []any{id, d.Behaviours[0].TCP, d.Behaviours[0].Installs})
	}
	files := must.Have(roster.Files(t.Context()))
	same(t, mended.Manifest, must.Have(population.Combine(files...)).Manifest)
}

func TestBadMendsAreRefused(t *testing.T) {
	for mend, want := range map[string]string{
		"{tcp: true}":                     "owners",
		"{owners: [a], users: 0}":         "users",
		"{owners: [a], tcp: perhaps}":     "tcp",
		"{owners: [a], anchors: [K999]}":  "K999",
		"{owners: [a], add_keys: [K999]}": "K999",
		"{owners: [a], from: soon}":       "from",
		"{owners: [a], share: 200%}":      "share",
	} {
		p, err := combine("p.yaml", "groups: [{name: g, count: 1}]\nmends: ["+mend+"]")
		if err == nil {
			err = p.Check(testPlan())
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a message about %s", mend, err, want)
		}
	}
}

func TestAFileOnDiskBringsInItsInventoriesOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	const groups = "inventories: [rows.csv]\ngroups: [{name: g, count: 2, upstream: cache}]\n"
	for name, text := range map[string]string{"p.yaml": groups, "rows.csv": "id\ncache\n",
		"up.yaml": "inventories: [../rows.csv]", "self.yaml": "inventories: [self.yaml]"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, files := range [][]string{{"p.yaml"}, {"p.yaml", "./rows.csv"}, {"rows.csv", "p.yaml"}} {
		same(t, 3, must.Have(population.Read(files...)).Manifest.Len())
	}
	_, sent := population.Parse("p.yaml", []byte(groups))
	_, above := population.Read("up.yaml")
	_, itself := population.Read("self.yaml")
	for err, want := range map[error]string{sent: "cannot name another", above: "in or below",
		itself: "not an inventory"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a message with %q", err, want)
		}
	}
}
