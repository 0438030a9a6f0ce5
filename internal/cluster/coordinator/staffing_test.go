package coordinator

import (
	"testing"

	"halvard.example/rollcall/internal/cluster/link"
)

func TestTheWorkerWithTheMostIdlePowerConducts(t *testing.T) {
	worker := func(name string, threads int, rank float64, booked int) candidate {
		return candidate{Node: link.Node{Instance: name, Threads: threads}, rank: rank, booked: booked}
	}
	all := []candidate{
		worker("quick and small", 1, 1.5, 0), worker("huge", 64, 0.9, 0), worker("large", 8, 1, 0),
		worker("large and slow", 8, 0.1, 0), worker("large and booked", 8, 1, 1),
	}
	sortCandidates(all, "")
	var deposed []string
	for _, want := range []string{"large", "huge", "large and booked", "quick and small", "large and slow"} {
		if got := all[bestConductor(all, deposed)].Instance; got != want {
			t.Fatalf("after %q, %q conducts, want %q", deposed, got, want)
		}
		deposed = append(deposed, want)
	}
}
