package facts_test

import (
	"encoding/csv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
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
	columns := must.Have(store.Splice(value.FieldCount, opened.Excerpt(0, chunk.Rows)))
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
	t.Parallel()
	r, start := rand.New(rand.NewPCG(*orderFrom, 700)), rollover.Start.Unix()
	world := facts.NewWorld(must.Have(keyset.Build(rollover)), func(software string) bool { return software != "powerdns" })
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
