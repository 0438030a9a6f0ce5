package wire_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestALargeAnswerComesWholeOrAsAnError(t *testing.T) {
	whole := bytes.Repeat([]byte("validates"), 100_000)
	for _, repetitive := range []bool{false, true} {
		cluster, address := serve(t, wire.Allow(pki.Operator), func(w http.ResponseWriter, r *http.Request) error {
			return wire.WriteLarge(w, r, len(whole), repetitive, func(w io.Writer) (err error) {
				switch r.URL.Path {
				case "/whole":
					_, err = w.Write(whole)
					return err
				case "/half":
					_, _ = w.Write(whole[:len(whole)/2])
				}
				return fault.Refusedf("no room")
			})
		})
		ask := func(path string) ([]byte, error) {
			return cluster.Client("ada", pki.Operator, pki.Replica).Bytes(t.Context(), http.MethodPost, address, path, nil)
		}
		if got, err := ask("/whole"); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("got %d bytes and the error %v", len(got), err)
		}
		if _, err := ask("/half"); fault.KindOf(err) != fault.Unavailable {
			t.Errorf("half an answer gives %v", err)
		}
		if _, err := ask("/none"); fault.KindOf(err) != fault.Refused {
			t.Errorf("a refusal gives %v", err)
		}
	}
}
