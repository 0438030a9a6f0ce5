package host

import (
	"path"
	"slices"
	"strings"
)

// words returns the values of a list in one of systemd's files, which an empty value starts anew.
func (s setting) words(name string) (words []string) {
	for _, child := range s.block {
		if child.name != name {
			continue
		}
		if child.arg(0) == "" {
			words = nil
		}
		words = append(words, strings.Fields(child.arg(0))...)
	}
	return words
}

// readLinks returns a block for each .network file, with its drop-ins. Those that came with systemd are for containers.
func (r *resolverDraft) readLinks() (links []setting) {
	parts := map[string][]source{}
	var units []string
	add := func(unit string, files ...source) {
		if parts[unit] == nil {
			units = append(units, unit)
		}
		parts[unit] = append(parts[unit], files...)
	}
	for _, file := range r.dropIns("systemd/network", "*.network") {
		if !hasName(file.name, "lib/systemd/network/80-*") {
			add(path.Base(file.name), file)
		}
	}
	for _, file := range r.openAll("*.network.d/*.conf") {
		add(path.Base(strings.TrimSuffix(path.Dir(file.name), ".d")), file)
	}
	for _, unit := range units {
		link := setting{file: parts[unit][0].name}
		for _, file := range parts[unit] {
			link.block = append(link.block, r.parse(file, parseSections)...)
		}
		links = append(links, link)
	}
	return links
}

// A route is the servers of one link, or the global ones.
type route struct {
	servers []Endpoint
	// learns is set if more come from the network.
	learns bool
	// A query goes to every route that claims the root. If none does, it goes to every default one.
	claimsRoot, isDefault bool
}

func newRoute(s setting, section string, tls setting) route {
	port := uint16(DNSPort)
	if own := s.child(section + ".DNSOverTLS"); own.isOn() || own.name == "" && tls.isOn() {
		port = tlsPort
	}
	domains, stated := s.words(section+".Domains"), s.child(section+".DNSDefaultRoute")
	routeOnly := slices.ContainsFunc(domains, func(domain string) bool { return domain[0] == '~' })
	declined := slices.ContainsFunc([]string{"DHCP", "DHCPv4"}, func(section string) bool {
		return s.child(section + ".UseDNS").isOff()
	})
	dhcp := s.child(section + ".DHCP")
	return route{
		servers: endpoints(s.words(section+".DNS"), port),
		learns: dhcp.arg(0) != "" && !dhcp.isOff() && !declined ||
			s.child(section+".IPv6AcceptRA").isOn() && !s.child("IPv6AcceptRA.UseDNS").isOff(),
		claimsRoot: slices.Contains(domains, "~.") || slices.Contains(domains, "."),
		isDefault:  stated.isOn() || !stated.isOff() && !routeOnly,
	}
}

// routeResolved finds the servers that it asks for the root's keys, by systemd-resolved.service(8).
func (r *resolverDraft) routeResolved(global setting, links []setting) {
	tls := global.child("Resolve.DNSOverTLS")
	routes := []route{newRoute(global, "Resolve", tls)}
	for _, link := range links {
		routes = append(routes, newRoute(link, "Network", tls))
	}
	if len(r.folder.matching("networkmanager/system-connections/*")) > 0 {
		routes = append(routes, route{learns: true, isDefault: true})
	}
	claimed := slices.ContainsFunc(routes, func(one route) bool { return one.claimsRoot && len(one.servers) > 0 })
	for _, one := range routes {
		if one.claimsRoot || !claimed && one.isDefault {
			r.Forwarders = append(r.Forwarders, one.servers...)
			r.UnnamedForwarder = r.UnnamedForwarder || one.learns
		}
	}
	r.UnnamedForwarder = r.UnnamedForwarder || len(r.Forwarders) == 0
	if !claimed && !routes[0].isDefault { // The global servers are asked whatever their domains.
		r.Forwarders = append(r.Forwarders, routes[0].servers...)
	}
}
