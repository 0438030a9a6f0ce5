package population_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
)

var reviseCases = flag.Uint64("revise-cases", 2, "random series of updates")

// revise returns a roster after an update or, if the text begins with a minus, a retraction.
func revise(t *testing.T, p *plan.Plan, r *population.Roster, text string) (*population.Roster, *population.Population) {
	t.Helper()
	pop, _, err := r.Revise(t.Context(), populationtest.Revision(text))
	if err != nil {
		t.Fatalf("%.200s: %v", text, err)
	}
	return bind(p, pop), pop
}

// A member is all that a rehearsal knows of a resolver.
type member struct {
	ID, Group, Owner string
	population.Resolver
}

func membersOf(t *testing.T, r *population.Roster) (all []member) {
	t.Helper()
	for k := range r.Shards() {
		shard, listing := must.Have(r.Shard(k)), must.Have(r.Listing(k))
		routing := must.Have(r.Routing(k))
		for i := range shard.Len() {
			m := member{ID: string(shard.AppendID(nil, i)), Group: r.Groups()[shard.Group(i)], Owner: shard.Owner(i)}
			shard.Draw(i, &m.Resolver)
			if listing.Owner(i) != m.Owner || listing.Users(i) != m.Users || listing.Group(i) != shard.Group(i) {
				t.Fatalf("%s is listed otherwise than it is drawn", m.ID)
			}
			asks, setsCD := shard.Route(i, new(population.Resolver))
			if routed, alike := routing.Route(i, new(population.Resolver)); !slices.Equal(routed, asks) || alike != setsCD {
				t.Fatalf("%s is routed otherwise than it is drawn", m.ID)
			}
			all = append(all, m)
		}
	}
	for _, m := range all {
		for _, b := range m.Behaviours {
			for _, index := range b.Upstreams {
				if !reflect.DeepEqual(*must.Have(r.Cache(index)), all[index].Resolver) {
					t.Fatalf("the copy of the cache %s differs from its row", all[index].ID)
				}
			}
		}
	}
	return all
}

func checkMembers(t *testing.T, what string, got, want []member) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("%s: %d resolvers, not %d", what, len(got), len(want))
	}
	for i := range got {
		if reflect.DeepEqual(got[i], want[i]) {
			continue
		}
		every := cmp.Exporter(func(reflect.Type) bool { return true })
		if diff := cmp.Diff(want[i], got[i], cmpopts.EquateEmpty(), every); diff != "" {
			t.Fatalf("%s: %s differs: %s", what, got[i].ID, diff)
		}
	}
}

// A sheet is an inventory by id. Each row has a group, an owner, users and an upstream.
type sheet map[string][4]string

func (s sheet) String() string {
	var text strings.Builder
	text.WriteString("id,group,owner,users,upstream,assumed\n")
	for id, row := range s {
		fmt.Fprintf(&text, "%s,%s,users\n", id, strings.Join(row[:], ","))
	}
	return text.String()
}

// drawUpdate edits some rows, and returns the cells that it gave. Only even rows are caches, so there is no loop.
func (s sheet) drawUpdate(r *rand.Rand, rows int) sheet {
	caches := []string{"none"}
	for _, id := range slices.Sorted(maps.Keys(s)) {
		if id[len(id)-1]%2 == 0 {
			caches = append(caches, id)
		}
		if s[id][0] == "hubs" {
			caches = append(caches, "hubs")
		}
	}
	update, ids := sheet{}, 100<<r.IntN(8)
	for range rows {
		n := r.IntN(ids)
		row := [4]string{[]string{"east", "west"}[r.IntN(2)], fmt.Sprint("o", r.IntN(9)), fmt.Sprint(r.IntN(99))}
		if n%2 == 1 {
			row[3] = caches[r.IntN(len(caches))]
		} else if n%50 == 0 {
			row[0] = "hubs"
		}
		row[r.IntN(4)], row[r.IntN(4)] = "", ""
		update[fmt.Sprint("r", n)] = row
	}
	for id, row := range update {
		edited := s[id]
		for i, cell := range row {
			if cell != "" {
				edited[i] = cell
			}
		}
		s[id] = edited
	}
	return update
}

