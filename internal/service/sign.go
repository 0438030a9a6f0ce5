package service

import (
	"context"
	"encoding/json"
	"time"

	"halvard.example/rollcall/internal/journal"
)

// A Signer is a replica's identity. A *pki.Identity is one.
type Signer interface {
	Sign(payload []byte) (string, error)
	AuthorityPEM() string
}

// SignedHistory is a run's entries, and a replica's word that the journal holds them.
type SignedHistory struct {
	journal.History
	Signature
}

// A Signature is a signed Statement, with the public certificate of the cluster that it claims to come from.
type Signature struct {
	Authority string `json:"authority,omitempty"`
	JWS       string `json:"signature,omitempty"`
}

// A Statement says that a run had this head at this time.
type Statement struct {
	Run      string    `json:"run"`
	Head     string    `json:"head"`
	SignedAt time.Time `json:"signed_at"`
}

// Sign implements Service.
func (l *Local) Sign(ctx context.Context, name string) (SignedHistory, error) {
	history, err := l.Journal(ctx, name)
	if err != nil {
		return SignedHistory{}, err
	}
	statement, err := json.Marshal(Statement{history.Run, history.Head, time.Now().UTC().Truncate(time.Second)})
	if err != nil {
		return SignedHistory{}, err
	}
	signature, err := l.signer.Sign(statement)
	return SignedHistory{history, Signature{l.signer.AuthorityPEM(), signature}}, err
}
