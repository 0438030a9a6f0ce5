package facts_test

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// storedRows returns some of drawLine's, most of them with few cells.
func storedRows(r *rand.Rand) (rows []facts.Row) {
	var text strings.Builder
	table, names := csv.NewWriter(&text), strings.Split(headings, ",")
	text.WriteString(headings + "\ncache" + strings.Repeat(",", len(names)-1) + "\n")
	for i := range 400 {
		cells := must.Have(csv.NewReader(strings.NewReader(drawLine(r, strings.Repeat("r", 1+i)))).Read())
		if i%3 > 0 {
			clear(cells[slices.Index(names, "seen_before"):])
			cells[slices.Index(names, "software")] = []string{"unbound", "powerdns"}[i%2]
		}
		must.Have(0, table.WriteAll([][]string{cells}))
	}
	pop := must.Have(population.Parse("rows.csv", []byte(text.String())))
	chunk := pop.Manifest.Inventory[0]
	opened := must.Have(store.Open(pop.Chunks, chunk.Hash, chunk.Rows))
	columns := must.Have(store.Splice(value.AllFields, opened.Excerpt(0, chunk.Rows)))
	rows = make([]facts.Row, chunk.Rows)
	for i := range rows {
		rows[i].Group = opened.GroupNames[opened.Groups[i]]
		columns.Read(i, &rows[i].Row)
		if i%5 == 0 {
			rows[i].Row[value.Source] = ""
		}
	}
	return rows
}

func TestAProlongedLookChangesOnlyTheObservations(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	r, start := rand.New(rand.NewPCG(*orderFrom, 700)), rollover.Start.Unix()
	world := facts.NewWorld(facts.OutlineOf(must.Have(keyset.Build(rollover))), func(software string) *profile.Profile {
		return &profile.Profile{SendsSignals: software != "powerdns"}
	})
	rows, found := storedRows(r), map[bool]uint64{}
	for range 500 * *orderCases {
		var was facts.Record
		if r.IntN(4) > 0 {
			was.Registered = &rows[r.IntN(len(rows))]
		}
		var last facts.Row
		for range 1 + r.IntN(4) {
			last = rows[r.IntN(len(rows))]
			last.Row[[]int{value.Software, value.Software, value.Owner, value.Owner, value.ObservedAt}[r.IntN(5)]] = ""
			was, _, _ = (&facts.Adder{World: world}).Add(was, &last, start+r.Int64N(100)*input.Day)
		}
		at := r.Int64N(600) * 6 * input.Hour
		last.Row[value.ObservedAt] = value.Number(value.OpNumber, at)
		is, _, _ := (&facts.Adder{World: world}).Add(was, &last, start)
		seen, prolongs := world.Prolongs(was, is)
		if !prolongs {
			continue
		}
		found[seen == keyset.Always]++
		want, got := world.Derive(was), world.Derive(is)
		if seen != keyset.Always {
			want.Row[value.ObservedAt] = value.Number(value.OpDate, start+seen)
			for _, field := range []int{value.SeenBefore, value.Updates, value.Candidates} {
				want.Row[field] = got.Row[field]
			}
		}
		if got != want {
			t.Fatalf("%+v with %+v, seen again at %d, gives\n%#v, not\n%#v", was.Registered, was.Facts, at, got, want)
		}
	}
	if min(found[true], found[false]) < *orderCases/10 {
		t.Errorf("too few looks were prolonged: %v", found)
	}
}

// drawSignalled returns a resolver's registered line, some looks at it, and a signal.
func drawSignalled(r *rand.Rand, id string) (lines [3]string) {
	names, silent := strings.Split(headings, ","), r.IntN(2) == 0
	line := func(undated bool) string {
		cells := strings.Split(drawLine(r, id), `","`)
		for i := 3; i < len(cells)-1; i++ {
			if names[i] != "software" && r.IntN(3) == 0 || names[i] == "candidates" && cells[i-1] == "" {
				cells[i] = ""
			}
		}
		cells[slices.Index(names, "users")] = []string{"", "5", "5", "5"}[r.IntN(4)]
		if r.IntN(10) == 0 {
			cells[slices.Index(names, "anchors")] = "{mix: [{share: 50%, value: [K1]}, {share: 50%, value: [K1, K2]}]}"
		}
		if silent && r.IntN(8) > 0 {
			cells[slices.Index(names, "software")] = "powerdns"
		}
		if undated {
			cells[1], cells[2] = []string{"", cells[1]}[r.IntN(2)], []string{"", "", cells[2]}[r.IntN(3)]
		}
		return "\n" + strings.Join(cells, `","`)
	}
	lines[0] = line(r.IntN(2) == 0)
	for range r.IntN(3) {
		lines[1] += line(false)
	}
	lines[2] = fmt.Sprintf("\n%s,signals,opaque,%s,%dd,users,signal",
		id, []string{"K1", "K1 K2", "K2", "other"}[r.IntN(4)], r.IntN(200)-5)
	return lines
}

