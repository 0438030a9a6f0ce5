package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/wire"
)

func mountBlobs(mux *wire.Mux, readers wire.Rule, s service.Service) {
	one := answerBytes(func(r *http.Request) ([]byte, error) { return s.Blob(r.Context(), r.PathValue("hash")) })
	several := answerBlobs(false, func(r *http.Request) ([][]byte, error) {
		return s.Blobs(r.Context(), strings.Fields(r.FormValue("hashes")))
	})
	handle(mux, "GET /v1/blobs/{hash}", readers, newLine(64, 1<<20).admit(one))
	handle(mux, "GET /v1/blobs", readers, newLine(16, 4<<20).admit(several), "hashes")
}

// Blobs implements service.Service.
func (c *Client) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	query := url.Values{"hashes": {strings.Join(hashes, " ")}}
	return getBlobs(ctx, c.replicas, "/v1/blobs?"+query.Encode())
}
