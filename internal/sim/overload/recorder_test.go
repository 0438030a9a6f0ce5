package overload

import (
	"math"
	"testing"

	"halvard.example/rollcall/keyset"
)

// The site is offered four times its capacity in every other second, but for an outage in the second phase.
func TestSharesThatChangeTooOftenAreBlurredButKeepOutagesAndPhases(t *testing.T) {
	const limit, step, end = 100, 50_001, 100_000
	outage := keyset.Span{From: 70_003, To: 70_010}
	timeline := &keyset.Timeline{Sites: make([]keyset.Site, 1), End: end, Phases: make([]keyset.Phase, 2)}
	timeline.Phases[0].Span, timeline.Phases[1].Span = keyset.Span{To: step}, keyset.Span{From: step, To: end}
	r := newRecorder(timeline, limit)
	for now := range int64(end) {
		share := [...]Share{All, shareOf(0.25)}[now%2]
		if outage.Contains(now) {
			share = Out
		}
		r.add(now, []service{{shares: [...]Share{share, All}}}, now == 0 || now == step)
	}
	all := r.upTo(end).finish(end)
	shares, err := Decode(timeline, all.Encode(timeline.Phases[0].Span), all.Encode(timeline.Phases[1].Span))
	if err != nil || shares.Rows() > limit+end/sharpSeconds {
		t.Fatalf("there are %d rows, and the error %v", all.Rows(), err)
	}
	var row Row
	for at, want := range map[int64]float64{10: 1, 11: 0.25, 30_000: 0.4, 70_003: 0, 70_009: 0, 90_000: 0.4} {
		shares.At(at, &row)
		if got := row.Share(0, OverUDP).chance(); math.Abs(got-want) > 0.01 || row.Share(0, OverTCP) != All {
			t.Errorf("in second %d it serves %.3f, want %.2f", at, got, want)
		}
	}
}
