package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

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
	// gatherLastWithin is how long a replica waits for its peers' last lists.
	gatherLastWithin = 500 * time.Millisecond
	// gatherRestWithin is how long a relay waits for more answers once it has one. The asker may have the rest.
	gatherRestWithin = time.Second
)

// The paths at which replicas get each other's last lists, without a quorum.
const (
	LastStatementPath  = "/internal/revoked-keys/last-statement"
	LastStatementsPath = "/internal/revoked-keys/last-statements"
)

// A Statement is what a replica signs.
type Statement struct {
	Nonce string   `json:"revoked_keys_for"`
	Keys  []string `json:"keys"`
	// Last marks a list that was not read through a quorum, which only another replica may go by.
	// Recovering is set on it if its replica has not caught up.
	Last       bool `json:"last,omitempty"`
	Recovering bool `json:"recovering,omitempty"`
	// Members is what wire.MembersHeader would hold.
	Members string `json:"members,omitempty"`
}

func (s Statement) sign(id *pki.Identity) (string, error) {
	payload, err := json.Marshal(s)
	if err != nil {
		return "", err
	}
	return id.Sign(payload)
}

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

// MountStatements serves a replica's own statement to its peers, and to the other members a majority's,
// or as many as it gets.
func MountStatements(
	mux *wire.Mux, id *pki.Identity, read RevokedKeys, members func() string,
	client *wire.Client, peers func() []string,
) {
	sign := func(ctx context.Context, nonce string) (string, error) {
		keys, err := read(ctx)
		if err != nil {
			return "", err
		}
		return Statement{Nonce: nonce, Keys: keys, Members: members()}.sign(id)
	}
	mux.Handle("GET "+statementPath, wire.Allow(pki.Replica), withNonce(sign))
	mux.Handle("GET "+statementsPath, wire.Allow(pki.People(pki.Coordinator, pki.Admin)...),
		withNonce(func(ctx context.Context, nonce string) ([]string, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			addresses, others := peers(), make(chan []string, 1)
			needed := (len(addresses) + 1) / 2
			if members() != "" {
				needed = len(addresses) // The asker may know a larger cluster, and want a majority of that.
			}
			go func() { others <- gather[string](ctx, client, addresses, statementPath+nonceQuery(nonce), needed) }()
			own, err := sign(ctx, nonce)
			if err != nil {
				return nil, err
			}
			return append(<-others, own), nil
		}))
}

// RelayToRevoked returns a last word that still fetches the statements of mux for a revoked caller, who would not
// believe one replica's refusal. Every other call is left to last.
func RelayToRevoked(mux *wire.Mux, last wire.LastWord) wire.LastWord {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || r.URL.Path != statementsPath {
			return last(w, r)
		}
		mux.ServeHTTP(w, r)
		return true
	}
}

// MountLastStatements is MountStatements for the lists that replicas last had, which last gives for this one.
func MountLastStatements(
	mux *wire.Mux, id *pki.Identity, last func() Statement, client *wire.Client, peers func() []string,
) {
	sign := func(_ context.Context, nonce string) (string, error) {
		s := last()
		s.Nonce, s.Last = nonce, true
		return s.sign(id)
	}
	mux.Handle("GET "+LastStatementPath, wire.Allow(pki.Replica), withNonce(sign))
	mux.Handle("GET "+LastStatementsPath, wire.Allow(pki.Replica),
		withNonce(func(ctx context.Context, nonce string) ([]string, error) {
			addresses := peers()
			ctx, cancel := wire.Within(ctx, gatherLastWithin, func() time.Duration { return wire.Slack(addresses) })
			defer cancel()
			own, err := sign(ctx, nonce)
			others := gather[string](ctx, client, addresses, LastStatementPath+nonceQuery(nonce), len(addresses))
			return append(others, own), err
		}))
}

// gather returns the answers of as many peers as are wanted, or as answer in time.
func gather[T string | []string](
	ctx context.Context, client *wire.Client, peers []string, path string, wanted int,
) []T {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan T, len(peers))
	for _, address := range peers {
		go func() {
			var signed T
			// A failure leaves it empty.
			_ = client.JSON(ctx, http.MethodGet, address, path, nil, &signed)
			answers <- signed
		}()
	}
	var gathered []T
	var late <-chan time.Time
	for left := len(peers); left > 0 && len(gathered) < wanted; left-- {
		select {
		case signed := <-answers:
			if len(signed) > 0 {
				gathered, late = append(gathered, signed), time.After(gatherRestWithin+wire.Slack(peers))
			}
		case <-late:
			return gathered
		}
	}
	return gathered
}

// ReadStatement returns what a replica of id's cluster has signed for this nonce, and which replica it is.
func ReadStatement(id *pki.Identity, signed, nonce string) (s Statement, witness wire.Witness, err error) {
	payload, chain, err := id.Verify(signed)
	if err != nil {
		return s, witness, err
	}
	peer, err := pki.PeerOf(chain[0])
	if err != nil || peer.Role != pki.Replica || json.Unmarshal(payload, &s) != nil || s.Nonce != nonce ||
		s.Last && id.Role != pki.Replica {
		return s, witness, errors.New("it is no replica's answer to this question")
	}
	return s, wire.Witness{Name: peer.Name, Holder: id.HolderOf(chain), Members: s.Members}, nil
}
