package node

import (
	"testing"

	"halvard.example/rollcall/internal/service"
)

func TestOnlyVotersThatCanSaveStandInForARevokedOne(t *testing.T) {
	well := service.Node{Name: "c", Up: true, Voter: true}
	for name, c := range map[string]struct {
		change func(*selfReport)
		enough bool
	}{
		"well":       {func(*selfReport) {}, true},
		"older":      {func(r *selfReport) { r.Condition = service.OtherRelease }, true},
		"down":       {func(r *selfReport) { r.Up = false }, false},
		"a learner":  {func(r *selfReport) { r.Voter = false }, false},
		"recovering": {func(r *selfReport) { r.Recovering = true }, false},
	} {
		reports := []selfReport{{Node: well}, {Node: well}, {Node: well}}
		reports[0].Name, reports[1].Name = "a", "b"
		c.change(&reports[2])
		if err := checkVoters(reports, "a"); (err == nil) != c.enough {
			t.Errorf("with one that is %s: %v", name, err)
		}
	}
}
