package api

import (
	"context"
	"net/http"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const membersPath = "/internal/members"

// A readRoster is a roster, and the index at which it was read.
type readRoster struct {
	replica.Roster
	Applied uint64 `json:"applied"`
}

// MountMembers lets the holder of the authority's key read and change who the replicas and coordinators are.
func MountMembers(mux *wire.Mux, log *replica.Node) {
	mux.Handle("GET "+membersPath, wire.Allow(pki.Admin), answer(func(r *http.Request) (readRoster, error) {
		applied, err := log.Applied(r.Context())
		return readRoster{log.Roster(), applied}, err
	}))
	mux.Handle("POST "+membersPath, wire.Allow(pki.Admin), answer(func(r *http.Request) (replica.Roster, error) {
		var change replica.Change
		if err := wire.ReadJSON(r, &change); err != nil {
			return replica.Roster{}, err
		}
		holder := wire.Holder(r.Context())
		change.Keys = []string{holder.Key, holder.Issuer}
		return log.Change(r.Context(), change)
	}))
}

// forAdmin returns the replicas with a probe that an admin's certificate may make.
func (c *Client) forAdmin() *peers {
	replicas := newPeers(c.replicas.client, c.replicas.addresses(), c.replicas.what, revocationsPath)
	replicas.addresses = c.replicas.addresses
	return replicas
}

// Roster reads the members. It needs an admin's certificate.
func (c *Client) Roster(ctx context.Context) (replica.Roster, error) {
	return get[replica.Roster](ctx, c.forAdmin(), membersPath)
}

// Change changes the members, and returns them. It needs an admin's certificate.
func (c *Client) Change(ctx context.Context, change replica.Change) (replica.Roster, error) {
	read, err := get[readRoster](ctx, c.forAdmin(), membersPath)
	if err != nil {
		return replica.Roster{}, err
	}
	change.Since = read.Applied
	return post[replica.Roster](ctx, c.forAdmin(), membersPath, change)
}

// Follow makes a new client call whichever replicas list gives at the time.
func (c *Client) Follow(list func() []string) { c.replicas.addresses = list }

// Follow makes a new client call whichever replicas list gives at the time.
func (c *JournalClient) Follow(list func() []string) { c.replicas.addresses = list }

// Follow makes a new client call whichever coordinators list gives at the time.
func (c *ComputeClient) Follow(list func() []string) {
	c.coordinators.addresses, c.reviewers.addresses = list, list
}
