package importer_test

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// fixtureRows returns the row of every host in the fixtures that has a configuration, with "cache" as any upstream.
func fixtureRows(t *testing.T) (rows []importer.Row) {
	t.Helper()
	seen := map[string]bool{}
	for _, path := range must.Have(filepath.Glob("testdata/*.txtar")) {
		all := importArchive(t, string(must.Have(os.ReadFile(path))), func(o *importer.InventoryOptions) {
			o.Observed = o.Now
		})
		for _, id := range slices.Sorted(maps.Keys(all)) {
			cells := all[id]
			// Only an image that is taken to have been tracked since, and lacks a published key, has none.
			undated := strings.Contains(cells["assumed"], "updates") && cells["updates"]+cells["learned"] == "" &&
				!strings.Contains(cells["anchors"], "new old")
			if (cells["observed_at"] == "") != undated {
				t.Errorf("%s has the date %q: %v", id, cells["observed_at"], cells)
			}
			if cells["upstream"] != "" && cells["upstream"] != "none" {
				cells["upstream"] = "cache"
			}
			delete(cells, "# note")
			delete(cells, "users")
			settled := cells["edns"] != "" && cells["tcp"] != "" ||
				cells["updates"] == "opaque" && cells["candidates"] == ""
			text := string((&importer.Inventory{Rows: []importer.Row{{Cells: cells}}}).CSV())
			if settled && !seen[text] {
				seen[text] = true
				rows = append(rows, importer.Row{ID: filepath.Base(path) + ":" + id, Cells: cells})
			}
		}
	}
	return rows
}

func TestAfterAnUpdateAHostIsWhatItsNewFilesShow(t *testing.T) {
	p := rolloverPlan(t)
	timeline := must.Have(keyset.Build(p))
	rows := fixtureRows(t)
	cache := importer.Row{ID: "cache", Cells: importer.Cells{"software": "unbound"}}
	before, after := importer.Inventory{Rows: []importer.Row{cache}}, importer.Inventory{Rows: []importer.Row{cache}}
	expected := importer.Inventory{Rows: []importer.Row{cache}}
	for _, old := range rows {
		for _, next := range rows {
			// By design, a stored answer outlasts an assumption.
			answers := func(field string) bool {
				return strings.Contains(next.Cells["assumed"], field) && next.Cells[field] == "" &&
					!slices.Contains([]string{"", "none", "automatic"}, old.Cells[field])
			}
			if !answers("updates") && !answers("upstream") {
				id := old.ID + ">" + next.ID
				before.Rows = append(before.Rows, importer.Row{ID: id, Cells: old.Cells})
				after.Rows = append(after.Rows, importer.Row{ID: id, Cells: next.Cells})
				expected.Rows = append(expected.Rows, importer.Row{ID: id, Cells: withKnownState(old.Cells, next.Cells)})
			}
		}
	}
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, 1))
	}
	updated, _, err := bind(must.Have(population.Parse("before.csv", before.CSV()))).
		Update(t.Context(), population.Source{Name: "after.csv", Data: after.CSV()})
	if err != nil {
		t.Fatal(err)
	}
	got, want := judged(bind(updated)), judged(bind(must.Have(population.Parse("expected.csv", expected.CSV()))))
	for _, row := range after.Rows {
		if !reflect.DeepEqual(got[row.ID], want[row.ID]) {
			t.Fatalf("%s:\n got %+v\nwant %+v", row.ID, got[row.ID], want[row.ID])
		}
	}
	if len(want) < 1000 {
		t.Errorf("only %d pairs were compared", len(want))
	}
}

