package facts

import (
	"testing"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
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

func TestOnlyBadNewsOfABlurredTimeMayHaveBeenRepeated(t *testing.T) {
	w := worldOfTwoKeys()
	w.BlurredUntil = new(int64(50 * day))
	signal := func(keys keyset.Keys, dates Dates) Fact {
		return Fact{Field: fieldKeys, Source: Signal, Value: w.asAnchors(keys), Dates: dates}
	}
	for f, refused := range map[Fact]bool{
		signal(1, on(40*day)): true, signal(1, daily(50*day, 60*day)): true,
		signal(3, on(40*day)): false, signal(1, on(60*day)): false, signal(1, on(0)): false,
		{Field: value.Updates, Value: manual, Dates: on(9 * day)}:       true,
		{Field: value.Updates, Value: automatic, Dates: on(9 * day)}:    false,
		{Field: value.Updates, Value: manual, Turn: turnJoined}:         true,
		{Field: value.Updates, Value: manual, Turn: 1, Saved: 50 * day}: true,
		{Field: value.Updates, Value: manual, Turn: 1, Saved: 51 * day}: false,
	} {
		was := Record{Registered: new(Row), Facts: Set{f}}
		if err := w.CheckLeft(was, Record{Registered: new(Row)}); (err != nil) != refused || w.CheckLeft(was, was) != nil {
			t.Errorf("%+v: got %v", f, err)
		}
	}
}
