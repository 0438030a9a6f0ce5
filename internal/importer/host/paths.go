package host

import (
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// rootAddresses are those of the thirteen root servers, and then those that they once had.
var rootAddresses = endpoints(strings.Fields(`
	198.41.0.4 170.247.170.2 192.33.4.12 199.7.91.13 192.203.230.10 192.5.5.241 192.112.36.4 198.97.190.53
	192.36.148.17 192.58.128.30 193.0.14.129 199.7.83.42 202.12.27.33
	2001:503:ba3e::2:30 2801:1b8:10::b 2001:500:2::c 2001:500:2d::d 2001:500:a8::e 2001:500:2f::f 2001:500:12::d0d
	2001:500:1::53 2001:7fe::53 2001:503:c27::2:30 2001:7fd::1 2001:500:9f::42 2001:dc3::35
	199.9.14.201 192.228.79.201 128.9.0.107 128.8.10.90 128.63.2.53 198.41.0.10 198.32.64.12
	2001:500:200::b 2001:500:84::b 2001:478:65::53 2001:500:1::803f:235 2001:500:3::42`), DNSPort)

// An obstacle is a setting that keeps queries to some servers from bringing the key set. A default has no file.
type obstacle struct {
	setting
	servers netip.Prefix
	spared  []netip.Prefix
	// shuns is set if it does not ask them at all, and so turns to others.
	shuns bool
}

// mostSpared bounds the exceptions to an obstacle.
const mostSpared = 64

func (o obstacle) blocks(e Endpoint) bool {
	holds := func(p netip.Prefix) bool { return p.Contains(e.address()) }
	return holds(o.servers) && !slices.ContainsFunc(o.spared, holds)
}

// obstruct records an obstacle to some addresses or prefixes. An exception can only narrow it, and is passed over.
// Any other text may mean every server.
func (r *reading) obstruct(s setting, shuns bool, servers ...string) {
	for _, text := range servers {
		switch prefix := parsePrefix(text); {
		case prefix.IsValid():
			r.obstacles = append(r.obstacles, obstacle{setting: s, servers: prefix, shuns: shuns})
		case !strings.HasPrefix(text, "!"):
			r.unmodelled(s)
		}
	}
}

// parsePrefix also takes an address, and BIND's "10/8". The result is not valid for anything else.
func parsePrefix(text string) netip.Prefix {
	address, bits, isPrefix := strings.Cut(text, "/")
	if !isPrefix {
		single := ParseEndpoint(text, 0).address()
		return netip.PrefixFrom(single, single.BitLen())
	}
	if !strings.Contains(address, ":") {
		address += strings.Repeat(".0", max(3-strings.Count(address, "."), 0))
	}
	prefix, _ := netip.ParsePrefix(address + "/" + bits)
	return prefix
}

// checkPaths looks at the way to the key set, once it is known whom the resolver asks. Only the first call counts.
func (r *reading) checkPaths() {
	if r.pathsChecked {
		return
	}
	r.pathsChecked = true
	asked, root := r.Forwarders, r.rootServers()
	if len(asked) == 0 || r.ForwardFirst {
		asked = slices.Concat(asked, root)
		r.checkHints()
	}
	for _, o := range r.obstacles {
		among := asked
		if o.shuns && o.servers.Addr().Is6() && !r.noIPv4 && slices.ContainsFunc(root, hasIPv4) {
			among = r.Forwarders
		}
		switch {
		case !slices.ContainsFunc(among, o.blocks):
		case o.file == "":
			r.doubtf("%s leaves %s at its default, which keeps it from asking the root's servers", r.main, o.name)
		default:
			r.unmodelled(o.setting)
		}
	}
	if r.noIPv4 && (r.noIPv6 || !slices.ContainsFunc(asked, func(e Endpoint) bool { return !e.address().Is4() })) ||
		r.noIPv6 && !slices.ContainsFunc(asked, func(e Endpoint) bool { return !e.address().Is6() }) {
		r.doubtf("%s switches off the version of IP that its servers have", r.main)
	}
}

func hasIPv4(e Endpoint) bool { return e.address().Is4() }

func (s Surroundings) rootServers() []Endpoint {
	if len(s.Root) == 0 {
		return rootAddresses
	}
	return s.Root
}

// HasPrivateRoot reports whether none of the root's servers is one of the public root.
func (s Surroundings) HasPrivateRoot() bool {
	return !slices.ContainsFunc(s.rootServers(), func(e Endpoint) bool { return slices.Contains(rootAddresses, e) })
}

// RootNamed returns the servers that some arguments name, each as an address or as a file of root hints.
func RootNamed(arguments []string) (servers []Endpoint, _ error) {
	const largestHints = 1 << 20
	for _, argument := range arguments {
		named := []Endpoint{ParseEndpoint(argument, DNSPort)}
		if !named[0].address().IsValid() {
			text, err := input.ReadFile(argument, largestHints)
			if err != nil {
				return nil, err
			}
			named = hinted(string(text))
		}
		if named == nil {
			return nil, fault.BadInputf("the file has no address of a root server").At(argument, 0).
				WithFix("give root hints with A or AAAA records, or each address")
		}
		servers = append(servers, named...)
	}
	return servers, nil
}

func hinted(hints string) (servers []Endpoint) {
	for _, record := range zoneRecords(hints) {
		if last := ParseEndpoint(record.words[len(record.words)-1], DNSPort); last.address().IsValid() {
			servers = append(servers, last)
		}
	}
	return servers
}

// checkHints doubts a resolver whose hints lead to another root.
func (r *reading) checkHints() {
	name := r.hints.arg(0)
	isOurs := func(e Endpoint) bool { return slices.Contains(r.rootServers(), e) }
	public := func() {
		if r.HasPrivateRoot() && !r.UnnamedForwarder {
			r.doubtf("it has no root hints of its own, so it asks the public root and not the one in --root")
		}
	}
	if name == "" {
		public()
		return
	}
	if _, copied := r.locate(name); !copied {
		switch {
		case staticUpdates(name) == Package && hasName(name, "share/dns/root.hints"):
			public()
			return
		case hasName(withSlashes(name), "root.hints", "root.hint", "named.ca", "named.cache", "named.root", "db.root"):
			r.AssumedPath = true
			r.remark("its root hints did not come with it, so they are taken to name the root's servers")
			return
		}
	}
	r.include(r.hints, name, func(file source) {
		servers := hinted(file.text)
		if len(servers) == 0 || len(slices.DeleteFunc(servers, isOurs)) > 0 {
			r.doubtf("%s does not name the root's servers, so it may use another root (name yours with --root)",
				file.name)
		}
	})
}
