// Package zone turns a timeline into a real signed root zone, with throwaway
// keys of the plan's algorithms and sizes, and answers DNS queries from it.
package zone

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/keyset"
)

// Probes is the number of names that Probe gives.
const Probes = 48

// Probe returns a name that resolves only while a resolver accepts the root's keys. Its TTL is so short
// that no cached answer can hide a failure, as long as a cache and its client are asked for different ones.
func Probe(number int) string {
	if number == 0 {
		return "probe."
	}
	return fmt.Sprintf("probe-%d.", number)
}

// Missing returns a name that does not exist. Its denial has the size that the model gives the public root's.
func Missing(number int) string { return fmt.Sprintf("%s%02d.", missingPrefix, number) }

// IsMissing reports whether a name is one of those.
func IsMissing(name string) bool { return strings.HasPrefix(strings.ToLower(name), missingPrefix) }

const missingPrefix = "missing-name-"

// mailbox is as long as a denial needs it to be, for that size.
const mailbox = "hostmaster-of-a-trial-root.lab."

// Lasting is a name with the longest TTL of the zone's data, so that caches hold it across a roll of its signer.
const Lasting = "lasting."

// Server returns the name of the root's server at one of its addresses.
// Each has its own, because PowerDNS tries only one address of a name.
func Server(number int) string { return fmt.Sprintf("ns-%d.", number+1) }

const (
	probeTTL    = 5
	serverTTL   = 6 * 24 * 3600
	negativeTTL = probeTTL
	// Only the key set's signatures follow the plan. All others are made once in a dataCycle and
	// dated back by one, so that only a clock which is months behind rejects them. They outlast the plan.
	dataCycle  = 60 * 24 * 3600
	dataMargin = 10 * 365 * 24 * 3600
)

// Zone is the root at every moment of a plan. It is safe for concurrent use.
type Zone struct {
	timeline *keyset.Timeline
	keys     keys
	// names lists the owners in canonical order.
	names []string
	data  map[rrsetID][]dns.RR

	mu             sync.Mutex
	signedKeySets  map[keyset.KeySet]signed
	dataSignatures map[signatureID]dns.RR
}

type rrsetID struct {
	name   string
	rrtype uint16
}

type signatureID struct {
	rrsetID
	zsk   string
	cycle int64
	// bad is set for a signature that does not verify.
	bad bool
}

type signed struct{ records, signatures []dns.RR }

// New builds the zone for a root that is served from the given addresses.
func New(timeline *keyset.Timeline, addresses []netip.Addr, ring Keyring) (*Zone, error) {
	keys, err := ring.keysFor(timeline)
	if err != nil {
		return nil, err
	}
	z := &Zone{
		timeline: timeline, keys: keys, data: map[rrsetID][]dns.RR{},
		signedKeySets: map[keyset.KeySet]signed{}, dataSignatures: map[signatureID]dns.RR{},
	}
	z.addData(addresses)
	z.addDenials()
	return z, nil
}

// Anchors returns the DNSKEY records of some key-signing keys, in the order of their names.
func (z *Zone) Anchors(keys keyset.Keys) []*dns.DNSKEY {
	var records []*dns.DNSKEY
	names := z.timeline.Names(keys)
	if keys&z.timeline.OtherKey() != 0 {
		names = append(names, otherKey)
	}
	for _, name := range names {
		record := z.keys[name].as(dnskey.KSK)
		record.Hdr.Ttl = uint32(z.timeline.Sets[0].TTL)
		records = append(records, record)
	}
	return records
}

// Sentinel returns the RFC 8509 name that resolves only if the resolver trusts the key.
func Sentinel(anchor *dns.DNSKEY) string {
	return fmt.Sprintf("root-key-sentinel-is-ta-%05d.", anchor.KeyTag())
}

func header(name string, rrtype uint16, ttl uint32) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: rrtype, Class: dns.ClassINET, Ttl: ttl}
}

func (z *Zone) add(rr dns.RR) {
	id := rrsetID{rr.Header().Name, rr.Header().Rrtype}
	z.data[id] = append(z.data[id], rr)
	if !slices.Contains(z.names, id.name) {
		z.names = append(z.names, id.name)
	}
}

func (z *Zone) addData(addresses []netip.Addr) {
	z.add(&dns.SOA{
		Hdr: header(".", dns.TypeSOA, negativeTTL), Ns: Server(0), Mbox: mailbox, Serial: 1, Minttl: negativeTTL,
	})
	for number, address := range addresses {
		z.add(&dns.NS{Hdr: header(".", dns.TypeNS, serverTTL), Ns: Server(number)})
		z.add(addressRecord(Server(number), address, serverTTL))
	}
	example := netip.MustParseAddr("192.0.2.1")
	for number := range Probes {
		z.add(addressRecord(Probe(number), example, probeTTL))
	}
	z.add(addressRecord(Lasting, example, uint32(z.timeline.DataTTL)))
	for _, anchor := range z.Anchors(z.timeline.OtherKey() - 1) {
		z.add(addressRecord(Sentinel(anchor), example, probeTTL))
	}
}

