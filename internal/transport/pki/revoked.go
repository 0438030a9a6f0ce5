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

// A Holder names the two keys on which a certificate rests, and its [Generation]. It falls with any of them.
//
// That belongs to the certificate, and not to its key: any authority can certify anybody's key, also a retired one.
type Holder struct{ Key, Issuer, Generation string }

// FallsWith reports whether a list of revoked keys shuts it out.
func (h Holder) FallsWith(revoked []string) bool {
	return h.falls(func(key string) bool { return slices.Contains(revoked, key) })
}

func (h Holder) falls(revoked func(string) bool) bool {
	return slices.ContainsFunc([]string{h.Key, h.Issuer, h.Generation}, func(key string) bool {
		return key != "" && revoked(key)
	})
}

// Holder returns the identity's own.
func (id *Identity) Holder() Holder {
	c := id.current.Load()
	return Holder{KeyID(c.pair.Leaf), KeyID(c.issuer), GenerationOf(c.pair.Leaf).ID()}
}

// HolderOf returns that of a chain which the identity has accepted.
func (id *Identity) HolderOf(chain []*x509.Certificate) Holder {
	holder := Holder{Key: KeyID(chain[0]), Generation: GenerationOf(chain[0]).ID()}
	if issuer := id.current.Load().issuerOf(chain); issuer != nil {
		holder.Issuer = KeyID(issuer)
	}
	return holder
}

// Revoked holds the keys that one member knows to be shut out. It only grows.
// The zero value is empty, and it is safe for concurrent use.
type Revoked struct {
	mu   sync.Mutex
	keys map[string]bool
	// waiting holds whom each function waits for.
	waiting map[*func()]Holder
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
	for f, holder := range r.waiting {
		if r.bars(holder) {
			delete(r.waiting, f)
			go (*f)()
		}
	}
}

// Bars reports whether a certificate is shut out.
func (r *Revoked) Bars(holder Holder) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bars(holder)
}

func (r *Revoked) bars(holder Holder) bool {
	return holder.falls(func(key string) bool { return r.keys[key] })
}

// Keys lists the keys that are shut out.
func (r *Revoked) Keys() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.keys))
}

// AfterFunc calls f in its own goroutine once the certificate is shut out, unless stop is called first.
func (r *Revoked) AfterFunc(holder Holder, f func()) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bars(holder) {
		go f()
		return func() {}
	}
	if r.waiting == nil {
		r.waiting = map[*func()]Holder{}
	}
	r.waiting[&f] = holder
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.waiting, &f)
	}
}
