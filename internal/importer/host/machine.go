package host

import (
	"net/netip"
	"slices"
	"strings"
	"time"
)

// readFolder finds a machine's resolvers by the names and places of their files, and never by what a file says.
func readFolder(name string, at time.Time) ([]*Resolver, error) {
	f, err := openFolder(name)
	if err != nil {
		return nil, err
	}
	defer f.close()
	var found []*reading
	for _, p := range programs {
		r := &reading{folder: f, at: at}
		if r.find(p) && !r.servesNobody {
			found = append(found, r)
		}
	}
	// Most Linux machines have the files of systemd-resolved, whether or not it serves anybody.
	if len(found) > 1 && found[0].idle {
		found = found[1:]
	}
	whole := &reading{folder: f, at: at}
	if f.cutShort != nil {
		whole.doubtf("%v", f.cutShort)
	}
	for _, name := range f.files {
		whole.noteUnread(name)
	}
	if len(found) == 0 {
		whole.readWithoutConfiguration()
		return []*Resolver{whole.conclude()}, nil
	}
	var resolvers []*Resolver
	for _, r := range found {
		r.Version = f.installedVersion(r.Software)
		r.Doubts = slices.Concat(whole.Doubts, r.Doubts)
		resolvers = append(resolvers, r.conclude())
	}
	return chain(resolvers), nil
}

// find reads a program's configuration, and reports whether the folder has any of its files.
func (r *reading) find(p *program) bool {
	r.Software = p.software
	var mains []string
	for _, usual := range p.mains {
		if len(mains) == 0 {
			mains = r.folder.distinct(r.folder.matching(usual))
		}
	}
	parts := r.folder.matching(p.parts...)
	switch {
	case len(mains) > 1:
		r.doubtf("the folder has both %s and %s (for a folder of hosts, use --hosts)", mains[0], mains[1])
	case len(mains) == 1:
		if file, ok := r.open(mains[0]); ok {
			r.follow(p, file)
		}
	case len(parts) == 0:
		return false
	case p == &resolved: // It needs no main file.
		p.read(r, source{})
	default:
		r.onlyPart(parts[0], p.mains[0])
	}
	return true
}

func (r *reading) onlyPart(name, main string) {
	r.doubtf("%s is only a part of a configuration, and %s is missing", name, main)
}

// unread lists the files of resolvers, and of tools that configure one, whose settings this package does not know.
var unread = []string{
	"config/dhcp", "config/unbound", "pihole.toml", "conf/config.xml",
	"stubby.yml", "dnscrypt-proxy.toml", "adguardhome.yaml", "corefile", "dnsdist.conf",
}

// noteUnread makes a doubt of such a file, and reports whether it is one.
func (r *reading) noteUnread(name string) bool {
	if !hasName(name, unread...) {
		return false
	}
	r.doubtf("%s configures a resolver in a way that is not read", name)
	return true
}

// readWithoutConfiguration shows the keys in a folder that has only a state or an anchor file.
func (r *reading) readWithoutConfiguration() {
	names := r.folder.matching("managed-keys.bind", "*.mkeys", "root.key", "root.keys", "root.ds", "root-anchors.xml")
	if len(names) == 0 {
		r.doubtf("the folder has no configuration or anchor file of a known resolver under its usual name")
		return
	}
	if !r.folder.isLone() {
		r.doubtf("the folder has %s, but no resolver's configuration under its usual name", names[0])
	}
	if file, ok := r.open(names[0]); ok {
		r.readAnchorFile(file)
	}
}

// chain orders a machine's resolvers so that each forwards to the next.
// If they do not, nothing shows which one clients ask, and a single doubtful resolver stands for them all.
func chain(resolvers []*Resolver) []*Resolver {
	var addresses []string
	for _, r := range resolvers {
		addresses = append(addresses, r.Addresses...)
	}
	isLocal := func(forwarder string) bool {
		address, _ := netip.ParseAddr(BareAddress(forwarder)) // A name is no loopback address.
		return address.IsLoopback() || slices.ContainsFunc(addresses, func(own string) bool {
			return BareAddress(own) == BareAddress(forwarder)
		})
	}
	var linked, ends []*Resolver
	for _, r := range resolvers {
		if slices.ContainsFunc(r.Forwarders, isLocal) {
			linked = append(linked, r)
		} else {
			ends = append(ends, r)
		}
	}
	switch {
	case len(resolvers) == 1:
		return resolvers
	case len(ends) != 1:
		first, second := resolvers[0], resolvers[1]
		doubt := "the folder has both " + first.Software + " and " + second.Software +
			", and does not show that one forwards to the other (for a folder of hosts, use --hosts)"
		return []*Resolver{{Addresses: addresses, Doubts: slices.Concat(first.Doubts, second.Doubts, []string{doubt})}}
	}
	resolvers = ends
	for _, r := range slices.Backward(linked) {
		r.Forwarders = slices.DeleteFunc(r.Forwarders, isLocal)
		// One that only relays gives its clients what the next has validated.
		if r.Validation == Off && len(r.Doubts) == 0 && len(r.Forwarders) == 0 && !r.UnnamedForwarder {
			resolvers[0].Addresses = append(resolvers[0].Addresses, r.Addresses...)
		} else {
			resolvers = slices.Insert(resolvers, 0, r)
		}
	}
	return resolvers
}

// BareAddress drops the port and the TLS name, however a program writes them. It keeps a host's name.
func BareAddress(text string) string {
	text = strings.ToLower(text)
	if end := strings.IndexAny(text, "@#%"); end >= 0 {
		text = text[:end]
	}
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().String()
	}
	if address, err := netip.ParseAddr(strings.Trim(text, "[]")); err == nil {
		return address.String()
	}
	return strings.TrimSuffix(text, ".")
}

// debianPackages names the package of each program.
var debianPackages = map[string]string{
	"unbound": "unbound", "bind": "bind9", "knot": "knot-resolver", "powerdns": "pdns-recursor",
	"dnsmasq": "dnsmasq-base", "resolved": "systemd-resolved",
}

// installedVersion looks a program up in dpkg's list of packages, if that was copied.
func (f *folder) installedVersion(software string) string {
	for _, name := range f.matching("dpkg/status") {
		file, _ := f.read(name) // Without it, the version is not known.
		for entry := range strings.SplitSeq(file.text, "\n\n") {
			if !strings.HasPrefix(entry, "Package: "+debianPackages[software]+"\n") {
				continue
			}
			_, version, _ := strings.Cut(entry, "\nVersion: ")
			version, _, _ = strings.Cut(version, "\n")
			if strings.Contains(entry, " ok installed\n") {
				return version[strings.IndexByte(version, ':')+1:] // What comes before a colon is Debian's own.
			}
		}
	}
	return ""
}
