package population_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

func updated(t *testing.T, stored, update string) (*population.Population, []population.Change, error) {
	t.Helper()
	p := must.Have(plan.Read("../../examples/textbook/plan.yaml"))
	before := must.Have(population.Parse("stored.csv", []byte(stored)))
	roster := must.Have(population.Bind(before.Manifest, before.Chunks, p, must.Have(keyset.Build(p)), 1))
	return roster.Update(t.Context(), population.Source{Name: "update.csv", Data: []byte(update)})
}

func TestAnUpdateGivesWhatTheEditedInventoryWould(t *testing.T) {
	for _, c := range []struct{ name, stored, update, want, changes string }{
		{"only what is given", "id,group,owner,users,tcp\nb,isp,B,5,no\nd,isp,D,7,",
			"id,users,tcp\nd,7,\nb,6,\na,,\ne,2,",
			"id,group,owner,users,tcp\na,,,,\nb,isp,B,6,no\nd,isp,D,7,\ne,,,2,",
			"[{a true []} {b false [users]} {e true []}]"},
		{"a group", "id,group\na,isp", "id,group\na,cloud", "id,group\na,cloud", "[{a false [group]}]"},
		{"blank software", "id,software\na,bind", "id,software\na,\nb,", "id,software\na,bind\nb,", "[{b true []}]"},
		{"another upstream", "id,upstream\na,\nb,\nc,a", "id,upstream\nc,b", "id,upstream\na,\nb,\nc,b",
			"[{c false [upstream]}]"},
		{"a look that finds nothing learned", "id,anchors,learned,observed_at\na,K1,K2,50d",
			"id,anchors,learned,observed_at\na,K1,,60d", "id,anchors,observed_at,seen_before\na,K1,60d,at 50d anchors K1 learned K2",
			"[{a false [learned observed_at]}]"},
		{"a second look at fixed anchors", "id,anchors\na,K1", "id,anchors,observed_at\na,K1 K2,60d",
			"id,anchors,observed_at,seen_before\na,K1 K2,60d,anchors K1", "[{a false [anchors observed_at]}]"},
		{"one at a state", "id,learned,observed_at\na,K1 K2@9d,20d", "id,learned,observed_at\na,K1 K2,60d",
			"id,learned,observed_at,seen_before\na,K1 K2,60d,at 20d learned K1 K2@9d", "[{a false [learned observed_at]}]"},
		{"one dated by its timer", "id,learned,observed_at\na,K1,20d", "id,learned\na,K1 K2@30d",
			"id,learned,observed_at,seen_before\na,K1 K2@30d,20d,at 20d learned K1", "[{a false [learned]}]"},
		{"one dated by a drawn timer", "id,learned,observed_at\na,K1,20d", `id,learned
a,"[{key: K2, pending_since: {uniform: [30d, 31d]}}]"`, `id,learned,observed_at,seen_before
a,"[{key: K2, pending_since: {uniform: [30d, 31d]}}]",20d,at 20d learned K1`, "[{a false [learned]}]"},
		{"one at the default anchors", "id,observed_at\na,20d", "id,anchors,observed_at\na,K2,60d",
			"id,anchors,observed_at,seen_before\na,K2,60d,at 20d", "[{a false [anchors observed_at]}]"},
		{"a third that is the same, and may yet be corrected",
			"id,anchors,observed_at,seen_before\na,K2,60d,at 9d anchors K2", "id,observed_at\na,90d",
			"id,anchors,observed_at,seen_before\na,K2,90d,at 9d anchors K2; at 60d anchors K2",
			"[{a false [observed_at]}]"},
		{"a fourth", "id,anchors,observed_at,seen_before\na,K2,90d,at 9d anchors K2; at 60d anchors K2",
			"id,observed_at\na,99d", "id,anchors,observed_at,seen_before\na,K2,99d," +
				"at 9d anchors K2; at 60d anchors K2; at 90d anchors K2",
			"[{a false [observed_at]}]"},
		{"a drawn one, beside a share", `id,observed_at,seen_before
a,"{uniform: [8d, 9d]}",at 1d share 5%`, "id,observed_at\na,60d", `id,observed_at,seen_before
a,60d,"[{at: 1d, share: 5%}, {at: {uniform: [8d, 9d]}}]"`, "[{a false [observed_at]}]"},
		{"a look at what the candidates only guess", `id,updates,anchors,observed_at,candidates
a,opaque,K1,9d,"[{tcp: no}, {anchors: [K1, K2]}, {anchors: [K1], assumed: [upstream]}]"`,
			"id,anchors,observed_at,tcp\na,K2,60d,yes", `id,updates,anchors,observed_at,tcp,seen_before,candidates
a,opaque,K2,60d,yes,at 9d anchors K1,"[{}, {seen_before: [{at: 9d, anchors: [K1, K2]}]}, ` +
				`{anchors: [K1], assumed: [upstream]}]"`, "[{a false [candidates anchors tcp observed_at]}]"},
		{"a third that is not", "id,anchors,observed_at,seen_before\na,K1,60d,at 9d anchors K1",
			"id,anchors,observed_at\na,K2,2027-04-01",
			"id,anchors,observed_at,seen_before\na,K2,2027-04-01,at 9d anchors K1; at 60d anchors K1",
			"[{a false [anchors observed_at]}]"},
		{"a date that was too late", "id,anchors,observed_at,seen_before\na,K1,2027-05-01,at 70d anchors K1",
			"id,observed_at\na,60d", "id,anchors,observed_at\na,K1,60d", "[{a false [observed_at]}]"},
		{"one that was too early", "id,anchors,observed_at\na,K2,6d", "id,observed_at,seen_before\na,60d,none",
			"id,anchors,observed_at,seen_before\na,K2,60d,none", "[{a false [observed_at seen_before]}]"},
		{"opaque in any way", "id,updates,candidates\na,opaque,[{updates: manual}]", "id,updates\na,opaque",
			"id,updates\na,opaque", "[{a false [candidates]}]"},
		{"an assumption that is answered", "id,users\na,5", "id,assumed\na,users", "id,users\na,5", "[]"},
		{"a new look that cannot confirm the defaults", "id,updates,upstream,anchors,observed_at\na,automatic,none,K1,9d",
			"id,anchors,observed_at,assumed\na,K1,9d,updates upstream",
			"id,anchors,observed_at,assumed\na,K1,9d,updates upstream", "[{a false [updates upstream assumed]}]"},
		{"a copy without a state, after a signal", "id,anchors,learned,observed_at\na,K1 K2,none,50d",
			"id,anchors,observed_at,assumed\na,K1,60d,learned", "id,anchors,learned,observed_at\na,K1,K1 K2,50d",
			"[{a false [anchors learned]}]"},
		{"one of another program", "id,software,learned\na,bind,K1 K2", "id,software,anchors,assumed\na,unbound,K1,learned",
			"id,software,anchors,assumed\na,unbound,K1,learned", "[{a false [software anchors learned assumed]}]"},
		{"one with a new key, after fixed anchors", "id,updates\na,manual", "id,anchors,assumed\na,K1 K2,updates",
			"id,anchors,assumed\na,K1 K2,updates", "[{a false [updates anchors assumed]}]"},
		{"one that is not understood", "id,learned,assumed\na,K1,upstream", "id,updates,assumed\na,opaque,learned",
			"id,updates,learned,assumed\na,opaque,K1,upstream", "[{a false [updates]}]"},
		{"one of another program, after two looks",
			"id,software,anchors,learned,observed_at,seen_before\na,unbound,K1,K1 K2,70d,at 65d anchors K1 learned K1",
			"id,software,updates,anchors,assumed\na,bind,automatic,K1,learned",
			`id,software,updates,anchors,observed_at,seen_before,assumed,candidates
a,bind,opaque,K1 K2,70d,at 65d anchors K1 learned K1,learned,"[{updates: automatic, anchors: [K1], learned: [K1, K2]}, ` +
				`{updates: automatic, anchors: [K1], observed_at: 70d1s, seen_before: ` +
				`[{at: 65d, anchors: [K1], learned: [K1]}, {at: 70d, anchors: [K1, K2]}]}]"`,
			"[{a false [candidates software updates anchors learned assumed]}]"},
		{"an undated copy of fixed anchors", "id,updates,anchors,observed_at\na,manual,K1,70d",
			"id,updates,anchors,assumed\na,manual,K1 K2,observed_at", `id,updates,anchors,observed_at,candidates
a,opaque,K1,70d,"[{updates: manual}, ` +
				`{updates: manual, anchors: [K1, K2], observed_at: 70d1s, seen_before: [{at: 70d, anchors: [K1]}]}]"`,
			"[{a false [candidates updates]}]"},
		{"one that has lost the new key", "id,updates,anchors,observed_at\na,manual,K1 K2,70d",
			"id,updates,anchors,assumed\na,manual,K1,observed_at",
			"id,updates,anchors,observed_at,seen_before\na,manual,K1,70d1s,at 70d anchors K1 K2",
			"[{a false [anchors observed_at]}]"},
		{"the days of a log", "id,anchors,observed_at,seen_before,assumed\na,K1,70d,at 9d anchors K1,upstream",
			"id,anchors,observed_at,seen_before,assumed\na,K2,90d,at 20d anchors K2,seen_before",
			"id,anchors,observed_at,seen_before,assumed\na,K2,90d," +
				"at 9d anchors K1; at 20d anchors K2; at 70d anchors K1,upstream", "[{a false [anchors observed_at]}]"},
		{"a state after fixed anchors", "id,updates,anchors,observed_at\na,manual,K1 K2,9d",
			"id,anchors,learned,observed_at,assumed\na,K1,K1 K2,70d,updates",
			"id,anchors,learned,observed_at,seen_before,assumed\na,K1,K1 K2,70d,at 9d anchors K1 K2,updates",
			"[{a false [updates anchors learned observed_at assumed]}]"},
		{"one that has learned nothing", "id,updates,anchors\na,manual,K1",
			"id,anchors,learned,observed_at,assumed\na,K1,K1,5d,updates",
			"id,updates,anchors,learned,observed_at,seen_before\na,manual,K1,K1,5d,anchors K1",
			"[{a false [learned observed_at]}]"},
		{"an undated state that has lost the new key", "id,updates,anchors,learned,observed_at\na,automatic,K1,K1 K2,15d",
			"id,anchors,learned,assumed\na,K1,K1,updates observed_at",
			"id,anchors,learned,observed_at,seen_before,assumed\na,K1,K1,15d1s," +
				"at 15d anchors K1 learned K1 K2,updates observed_at",
			"[{a false [updates learned observed_at assumed]}]"},
		{"an undated row that cannot learn", `id,updates,anchors,learned,candidates
a,opaque,K1 K2,none,"[{updates: automatic, anchors: [K1], learned: [K1, K2]}]"`,
			"id,software,updates\na,dnsmasq,automatic", "id,software,updates,anchors,learned\na,dnsmasq,automatic,K1 K2,none",
			"[{a false [candidates software updates]}]"},
		{"an answer, beside a change without a date", `id,updates,anchors,learned,observed_at,candidates
a,opaque,K1 K2,K1,70d,"[{updates: manual}, {updates: automatic, anchors: [K1], learned: [K1, K2], observed_at: 70d1s}]"`,
			"id,updates\na,automatic", `id,updates,anchors,learned,observed_at,candidates
a,opaque,K1 K2,K1,70d,"[{updates: automatic}, {updates: automatic, anchors: [K1], learned: [K1, K2], ` +
				`observed_at: 70d1s, seen_before: [{at: 70d, anchors: [K1, K2], learned: [K1]}]}]"`, "[{a false [candidates]}]"},
		{"a correction without a date", "id,updates,anchors,observed_at\na,manual,K1,70d", "id,anchors\na,K1 K2",
			"id,updates,anchors,observed_at\na,manual,K1 K2,70d", "[{a false [anchors]}]"},
		{"a look at a host whose files were not understood", "id,updates,observed_at,assumed\na,opaque,9d,learned",
			"id,anchors,observed_at\na,K1,70d",
			"id,updates,anchors,observed_at,seen_before,assumed\na,opaque,K1,70d,at 70d anchors K1,learned",
			"[{a false [anchors observed_at]}]"},
		{"an undated one with a key that the last look lacked", "id,updates,anchors,observed_at\na,manual,K1,70d",
			"id,anchors,assumed\na,K1 K2,updates", "id,anchors,observed_at,assumed\na,K1,70d,updates",
			"[{a false [updates assumed]}]"},
		{"one with a key that another program's state lacked",
			"id,software,anchors,learned,observed_at\na,bind,K1 K2,K1,70d",
			"id,software,anchors,assumed\na,unbound,K1 K2,learned",
			"id,software,anchors,observed_at,assumed\na,unbound,K1,70d,learned",
			"[{a false [software anchors learned assumed]}]"},
		{"one after files that were not understood", "id,updates,anchors,observed_at,assumed\na,opaque,K1,70d,learned",
			"id,updates,anchors,assumed\na,automatic,K1,learned", "id,updates,anchors,assumed\na,automatic,K1,learned",
			"[{a false [updates observed_at]}]"},
		{"such files, undated, after a look", "id,updates,anchors,observed_at\na,manual,K1,70d",
			"id,updates,anchors,assumed\na,opaque,K1,learned",
			"id,updates,anchors,observed_at,seen_before,assumed\na,opaque,K1,70d,at 70d anchors K1,learned",
			"[{a false [updates assumed seen_before]}]"},
		{"an undated copy after a look at an opaque host", "id,updates,anchors,observed_at\na,opaque,K1,70d",
			"id,anchors,assumed\na,K1 K2,learned updates",
			"id,updates,anchors,observed_at,seen_before,assumed\na,opaque,K1,70d,at 70d anchors K1,learned updates",
			"[{a false [assumed seen_before]}]"},
		{"one after both",
			"id,updates,anchors,observed_at,seen_before,assumed\na,opaque,K1,70d,at 70d anchors K1,learned",
			"id,updates,anchors,assumed\na,automatic,K1,learned",
			"id,updates,anchors,observed_at,seen_before,assumed\na,automatic,K1,70d,at 70d anchors K1,learned",
			"[{a false [updates]}]"},
		{"one of another program, after a look that lacked some other key",
			"id,software,anchors,learned,observed_at,seen_before\na,unbound,K1,K1 K2,70d,at 35d anchors K1 learned K2",
			"id,software,updates,anchors,assumed\na,bind,automatic,K1,learned",
			`id,software,updates,anchors,observed_at,seen_before,assumed,candidates
a,bind,opaque,K1 K2,70d,at 35d anchors K1 learned K2,learned,"[{updates: automatic, anchors: [K1], learned: [K1, K2]}, ` +
				`{updates: automatic, anchors: [K1], observed_at: 70d1s, seen_before: ` +
				`[{at: 35d, anchors: [K1], learned: [K2]}, {at: 70d, anchors: [K1, K2]}]}]"`,
			"[{a false [candidates software updates anchors learned assumed]}]"},
		{"one whose own look did", "id,software,anchors,learned,observed_at\na,unbound,K1,K2,70d",
			"id,software,updates,anchors,assumed\na,bind,automatic,K1,learned",
			`id,software,updates,anchors,observed_at,assumed,candidates
a,bind,opaque,K2,70d,learned,"[{updates: automatic, anchors: [K1], learned: [K2]}, ` +
				`{updates: automatic, anchors: [K1], observed_at: 70d1s, seen_before: [{at: 70d, anchors: [K2]}]}, ` +
				`{updates: automatic, anchors: [K1, K2], observed_at: 70d1s, seen_before: [{at: 70d, anchors: [K2]}]}]"`,
			"[{a false [candidates software updates anchors learned assumed]}]"},
		{"one after looks that lacked only a revoked key",
			"id,software,anchors,learned,observed_at,seen_before\na,unbound,K1,K2,200d,at 190d anchors K1 learned K2",
			"id,software,updates,anchors,assumed\na,bind,automatic,K1,learned",
			"id,software,updates,anchors,assumed\na,bind,automatic,K1,learned",
			"[{a false [software updates learned observed_at assumed]}]"},
		{"one without", "id,updates\na,manual", "id,assumed\na,updates", "id,updates\na,manual", "[]"},
		{"an assumption that is not answered", "id\na", "id,assumed\na,upstream", "id,assumed\na,upstream", "[{a false [assumed]}]"},
		{"no longer opaque", "id,updates,candidates\na,opaque,[{updates: manual}]", "id,updates\na,automatic",
			"id,updates\na,automatic", "[{a false [candidates updates]}]"},
	} {
		got, changes, err := updated(t, c.stored, c.update)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		want := must.Have(population.Parse("want.csv", []byte(c.want)))
		if got.Manifest.Hash() != want.Manifest.Hash() || fmt.Sprint(changes) != c.changes {
			t.Errorf("%s: the changes are %v, and the population\n%s", c.name, changes, got.Manifest.Encode())
		}
	}
}

