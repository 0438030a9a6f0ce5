package api_test

import (
	"testing"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// This replica shuts nobody out at its door, like one that took the request in just before.
func TestTheLedgerRefusesARevocationWhoseSenderIsShutOut(t *testing.T) {
	cluster, mux := mounted()
	api.MountRevocations(mux, cluster.Store)
	network := wiretest.New(t)
	id := network.Identity("admin", pki.Admin)
	client := wire.NewClient(id, pki.Replica)
	defer client.Close()
	admin := api.NewClient(client, []string{network.Serve("replica-1", pki.Replica, mux)})
	must.Have(admin.Revoke(t.Context(), api.RevokeRequest{ShutOut: journal.ShutOut{Keys: []string{id.KeyID()}}}))
	_, err := admin.Revoke(t.Context(), api.RevokeRequest{ShutOut: journal.ShutOut{Keys: []string{"another"}}})
	if fault.KindOf(err) != fault.Forbidden {
		t.Errorf("got %v", err)
	}
}