func TestUpdatesGiveWhatTheEditedInventoryWould(t *testing.T) {
	t.Parallel()
	p := testPlan()
	for seed := range *reviseCases {
		r, edited := rand.New(rand.NewPCG(seed, 1)), sheet{}
		edited.drawUpdate(r, []int{3, 3000}[seed%2])
		roster := bind(p, must.Have(combine("i.csv", edited.String())))
		wasFresh := roster
		for step := range 10 {
			next, pop := revise(t, p, roster, edited.drawUpdate(r, 1<<r.IntN(13)).String())
			whole := must.Have(combine("i.csv", edited.String()))
			fresh, what := bind(p, whole), fmt.Sprintf("case %d, update %d", seed, step)
			checkMembers(t, what, membersOf(t, next), membersOf(t, fresh))
			if must.Have(next.Users()) != must.Have(fresh.Users()) ||
				!slices.Equal(pop.Manifest.Assumptions(), whole.Manifest.Assumptions()) {
				t.Fatalf("%s: the manifest sums up other rows", what)
			}
			got := must.Have(population.Compare(t.Context(), roster, next))
			want := must.Have(population.Compare(t.Context(), wasFresh, fresh))
			if got.Joined != want.Joined || got.ShedUsers != want.ShedUsers || got.Altered != want.Altered {
				t.Fatalf("%s: the changed rows alone show %+v, and all show %+v", what, got, want)
			}
			roster, wasFresh = next, fresh
		}
	}
}

func TestARetractionUndoesItsUpdate(t *testing.T) {
	t.Parallel()
	p := testPlan()
	for seed := range *reviseCases {
		r, edited := rand.New(rand.NewPCG(seed, 2)), sheet{}
		edited.drawUpdate(r, 1000)
		roster := bind(p, must.Have(combine("i.csv", edited.String())))
		update := edited.drawUpdate(r, 4000).String()
		updated, _ := revise(t, p, roster, update)
		restored, once := revise(t, p, updated, "-"+update)
		checkMembers(t, fmt.Sprint("case ", seed), membersOf(t, restored), membersOf(t, roster))
		if d := must.Have(population.Compare(t.Context(), updated, restored)); int(d.Left) != updated.Len()-roster.Len() {
			t.Errorf("case %d: %d are said to have left", seed, d.Left)
		}
		if _, twice := revise(t, p, restored, "-"+update); twice.Manifest.Hash() != once.Manifest.Hash() {
			t.Errorf("case %d: the repeat changes the population", seed)
		}
	}
}

func TestARetractedDateNoLongerMovesTheOrigin(t *testing.T) {
	p := testPlan()
	roster, _ := revise(t, p, bind(p, must.Have(combine("i.csv", "id\na\nb"))), "id,restarts\nb,at -200d")
	for _, mistake := range []string{"id,observed_at\na,-900d", "id,restarts\na,at -900d", "id,learned\nc,K1 K2@-900d"} {
		mistaken, _ := revise(t, p, roster, mistake)
		restored, _ := revise(t, p, mistaken, "-"+mistake)
		if want := roster.Timeline().FirstDate; mistaken.Timeline().FirstDate >= want || restored.Timeline().FirstDate != want {
			t.Errorf("after %q and its retraction, the first date is %d, not %d", mistake, restored.Timeline().FirstDate, want)
		}
	}
}

func TestAnUpdateChangesNothingThatItDoesNotGive(t *testing.T) {
	t.Parallel()
	const rows = 40
	for seed := range 5 * *reviseCases {
		planText, inventory := populationtest.Observed(seed, rows)
		p := must.Have(plan.Parse("plan.yaml", []byte(planText)))
		roster := bind(p, must.Have(population.Parse("stored.csv", populationtest.CSV(inventory))))
		want, update := membersOf(t, roster), []string{"id,owner"}
		for i := range want {
			want[i].Owner, update = "new", append(update, want[i].ID+",new")
		}
		next, _ := revise(t, p, roster, strings.Join(update, "\n"))
		checkMembers(t, fmt.Sprint("case ", seed), membersOf(t, next), want)
	}
}

