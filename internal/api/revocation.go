package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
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
	journal.ShutOut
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
	handle(mux, "GET "+revocationsPath, wire.Allow(pki.People(pki.Admin)...), answer(list))
	mux.Handle("POST "+revocationsPath, wire.Allow(pki.Admin), answer(func(r *http.Request) (revocationList, error) {
		var request RevokeRequest
		if err := wire.ReadJSON(r, &request); err != nil {
			return revocationList{}, err
		}
		command := journal.Command{Actor: wire.Caller(r.Context()).Name, Note: request.Note, ShutOut: &request.ShutOut}
		if _, err := store.Write(fromSender(r), command); err != nil {
			return revocationList{}, err
		}
		return list(r)
	}))
}

// fromSender returns the context for a request's writes, which the ledger refuses once the caller's key is revoked.
func fromSender(r *http.Request) context.Context {
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return r.Context()
	}
	holder := wire.Holder(r.Context())
	return journal.WithSender(r.Context(), journal.Sender{
		Key: pki.KeyID(r.TLS.PeerCertificates[0]), Planner: wire.Caller(r.Context()).Role == pki.Planner,
		Issuer: holder.Issuer, Generation: holder.Generation,
	})
}

// AnswerRevoked returns what a replica tells a caller whose key is revoked, or false to refuse the call.
//
// The caller may be repeating a write that was saved just before, and a refusal would deny that. The ledger applies
// nothing of the key after its revocation, so what it recalls is final. The answer shows only the run's name.
func AnswerRevoked(store *journal.Store) wire.LastWord {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPost || !strings.HasPrefix(r.URL.Path, "/v1/runs") && withdrawnID(r) == "" {
			return false
		}
		outcome, known := recall(store, w, r)
		if fault.KindOf(outcome.Err) == fault.Unavailable {
			wire.WriteError(w, outcome.Err)
			return true
		}
		if !known || outcome.Err != nil {
			return false
		}
		_ = wire.WriteJSON(w, journal.Run{Name: outcome.Run.Name}) // A caller that has gone needs no answer.
		return true
	}
}

// withdrawnID returns the id that a request withdraws, if it is a withdrawal.
func withdrawnID(r *http.Request) string {
	rest, begins := strings.CutPrefix(r.URL.Path, "/v1/requests/")
	if id, ends := strings.CutSuffix(rest, "/withdrawal"); begins && ends {
		return id
	}
	return ""
}

// recall looks up the id of a revoked caller's write. Such callers share nothing, so none can hold up another.
func recall(store *journal.Store, w http.ResponseWriter, r *http.Request) (outcome journal.Outcome, known bool) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Minute)) // Every real connection can.
	body := http.MaxBytesReader(w, r.Body, maxRequestBytes)
	id := cmp.Or(withdrawnID(r), findRequestID(r.Header, body))
	if _, err := io.Copy(io.Discard, body); err != nil {
		return journal.Outcome{Err: fault.Unavailablef("reading the request: %w", err)}, true
	}
	if id == "" {
		return outcome, false
	}
	// A replica may hear of a revocation before its own ledger has the writes that came first.
	ledger, err := store.Read(r.Context())
	if err != nil {
		return journal.Outcome{Err: err}, true
	}
	return ledger.Recall(journal.Command{RequestID: id})
}

// Revoke saves a revocation, and returns all that there are. It needs an admin's certificate.
func (c *Client) Revoke(ctx context.Context, request RevokeRequest) ([]journal.Revocation, error) {
	list, err := post[revocationList](ctx, c.forAdmin(), revocationsPath, request)
	return list.Revocations, err
}

// Revocations lists the keys that are shut out.
func (c *Client) Revocations(ctx context.Context) ([]journal.Revocation, error) {
	list, err := get[revocationList](ctx, c.forAdmin(), revocationsPath)
	return list.Revocations, err
}

// RevokedKeys reads the keys that are shut out.
type RevokedKeys func(context.Context) ([]string, error)

// MountRevokedKeys passes the list on to the nodes of a role.
func MountRevokedKeys(mux *wire.Mux, role pki.Role, read RevokedKeys) {
	list := answer(func(r *http.Request) ([]string, error) { return read(r.Context()) })
	mux.Handle("GET "+revokedKeysPath(role), wire.Allow(role), list)
}

// AskRevokedKeys asks one replica for the list, by the route for the asker's role, and says who answered.
func AskRevokedKeys(
	ctx context.Context, client *wire.Client, role pki.Role, address string,
) (keys []string, witness wire.Witness, err error) {
	if role.IsNode() {
		witness, err = client.Question(ctx, address, revokedKeysPath(role), &keys)
		return keys, witness, err
	}
	var list revocationList
	witness, err = client.Question(ctx, address, revocationsPath, &list)
	return journal.KeysOf(list.Revocations), witness, err
}

const (
	newsPath = "/internal/revoked-keys/news"
	// A worker is kept waiting for news for newsPatience, and the list is looked at every newsEvery.
	newsPatience, newsEvery = 20 * time.Second, 250 * time.Millisecond
)

// MountRevocationNews lets a worker wait for the number of revoked keys to change, at the cost of one read.
func MountRevocationNews(mux *wire.Mux, read RevokedKeys, count func(context.Context) (int, error)) {
	mux.Handle("GET "+newsPath, wire.Allow(pki.Worker), answer(func(r *http.Request) (int, error) {
		if _, err := read(r.Context()); err != nil {
			return 0, err
		}
		known := r.URL.Query().Get("known")
		for deadline := time.Now().Add(newsPatience); ; {
			n, err := count(r.Context())
			due := err != nil || strconv.Itoa(n) != known || time.Now().After(deadline)
			next := time.Now().Truncate(newsEvery).Add(newsEvery) // All who wait are woken together.
			if due || !parallel.Sleep(r.Context(), time.Until(next)) {
				return n, err
			}
		}
	}))
}

// AwaitRevocationNews returns how many keys a replica knows to be revoked, at once if that is not the known number.
func AwaitRevocationNews(ctx context.Context, client *wire.Client, address string, known int) (count int, err error) {
	_, err = client.Question(ctx, address, newsPath+"?known="+strconv.Itoa(known), &count)
	return count, err
}
