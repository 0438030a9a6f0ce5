package host

import (
	"net/netip"
	"slices"
)

// An Admission says whether a query gets past some access rules. It must pass them all, so the least one counts.
type Admission int8

// A query is Unsettled if that depends on what no file shows, such as a client's address or a machine's networks.
// Rules that could not be read leave it Refused.
const (
	Refused Admission = iota
	Unsettled
	Admitted
)

func admittedIf(condition bool) Admission {
	if condition {
		return Admitted
	}
	return Refused
}

// A query has the addresses that access rules look at. The one that it is sent to is not valid if it is unknown.
type query struct{ from, to netip.Addr }

// access holds the rules by which a resolver answers or turns away its clients.
type access struct {
	admits func(query) Admission
	// networks are all those that the rules name.
	networks []netip.Prefix
	// stated is set unless the rules are the program's defaults.
	stated bool
}

// An accessRule decides the queries that it matches.
type accessRule struct{ matches, decides Admission }

// firstMatch applies some rules in order. Where a rule may or may not match, both ways must agree.
func firstMatch(rules int, rule func(i int) accessRule, otherwise Admission) Admission {
	least, most := Admitted, Refused
	for i := 0; ; i++ {
		next := accessRule{Admitted, otherwise}
		if i < rules {
			next = rule(i)
		}
		if next.matches != Refused {
			least, most = min(least, next.decides), max(most, next.decides)
		}
		switch {
		case least < most:
			return Unsettled
		case next.matches == Admitted:
			return least
		}
	}
}

// A networkTable decides by the longest prefix that holds an address.
type networkTable map[netip.Prefix]Admission

func (t networkTable) add(decision Admission, networks ...string) {
	for _, text := range networks {
		if network := parsePrefix(text); network.IsValid() {
			t[network.Masked()] = decision
		}
	}
}

func (t networkTable) decide(address netip.Addr, otherwise Admission) Admission {
	for bits := address.BitLen(); bits >= 0; bits-- {
		if decision, listed := t[netip.PrefixFrom(address, bits).Masked()]; listed {
			return decision
		}
	}
	return otherwise
}

// access returns the rules of a program that has only this table.
func (t networkTable) access(stated bool, otherwise func(query) Admission) *access {
	a := &access{stated: stated, admits: func(q query) Admission { return t.decide(q.from, otherwise(q)) }}
	for network := range t {
		a.networks = append(a.networks, network)
	}
	slices.SortFunc(a.networks, func(x, y netip.Prefix) int {
		if t[x] != t[y] {
			return int(t[y] - t[x])
		}
		return x.Compare(y)
	})
	return a
}

func always(decision Admission) func(query) Admission {
	return func(query) Admission { return decision }
}

var (
	loopbackNetworks = []string{"127.0.0.0/8", "::1"}
	everyNetwork     = []netip.Prefix{parsePrefix("0.0.0.0/0"), parsePrefix("::/0")}
)

// samples returns an address of another machine from each stretch that the rules can tell apart.
func (a *access) samples() (addresses []netip.Addr) {
	const mostNetworks = 1000 // Each sample may pass every rule.
	for _, network := range slices.Concat(everyNetwork, a.networks[:min(len(a.networks), mostNetworks)]) {
		last := network.Addr().AsSlice()
		for bit := network.Bits(); bit < len(last)*8; bit++ {
			last[bit/8] |= 0x80 >> (bit % 8)
		}
		end, _ := netip.AddrFromSlice(last)
		addresses = append(addresses, network.Masked().Addr(), end.Next())
	}
	return slices.DeleteFunc(addresses, func(a netip.Addr) bool { return !a.IsValid() || a.IsLoopback() })
}

// admitsAny is for a query that comes from one of some addresses. It reports false if none can reach that server.
func (a *access) admitsAny(sources []netip.Addr, server netip.Addr) (decision Admission, ok bool) {
	sources = slices.DeleteFunc(sources, func(source netip.Addr) bool {
		return server.IsValid() && source.Is4() != server.Is4()
	})
	if len(sources) == 0 {
		return Refused, false
	}
	ask := func(i int) accessRule { return accessRule{Unsettled, a.admits(query{sources[i], server})} }
	return firstMatch(len(sources), ask, ask(0).decides), true
}

// Admits says whether the resolver's rules admit another machine that asks it at a server's address.
// The client's endpoints are those that it is known by. Any of them, and the server, may be a name or empty.
func (r *Resolver) Admits(client []Endpoint, server Endpoint) Admission {
	if r.access == nil {
		return Admitted
	}
	var sources []netip.Addr
	for _, e := range client {
		isTranslated := e.address().IsPrivate() && !server.address().IsPrivate()
		if e.address().IsValid() && !e.IsLoopback() && !isTranslated {
			sources = append(sources, e.address())
		}
	}
	decision, known := r.access.admitsAny(sources, server.address())
	if !known {
		decision, _ = r.access.admitsAny(r.access.samples(), server.address())
	}
	return decision
}

// HasAccessRules reports whether the configuration says whom to admit.
func (r *Resolver) HasAccessRules() bool { return r.access != nil && r.access.stated }

// ListensOutside reports whether another machine could reach the resolver.
func (r *Resolver) ListensOutside() bool {
	return slices.ContainsFunc(r.Listens, func(e Endpoint) bool { return !e.IsLoopback() })
}

// closeToOthers marks a resolver whose rules admit no other machine.
// Its clients may be in any other file, so that must be in its own row.
func (r *Resolver) closeToOthers() {
	if r.HasAccessRules() && r.Admits(nil, Endpoint{}) == Refused {
		r.NoSignatures = true
		r.Remarks = append(slices.Clip(r.Remarks), "it may admit no other machine, so any clients are in doubt")
	}
}

// admitsNeighbour reports whether the resolver may answer a program on its own machine that asks it at an endpoint.
func (r *Resolver) admitsNeighbour(at Endpoint) bool {
	return r.access == nil || !at.address().IsValid() || r.access.admits(query{at.address(), at.address()}) != Refused
}

// eitherAccess is for a relay and the resolver behind it, which share a row. Whichever is asked must admit a client.
func eitherAccess(resolvers ...*Resolver) *access {
	joint := &access{admits: func(q query) (decision Admission) {
		asked := slices.DeleteFunc(slices.Clone(resolvers), func(r *Resolver) bool { return !r.ListensOutside() })
		isNamed := func(e Endpoint) bool { return q.to.IsValid() && e.address() == q.to }
		for _, r := range asked {
			own := Admitted
			if r.access != nil {
				own = r.access.admits(q)
			}
			if slices.ContainsFunc(r.Listens, isNamed) {
				return own
			}
			decision = max(decision, own)
		}
		return decision
	}}
	for _, r := range resolvers {
		if r.access != nil {
			joint.stated = joint.stated || r.access.stated
			joint.networks = append(joint.networks, r.access.networks...)
		}
	}
	return joint
}
