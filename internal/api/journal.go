package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// maxOfferBytes bounds the packed reports of one write, and the request around them.
const maxOfferBytes = journal.MaxOfferBytes + 1<<20

// offerRequest is a journal.Sealing whose reports are already packed.
type offerRequest struct {
	Run   string                `json:"run"`
	Offer journal.PackedSealing `json:"offer"`
}

// MountJournal serves a replica's journal to coordinators.
func MountJournal(mux *wire.Mux, store *journal.Store) {
	coordinators := wire.Allow(pki.Coordinator)
	mux.Handle("GET /internal/journal/ready", coordinators, func(_ http.ResponseWriter, r *http.Request) error {
		_, err := store.Read(r.Context())
		return err
	})
	mux.Handle("GET /internal/journal/changes", coordinators, answer(func(r *http.Request) (journal.Changes, error) {
		q := readQuery(r)
		after := q.number("after")
		if err := q.err(); err != nil {
			return journal.Changes{}, err
		}
		return store.Changes(r.Context(), after)
	}))
	mux.Handle("GET /internal/journal/runs/{run}", coordinators, answer(func(r *http.Request) (journal.Run, error) {
		return store.Run(r.Context(), r.PathValue("run"))
	}))
	mux.Handle("GET /internal/journal/blobs/{hash}", coordinators, answerBytes(func(r *http.Request) ([]byte, error) {
		return store.Blob(r.Context(), r.PathValue("hash"))
	}))
	mux.Handle("GET /internal/journal/blobs", coordinators, answerSeveral(store.Blobs))
	claim := func(ctx context.Context, claim journal.Claim) (journal.Run, error) {
		if caller := wire.Caller(ctx).Name; claim.Coordinator != caller {
			return journal.Run{}, fault.New(fault.Forbidden, "%s cannot claim a run for %q", caller, claim.Coordinator)
		}
		return store.Claim(ctx, claim)
	}
	seal := func(ctx context.Context, r offerRequest) (journal.Run, error) {
		return store.Write(ctx, journal.Command{Run: r.Run, Sealing: &r.Offer})
	}
	mux.Handle("POST /internal/journal/claim", coordinators, write(claim))
	mux.Handle("POST /internal/journal/seal", coordinators.Limit(maxOfferBytes), write(seal))
	mux.Handle("POST /internal/journal/alarm", coordinators, write(store.Alarm))
	mux.Handle("POST /internal/journal/halt", coordinators, write(store.Halt))
}

const computingPath = "/internal/journal/computing"

// MountComputing calls hear whenever a coordinator says that it is computing. Without a quorum, a replica
// sends it on to another, since those who wait are there too.
func MountComputing(mux *wire.Mux, store *journal.Store, hear func()) {
	mux.Handle("POST "+computingPath, wire.Allow(pki.Coordinator), func(_ http.ResponseWriter, r *http.Request) error {
		_, err := store.Read(r.Context())
		if err == nil {
			hear()
		}
		return err
	})
}

// write makes a handler of a function that takes the request's JSON.
func write[Request any](save func(context.Context, Request) (journal.Run, error)) wire.Handler {
	return answer(func(r *http.Request) (journal.Run, error) {
		var request Request
		if err := wire.ReadJSON(r, &request); err != nil {
			return journal.Run{}, err
		}
		return save(fromSender(r), request)
	})
}

// A JournalClient is a coordinator's way to the replicas. It implements journal.Journal.
type JournalClient struct{ replicas *peers }

// NewJournalClient calls the replicas at the given host:port addresses.
func NewJournalClient(client *wire.Client, replicas []string) *JournalClient {
	return &JournalClient{newPeers(client, replicas, "journal replica", "/internal/journal/ready")}
}

// TellComputing tells some replica that this coordinator is computing.
func (c *JournalClient) TellComputing(ctx context.Context) error {
	_, err := c.replicas.call(ctx, http.MethodPost, computingPath, nil)
	return err
}

// Changes implements journal.Journal.
func (c *JournalClient) Changes(ctx context.Context, after uint64) (journal.Changes, error) {
	return get[journal.Changes](ctx, c.replicas, fmt.Sprint("/internal/journal/changes?after=", after))
}

// Run implements journal.Journal.
func (c *JournalClient) Run(ctx context.Context, name string) (journal.Run, error) {
	return get[journal.Run](ctx, c.replicas, "/internal/journal/runs/"+url.PathEscape(name))
}

// Blob implements journal.Journal.
func (c *JournalClient) Blob(ctx context.Context, hash string) ([]byte, error) {
	return c.replicas.call(ctx, http.MethodGet, "/internal/journal/blobs/"+url.PathEscape(hash), nil)
}

// Blobs implements journal.Journal.
func (c *JournalClient) Blobs(ctx context.Context, hashes []string) ([][]byte, error) {
	return getBlobs(ctx, c.replicas, "/internal/journal/blobs"+askForSeveral(hashes))
}

// Claim implements journal.Journal.
func (c *JournalClient) Claim(ctx context.Context, claim journal.Claim) (journal.Run, error) {
	return post[journal.Run](ctx, c.replicas, "/internal/journal/claim", claim)
}

// Seal implements journal.Journal.
func (c *JournalClient) Seal(ctx context.Context, sealing journal.Sealing) (journal.Run, error) {
	offer, err := sealing.Pack()
	if err != nil {
		return journal.Run{}, err
	}
	return post[journal.Run](ctx, c.replicas, "/internal/journal/seal", offerRequest{sealing.Run, *offer})
}

// Alarm implements journal.Journal.
func (c *JournalClient) Alarm(ctx context.Context, alarm journal.Alarm) (journal.Run, error) {
	return post[journal.Run](ctx, c.replicas, "/internal/journal/alarm", alarm)
}

// Halt implements journal.Journal.
func (c *JournalClient) Halt(ctx context.Context, halt journal.Halt) (journal.Run, error) {
	return post[journal.Run](ctx, c.replicas, "/internal/journal/halt", halt)
}
