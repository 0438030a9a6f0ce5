package importer

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A SignedSet is the root's keys with their signatures, none of which has been verified.
type SignedSet struct {
	Keys       []*dns.DNSKEY
	Signatures []*dns.RRSIG
	// From is the start of its slot in a signed key response, and otherwise zero.
	From time.Time
	// Backdated is set if From is the signatures' inception, which lies before the set is served.
	Backdated bool
	// Served is set if it came from a server. Only then is a TTL of 0 one, since a file need not give any.
	Served bool
}

// Add keeps a record if it is part of the set and new. It refuses more than can be verified quickly.
func (s *SignedSet) Add(record dns.RR) error {
	if header := record.Header(); header.Name != "." || header.Class != dns.ClassINET {
		return nil
	}
	switch r := record.(type) {
	case *dns.DNSKEY:
		s.Keys = appendNew(s.Keys, r)
	case *dns.RRSIG:
		if r.TypeCovered == dns.TypeDNSKEY {
			s.Signatures = appendNew(s.Signatures, r)
		}
	}
	if max(len(s.Keys), len(s.Signatures)) > maxBundleRecords {
		return fault.BadInputf("the key set has over %d keys or signatures", maxBundleRecords)
	}
	return nil
}

func appendNew[R dns.RR](records []R, record R) []R {
	if slices.ContainsFunc(records, func(known R) bool { return dns.IsDuplicate(known, record) }) {
		return records
	}
	return append(records, record)
}

// ReadSignedSets returns the key set in a zone file or in the output of dig, or else those of a signed key
// response in order.
func ReadSignedSets(path string) ([]SignedSet, error) {
	const largestZone = 256 << 20
	data, err := input.ReadFile(path, largestZone)
	if err != nil {
		return nil, err
	}
	return ParseSignedSets(path, data)
}

// ParseSignedSets is ReadSignedSets for a file in memory.
func ParseSignedSets(path string, data []byte) ([]SignedSet, error) {
	if err := dnskey.RefusePrivate(path, data); err != nil {
		return nil, err
	}
	if dnskey.IsXML(data) {
		return ceremonySets(source{path, data})
	}
	if !bytes.Contains(data, []byte("\n")) {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	slots := slotHead.FindAllSubmatchIndex(data, -1)
	if slots == nil {
		set, err := zoneSet(path, data)
		return []SignedSet{set}, err
	}
	sets := make([]SignedSet, len(slots))
	for i, slot := range slices.Backward(slots) {
		set, err := zoneSet(path, data[slot[0]:])
		if err != nil {
			return nil, err
		}
		set.From, err = slotTime(string(data[slot[2]:slot[3]]))
		if err != nil {
			return nil, fault.From(err).At(path, 1+bytes.Count(data[:slot[0]], []byte("\n")))
		}
		sets[i], data = set, data[:slot[0]]
	}
	return inOrder(sets), nil
}

// slotHead begins each key set in the signed key response of Knot's keymgr or BIND's dnssec-ksr, and has the time from
// which it is served. The response's last line has a word there.
var slotHead = regexp.MustCompile(`;;[ \t]+SignedKeyResponse[ \t]+\S+[ \t]+(\d\S*)`)

// slotTime reads BIND's digits of a date, or Knot's seconds since 1970.
func slotTime(text string) (time.Time, error) {
	if at, err := time.Parse("20060102150405", text); err == nil {
		return at, nil
	}
	seconds, err := strconv.ParseUint(text, 10, 36)
	if err != nil {
		return time.Time{}, fault.BadInputf("%s is not the time of a slot", input.Quote(text)).
			WithFix("give the signed key response as keymgr or dnssec-ksr wrote it")
	}
	return time.Unix(int64(seconds), 0).UTC(), nil
}

func inOrder(sets []SignedSet) []SignedSet {
	slices.SortStableFunc(sets, func(a, b SignedSet) int { return a.From.Compare(b.From) })
	return sets
}

func zoneSet(path string, data []byte) (set SignedSet, _ error) {
	zone := dns.NewZoneParser(bytes.NewReader(withOthersAsText(data)), ".", "")
	zone.SetDefaultTTL(0)
	// Only $GENERATE gives more records than bytes.
	for range len(data) + 1<<16 {
		record, ok := zone.Next()
		if !ok {
			return set, checkZone(path, zone.Err(), set)
		}
		if err := set.Add(record); err != nil {
			return set, fault.From(err).At(path, 0)
		}
	}
	return set, fault.BadInputf("the zone generates too many records").At(path, 0).WithFix("give the signed zone")
}

// recordHead matches a record as programs print it, and has its class and type. That of an RRSIG is the one it covers.
var recordHead = regexp.MustCompile(`^[^\s;$]*\s+\d+\s+((?:IN|ANY)\s+(?:RRSIG\s+)?([\w-]+))`)

// withOthersAsText gives the type TXT, which takes any data, to the records that are no part of a key set. The
// parser would stop at a type that it does not know, such as the TSIG that dig prints after a transfer.
func withOthersAsText(zone []byte) []byte {
	out := make([]byte, 0, len(zone))
	for line := range bytes.Lines(zone) {
		if at := recordHead.FindSubmatchIndex(line); at != nil {
			kind := strings.ToUpper(string(line[at[4]:at[5]]))
			if kind != "DNSKEY" && kind != "RRSIG" && !strings.HasPrefix(kind, "TYPE") {
				out, line = append(append(out, line[:at[2]]...), "IN TXT x"...), line[at[3]:]
			}
		}
		out = append(out, line...)
	}
	return out
}

func checkZone(path string, syntax error, set SignedSet) error {
	const fix = "give the signed zone, the output of `dig +dnssec . DNSKEY`, or a signed key response"
	switch {
	case syntax != nil:
		return fault.BadInputf("not a zone file: %v", syntax).At(path, 0).WithFix(fix)
	case len(set.Keys) == 0:
		return fault.BadInputf("the file holds no DNSKEY record of the root").At(path, 0).WithFix(fix)
	}
	return nil
}

func ceremonySets(file source) (sets []SignedSet, _ error) {
	document, err := parseCeremony(file)
	if err != nil {
		return nil, err
	}
	for _, element := range document.Bundles {
		set := SignedSet{From: time.Unix(int64(element.Value.Inception), 0).UTC(), Backdated: true}
		for _, s := range element.Value.Signatures {
			err = cmp.Or(err, set.Add(s.Value.record()))
		}
		for _, k := range element.Value.Keys {
			err = cmp.Or(err, set.Add(&dns.DNSKEY{
				Hdr:   dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET},
				Flags: k.Value.Flags, Protocol: k.Value.Protocol, Algorithm: k.Value.Algorithm,
				PublicKey: string(k.Value.PublicKey),
			}))
		}
		if err != nil {
			return nil, fault.From(err).At(file.path, element.Line)
		}
		sets = append(sets, set)
	}
	return inOrder(sets), nil
}
