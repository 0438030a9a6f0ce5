package api

import (
	"bytes"
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func TestABackupThatBreaksOffIsTakenAnewFromAnotherReplica(t *testing.T) {
	breaking := func(w http.ResponseWriter, _ *http.Request) error {
		_, _ = w.Write(make([]byte, 1<<20))
		return fault.Unavailablef("the node is stopping")
	}
	cluster := wiretest.New(t)
	var addresses []string
	for _, backup := range []wire.Handler{breaking, failing(fault.Unavailablef("it lacks a blob")), healthy} {
		mux := wire.NewMux()
		mux.Handle("GET /v1/ready", wire.Allow(pki.Operator), healthy)
		mux.Handle("GET /v1/backup", wire.Allow(pki.Operator), backup)
		addresses = append(addresses, cluster.Serve("replica", pki.Replica, mux))
	}
	c := Client{replicas: newPeers(cluster.Client("ann", pki.Operator, pki.Replica), addresses, "replica", "/v1/ready")}
	c.replicas.preferred.Store(0)
	var backup bytes.Buffer
	if err := c.Backup(t.Context(), &backup); err != nil || backup.String() != "done" {
		t.Errorf("got %d bytes and %v", backup.Len(), err)
	}
}
