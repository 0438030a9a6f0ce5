package worker

import (
	"testing"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

func TestAWorkerThatIsTooSmallLeavesItsSeatsToTheOthers(t *testing.T) {
	ps, all := plays{byID: map[string]*play{}}, dispatch.Range{To: 8}
	defer ps.dismiss(func(string, *play) bool { return true })
	offer := &link.Assign{Shards: all}
	offer.Play = &link.Play{ID: "play", Casting: new(engine.Casting), Vacant: []dispatch.Range{all}}
	sits := func(seated map[string]int) bool {
		offer.Play.Seated = seated
		seats, err := ps.sit(offer, new(link.Node), nil)
		return err == nil && len(seats) > 0
	}
	others := map[string]int{"other": 4}
	if !sits(others) {
		t.Error("it declined at first")
	}
	ps.fail("play", memory.ErrTooLarge)
	if sits(others) || !sits(nil) {
		t.Error("after a failure it must sit only if nobody else does")
	}
}
