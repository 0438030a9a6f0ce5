package cli

import (
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestReplicasThatTellTheAdminNothingAreCountedOn(t *testing.T) {
	var ports []net.Listener
	var addresses []string
	for range 4 {
		port := must.Have(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { port.Close() })
		ports, addresses = append(ports, port), append(addresses, port.Addr().String())
	}
	home := must.Have(folder.CreateRemote(filepath.Join(t.TempDir(), "site"), addresses[:3], addresses[3:]))
	for i, peer := range must.Have(home.Layout()).Peers() {
		mux, id := wire.NewMux(), must.Have(home.Admit(peer)).Identity
		mux.Handle("GET /v1/node", wire.Allow(pki.Viewer), func(w http.ResponseWriter, _ *http.Request) error {
			return wire.WriteJSON(w, service.Node{Name: peer.Name, Up: true})
		})
		go func() { _ = wire.Serve(t.Context(), ports[i], id, mux, slog.New(slog.DiscardHandler)) }()
	}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		err := checkOtherVoters(t.Context(), home, "replica-3")
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestOnlyALastingRefusalToSpareAReplicaStands(t *testing.T) {
	for lasts, stands := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := askAgainIfRefused(t.Context(), func() error {
				if time.Since(began) < lasts {
					return fault.Refusedf("the journal would lose its quorum")
				}
				return nil
			})
			if (err != nil) != stands {
				t.Errorf("one of %s gives %v", lasts, err)
			}
		})
	}
}