func TestStorageFollowsWhatChanged(t *testing.T) {
	t.Parallel()
	const rows = 3000
	lines := func(heading string, every, first int, cells string) string {
		all := []string{heading}
		for i := first; i < rows; i += every {
			all = append(all, fmt.Sprintf("r%d,%s", i*7919%100_000, strings.ReplaceAll(cells, "#", fmt.Sprint(i*i%9973))))
		}
		return strings.Join(all, "\n")
	}
	size := func(p *population.Population) (n int) {
		for _, chunk := range p.Chunks {
			n += len(chunk)
		}
		return n
	}
	p, registered := testPlan(), must.Have(combine("i.csv", lines("id,owner,users", 1, 0, "o#,#")))
	roster, stored := bind(p, registered), 0
	var pop *population.Population
	for day := range 50 {
		roster, pop = revise(t, p, roster, lines("id,learned,observed_at", 50, day, fmt.Sprintf("K1,%dd", day)))
		stored += size(pop)
	}
	if stored > 2*size(registered) || len(pop.Manifest.Facts) > 16 {
		t.Errorf("%d bytes of rows have had %d of updates, in %d layers", size(registered), stored, len(pop.Manifest.Facts))
	}
	roster = bind(p, registered)
	var first int
	for day := range 20 {
		roster, pop = revise(t, p, roster, lines("id,anchors,observed_at,source", 1, 0, fmt.Sprintf("K1,%dd,signal", day)))
		if day == 0 {
			first = size(pop)
		}
	}
	if size(pop) > first+100 || len(pop.Manifest.Facts) != 1 {
		t.Errorf("equal signals took %d bytes at first, and now %d in %d layers", first, size(pop), len(pop.Manifest.Facts))
	}
}

func TestRowsAndGroupsJoinAPopulationThatHasHadUpdates(t *testing.T) {
	p := testPlan()
	roster, _ := revise(t, p, bind(p, must.Have(combine("g.yaml", "groups: [{name: g, count: 2}]"))), "id,tcp\nb,no")
	more := []population.Source{
		{Name: "more.csv", Data: []byte("id,upstream\na,b\n")},
		{Name: "more.yaml", Data: []byte("groups: [{name: homes, count: 3, upstream: a}]")},
	}
	extended := bind(p, must.Have(roster.Extend(t.Context(), more...)))
	fresh := must.Have(population.Combine(append(must.Have(roster.Files(t.Context()))[1:], append(more,
		population.Source{Name: "g.yaml", Data: []byte("groups: [{name: g, count: 2}]")})...)...))
	checkMembers(t, "extended", membersOf(t, extended), membersOf(t, bind(p, fresh)))
	if _, err := extended.Extend(t.Context(), more[0]); err == nil || !strings.Contains(err.Error(), "duplicate id") {
		t.Errorf("the same row again gives %v", err)
	}
}

func TestAnUpdateNamesItsOwnBadLine(t *testing.T) {
	roster := bind(testPlan(), must.Have(combine("i.csv", "id,software,observed_at\na,,\nb,knot,9d")))
	for _, update := range []string{
		"id,users\na,2\na,3", "id,upstream\nb,\na,nobody", "id,users\nb,2\na,many", "id,software\nb,bind\na,bind",
		"id,software,observed_at\nc,,\nb,outranked,1d", "id,observed_at\na,1d\n" + `b,"{uniform: [1d, 2d]}"`,
		"-id,observed_at\nb,9d\nb,8d",
	} {
		_, _, err := roster.Revise(t.Context(), populationtest.Revision(update))
		if err == nil || !strings.Contains(err.Error(), "update.csv:3") {
			t.Errorf("%q gives %v", update, err)
		}
	}
}
