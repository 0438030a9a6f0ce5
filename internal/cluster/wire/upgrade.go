package wire

import (
	"context"
	"io"
	"net/http"

	"halvard.example/rollcall/internal/fault"
)

const upgradeProtocol = "rollcall"

// Upgrade turns a GET of path into a two-way byte stream, whose other end is
// [Accept]. The context bounds only the connecting. The stream has no pings:
// its users must notice silence themselves.
func (c *Client) Upgrade(ctx context.Context, address, path string) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	response, err := c.upgrades.RoundTrip(request)
	if err != nil {
		return nil, unreachable(address, err)
	}
	// The body is writable exactly when the server has switched protocols.
	if stream, ok := response.Body.(io.ReadWriteCloser); ok {
		return stream, nil
	}
	defer response.Body.Close()
	return nil, readError(response.StatusCode, answer{response.Body, address})
}

// Accept returns a handler that passes each stream opened by [Client.Upgrade]
// to serve, and closes it when serve returns.
func Accept(serve func(context.Context, io.ReadWriteCloser)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Upgrade") != upgradeProtocol {
			return fault.BadInputf("%s is a stream between nodes, not a request", r.URL.Path)
		}
		w.Header().Set("Connection", "Upgrade")
		w.Header().Set("Upgrade", upgradeProtocol)
		w.WriteHeader(http.StatusSwitchingProtocols)
		// The client sends nothing until it has this answer, so no byte is left
		// in the server's read buffer.
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return err
		}
		defer conn.Close()
		serve(r.Context(), conn)
		return nil
	}
}
