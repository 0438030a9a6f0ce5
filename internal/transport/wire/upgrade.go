package wire

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
)

const (
	upgradeProtocol = "rollcall"
	switching       = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " +
		upgradeProtocol + "\r\n\r\n"
)

// Upgrade turns a GET of path into a two-way byte stream, whose other end is
// [Accept]. The context bounds only the connecting. The stream has no pings:
// its users must notice silence themselves. Once the server has agreed, refresh
// may bring the list of revoked keys up to date, or fail the call.
func (c *Client) Upgrade(
	ctx context.Context, address, path string, refresh func(context.Context) error,
) (io.ReadWriteCloser, error) {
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
	stream, ok := response.Body.(io.ReadWriteCloser)
	if !ok {
		defer response.Body.Close()
		return nil, readError(response.StatusCode, answer{response.Body, address})
	}
	if refresh != nil {
		err = refresh(ctx)
	}
	if err := cmp.Or(err, c.upgrades.checkKey(response)); err != nil {
		_ = stream.Close() // Nothing was written to it.
		return nil, unreachable(address, err)
	}
	return stream, nil
}

// Accept returns a handler that passes each stream opened by [Client.Upgrade]
// to serve, and closes it when serve returns.
func Accept(serve func(context.Context, io.ReadWriteCloser)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Upgrade") != upgradeProtocol {
			return fault.BadInputf("%s is a stream between nodes, not a request", r.URL.Path)
		}
		// The answer comes after the hijack. Until then the server is reading
		// ahead, and would swallow the first byte of a quick client.
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, switching); err == nil {
			serve(r.Context(), conn)
		}
		return nil
	}
}
