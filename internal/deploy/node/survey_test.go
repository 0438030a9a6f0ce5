package node

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/service"
)

func TestASurveyListsEachCloneOnce(t *testing.T) {
	clone := func(instance string, up bool) service.Node {
		return service.Node{Name: "clone", Role: "worker", PID: 1, Instance: instance, Up: up}
	}
	nodes := combine([]selfReport{
		{Workers: []service.Node{clone("moved", false), clone("stayed", true), clone("ended", false)}},
		{Workers: []service.Node{clone("moved", true), clone("stayed", true)}},
	}, 0)
	if want := []service.Node{clone("moved", true), clone("stayed", true)}; !slices.Equal(nodes[2:], want) {
		t.Errorf("got %+v", nodes[2:])
	}
}

func TestALeaderAndAWorkerThatItCannotReachAreNotComputing(t *testing.T) {
	near := selfReport{Node: service.Node{Role: "coordinator", Up: true, Leader: true}}
	far := selfReport{
		Node: service.Node{Role: "coordinator", Up: true}, Workers: []service.Node{{Role: "worker", Up: true}},
	}
	if (service.Status{Nodes: combine([]selfReport{near, far}, 0)}).Computing() {
		t.Error("a command would wait for as long as the partition lasts")
	}
}
