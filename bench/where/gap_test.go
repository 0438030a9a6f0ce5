package main

import (
	"testing"
	"time"
)

func TestAGapShowsWhoAddedUp(t *testing.T) {
	line := func(msg string, to, took int64) entry {
		return entry{Time: time.Unix(to, 0), Msg: msg, Run: "r", Task: "census", Took: time.Duration(took) * time.Second}
	}
	const round = "finished a round"
	phases := machines{
		{name: "leader", log: []entry{line("claiming a run", 0, 0), line(round, 1, 1), line(round, 6, 2)}},
		{name: "peer", log: []entry{line("added up a part of a census", 3, 2)}},
		{name: "idle"},
	}.rehearsal("r")
	if len(phases) != 3 {
		t.Fatalf("got %+v, want two rounds and a gap", phases)
	}
	if gap := phases[1]; gap.length() != 3*time.Second || gap.workers != 2 || gap.tail != "peer added up for 2.00" {
		t.Errorf("got %+v", gap)
	}
}
