package facts

import (
	"testing"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

func TestWhatAnotherFileMayHaveRepeatedIsNotRetractedAlone(t *testing.T) {
	w := worldOfTwoKeys()
	w.BlurredUntil = new(50 * day)
	signal := func(keys keyset.Keys, dates Dates) Fact {
		return Fact{Field: fieldKeys, Source: Signal, Value: w.asAnchors(keys), Dates: dates}
	}
	for f, refused := range map[Fact]bool{
		signal(1, on(40*day)): true, signal(1, daily(50*day, 60*day)): true, signal(3, daily(4*day, 5*day)): true,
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
