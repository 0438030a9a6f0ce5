package host

import (
	"net/netip"
	"slices"
	"strings"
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
	// byName is set if it only discards addresses that it looks up, unless their names are in one of the domains.
	byName  bool
	domains []string
}

// mostSpared bounds the exceptions to an obstacle.
const mostSpared = 64

func (o obstacle) blocks(e Endpoint) bool {
	holds := func(p netip.Prefix) bool { return p.Contains(e.address()) }
	return holds(o.servers) && !slices.ContainsFunc(o.spared, holds)
}

// obstruct records an obstacle to some addresses or prefixes. An exception can only narrow it, and is passed over.
// Any other text may mean every server.
func (r *resolverDraft) obstruct(s setting, shuns bool, servers ...string) {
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
func (r *resolverDraft) checkPaths() {
	if r.pathsChecked {
		return
	}
	r.pathsChecked = true
	var root []Endpoint
	var first rootHints
	if len(r.Forwarders) == 0 || r.ForwardFirst {
		root, first = r.rootServers(), r.checkHints()
	}
	for _, o := range r.obstacles {
		among := root
		if o.shuns && o.servers.Addr().Is6() && r.sendsToRoot(true) && slices.ContainsFunc(first.servers, hasIPv4) ||
			r.sparesRoot(o.domains, first) {
			among = nil
		}
		if !o.byName {
			among = slices.Concat(r.Forwarders, among)
		}
		switch {
		case !slices.ContainsFunc(among, o.blocks):
		case o.file == "":
			r.doubtf("%s leaves %s at its default, which keeps it from asking the root's servers", r.main, o.name)
		case len(o.domains) > 0:
			r.doubtf("%s sets %s, and is not known to spare the root's present names (give its hints to --root)",
				o.file, o.name)
		default:
			r.unmodelled(o.setting)
		}
	}
	if !slices.ContainsFunc(r.Forwarders, func(e Endpoint) bool {
		return !r.noIPv4 && !e.address().Is6() || !r.noIPv6 && !e.address().Is4()
	}) && !slices.ContainsFunc(first.servers, func(e Endpoint) bool { return r.sendsToRoot(hasIPv4(e)) }) {
		r.doubtf("%s switches off the version of IP that its servers have", r.main)
	}
}

// sendsToRoot reports whether it can ask the root over one version of IP.
func (r *resolverDraft) sendsToRoot(ipv4 bool) bool {
	isOfVersion := func(source string) bool { return strings.Contains(source, ":") != ipv4 }
	return (ipv4 && !r.noIPv4 || !ipv4 && !r.noIPv6) &&
		(r.sendsFrom == nil || slices.ContainsFunc(r.sendsFrom, isOfVersion))
}

// discard records a guard against rebinding.
func (r *resolverDraft) discard(s setting, networks, domains []string) {
	before := len(r.obstacles)
	r.obstruct(s, true, networks...)
	for i := before; i < len(r.obstacles); i++ {
		r.obstacles[i].byName, r.obstacles[i].domains = true, domains
	}
}

func hasIPv4(e Endpoint) bool { return e.address().Is4() }

func (s Surroundings) rootServers() (servers []Endpoint) {
	if len(s.Root) == 0 {
		return rootAddresses
	}
	for _, server := range s.Root {
		servers = append(servers, server.Endpoint)
	}
	return servers
}

// HasPrivateRoot reports whether none of the root's servers is one of the public root.
func (s Surroundings) HasPrivateRoot() bool {
	return !slices.ContainsFunc(s.rootServers(), func(e Endpoint) bool { return slices.Contains(rootAddresses, e) })
}