func TestAnUpdateReachesEveryChunk(t *testing.T) {
	var stored, update, want strings.Builder
	for i := range 5 * population.ShardSize {
		users := 1
		if i%3 != 0 {
			fmt.Fprintf(&stored, "\nr%d,1", i)
		}
		if i%3 == 0 || i%2 == 0 {
			users = 2
			fmt.Fprintf(&update, "\nr%d,2", i)
		}
		fmt.Fprintf(&want, "\nr%d,%d", i, users)
	}
	got, changes, err := updated(t, "id,users"+stored.String(), "id,users"+update.String())
	must.Have(got, err)
	fresh := must.Have(population.Parse("want.csv", []byte("id,users"+want.String())))
	if got.Manifest.Hash() != fresh.Manifest.Hash() || len(changes) != strings.Count(update.String(), "\n") {
		t.Errorf("%d changes give another population than the edited file", len(changes))
	}
}

func TestAnUpdateNamesItsOwnBadLine(t *testing.T) {
	for _, update := range []string{
		"id,users\na,2\na,3", "id,upstream\nb,\na,nobody", "id,users\nb,2\na,many",
		"id,software\nb,bind\na,bind",
	} {
		if _, _, err := updated(t, "id,software\na,\nb,knot", update); err == nil || !strings.Contains(err.Error(), "update.csv:3") {
			t.Errorf("%q gives %v", update, err)
		}
	}
}
