package wire_test

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

func TestAnswersThatNobodyReadsHoldUpNoOther(t *testing.T) {
	network, mux := wiretest.New(t), wire.NewMux()
	mux.Handle("GET /", wire.Allow(pki.Viewer), func(w http.ResponseWriter, _ *http.Request) error {
		_, err := io.CopyN(w, rand.Reader, 8<<20)
		return err
	})
	address, client := network.Serve("replica-1", pki.Replica, mux), network.Client("ann", pki.Viewer, pki.Replica)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 4 {
		unread := must.Have(client.Stream(ctx, http.MethodGet, address, "/", nil))
		t.Cleanup(func() { unread.Close() })
	}
	if _, err := client.Bytes(ctx, http.MethodGet, address, "/", nil); err != nil {
		t.Error(err)
	}
}