// compareBothWays returns what some signals change, and says how that differs if every row is read. Compare does so
// for populations whose profiles differ.
func compareBothWays(t *testing.T, resolvers ...[3]string) (got population.Difference, mismatch string) {
	t.Helper()
	files := [...]string{
		headings + "\ncache,,,,,,bind,,,,,,,,,,", headings + "\ncache,,,,,,bind,,,,,,,,,,",
		"id,group,updates,anchors,observed_at,assumed,source",
	}
	for _, lines := range resolvers {
		for i := range files {
			files[i] += lines[i]
		}
	}
	earlier, later := bind(after(t, files[0], files[1])), after(t, files[0], files[1:]...)
	got = must.Have(population.Compare(t.Context(), earlier, bind(later)))
	last, known := got.LastObserved(must.Have(earlier.LastObserved()))
	if want := must.Have(bind(later).LastObserved()); known && last != want {
		return got, fmt.Sprintf("the last look is at %d, not %d", last, want)
	}
	later.Manifest.Profiles = append(slices.Clip(later.Manifest.Profiles), later.Manifest.Profiles...)
	want := must.Have(population.Compare(t.Context(), earlier, bind(later)))
	say := func(d population.Difference) string {
		return fmt.Sprint(d.Observed, d.Altered, d.Unassumed, d.TakenBack, d.Fields, d.Stakes)
	}
	if say(got) != say(want) {
		return got, fmt.Sprintf("the difference is %s, not %s", say(got), say(want))
	}
	return got, ""
}

func TestAnUpdateOfSignalsDiffersAsItsRowsDo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var observed uint64
	for seed := *orderFrom; seed < *orderFrom+*orderCases; seed++ {
		r, resolvers := rand.New(rand.NewPCG(seed, 8145)), make([][3]string, 60)
		for i := range resolvers {
			resolvers[i] = drawSignalled(r, fmt.Sprint("r", i))
		}
		got, mismatch := compareBothWays(t, resolvers...)
		observed += uint64(got.Observed)
		if mismatch == "" {
			resolvers = resolvers[:1]
		} else {
			t.Errorf("case %d: %s", seed, mismatch)
		}
		for _, one := range resolvers {
			if _, mismatch := compareBothWays(t, one); mismatch != "" {
				t.Errorf("for %s\n%s", one, mismatch)
			}
		}
	}
	if observed < 5**orderCases {
		t.Errorf("only %d were newer observations", observed)
	}
}

func TestASignalIsNotOutrankedForWhatItCannotShow(t *testing.T) {
	t.Parallel()
	roster := bind(after(t, "id,software,updates,users\na,unbound,automatic,5\nb,powerdns,package,5"))
	_, changes, err := roster.Revise(t.Context(), populationtest.Revision(
		"id,updates,anchors,observed_at,assumed,source\na,opaque,K1 K2,60d,users,signal\nb,opaque,K1 K2,60d,users,signal"))
	if err != nil || len(changes) != 1 || changes[0].Outranked != nil {
		t.Errorf("the changes are %+v, with the error %v", changes, err)
	}
}

func TestALookInThePlansFirstSecondIsNotTakenBackByALaterOne(t *testing.T) {
	t.Parallel()
	const registered, first = "id,anchors\na,K2", state + "0d,K1\na,19d,K1"
	earlier, later := after(t, registered, first), after(t, registered, first, state+"50d,K1 K2")
	if d := must.Have(population.Compare(t.Context(), bind(earlier), bind(later))); d.TakenBack || !d.OnlyObserved() {
		t.Errorf("the difference is %+v", d)
	}
}
