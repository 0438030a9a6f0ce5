package wire

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"

	"halvard.example/rollcall/internal/transport/pki"
)

// maxTestimony bounds an answer from a server that is not trusted yet.
const maxTestimony = 16 << 20

// MembersHeader holds the replicas and coordinators as a replica knows them, once they have ever changed.
const MembersHeader = "Rollcall-Members"

// A Witness is a server that has answered, as its certificate names it.
type Witness struct {
	Name string
	pki.Holder
	// ShutsOut is set if it says that the caller's key is revoked.
	ShutsOut bool
	// Members is its MembersHeader.
	Members string
}

// Question gets JSON from a server whose own key may be revoked, and says who answered, also with a refusal.
func (c *Client) Question(ctx context.Context, address, path string, out any) (Witness, error) {
	response, err := c.send(ctx, http.MethodGet, address, path, nil)
	if err != nil {
		return Witness{}, err
	}
	defer response.Body.Close()
	cert := response.TLS.PeerCertificates[0]
	witness := Witness{
		Name: cert.Subject.CommonName, Holder: c.transport.id.HolderOf(response.TLS.PeerCertificates),
		ShutsOut: response.Header.Get(revokedHeader) != "", Members: response.Header.Get(MembersHeader),
	}
	if response.StatusCode != http.StatusOK {
		return witness, readError(response.StatusCode, answer{response.Body, address})
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxTestimony)).Decode(out); err != nil {
		return witness, unreachable(address, err)
	}
	return witness, nil
}

// Greet says who listens at an address. It only shakes hands, so it also works with a server that refuses the caller.
func (c *Client) Greet(ctx context.Context, address string) (pki.Holder, error) {
	conn, err := c.transport.DialTLSContext(ctx, "tcp", address)
	if err != nil {
		return pki.Holder{}, err
	}
	defer conn.Close()
	return c.transport.id.HolderOf(conn.(*tls.Conn).ConnectionState().PeerCertificates), nil
}
