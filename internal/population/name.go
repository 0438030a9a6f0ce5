package population

import (
	"cmp"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/profile"
)

// A Name is what an id says, however it is spelt. Ids are stored as they were written, since they seed the draws.
type Name struct {
	// source is how the root sees the resolver: an address, a network, a host name, or else the whole id.
	source string
	// label tells apart the resolvers of one source, by a port, an interface or a program.
	label string
	// bits is the length of a network that is written with the id, and otherwise zero.
	bits int
}

// NameOf parses an id.
func NameOf(id string) Name {
	n, _ := parseName(id)
	return n
}

// PlainID returns the spelling that all ids of one address, network, host name or accented name share.
func PlainID(id string) string { return NameOf(id).source }

// PrefixIn returns the network that an id stands for, which is invalid if there is none.
func PrefixIn(id string) netip.Prefix {
	if strings.IndexByte(id, '/') < 0 {
		return netip.Prefix{}
	}
	n := NameOf(id)
	host, _, _ := strings.Cut(n.source, "/")
	address, err := netip.ParseAddr(host)
	if err != nil || n.bits == 0 {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(address, n.bits).Masked()
}

// CheckID refuses one that looks like an address or a network, but that no signal would find.
func CheckID(id string) *fault.Error {
	_, err := checkedSource(id)
	return err
}

// checkedSource is PlainID and CheckID.
func checkedSource(id string) (string, *fault.Error) {
	n, isAddress := parseName(id)
	if n.bits > 0 {
		if network, err := netip.ParsePrefix(n.source); err == nil && network != PrefixOf(network.Addr()) {
			return n.source, fault.BadInputf("%s is a network that no signal would find", input.Quote(id)).
				WithFix("write the resolver's address, its /24 or its /64, or use a name")
		}
	}
	if isAddress || !hasDotOrColon(id) || !likeAddress.MatchString(n.source) || endsInDomain(n.source) {
		return n.source, nil
	}
	return n.source, fault.BadInputf("%s looks like an address, but cannot be read as one", input.Quote(id)).
		WithFix("write it like 192.0.2.1, 192.0.2.1:5353, [2001:db8::1]:5353 or 192.0.2.0/24, or use a name")
}

func hasDotOrColon(text string) bool {
	return strings.Contains(text, ".") || strings.Contains(text, ":")
}

// scheme matches that of a URL, a protocol as tools print it before an address, or nothing.
const scheme = `(([\w+-]+:/|(udp|tcp|tls|dns|ip)v?[46]?[:/= ])\W*)?`

var (
	likeAddress = regexp.MustCompile(`(?i)^\W*` + scheme + `(\d+\.\d+\.\d+|[0-9a-f:]*::|[0-9a-f]{4}:[0-9a-f]{1,4}:)`)
	dottedName  = regexp.MustCompile(`^[\pL\pM\w.-]+\.(\pL{2,})$`)
)

func endsInDomain(name string) bool {
	parts := dottedName.FindStringSubmatch(name)
	return parts != nil && strings.Trim(parts[1], "x") != "" // 192.0.2.xxx hides an address.
}

func parseName(id string) (n Name, isAddress bool) {
	id = norm.NFC.String(id)
	slash := strings.LastIndexByte(id, '/')
	if slash < 0 {
		return parseHost(id)
	}
	host, after := id[:slash], id[slash+1:]
	if after == "" || !unicode.IsLetter(rune(after[0])) {
		return parseNetwork(id, host, after)
	}
	n, isAddress = parseName(host)
	if _, isProgram := profile.Builtin(after); host == "" || !isProgram && !isAddress {
		return Name{source: id}, false
	}
	n.label += "/" + after
	return n, isAddress
}

func parseNetwork(id, host, length string) (_ Name, isAddress bool) {
	if strings.HasPrefix(host, "[") {
		length = strings.TrimSuffix(length, "]")
	}
	prefix, err := netip.ParsePrefix(strings.Trim(host, "[]") + "/" + length)
	const mappedBits = 96
	if err == nil && prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappedBits)
	}
	switch {
	case !prefix.IsValid():
		return Name{source: id}, false
	case prefix.IsSingleIP():
		return Name{source: prefix.Addr().String()}, true
	case prefix != prefix.Masked(): // That is how a host's interface is written.
		return Name{source: prefix.Addr().String(), bits: prefix.Bits()}, true
	}
	return Name{source: prefix.String(), bits: prefix.Bits()}, true
}

// parseHost reads an address or a name, with a port as in URLs, or as BIND, Unbound or tcpdump print it.
func parseHost(text string) (n Name, isAddress bool) {
	text = plainName(text)
	if !hasDotOrColon(text) {
		return Name{source: text}, false
	}
	if n, isAddress := parseAddress(text); isAddress {
		return n, true
	}
	mark := strings.LastIndexAny(text, ":#@.")
	if digits := text[mark+1:]; digits != "" && digits[0] <= '9' {
		port, err := strconv.ParseUint(digits, 10, 16)
		host := text[:mark]
		n, isAddress = parseAddress(host)
		if !isAddress {
			n.source = plainName(host)
		}
		mayBeGroup := text[mark] == ':' && strings.Contains(host, ":") && host[0] != '['
		if err == nil && !mayBeGroup && (isAddress || text[mark] != '.' && dottedName.MatchString(n.source)) {
			if port != 53 {
				n.label += ":" + strconv.Itoa(int(port))
			}
			return n, isAddress
		}
	}
	return Name{source: text}, false
}

func parseAddress(text string) (_ Name, isAddress bool) {
	if last := len(text) - 1; last > 0 && text[0] == '[' && text[last] == ']' {
		text = text[1:last]
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		return Name{}, false
	}
	if plain := address.WithZone("").Unmap().AppendTo(make([]byte, 0, 64)); string(plain) != text {
		text = string(plain)
	}
	return Name{source: text, label: address.Zone()}, true
}

// hostNames maps as a lookup does (UTS 46), but lets labels such as _dns pass.
var hostNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// plainName leaves alone what is no host name.
func plainName(name string) string {
	if !strings.Contains(name, ".") || strings.Contains(name, ":") {
		return name
	}
	name = strings.ToLower(cmp.Or(strings.TrimRight(name, "."), name))
	if !strings.Contains(name, "xn--") && !strings.ContainsFunc(name, isBeyondASCII) {
		return name
	}
	if mapped, err := hostNames.ToUnicode(name); err == nil {
		return mapped
	}
	return name
}

func isBeyondASCII(r rune) bool { return r > unicode.MaxASCII }

// SameLabel reports whether two owners' or groups' names differ at most in their Unicode form.
func SameLabel(a, b string) bool { return a == b || norm.NFC.String(a) == norm.NFC.String(b) }