func addressRecord(name string, address netip.Addr, ttl uint32) dns.RR {
	if address.Is4() {
		return &dns.A{Hdr: header(name, dns.TypeA, ttl), A: address.AsSlice()}
	}
	return &dns.AAAA{Hdr: header(name, dns.TypeAAAA, ttl), AAAA: address.AsSlice()}
}

// addDenials adds the NSEC chain.
func (z *Zone) addDenials() {
	slices.SortFunc(z.names, compareNames)
	for i, name := range z.names {
		types := []uint16{dns.TypeRRSIG, dns.TypeNSEC}
		if name == "." {
			types = append(types, dns.TypeDNSKEY)
		}
		for id := range z.data {
			if id.name == name {
				types = append(types, id.rrtype)
			}
		}
		slices.Sort(types)
		next := z.names[(i+1)%len(z.names)]
		z.add(&dns.NSEC{Hdr: header(name, dns.TypeNSEC, negativeTTL), NextDomain: next, TypeBitMap: types})
	}
}

// compareNames gives the canonical order (RFC 4034, section 6.1) of lower-case names.
func compareNames(a, b string) int {
	left, right := dns.SplitDomainName(a), dns.SplitDomainName(b)
	slices.Reverse(left)
	slices.Reverse(right)
	return slices.Compare(left, right)
}

// rrset returns the records of one name and type at a moment of the plan, if there are any.
func (z *Zone) rrset(id rrsetID, at int64) (signed, error) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if id == (rrsetID{".", dns.TypeDNSKEY}) {
		return z.keySet(z.setAt(at))
	}
	s := signed{records: z.data[id]}
	if len(s.records) == 0 {
		return s, nil
	}
	bad, _ := keyset.Within(z.timeline.BadData, at)
	for _, zsk := range z.timeline.SigningZoneKeys(max(at, z.timeline.Sets[0].From)) {
		signature, err := z.dataSignature(signatureID{id, zsk.Name, roundDown(at, dataCycle) / dataCycle, bad})
		if err != nil {
			return signed{}, err
		}
		s.signatures = append(s.signatures, signature)
	}
	return s, nil
}

func roundDown(at, cycle int64) int64 { return at - (at%cycle+cycle)%cycle }

// setAt returns the key set that leaves the signer at a moment. Before the timeline's first set the signer
// kept the same cycle, and lacked the keys that were published later.
func (z *Zone) setAt(at int64) keyset.KeySet {
	t := z.timeline
	set := t.Sets[t.SetAt(at)]
	if at >= set.From {
		return set
	}
	signedAt := roundDown(at, t.ResignEvery)
	for _, key := range t.Keys {
		if key.PublishedSince <= at {
			signedAt = max(signedAt, key.PublishedSince)
		}
	}
	set = t.AsOf(set, at)
	set.Inception += signedAt - set.From
	set.Expiration += signedAt - set.From
	return set
}

func (z *Zone) keySet(set keyset.KeySet) (signed, error) {
	if s, ok := z.signedKeySets[set]; ok {
		return s, nil
	}
	response, err := z.timeline.Response(set, z.keys)
	if err != nil {
		return signed{}, err
	}
	var s signed
	for _, rr := range response.Answer {
		if rr.Header().Rrtype == dns.TypeRRSIG {
			s.signatures = append(s.signatures, rr)
		} else {
			s.records = append(s.records, rr)
		}
	}
	z.signedKeySets[set] = s
	return s, nil
}

func (z *Zone) dataSignature(id signatureID) (dns.RR, error) {
	if signature, ok := z.dataSignatures[id]; ok {
		return signature, nil
	}
	records := z.data[id.rrsetID]
	zsk := z.keys[id.zsk]
	start := z.timeline.Start.Unix()
	signature := &dns.RRSIG{
		Hdr:        dns.RR_Header{Ttl: records[0].Header().Ttl},
		Algorithm:  zsk.record.Algorithm,
		KeyTag:     zsk.as(dnskey.ZSK).KeyTag(),
		SignerName: ".",
		Inception:  uint32(start + (id.cycle-1)*dataCycle),
		Expiration: uint32(start + z.timeline.End + dataMargin),
	}
	if err := signature.Sign(zsk.signer, records); err != nil {
		return nil, err
	}
	if id.bad {
		signature.Expiration++ // The signature covers this field.
	}
	z.dataSignatures[id] = signature
	return signature, nil
}
