package root

import "halvard.example/rollcall/keyset"

// EarliestStart returns how early a prelude that ends at a moment plays a start.
func (w *World) EarliestStart(until int64) int64 { return until - w.ResignEvery - w.Sets[0].TTL }

// PreludeFrom returns that, and whether the root answers all the queries of such a prelude.
func (w *World) PreludeFrom(until int64) (from int64, calm bool) {
	from = w.EarliestStart(until)
	return from, w.Unloaded.NextRiskAnywhere(from) > until
}

// SteadyUntil returns when a cache that has always served as it does now may next give another set.
func (w *World) SteadyUntil(now int64) int64 {
	if next := w.SetAt(now-w.Fastest) + 1; next < len(w.Sets) {
		return w.Sets[next].From + w.Fastest
	}
	return keyset.Never
}
