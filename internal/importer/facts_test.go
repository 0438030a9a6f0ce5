package importer_test

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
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
	testsize.Long(t)
	p := rolloverPlan(t)
	timeline := must.Have(keyset.Build(p))
	rows := fixtureRows(t)
	cache := importer.Row{ID: "cache", Cells: importer.Cells{"software": "unbound"}}
	before, after := importer.Inventory{Rows: []importer.Row{cache}}, importer.Inventory{Rows: []importer.Row{cache}}
	for _, old := range rows {
		old.Cells = maps.Clone(old.Cells)
		if old.Cells["observed_at"] != "" {
			old.Cells["observed_at"] = "2026-12-31"
		}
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
			}
		}
	}
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, timeline, 1))
	}
	updated, _, err := bind(must.Have(population.Parse("before.csv", before.CSV()))).
		Revise(t.Context(), updateBy(population.Source{Name: "after.csv", Data: after.CSV()}))
	if err != nil {
		t.Fatal(err)
	}
	got, want := judged(bind(updated)), judged(bind(must.Have(population.Parse("after.csv", after.CSV()))))
	for _, row := range after.Rows {
		is, alone := got[row.ID], want[row.ID]
		if row.Cells["source"] == "configuration" { // It shows no keys, so the earlier look stays, with its doubts.
			is, alone = settingsOf(is), settingsOf(alone)
		}
		if !reflect.DeepEqual(is, alone) {
			t.Errorf("%s: %s", row.ID, cmp.Diff(alone, is, cmp.AllowUnexported(population.Restarts{})))
		}
	}
	checkSetupsAreKept(t, bind(updated), judged(bind(must.Have(population.Parse("before.csv", before.CSV())))))
	if len(want) < 1000 {
		t.Errorf("only %d pairs were compared", len(want))
	}
}

// checkSetupsAreKept checks what judged leaves out: the latest setup holds for ever, and the earlier program is
// still simulated.
func checkSetupsAreKept(t *testing.T, updated *population.Roster, before map[string]population.Resolver) {
	t.Helper()
	for id, r := range drawnByID(updated) {
		old := before[id].Behaviours
		if len(old) == 0 || len(r.Behaviours) == 0 {
			continue
		}
		seenAgain := func(b population.Behaviour) bool {
			return old[0].Observed && b.Observed && b.ObservedAt > old[0].ObservedAt
		}
		for _, b := range r.Behaviours {
			if !b.Earlier && b.Holds().To != keyset.Never {
				t.Errorf("%s: a behaviour of %s holds in %v", id, b.Profile.Name, b.Holds())
			}
		}
		isOld := func(b population.Behaviour) bool { return b.Profile.Name == old[0].Profile.Name }
		if seenAgain(r.Behaviours[0]) && !slices.ContainsFunc(r.Behaviours, isOld) {
			t.Errorf("%s: %s is forgotten", id, old[0].Profile.Name)
		}
	}
}

func TestACopyWithoutItsStateLeavesTheStateThatWasRead(t *testing.T) {
	p := rolloverPlan(t)
	timeline := must.Have(keyset.Build(p))
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, timeline, 1))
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
		updated, changes, err := stored.Revise(t.Context(), updateBy(population.Source{Name: "after.csv", Data: update.CSV()}))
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
	stored := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
	cells := importArchive(t, "-- a/named.conf --\noptions { dnssec-validation yes; };\n"+
		"trust-anchors { . initial-ds $OLDDS; . initial-ds $NEWDS; };\n", func(*importer.InventoryOptions) {})["a"]
	update := importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}
	_, changes, err := stored.Revise(t.Context(), updateBy(population.Source{Name: "after.csv", Data: update.CSV()}))
	if err != nil || !slices.Contains(changes[0].Fields, "software") || slices.Contains(changes[0].Fields, "updates") {
		t.Errorf("got %v, %v", changes, err)
	}
}

func drawnByID(roster *population.Roster) map[string]population.Resolver {
	all := map[string]population.Resolver{}
	for k := range roster.Shards() {
		shard := must.Have(roster.Shard(k))
		for i := range shard.Len() {
			var r population.Resolver
			shard.Draw(i, &r)
			all[string(shard.AppendID(nil, i))] = r
		}
	}
	return all
}

// judged returns what the model goes by for each resolver, from its last observation on.
func judged(roster *population.Roster) map[string]population.Resolver {
	all := drawnByID(roster)
	for id, r := range all {
		r.Resized, r.Changing = false, false
		r.Behaviours = slices.DeleteFunc(r.Behaviours, func(b population.Behaviour) bool {
			return b.Earlier
		})
		for j := range r.Behaviours {
			b := &r.Behaviours[j]
			*b = *b.At(keyset.Never)
			b.SeenBefore, b.Only = nil, keyset.Span{}
			b.Retimed, b.Believed = keyset.Span{}, keyset.Span{}
			if b.Validation == population.Off { // It has no use for keys.
				b.Anchors, b.Learned = 0, nil
				b.HasLearned, b.AnchorsAsDS = false, false
			}
		}
		r.Behaviours = slices.CompactFunc(r.Behaviours, func(a, b population.Behaviour) bool {
			return reflect.DeepEqual(a, b) // They differed only in when a setting changed.
		})
		all[id] = r
	}
	return all
}

func updateBy(file population.Source) population.Revision {
	return population.Revision{Update: []population.Source{file}}
}

// settingsOf returns a resolver's first behaviour, without its keys.
func settingsOf(r population.Resolver) population.Resolver {
	r.Opaque, r.Behaviours = false, r.Behaviours[:min(len(r.Behaviours), 1)]
	for i := range r.Behaviours {
		b := &r.Behaviours[i]
		b.Anchors, b.Learned = 0, nil
		b.ObservedAt, b.Observed = 0, false
		b.HasLearned = false
	}
	return r
}

func TestARowSaysWhetherItsCopyShowsWhatTheHostTrusts(t *testing.T) {
	for c, want := range map[hostCopy]string{
		{image: "OLD", kind: "fixed"}: "files", {image: "OLD", state: "stuck"}: "files",
		{image: "OLD", kind: "fixed", undated: true}: "files", {image: "OLD", kind: "fixed", oddity: "unknown"}: "files",
		{image: "OLD"}: "configuration", {image: "OLD NEW"}: "configuration",
		{image: "OLD", set: "automatic"}: "configuration", {image: "OLD", kind: "fixed", oddity: "include"}: "configuration",
	} {
		if row := string(c.source(t, rolloverPlan(t)).Data); !strings.Contains(row, ","+want) {
			t.Errorf("%+v gives %s", c, row)
		}
	}
}
