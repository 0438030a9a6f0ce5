package population_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
)

func TestNoRowAppearsOrVanishes(t *testing.T) {
	const rows = "ns1,600,Campus\nns2,400,Library\n"
	const table = "id,users,owner\n" + rows
	for text, want := range map[string]string{
		table + "Total users,999,\n":                             `4: "Total users" looks like a row of totals`,
		table + "2,1000,Total\n":                                 `4: "2" looks like a row of totals`,
		table + "Yhteensä,1000,\n":                               `4: "Yhteensä" looks like a row of totals`,
		table + "Alle,1000,\n,,\nExported on Monday,,\n":         `4: "Alle" looks like a row of totals`,
		table + "Alle,1000,\n2027-01-05,,\n":                     `4: "Alle" looks like a row of totals`,
		"id,group,users\n10.0.0.1,a,9\n10.0.0.2,b,1\nALL,ALL,10": `4: "ALL" looks like a row of totals`,
		table + "The north,1000,\nns3,5,\n":                      `4: "The north" looks like a row of totals`,
		"id,users,owner\nAll of them,1000,\n" + rows:             `2: "All of them" looks like a row of totals`,
		"id,software\nThe north,\nns1,bind\n":                    `2: "The north" looks like a caption`,
		table + "Main resolver,5,\nThe north,,\n":                `5: "The north" looks like a caption`,
		"id\nns1\n(1 row)\n":                                     `3: "(1 row)" looks like a row of totals`,
		table + "Exported on Monday,,\n":                         `4: "Exported on Monday" looks like a caption`,
		table + "#ns3,5,Campus\n":                                `4: "#ns3" looks like a comment`,
		"id,owner\n---,---\nns1,Campus\n":                        `2: "---" looks like a caption`,
		"campus,5,\n" + table:                                    `1: "campus" looks like a resolver, but is above the headings`,
		"a.example\nid\nns1\n":                                   `1: "a.example" looks like a resolver, but is above`,
		"id,owner\nns1,a\nowner,id\nb,ns2\n":                     `3: these headings differ`,
		"id,users,owner\nns1,6,\"Campus\nns2,4,19\"\n":           `2: a quoted cell holds what look like further rows`,
		"id,#note\nns1,\"new\nns2,\nns3,19\"\n":                  `2: a quoted cell holds what look like further rows`,
		"id,loss\nns1,1\n":                                       `2: loss: the share "1" could be a percentage or a fraction`,
		table + "ns3,5,\x1b[2J\n":                                `4: owner: "\x1b[2J" holds a control character`,
	} {
		if _, err := combine("i.csv", text); fault.KindOf(err) != fault.BadInput ||
			!strings.HasPrefix(err.Error(), "i.csv:"+want) {
			t.Errorf("%q:\ngot  %v\nwant %s", text, err, want)
		}
	}
	for text, want := range map[string]int{
		"Our resolvers,\n,\nid,software\nns1,bind\n":         1,
		"id,users\nHead office,5\nOld branch,\n":             2,
		table + "ns3,1000,Total\n":                           3,
		table + "\ufeffID,Users,Owner\nns3,5,\n":             3,
		table + "Main resolver,5,\n#7,1,\n":                  4,
		table + "ns3,5,\"Acme, Inc.\nNorth Road\"\n":         3,
		"Resolvers of 2027,,\r" + table + "ns3,5,\rns4,5,\r": 4,
	} {
		if pop, err := combine("i.csv", text); err != nil || pop.Manifest.Len() != want {
			t.Errorf("%q: got %v, want %d resolvers", text, err, want)
		}
	}
	_, err := combine("i.jsonl",
		`{"id": "a1", "users": 2}`+"\r"+`{"id": "a2", "users": 3}`+"\n"+`{"id": "all", "users": 5}`)
	if err == nil || !strings.HasPrefix(err.Error(), `i.jsonl:3: "all" looks like a row of totals`) {
		t.Errorf("JSON Lines: got %v", err)
	}
}

func TestMonthsAreRefusedInAFileButStoredMinutesStillOpen(t *testing.T) {
	const file = "profiles: {box: {max_ttl: 3m}}\ngroups: [{name: a, count: 1, software: box}]"
	_, err := combine("p.yaml", strings.Replace(file, "3m", "3M", 1))
	if err == nil || !strings.Contains(err.Error(), "no months") {
		t.Errorf("got %v", err)
	}
	pop := must.Have(combine("p.yaml", file))
	want := drawAll(bind(testPlan(), pop))
	pop.Manifest.Profiles[0].Settings["max_ttl"] = "3M"
	same(t, want, drawAll(bind(testPlan(), pop)))
}

func TestJSONLinesThatLeaveTheSoftwareOutEqualTheirTable(t *testing.T) {
	for table, lines := range map[string]string{
		"id,software,updates\na,bind,\nb,,\nc,,manual": `{"id": "a", "software": "bind"}
{"id": "b"}
{"id": "c", "updates": "manual"}`,
		"id,users\na,5": `{"id": "a", "users": 5}`,
	} {
		same(t, must.Have(combine("i.csv", table)).Manifest, must.Have(combine("i.jsonl", lines)).Manifest)
	}
}
