package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"halvard.example/rollcall/internal/transport/pki"
)

const (
	connectTimeout = 3 * time.Second

	// maxResponse bounds an answer that is read into memory.
	maxResponse = 1 << 30
)

// A Client calls the nodes of one cluster. It keeps one connection to each and
// is safe for concurrent use. A call has no deadline but its context's: it may
// wait long on a live server, and fails within about three seconds of the
// server falling silent. Failures of the network are of the unavailable kind.
type Client struct {
	transport transport
	upgrades  transport                   // speaks HTTP/1.1, which alone can hand over a connection
	ready     func(context.Context) error // may be nil
	flows     flows
}

// NewClient presents id, and talks only to servers that hold one of the roles.
func NewClient(id *pki.Identity, serverRoles ...pki.Role) *Client {
	return &Client{
		transport: multiplexed(id, id.ClientTLS(serverRoles...)),
		upgrades:  plainTransport(id, id.ClientTLS(serverRoles...)),
	}
}

// A Locator turns the host that a call names into the address to dial.
type Locator func(host string) (address string, err error)

// Via makes a new client ask locate before each connection.
func (c *Client) Via(locate Locator) {
	dial := c.transport.DialTLSContext
	c.transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err == nil {
			address, err = locate(host)
		}
		if err != nil {
			return nil, err
		}
		return dial(ctx, network, address)
	}
}

// After makes a new client wait for ready before each call, and fail the call with its error. It returns the client.
func (c *Client) After(ready func(context.Context) error) *Client {
	c.ready = ready
	return c
}

// Unhurried has a new client ping its servers only after so much silence, and returns it.
func (c *Client) Unhurried(quiet time.Duration) *Client {
	c.transport.HTTP2.SendPingTimeout = quiet
	return c
}

// Ready waits as each call does first.
func (c *Client) Ready(ctx context.Context) error {
	if c.ready == nil {
		return nil
	}
	return c.ready(ctx)
}

// PeerClient presents id, and talks only to the given server.
func PeerClient(id *pki.Identity, server pki.Peer) *http.Client {
	return &http.Client{Transport: multiplexed(id, id.PeerTLS(server))}
}

// HeraldClient is PeerClient with [pki.Identity.HeraldTLS]. It keeps no connection.
func HeraldClient(id *pki.Identity, server pki.Peer) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			TLSClientConfig: id.HeraldTLS(server), TLSHandshakeTimeout: connectTimeout, DisableKeepAlives: true,
			DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func plainTransport(id *pki.Identity, config *tls.Config) transport {
	return transport{id: id, Transport: &http.Transport{
		DialTLSContext:     dialTLS(id, config),
		IdleConnTimeout:    idleTimeout / 2,
		DisableCompression: true,
	}}
}

func multiplexed(id *pki.Identity, config *tls.Config) transport {
	config.NextProtos = []string{"h2"}
	transport := plainTransport(id, config)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP2(true)
	transport.HTTP2 = http2Config(time.Second, 2*time.Second)
	// Without this, a burst of first calls would each pay for a handshake.
	transport.MaxConnsPerHost = 1
	return transport
}

// Close hangs up the connections that are not in use.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.upgrades.CloseIdleConnections()
}

// Stream sends body, which may be nil, to path at address (host:port) and
// returns the answer as it arrives. The caller closes it.
func (c *Client) Stream(ctx context.Context, method, address, path string, body io.Reader) (io.ReadCloser, error) {
	answer, _, err := c.open(ctx, method, address, path, body)
	return answer, err
}

// open is Stream, and also returns the answer's length if that is told.
func (c *Client) open(ctx context.Context, method, address, path string, body io.Reader) (io.ReadCloser, int64, error) {
	response, err := c.send(ctx, method, address, path, body)
	if err != nil {
		return nil, 0, err
	}
	answer := answer{&flowingBody{ReadCloser: response.Body, sign: func() { c.flows.note(address) }}, address}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer answer.Close()
		return nil, 0, readError(response.StatusCode, answer)
	}
	plain, length := decoded(response, answer)
	return plain, length, nil
}

func (c *Client) send(ctx context.Context, method, address, path string, body io.Reader) (*http.Response, error) {
	if err := c.Ready(ctx); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", compression)
	if request.ContentLength > frameBytes {
		request = request.WithContext(c.flows.askForReceipts(ctx, address, request.Header))
	}
	answered, began := inSession(request), time.Now()
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, unreachable(address, err)
	}
	answered(response)
	if response.StatusCode != http.StatusServiceUnavailable {
		noteDistance(address, time.Since(began), response.Header)
	}
	return response, nil
}

// Bytes sends body and returns the whole answer.
func (c *Client) Bytes(ctx context.Context, method, address, path string, body []byte) ([]byte, error) {
	answer, length, err := c.open(ctx, method, address, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	if length <= 0 || length > maxResponse {
		return io.ReadAll(http.MaxBytesReader(nil, answer, maxResponse))
	}
	whole := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	_, err = whole.ReadFrom(answer)
	return whole.Bytes(), err
}

// JSON sends in and decodes the answer into out. Either may be nil.
func (c *Client) JSON(ctx context.Context, method, address, path string, in, out any) error {
	var body []byte
	if in != nil {
		var err error
		body, err = json.Marshal(in)
		if err != nil {
			return err
		}
	}
	data, err := c.Bytes(ctx, method, address, path, body)
	if err != nil || out == nil {
		return err
	}
	if err := json.Unmarshal(data, out); err != nil {
		return fmt.Errorf("reading the answer to %s %s: %w", method, path, err)
	}
	return nil
}

// answer reports a response that breaks off as a failure of the network.
type answer struct {
	io.ReadCloser
	address string
}

func (a answer) Read(buffer []byte) (int, error) {
	n, err := a.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Readers return io.EOF unwrapped.
		err = unreachable(a.address, err)
	}
	return n, err
}
