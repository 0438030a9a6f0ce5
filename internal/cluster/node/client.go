package node

import (
	"context"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/cluster/config"
	"halvard.example/rollcall/internal/cluster/pki"
	"halvard.example/rollcall/internal/cluster/wire"
	"halvard.example/rollcall/internal/service"
)

// A Client is a person's connection to a cluster. It implements service.Service.
type Client struct {
	*api.Client
	layout config.Layout
	// Requests go to replicas only; a survey also reaches coordinators.
	requests, surveys *wire.Client
}

// Connect returns a client that acts as member. It dials the addresses in
// member's layout or, unless locate is nil, what locate makes of them.
func Connect(member *config.Member, locate wire.Locator) *Client {
	c := &Client{
		layout:   member.Layout,
		requests: wire.NewClient(member.Identity, pki.Replica),
		surveys:  wire.NewClient(member.Identity, pki.Replica, pki.Coordinator),
	}
	if locate != nil {
		c.requests.Via(locate)
		c.surveys.Via(locate)
	}
	c.Client = api.NewClient(c.requests, config.Addresses(member.Replicas))
	return c
}

// Status asks the nodes themselves, so it works even with every replica down.
func (c *Client) Status(ctx context.Context) (service.Status, error) {
	return service.Status{Nodes: survey(ctx, c.surveys, c.layout)}, nil
}

// Close hangs up.
func (c *Client) Close() {
	c.requests.Close()
	c.surveys.Close()
}
