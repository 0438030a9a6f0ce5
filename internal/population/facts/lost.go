package facts

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/population/value"
)

// A Loss is a fact that a record no longer has, in the words of an inventory.
type Loss struct {
	Field string `json:"field"`
	Value string `json:"value"`
	// Last is the latest date for which it is lost. An undated fact has none.
	Last time.Time `json:"last_date,omitzero"`
}

// Lost lists the facts that a later record lacks. The undated cells of a registered row are only its values.
func (w *World) Lost(was, is Record) (losses []Loss) {
	if slices.Equal(was.Facts, is.Facts) && (was.Registered == nil) == (is.Registered == nil) &&
		(was.Registered == nil || *was.Registered == *is.Registered) {
		return nil
	}
	after := w.standing(nil, is)
	for _, f := range w.standing(nil, was) {
		if f.isRemark() || f.Turn == turnRegistered && (!f.isDated() || f.isOnlyValue(after)) || !f.beyond(after) {
			continue
		}
		var last time.Time
		if f.isDated() {
			last = time.Unix(f.Dates.Last(), 0).UTC()
		}
		add := func(field int, stored string) {
			if text, _ := value.Written(field, stored); text != "" { // Its roster has been bound.
				losses = append(losses, Loss{value.FieldNames[field], text, last})
			}
		}
		switch {
		case f.Field == fieldGroup && f.Value != "":
			losses = append(losses, Loss{"group", f.Value, last})
		case f.isLook() && f.Value+f.With == "":
			losses = append(losses, Loss{value.FieldNames[value.ObservedAt], "", last})
		case f.isLook():
			add(value.Anchors, f.Value)
			add(value.Learned, f.With)
		case f.Field == fieldTraffic:
			add(value.Source, trafficSource)
		case f.Field != fieldGroup:
			add(f.setting(), f.Value)
		}
	}
	return losses
}

// isOnlyValue reports whether some facts give a setting this value and no other, which then holds on every date.
func (f Fact) isOnlyValue(facts []Fact) bool {
	same := func(g Fact) bool { return g.Field == f.Field && g.Value == f.Value }
	other := func(g Fact) bool { return g.Field == f.Field && g.Value != f.Value }
	return !f.isLook() && slices.ContainsFunc(facts, same) && !slices.ContainsFunc(facts, other)
}
