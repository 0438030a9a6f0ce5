package facts

import (
	"testing"

	"halvard.example/rollcall/internal/population/value"
)

func TestARetractionLeavesTheDaysThatAnEarlierImportOfFormat3Gave(t *testing.T) {
	w := worldOfOneKey()
	days := func(first, last int64) Dates { return daily(first*day, last*day) }
	date := func(d int64) string { return value.Number(value.OpDate, d*day) }
	imported := func(first, last int64) *Row {
		earlier := value.Join(value.OpRecord, date(first), w.asAnchors(1), "", "", date(last-1))
		return &Row{Partial: true, Group: SignalGroup, Row: value.Row{
			value.Source: signalSource, value.Anchors: w.asAnchors(1), value.ObservedAt: date(last),
			value.SeenBefore: value.Join(value.OpList, earlier),
		}}
	}
	for _, c := range []struct {
		imports, retracted [][2]int64
		left               Dates
	}{
		{[][2]int64{{2, 4}, {3, 6}}, [][2]int64{{3, 6}}, days(2, 4)},
		{[][2]int64{{2, 4}, {3, 6}}, [][2]int64{{3, 6}, {3, 6}}, days(2, 4)},
		{[][2]int64{{2, 4}, {3, 6}}, [][2]int64{{3, 6}, {2, 4}}, ""},
		{[][2]int64{{2, 4}, {3, 6}}, [][2]int64{{2, 4}, {3, 6}}, ""},
		{[][2]int64{{3, 4}, {1, 6}}, [][2]int64{{1, 6}}, days(3, 4)},
		{[][2]int64{{3, 6}}, [][2]int64{{3, 6}}, ""},
	} {
		var arrivals Arrivals
		var stored Set
		for _, span := range c.imports {
			look := Fact{Field: fieldKeys, Source: Signal, Value: w.asAnchors(1), Dates: days(span[0], span[1])}
			stored = stored.With(look)
			arrivals = arrivals.With(stored)
		}
		record := Record{Registered: new(Row), Facts: arrivals.NoteIn(stored)}
		for _, span := range c.retracted {
			next, err := w.Retract(record, imported(span[0], span[1]))
			if err != nil {
				t.Fatalf("%v: %v", c, err)
			}
			record = next
		}
		var left Dates
		for _, f := range w.standing(nil, record) {
			left = left.with(f.Dates)
		}
		if left != c.left {
			t.Errorf("of %v without %v, %v is left", c.imports, c.retracted, left.appendRuns(nil))
		}
	}
}
