package node

import (
	"net"
	"slices"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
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
