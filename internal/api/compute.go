package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// phaseRequest names something that was sealed for one phase, with the hash that it must have.
type phaseRequest struct {
	Inputs journal.Inputs `json:"inputs"`
	Phase  int            `json:"phase"`
	Hash   string         `json:"hash"`
	// Shares is as in service.Compute's Blocks.
	Shares []string `json:"shares,omitempty"`
}

// MountCompute serves a coordinator's results to replicas.
func MountCompute(mux *wire.Mux, compute service.Compute) {
	replicas := wire.Allow(pki.Replica)
	mux.Handle("GET /internal/compute/ready", replicas, func(http.ResponseWriter, *http.Request) error { return nil })
	mux.Handle("GET /internal/compute/progress/{run}", replicas, answer(func(r *http.Request) (jobs.Headway, error) {
		return compute.Progress(r.Context(), r.PathValue("run"))
	}))
	blocks := aboutPhase(func(ctx context.Context, r phaseRequest) ([][]byte, error) {
		return compute.Blocks(ctx, r.Inputs, r.Phase, r.Hash, r.Shares)
	})
	shares := aboutPhase(func(ctx context.Context, r phaseRequest) ([]byte, error) {
		return compute.Shares(ctx, r.Inputs, r.Phase, r.Hash)
	})
	mux.Handle("POST /internal/compute/blocks", replicas, newLine(32, blocksBytes).inTurn(answerBlobs(true, blocks)))
	mux.Handle("POST /internal/compute/cutoffs", replicas, answerBytes(shares))
	mux.Handle("POST /internal/compute/discard", replicas.Limit(maxRequestBytes),
		answer(func(r *http.Request) (keys hashList, err error) {
			err = wire.ReadJSON(r, &keys)
			if err == nil {
				err = compute.Discard(r.Context(), keys.Hashes)
			}
			return hashList{}, err
		}))
}

func aboutPhase[T any](ask func(context.Context, phaseRequest) (T, error)) func(*http.Request) (T, error) {
	return func(r *http.Request) (none T, _ error) {
		var request phaseRequest
		if err := wire.ReadJSON(r, &request); err != nil {
			return none, err
		}
		return ask(r.Context(), request)
	}
}

// A ComputeClient is a replica's way to the coordinators. It implements service.Compute.
type ComputeClient struct {
	coordinators *peers
	// reviewers has the same, for the calls that build on the last review.
	reviewers *peers
}

// NewComputeClient calls the coordinators at the given host:port addresses.
func NewComputeClient(client *wire.Client, coordinators []string) *ComputeClient {
	open := func() *peers {
		peers := newPeers(client, coordinators, "coordinator", "/internal/compute/ready")
		peers.relayed = true
		peers.patience = 5 * time.Second // Then the client turns to another replica, which may reach them.
		return peers
	}
	c := &ComputeClient{open(), open()}
	c.reviewers.inOrder = true
	return c
}

// Progress implements service.Compute.
func (c *ComputeClient) Progress(ctx context.Context, run string) (jobs.Headway, error) {
	return get[jobs.Headway](ctx, c.coordinators, "/internal/compute/progress/"+url.PathEscape(run))
}

// Blocks implements service.Compute.
func (c *ComputeClient) Blocks(
	ctx context.Context, inputs journal.Inputs, phase int, digest string, shares []string,
) ([][]byte, error) {
	joined, err := c.ask(ctx, "/internal/compute/blocks", phaseRequest{inputs, phase, digest, shares})
	if err != nil {
		return nil, err
	}
	return splitBlobs(joined)
}

// Shares implements service.Compute.
func (c *ComputeClient) Shares(ctx context.Context, inputs journal.Inputs, phase int, hash string) ([]byte, error) {
	return c.ask(ctx, "/internal/compute/cutoffs", phaseRequest{Inputs: inputs, Phase: phase, Hash: hash})
}

// Discard implements service.Compute.
func (c *ComputeClient) Discard(ctx context.Context, keys []string) error {
	_, err := post[hashList](ctx, c.coordinators, "/internal/compute/discard", hashList{keys})
	return err
}

func (c *ComputeClient) ask(ctx context.Context, path string, request phaseRequest) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return c.coordinators.call(ctx, http.MethodPost, path, body)
}
