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

// An obstacle is a setting that keeps queries to some servers from bringing the key set.
type obstacle struct {
	setting
	servers netip.Prefix
	spared  []netip.Prefix
	// shuns is set if it does not ask them at all, and so turns to others.
	shuns bool
}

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

// checkPaths looks at the way to the key set, once it is known whom the resolver asks.
func (r *reading) checkPaths() {
	asked := r.Forwarders
	if len(asked) == 0 || r.ForwardFirst {
		asked = slices.Concat(asked, rootAddresses)
		r.checkHints()
	}
	for _, o := range r.obstacles {
		among := asked
		if o.shuns && o.servers.Addr().Is6() && !r.noIPv4 { // Every root server has IPv4 too.
			among = r.Forwarders
		}
		if slices.ContainsFunc(among, o.blocks) {
			r.unmodelled(o.setting)
		}
	}
	if r.noIPv4 && (r.noIPv6 || !slices.ContainsFunc(asked, func(e Endpoint) bool { return !e.address().Is4() })) ||
		r.noIPv6 && !slices.ContainsFunc(asked, func(e Endpoint) bool { return !e.address().Is6() }) {
		r.doubtf("%s switches off the version of IP that its servers have", r.main)
	}
	r.hints, r.obstacles = setting{}, nil
}

// checkHints doubts a resolver whose hints lead to another root.
func (r *reading) checkHints() {
	name := r.hints.arg(0)
	if name == "" {
		return
	}
	if _, copied := r.locate(name); !copied {
		switch {
		case staticUpdates(name) == Package && hasName(name, "share/dns/root.hints"):
			return
		case hasName(withSlashes(name), "root.hints", "root.hint", "named.ca", "named.cache", "named.root", "db.root"):
			r.AssumedPath = true
			r.remark("its root hints did not come with it, so they are taken to name the usual servers")
			return
		}
	}
	r.include(r.hints, name, func(file source) {
		var servers []Endpoint
		for _, record := range zoneRecords(file.text) {
			if last := record.words[len(record.words)-1]; ParseEndpoint(last, 0).address().IsValid() {
				servers = append(servers, ParseEndpoint(last, DNSPort))
			}
		}
		foreign := func(e Endpoint) bool { return !slices.Contains(rootAddresses, e) }
		if len(servers) == 0 || slices.ContainsFunc(servers, foreign) {
			r.doubtf("%s does not name the usual root servers, so it may use another root", file.name)
		}
	})
}
