package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
)

// KeyID names a certificate's key: the SHA-256 of its SubjectPublicKeyInfo, in hexadecimal.
// A hash of the whole certificate would not do, since its holder can respell an ECDSA signature.
func KeyID(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:])
}

// KeyID names the identity's own key.
func (id *Identity) KeyID() string { return KeyID(id.current.Load().pair.Leaf) }

// Revoked holds the keys that one member knows to be shut out. It only grows.
// The zero value is empty, and it is safe for concurrent use.
type Revoked struct {
	mu   sync.Mutex
	keys map[string]bool
	// issuers holds, for the keys that could outlive it, the authority with which each is shut out.
	issuers map[string]string
	// waiting holds the key that each function waits for.
	waiting map[*func()]string
}

// Add shuts keys out.
func (r *Revoked) Add(keys ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := len(r.keys)
	for _, key := range keys {
		if r.keys == nil {
			r.keys = map[string]bool{}
		}
		r.keys[key] = true
	}
	if len(r.keys) == known {
		return
	}
	for f, key := range r.waiting {
		if r.has(key) {
			delete(r.waiting, f)
			go (*f)()
		}
	}
}

// Has reports whether a key is shut out.
func (r *Revoked) Has(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.has(key)
}

func (r *Revoked) has(key string) bool {
	issuer, hangs := r.issuers[key]
	return r.keys[key] || hangs && r.keys[issuer]
}

// Keys lists the keys that are shut out.
func (r *Revoked) Keys() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.keys))
}

// AfterFunc calls f in its own goroutine once the key is shut out, unless stop is called first.
func (r *Revoked) AfterFunc(key string, f func()) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.has(key) {
		go f()
		return func() {}
	}
	if r.waiting == nil {
		r.waiting = map[*func()]string{}
	}
	r.waiting[&f] = key
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.waiting, &f)
	}
}

// hang makes a key fall with that of its issuer.
func (r *Revoked) hang(key, issuer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.issuers == nil {
		r.issuers = map[string]string{}
	}
	r.issuers[key] = issuer
}
