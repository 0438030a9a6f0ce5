package host

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// The ports of plain DNS, and of DNS over TLS.
const (
	DNSPort = 53
	tlsPort = 853
)

// An Endpoint is where a resolver listens or forwards to.
type Endpoint struct {
	// Host is an address or a name. It is empty for a listener on any of its machine's addresses.
	Host string
	Port uint16
}

// ParseEndpoint reads an address and its port, however a program writes them. Without a port, it has the one given.
func ParseEndpoint(text string, port uint16) Endpoint {
	text = strings.ToLower(text)
	if mark := strings.IndexAny(text, "@#"); mark >= 0 {
		rest := text[mark+1:]
		port = cmp.Or(parsePort(rest[:strings.IndexAny(rest+"#", "@#")]), port)
	}
	text = text[:strings.IndexAny(text+"#", "@#%")]
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return Endpoint{withPort.Addr().String(), withPort.Port()}
	}
	if address, err := netip.ParseAddr(strings.Trim(text, "[]")); err == nil {
		return Endpoint{address.String(), port}
	}
	return Endpoint{strings.TrimSuffix(text, "."), port}
}

// parsePort returns 0 for anything but a port.
func parsePort(text string) uint16 {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0
	}
	return uint16(port)
}

func (e Endpoint) String() string {
	if e.Port == DNSPort {
		return e.Host
	}
	return e.Host + " port " + strconv.Itoa(int(e.Port))
}

// IsLoopback reports whether it means another machine on every host.
func (e Endpoint) IsLoopback() bool { return e.address().IsLoopback() }

// address is not valid for a name.
func (e Endpoint) address() netip.Addr { return parseAddress(e.Host) }

func endpoints(texts []string, port uint16) (all []Endpoint) {
	for _, text := range texts {
		all = append(all, ParseEndpoint(text, port))
	}
	return all
}

// listen adds listeners. The name of any interface but the loopback stands for all the machine's addresses.
func (r *resolverDraft) listen(texts []string, port uint16) {
	for _, e := range endpoints(texts, port) {
		if e.Host == loopbackInterface {
			r.listen(onLoopback, e.Port)
			continue
		}
		if !e.address().IsValid() || e.address().IsUnspecified() {
			e.Host = ""
		}
		r.Listens = append(r.Listens, e)
	}
}

// What a program listens on if its configuration names nothing.
var (
	onLoopback = []string{"127.0.0.1", "::1"}
	onAny      = []string{"::"}
)

func orElse(texts, usual []string) []string {
	if len(texts) == 0 {
		return usual
	}
	return texts
}

// HasPort reports whether it may listen on a port.
func (r *Resolver) HasPort(port uint16) bool {
	return len(r.Listens) == 0 && port == DNSPort ||
		slices.ContainsFunc(r.Listens, func(e Endpoint) bool { return e.Port == port })
}
