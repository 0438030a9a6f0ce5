package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// A member that does not reach a majority of the replicas has any node that it does reach fetch their lists of revoked
// keys. Each replica signs its list with a nonce of the asker's, so the node in between cannot forge or replay it.

const (
	statementPath  = "/internal/revoked-keys/statement"
	statementsPath = "/internal/revoked-keys/statements"
	maxNonceBytes  = 64
)

// statement is what a replica signs.
type statement struct {
	Nonce string   `json:"revoked_keys_for"`
	Keys  []string `json:"keys"`
}

// Statements returns the signed lists of a majority of the replicas.
type Statements func(ctx context.Context, nonce string) ([]string, error)

func withNonce[T any](ask func(ctx context.Context, nonce string) (T, error)) wire.Handler {
	return answer(func(r *http.Request) (none T, _ error) {
		nonce := r.URL.Query().Get("nonce")
		if len(nonce) > maxNonceBytes {
			return none, fault.BadInputf("a nonce has at most %d bytes", maxNonceBytes)
		}
		return ask(r.Context(), nonce)
	})
}

func nonceQuery(nonce string) string { return "?nonce=" + url.QueryEscape(nonce) }

// MountStatements serves a replica's own statement to its peers, and a majority's to the other members.
func MountStatements(mux *wire.Mux, id *pki.Identity, read RevokedKeys, client *wire.Client, peers func() []string) {
	sign := func(ctx context.Context, nonce string) (string, error) {
		keys, err := read(ctx)
		if err != nil {
			return "", err
		}
		payload, err := json.Marshal(statement{nonce, keys})
		if err != nil {
			return "", err
		}
		return id.Sign(payload)
	}
	mux.Handle("GET "+statementPath, wire.Allow(pki.Replica), withNonce(sign))
	mux.Handle("GET "+statementsPath, wire.Allow(pki.Coordinator, pki.Operator, pki.Viewer, pki.Admin),
		withNonce(func(ctx context.Context, nonce string) ([]string, error) {
			own, err := sign(ctx, nonce)
			if err != nil {
				return nil, err
			}
			others, err := gatherStatements(ctx, client, peers(), nonce)
			return append(others, own), err
		}))
}

// gatherStatements returns those of as many peers as make a majority with the replica that asks.
func gatherStatements(ctx context.Context, client *wire.Client, peers []string, nonce string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(peers))
	for _, address := range peers {
		go func() {
			var signed string
			// A failure leaves it empty.
			_ = client.JSON(ctx, http.MethodGet, address, statementPath+nonceQuery(nonce), nil, &signed)
			answers <- signed
		}()
	}
	var gathered []string
	for left := len(peers); len(gathered) < (len(peers)+1)/2; left-- {
		if left == 0 {
			return nil, fault.Unavailablef("too few of the other replicas answer")
		}
		if signed := <-answers; signed != "" {
			gathered = append(gathered, signed)
		}
	}
	return gathered, nil
}

// MountRelay has a coordinator fetch the statements for its workers.
func MountRelay(mux *wire.Mux, journal *JournalClient) {
	mux.Handle("GET "+statementsPath+"/for-workers", wire.Allow(pki.Worker),
		withNonce(func(ctx context.Context, nonce string) ([]string, error) {
			return get[[]string](ctx, journal.replicas, statementsPath+nonceQuery(nonce))
		}))
}

// AskStatements asks a replica for a majority's statements, or for a worker a coordinator.
func AskStatements(
	ctx context.Context, client *wire.Client, role pki.Role, address, nonce string,
) (signed []string, err error) {
	path := statementsPath
	if role == pki.Worker {
		path += "/for-workers"
	}
	_, err = client.Question(ctx, address, path+nonceQuery(nonce), &signed)
	return signed, err
}

// ReadStatement returns the keys that a replica of id's cluster has listed for this nonce, and which replica it is.
func ReadStatement(id *pki.Identity, signed, nonce string) (keys []string, witness wire.Witness, err error) {
	payload, cert, err := id.Verify(signed)
	if err != nil {
		return nil, witness, err
	}
	var s statement
	peer, err := pki.PeerOf(cert)
	if err != nil || peer.Role != pki.Replica || json.Unmarshal(payload, &s) != nil || s.Nonce != nonce {
		return nil, witness, errors.New("it is no replica's answer to this question")
	}
	return s.Keys, wire.Witness{Name: peer.Name, Key: pki.KeyID(cert)}, nil
}
