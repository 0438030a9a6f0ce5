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
	handle(mux, "GET /v1/blobs/{hash}", readers, newLine(64, 1<<20).admit(one))
	handle(mux, "GET /v1/blobs", readers, newLine(16, 4<<20).admit(answerSeveral(s.Blobs)), "hashes")
}

func answerSeveral(read func(context.Context, []string) ([][]byte, error)) wire.Handler {
	return answerBlobs(false, func(r *http.Request) ([][]byte, error) {
		return read(r.Context(), strings.Fields(r.FormValue("hashes")))
	})
}

func askForSeveral(hashes []string) string {
	return "?" + url.Values{"hashes": {strings.Join(hashes, " ")}}.Encode()
}

// Blobs implements service.Service.
func (c *Client) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	return getBlobs(ctx, c.replicas, "/v1/blobs"+askForSeveral(hashes))
}
