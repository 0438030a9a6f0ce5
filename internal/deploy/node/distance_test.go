package node

import (
	"net"
	"net/http"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// serveFar runs a healthy node that remembers the journal. It takes a second to shake hands, and so long to answer.
func serveFar(t *testing.T, id *pki.Identity, answer time.Duration) []config.Endpoint {
	port := farListener{must.Have(net.Listen("tcp", "127.0.0.1:0"))}
	id.Memory.Learn("")
	report := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(answer)
		_ = wire.WriteJSON(w, selfReport{Release: release, Node: service.Node{Name: id.Name, Up: true}})
	})
	go func() { _ = wire.Serve(t.Context(), port, id, report, quiet) }()
	return []config.Endpoint{{Name: id.Name, Address: port.Addr().String()}}
}

func TestAFirstQuestionWaitsForAFarNode(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	nowhere := []config.Endpoint{{Name: "replica-1", Address: "127.0.0.1:0"}}
	for name, heard := range map[string]func(*testing.T, *wiretest.Cluster) bool{
		"a recovery beside a replica at work": func(t *testing.T, cluster *wiretest.Cluster) bool {
			layout := config.Layout{Replicas: serveFar(t, cluster.Identity("replica-1", pki.Replica), time.Second/2)}
			admin := Connect(&config.Member{Identity: cluster.Identity("admin", pki.Admin), Layout: layout}, nil)
			defer admin.Close()
			return fault.KindOf(admin.CheckLost(t.Context())) == fault.Refused
		},
		"the status of a coordinator": func(t *testing.T, cluster *wiretest.Cluster) bool {
			far := serveFar(t, cluster.Identity("coordinator-1", pki.Coordinator), time.Second/2)
			layout := config.Layout{Replicas: nowhere, Coordinators: far}
			viewer := Connect(&config.Member{Identity: cluster.Identity("viewer", pki.Viewer), Layout: layout}, nil)
			defer viewer.Close()
			return must.Have(viewer.Status(t.Context())).Nodes[1].Up
		},
		"a lone founder": func(t *testing.T, cluster *wiretest.Cluster) bool {
			far := serveFar(t, cluster.Identity("coordinator-1", pki.Coordinator), 1600*time.Millisecond)
			layout := config.Layout{Replicas: nowhere, Coordinators: far}
			founder := &config.Member{Identity: cluster.Identity("replica-1", pki.Replica), Layout: layout}
			Config{Member: founder}.listenAlone(t.Context())
			return founder.Identity.Memory.Known()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for range 10 { // A crowded machine may answer late, and a port may have been a near node's.
				if heard(t, wiretest.New(t)) {
					return
				}
			}
			t.Error("the far node was never heard")
		})
	}
}
