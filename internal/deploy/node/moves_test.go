package node

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestEveryNodeLearnsOfACoordinatorsMove(t *testing.T) {
	port := must.Have(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { port.Close() })
	address := port.Addr().String()
	_, frames := startNodes(t)
	moved := frames[slices.IndexFunc(frames, func(f *frame) bool { return f.Identity.Role == pki.Coordinator })]
	layout := moved.Directory().Layout().Clone()
	layout.Coordinators[0].Address, layout.Coordinators[0].Moves = address, 1
	moved.Directory().LearnMoves(layout)
	deadline := time.Now().Add(time.Minute)
	for _, f := range frames {
		for f.Directory().Coordinators()[0] != address {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not learned of it", f.Name)
			}
			f.revoked.reread() // A worker does so only twice a minute.
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func TestASurveyAsksWhereANodeHasMovedTo(t *testing.T) {
	home, frames := startNodes(t)
	viewer := must.Have(home.Admit(pki.Peer{Name: "monitor", Role: pki.Viewer}))
	client := wire.NewClient(viewer.Identity, pki.Replica, pki.Coordinator)
	defer client.Close()
	moved := viewer.Clone()
	moved.Coordinators[0].Moves++
	for _, f := range frames {
		f.Directory().LearnMoves(moved)
	}
	stale := &config.Member{Identity: viewer.Identity, Layout: viewer.Clone()}
	stale.Layout.Coordinators[0].Address = "127.0.0.1:0"
	found := func(node service.Node) bool { return node.Name == "coordinator-1" && node.Up }
	deadline := time.Now().Add(time.Minute)
	for !slices.ContainsFunc(survey(t.Context(), client, stale.Directory()).Nodes, found) {
		if time.Now().After(deadline) {
			t.Fatal("it is still taken for down")
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAMoveOfAnotherEraIsNotCounted(t *testing.T) {
	_, frames := startNodes(t)
	of := func(role pki.Role) *frame {
		return frames[slices.IndexFunc(frames, func(f *frame) bool { return f.Identity.Role == role })]
	}
	client := wire.NewClient(of(pki.Coordinator).Identity, pki.Replica)
	defer client.Close()
	layout := of(pki.Replica).Directory().Layout()
	for want, era := range []int{layout.Era + 1, layout.Era} {
		told, deadline := move{layout.Coordinators[0], era}, time.Now().Add(time.Minute)
		told.Moves = 1
		for client.JSON(t.Context(), http.MethodPost, layout.Replicas[0].Address, movedPath, told, nil) != nil {
			if time.Now().After(deadline) {
				t.Fatal("the replica does not answer")
			}
			time.Sleep(20 * time.Millisecond)
		}
		if got := of(pki.Replica).Directory().Layout().Coordinators[0].Moves; got != want {
			t.Errorf("after a move of era %d, it counts %d", era, got)
		}
	}
}
