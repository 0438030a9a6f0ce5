package wire

import (
	"crypto/tls"
	"net/http"

	"halvard.example/rollcall/internal/transport/pki"
)

// foundedHeader marks the calls and answers of a member that knows that the journal has begun. So replicas that have
// lost everything hear of it from whoever reaches them, and found no second one.
const foundedHeader = "Rollcall-Founded"

func tellFounded(id *pki.Identity, header http.Header) {
	if id.Memory.Known() {
		header.Set(foundedHeader, "true")
	}
}

func hearFounded(id *pki.Identity, header http.Header, from *tls.ConnectionState) {
	if header.Get(foundedHeader) != "" {
		id.Memory.Learn(from.PeerCertificates[0].Subject.CommonName)
	}
}

// remembering hears and tells before anything can refuse a call or hold it up.
func remembering(id *pki.Identity, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tellFounded(id, w.Header()) // First, so that a caller's word is not given back as another's.
		hearFounded(id, r.Header, r.TLS)
		next.ServeHTTP(w, r)
	})
}
