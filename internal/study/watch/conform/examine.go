package conform

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/report"
)

// examined is what a key set shows by itself.
type examined struct {
	// keys has the key-signing keys, and zoneKeys the shapes of the others, sorted.
	keys     []key
	zoneKeys []string
	ttls     []int64
	bytes    int
	faults   []report.Departure
	doubts   []string
}

type key struct {
	// name is empty unless the plan or the user identifies the key.
	name, shape     string
	tag             uint16
	revoked, signs  bool
	begins, expires time.Time
}

func shapeOf(k dnskey.Key) string {
	if k.IsRSA() {
		return fmt.Sprintf("%s/%d", dnskey.AlgorithmName(k.Algorithm), k.Bits)
	}
	return dnskey.AlgorithmName(k.Algorithm)
}

func (r *Reference) examine(set importer.SignedSet, now time.Time) *examined {
	e, response := &examined{}, new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY)
	for _, record := range set.Keys {
		response.Answer = append(response.Answer, record)
		if record.Hdr.Ttl > 0 || set.Served {
			e.ttls = append(e.ttls, int64(record.Hdr.Ttl))
		}
	}
	unverified := slices.Clone(set.Signatures)
	for _, record := range set.Keys {
		k := r.identify(record)
		if !isUsual(record) {
			message := fmt.Sprintf("key %d has the flags %d and the protocol %d, which no key of a plan has",
				record.KeyTag(), record.Flags, record.Protocol)
			e.faults = append(e.faults, report.Departure{Kind: "keys", Message: message})
		}
		unverified = slices.DeleteFunc(unverified, func(sig *dns.RRSIG) bool {
			verifies := e.verifies(sig, record, response.Answer)
			if verifies {
				k.addSignature(sig, now)
			}
			return verifies
		})
		if record.Flags&dns.SEP == 0 {
			e.zoneKeys = append(e.zoneKeys, k.shape)
		} else {
			e.keys = append(e.keys, k)
		}
	}
	slices.Sort(e.zoneKeys)
	for _, sig := range unverified {
		message := fmt.Sprintf("the signature by key %d does not verify", sig.KeyTag)
		e.faults = append(e.faults, report.Departure{Kind: "signature", Message: message})
	}
	for _, sig := range set.Signatures {
		response.Answer, e.ttls = append(response.Answer, sig), append(e.ttls, int64(sig.OrigTtl))
	}
	wire, _ := response.SetEdns0(dns.DefaultMsgSize, true).Pack() // What cannot be packed has not verified either.
	e.bytes = len(wire)
	return e
}

// isUsual reports whether a record is a zone-signing key, or a key-signing key with or without the revoke bit.
// Any other verifies nothing (RFC 4034 section 2.1, RFC 5011 section 2.1), or has another tag and digest.
func isUsual(record *dns.DNSKEY) bool {
	const dnssec = 3
	return record.Protocol == dnssec && (record.Flags == dns.ZONE || record.Flags&^dns.REVOKE == dnskey.KSK)
}

func (r *Reference) identify(record *dns.DNSKEY) key {
	plain := *record
	plain.Flags &^= dns.REVOKE
	k := key{tag: plain.KeyTag(), revoked: record.Flags&dns.REVOKE != 0, shape: dnskey.AlgorithmName(record.Algorithm)}
	if public, err := dnskey.FromDNSKEY(record); err == nil {
		k.name, k.shape = r.names.OfKey(public), shapeOf(public)
		if planned := r.names.Plan.Keys[k.name]; planned.Real() && !planned.Same(public) {
			k.name = "" // No tag can pass another key off as that one.
		}
	}
	return k
}

// verifies takes a signature on trust, and says so, if there is no code for its algorithm or its key.
func (e *examined) verifies(sig *dns.RRSIG, signer *dns.DNSKEY, rrset []dns.RR) bool {
	uses := dnskey.AlgorithmName(sig.Algorithm)
	switch err := sig.Verify(signer, rrset); {
	case errors.Is(err, dns.ErrKey) && sig.KeyTag == signer.KeyTag() && sig.Algorithm == signer.Algorithm &&
		sig.SignerName == signer.Hdr.Name && hasLargeExponent(signer):
		uses += " with an exponent of over 31 bits"
	case !errors.Is(err, dns.ErrAlg):
		return err == nil
	}
	e.doubts = append(e.doubts, fmt.Sprintf("The signature by key %d uses %s, which cannot be verified.",
		sig.KeyTag, uses))
	return true
}

// hasLargeExponent reports whether an RSA key is sound by RFC 3110 section 2, but beyond Go's library.
func hasLargeExponent(record *dns.DNSKEY) bool {
	public, err := dnskey.FromDNSKEY(record)
	data, _ := base64.StdEncoding.DecodeString(record.PublicKey) // FromDNSKEY has checked it.
	if err != nil || !public.IsRSA() || len(data) < 2 {
		return false
	}
	length := data[0] // Zero stands for more than 255.
	return length == 0 || length > 4 || length == 4 && data[1] >= 0x80
}

// addSignature keeps the dates of the signature that serves longest from now.
func (k *key) addSignature(sig *dns.RRSIG, now time.Time) {
	// These wrap around (RFC 4034 section 3.1.5).
	near := func(date uint32) time.Time {
		return time.Unix(now.Unix()+int64(int32(date-uint32(now.Unix()))), 0).UTC()
	}
	begins, expires := near(sig.Inception), near(sig.Expiration)
	if !k.signs || !begins.After(now) && (k.begins.After(now) || expires.After(k.expires)) {
		k.signs = true
		k.begins, k.expires = begins, expires
	}
}
