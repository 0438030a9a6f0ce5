package api

import (
	"context"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const revocationsPath = "/v1/revocations"

func revokedKeysPath(reader pki.Role) string {
	return "/internal/revoked-keys/for-" + string(reader) + "s"
}

// A RevokeRequest asks to shut a member out.
type RevokeRequest struct {
	journal.Revoke
	Note string `json:"note,omitempty"`
}

type revocationList struct {
	Revocations []journal.Revocation `json:"revocations"`
}

// MountRevocations serves a replica's list of revoked keys. Only the holder of the
// authority's key adds to it, so that whoever steals an operator's cannot shut the others out.
func MountRevocations(mux *wire.Mux, store *journal.Store) {
	list := func(r *http.Request) (revocationList, error) {
		ledger, err := store.Read(r.Context())
		if err != nil {
			return revocationList{}, err
		}
		return revocationList{append([]journal.Revocation{}, ledger.Revocations()...)}, nil
	}
	mux.Handle("GET "+revocationsPath, wire.Allow(pki.Operator, pki.Viewer, pki.Admin), answer(list))
	mux.Handle("POST "+revocationsPath, wire.Allow(pki.Admin), answer(func(r *http.Request) (revocationList, error) {
		var request RevokeRequest
		if err := wire.ReadJSON(r, &request); err != nil {
			return revocationList{}, err
		}
		command := journal.Command{Actor: wire.Caller(r.Context()).Name, Note: request.Note, Revoke: &request.Revoke}
		if _, err := store.Write(r.Context(), command); err != nil {
			return revocationList{}, err
		}
		return list(r)
	}))
}

// Revoke saves a revocation, and returns all that there are. It needs an admin's certificate.
func (c *Client) Revoke(ctx context.Context, request RevokeRequest) ([]journal.Revocation, error) {
	replicas := newPeers(c.replicas.client, c.replicas.addresses, c.replicas.what, revocationsPath)
	list, err := post[revocationList](ctx, replicas, revocationsPath, request)
	return list.Revocations, err
}

// RevokedKeys reads the keys that are shut out.
type RevokedKeys func(context.Context) ([]string, error)

// MountRevokedKeys passes the list on to the nodes of a role.
func MountRevokedKeys(mux *wire.Mux, role pki.Role, read RevokedKeys) {
	mux.Handle("GET "+revokedKeysPath(role), wire.Allow(role), answer(func(r *http.Request) ([]string, error) {
		return read(r.Context())
	}))
}

// AskRevokedKeys reads the list for a node of a role, from any of the nodes at these addresses.
func AskRevokedKeys(client *wire.Client, role pki.Role, addresses []string) RevokedKeys {
	nodes := newPeers(client, addresses, "node that lists revoked keys", revokedKeysPath(role))
	return func(ctx context.Context) ([]string, error) {
		keys, err := get[[]string](ctx, nodes, revokedKeysPath(role))
		if fault.KindOf(err) == fault.NotFound {
			return nil, nil // The cluster is being upgraded, and saves no revocation until that is done.
		}
		return keys, err
	}
}
