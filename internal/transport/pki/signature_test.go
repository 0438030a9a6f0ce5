package pki

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestASignatureHoldsWhateverTheClocksSaid(t *testing.T) {
	authority := must.Have(NewAuthority())
	id := must.Have(authority.Issue(Peer{Name: "ada", Role: Operator}))
	signature := must.Have(id.Sign([]byte("record")))
	for _, years := range []int{-15, 0, 15} {
		// A root is trusted as it is given, so its dates can be moved without signing it again.
		moved := *id.current.Load().issuer
		moved.NotBefore, moved.NotAfter = moved.NotBefore.AddDate(years, 0, 0), moved.NotAfter.AddDate(years, 0, 0)
		if payload, _, err := Verify(signature, &moved); err != nil || string(payload) != "record" {
			t.Errorf("with an authority from %+d years: got %q, %v", years, payload, err)
		}
	}
	stranger := must.Have(must.Have(NewAuthority()).Issue(id.Peer)).current.Load().issuer
	if _, _, err := Verify(signature, stranger); err == nil {
		t.Error("another authority verified it")
	}
}
