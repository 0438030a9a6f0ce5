package host

import (
	"path"
	"slices"
)

// readFolder finds a machine's resolvers by the names and places of their files, and never by what a file says.
func readFolder(name string, in Surroundings) ([]*Resolver, error) {
	f, err := openFolder(name)
	if err != nil {
		return nil, err
	}
	defer f.close()
	whole := &resolverDraft{folder: f, Surroundings: in}
	if f.cutShort != nil {
		whole.missf("%v", f.cutShort)
	}
	for _, name := range f.files {
		whole.noteUnread(name)
	}
	var found []*resolverDraft
	for _, p := range programs {
		r := &resolverDraft{
			Resolver: Resolver{Doubts: slices.Clone(whole.Doubts), Partial: whole.Partial}, folder: f, Surroundings: in,
		}
		if r.find(p) && !r.servesNobody {
			found = append(found, r)
		}
	}
	// Most Linux machines have the files of systemd-resolved, whether or not it serves anybody.
	var idleServesOthers bool
	if len(found) > 1 && found[0].idle && !found[0].isAskedBy(found[1:]) {
		idleServesOthers = found[0].ListensOutside()
		found = found[1:]
	}
	if len(found) == 0 {
		whole.readWithoutConfiguration()
		return []*Resolver{whole.conclude()}, nil
	}
	var resolvers []*Resolver
	for _, r := range found {
		resolvers = append(resolvers, r.conclude())
	}
	resolvers = chain(resolvers)
	resolvers[0].closeToOthers()
	if first := resolvers[0]; idleServesOthers {
		first.NoSignatures = true
		first.Remarks = append(first.Remarks,
			"its systemd-resolved listens for other machines, so its clients may get no signatures")
	}
	if first := resolvers[0]; !first.HasPort(DNSPort) && !first.HasPort(tlsPort) {
		first.AssumedPath = true
		first.Remarks = append(first.Remarks,
			"it is not on port 53, so a resolver whose files did not come may be before it")
	}
	return resolvers, nil
}

// find reads a program's configuration, and reports whether the folder has any of its files.
func (r *resolverDraft) find(p *program) bool {
	r.Software, r.Version = p.software, r.folder.installed(debianPackages[p.software]...)
	usuals := p.mains
	if p.opens != nil {
		usuals = p.opens(r)
	}
	var mains []string
	for _, usual := range usuals {
		if len(mains) == 0 {
			mains = r.folder.distinct(r.folder.matching(usual))
		}
	}
	parts := r.folder.matching(slices.Concat(p.parts, p.mains)...)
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
		r.Configured = true
		p.read(r, source{})
	default:
		r.onlyPart(parts[0], usuals[0])
	}
	return true
}

// doubtRelease is for a folder with the configurations of two releases, and nothing to show which is installed.
func (r *resolverDraft) doubtRelease(older, newer []string) {
	if r.Version == "" && len(older) > 0 && len(newer) > 0 {
		r.doubtf("its release decides whether it reads %s or %s (add /var/lib/dpkg/status, or leave one out)",
			older[0], newer[0])
	}
}

func (r *resolverDraft) onlyPart(name, main string) {
	r.missf("%s is only a part of a configuration, and %s is missing", name, main)
}

// unread lists the files of resolvers, and of tools that configure one, whose settings this package does not know.
var unread = []string{
	"config/dhcp", "config/unbound", piholeSettings, "conf/config.xml", "networkmanager/dnsmasq.d/*",
	"stubby.yml", "dnscrypt-proxy.toml", "adguardhome.yaml", "corefile", "dnsdist.conf",
}

// noteUnread makes a doubt of such a file, and reports whether it is one.
func (r *resolverDraft) noteUnread(name string) bool {
	switch written := path.Join(path.Dir(name), "dnsmasq.conf"); {
	case !hasName(name, unread...):
		return false
	case path.Base(name) != piholeSettings:
		r.missf("%s configures a resolver in a way that is not read", name)
	case slices.Contains(r.folder.files, written):
		return false
	default:
		r.missf("%s is not read without the %s that Pi-hole writes from it", name, written)
	}
	return true
}

// readWithoutConfiguration shows the keys in a folder that has only a state or an anchor file.
func (r *resolverDraft) readWithoutConfiguration() {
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