// withKnownState returns a host's new row, with what the manual says that a copy without a state leaves of the old.
func withKnownState(old, next importer.Cells) importer.Cells {
	program := func(cells importer.Cells) string { return strings.Split(cells["software"], "-")[0] }
	unread := func(cells importer.Cells) bool { return cells["updates"] == "opaque" && cells["candidates"] == "" }
	assumed := strings.Fields(next["assumed"])
	stateless := next["learned"] == "" && (slices.Contains(assumed, "learned") || slices.Contains(assumed, "updates"))
	replaced := program(old) != "" && program(next) != "" && program(old) != program(next)
	if old["learned"] == "" || !stateless || replaced && !unread(next) {
		return next
	}
	row := maps.Clone(next)
	row["learned"], row["observed_at"] = old["learned"], old["observed_at"]
	if replaced {
		row["software"] = old["software"]
	}
	shared := slices.DeleteFunc(strings.Fields(old["anchors"]), func(key string) bool {
		return next["anchors"] != "" && !slices.Contains(strings.Fields(next["anchors"]), key)
	})
	row["anchors"] = cmp.Or(strings.Join(shared, " "), population.OtherKey)
	row["candidates"] = strings.ReplaceAll(row["candidates"], ", observed_at: null", "")
	const stuck = "{updates: manual}"
	mayBeStuck := unread(old) || strings.Contains(old["candidates"], stuck)
	if mayBeStuck && !unread(next) && !strings.Contains(row["candidates"], stuck) {
		row["updates"] = "opaque"
		row["candidates"] = strings.TrimSuffix(cmp.Or(row["candidates"], "[{updates: automatic}]"), "]") + ", " + stuck + "]"
	}
	return row
}

func TestACopyWithoutItsStateLeavesTheStateThatWasRead(t *testing.T) {
	p := rolloverPlan(t)
	timeline := must.Have(keyset.Build(p))
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, 1))
	}
	stored := bind(must.Have(population.Parse("before.csv", []byte(
		"id,software,updates,candidates,anchors,learned,observed_at\n"+
			`a,bind,opaque,"[{updates: automatic}, {updates: manual}]",new old,old,2027-01-20`))))
	want := judged(stored)["a"].Behaviours[0]
	for _, c := range []struct{ options, anchors, updates string }{
		{"", "$NEWDS", ""}, {"", "$NEWDS", "automatic"}, {"", "$OTHERDS", "automatic"}, {"", "$OTHERDS", ""},
		{"forward only; forwarders { 192.0.2.1; };", "$NEWDS", ""},
	} {
		archive := "-- a/etc/named.conf --\noptions { dnssec-validation yes; " + c.options + " };\n" +
			"trust-anchors { . initial-ds $OLDDS; . initial-ds " + c.anchors + "; };\n"
		cells := importArchive(t, archive, func(o *importer.InventoryOptions) {
			o.Observed = p.Start.AddDate(0, 0, 30)
			if c.updates != "" {
				o.Fields = map[string]string{"updates": c.updates}
			}
		})["a"]
		update := importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}
		updated, changes, err := stored.Update(t.Context(), population.Source{Name: "after.csv", Data: update.CSV()})
		if err != nil {
			t.Fatal(err)
		}
		got := judged(bind(updated))["a"].Behaviours[0]
		if !reflect.DeepEqual(got.Learned, want.Learned) || got.ObservedAt != want.ObservedAt ||
			(got.Anchors == want.Anchors) != (c.anchors == "$NEWDS") {
			t.Errorf("with %v it is %+v after %v", c, got, changes)
		}
	}
}

func TestTheImportersRowUpdatesAHostThatWasNotIdentified(t *testing.T) {
	p := rolloverPlan(t)
	pop := must.Have(population.Parse("before.csv", []byte("id,updates\na,opaque\n")))
	stored := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, must.Have(keyset.Build(p)), 1))
	cells := importArchive(t, "-- a/named.conf --\noptions { dnssec-validation yes; };\n"+
		"trust-anchors { . initial-ds $OLDDS; . initial-ds $NEWDS; };\n", func(*importer.InventoryOptions) {})["a"]
	update := importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}
	_, changes, err := stored.Update(t.Context(), population.Source{Name: "after.csv", Data: update.CSV()})
	if err != nil || !slices.Contains(changes[0].Fields, "software") || slices.Contains(changes[0].Fields, "updates") {
		t.Errorf("got %v, %v", changes, err)
	}
}

// judged returns what the model goes by for each resolver, from its last observation on.
func judged(roster *population.Roster) map[string]population.Resolver {
	all := map[string]population.Resolver{}
	for k := range roster.Shards() {
		shard := must.Have(roster.Shard(k))
		for i := range shard.Len() {
			var r population.Resolver
			shard.Draw(i, &r)
			for j := range r.Behaviours {
				b := &r.Behaviours[j]
				b.SeenBefore = nil
				if b.Validation == population.Off { // It has no use for keys.
					b.Anchors, b.Learned = 0, nil
					b.HasLearned, b.AnchorsAsDS = false, false
				}
			}
			all[string(shard.AppendID(nil, i))] = r
		}
	}
	return all
}
