package host

import (
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A RootServer is one address of the root, with its name if that is known.
type RootServer struct {
	Endpoint
	name string
}

// RootNamed returns the servers that some arguments name, each as an address or as a file of root hints.
func RootNamed(arguments []string) (servers []RootServer, _ error) {
	const largestHints = 1 << 20
	for _, argument := range arguments {
		named := []RootServer{{Endpoint: ParseEndpoint(argument, DNSPort)}}
		if !named[0].address().IsValid() {
			text, err := input.ReadFile(argument, largestHints)
			if err != nil {
				return nil, err
			}
			named = addressesIn(string(text))
		}
		if named == nil {
			return nil, fault.BadInputf("the file has no address of a root server").At(argument, 0).
				WithFix("give root hints with A or AAAA records, or each address")
		}
		servers = append(servers, named...)
	}
	return servers, nil
}

func addressesIn(hints string) (servers []RootServer) {
	for _, record := range zoneRecords(hints) {
		if last := ParseEndpoint(record.words[len(record.words)-1], DNSPort); last.address().IsValid() {
			servers = append(servers, RootServer{last, dns.CanonicalName(record.owner)})
		}
	}
	return servers
}

// rootHints are the servers that a resolver asks first.
type rootHints struct {
	names   []string
	servers []Endpoint
}

// classBeforeTTL is allowed in a zone file, but Unbound does not start with it.
var classBeforeTTL = regexp.MustCompile(`(?im)^[^;\n]*\sIN[ \t]+\d`)

// parseHints returns the servers that every program would find: live addresses that follow their NS record.
func parseHints(text string) (hints rootHints) {
	parser := dns.NewZoneParser(strings.NewReader(text), ".", "")
	parser.SetDefaultTTL(1)
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		header := record.Header()
		isAddress := header.Rrtype == dns.TypeA || header.Rrtype == dns.TypeAAAA
		switch {
		case header.Class != dns.ClassINET || header.Ttl == 0:
		case header.Rrtype == dns.TypeNS && header.Name == ".":
			hints.names = append(hints.names, dns.CanonicalName(dns.Field(record, 1)))
		case isAddress && slices.Contains(hints.names, dns.CanonicalName(header.Name)):
			hints.servers = append(hints.servers, ParseEndpoint(dns.Field(record, 1), DNSPort))
		}
	}
	if parser.Err() != nil || classBeforeTTL.MatchString(text) {
		return rootHints{}
	}
	return hints
}

// sparesRoot reports whether some domains hold the names in its hints, and those that the root gives when it is first
// asked. The second replace the first, which may be stale.
func (r *resolverDraft) sparesRoot(domains []string, first rootHints) bool {
	names := slices.Clone(first.names)
	if len(r.Root) == 0 {
		names = append(names, "root-servers.net.")
	}
	for _, server := range r.Root {
		names = append(names, dns.Fqdn(server.name))
	}
	return len(first.names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(domains, func(d string) bool { return dns.IsSubDomain(dns.Fqdn(d), name) })
	})
}

// checkHints doubts a resolver whose hints do not lead to the root, and returns those that do.
func (r *resolverDraft) checkHints() rootHints {
	hints := rootHints{servers: r.rootServers()}
	name := r.hints.arg(0)
	isOurs := func(s RootServer) bool { return slices.Contains(r.rootServers(), s.Endpoint) }
	public := func() {
		if r.HasPrivateRoot() && !r.UnnamedForwarder {
			r.doubtf("it has no root hints of its own, so it asks the public root and not the one in --root")
		}
	}
	if name == "" {
		public()
		return hints
	}
	if _, copied := r.locate(name); !copied {
		switch {
		case staticUpdates(name) == Package && hasName(name, "share/dns/root.hints"):
			public()
			return hints
		case hasName(withSlashes(name), "root.hints", "root.hint", "named.ca", "named.cache", "named.root", "db.root"):
			r.AssumedPath = true
			r.remark("its root hints did not come with it, so they are taken to name the root's servers")
			return hints
		}
	}
	r.include(r.hints, name, func(file source) {
		switch found := parseHints(file.text); {
		case len(slices.DeleteFunc(addressesIn(file.text), isOurs)) > 0:
			r.doubtf("%s does not name the root's servers, so it may use another root (name yours with --root)",
				file.name)
		case file.oddity != "":
			r.doubtf("%s", file.misread())
		case len(found.servers) == 0:
			r.doubtf("%s lacks the usual form: each NS record of the root, and then its addresses", file.name)
		default:
			hints = found
		}
	})
	return hints
}
