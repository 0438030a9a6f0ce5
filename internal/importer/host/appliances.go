package host

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
)

// An appliance writes its resolver's configuration from settings of its own. That configuration is read like any
// other, and this file has what it cannot say for itself.

// hasOnlyOPNsenseScript reports whether Unbound runs the block list that OPNsense installs anew at each start, with or
// without a list. That answers only for addresses and aliases of listed names, and hands every other query on.
func (u *unboundDraft) hasOnlyOPNsenseScript() bool {
	var scripts []string
	for _, c := range u.clauses {
		for _, s := range c.block {
			if s.name == "python-script" {
				scripts = append(scripts, s.arg(0))
			}
		}
	}
	return u.jail == "/var/unbound" && u.directory == u.jail && len(scripts) == 1 &&
		(scripts[0] == "unbound-dnsbl/dnsbl_module.py" || scripts[0] == "dnsbl_module.py")
}

const piholeSettings = "pihole.toml"

// isPihole reports whether the configuration is the one that Pi-hole 6 writes, for a dnsmasq that is part of its own
// program. So neither a package nor a service of dnsmasq has a say.
func (r *resolverDraft) isPihole() bool {
	return hasName(r.main, "pihole/dnsmasq.conf") || r.folder.has(path.Join(path.Dir(r.main), piholeSettings))
}

// checkPihole doubts a configuration that Pi-hole will write differently at its next start.
func (d *dnsmasqDraft) checkPihole() {
	name := path.Join(path.Dir(d.main), piholeSettings)
	if !d.folder.has(name) {
		return
	}
	var own struct {
		DNS struct {
			Upstreams []string
			DNSSEC    bool
			Port      uint16
		}
		Misc struct {
			Lines   []string `toml:"dnsmasq_lines"`
			DropIns bool     `toml:"etc_dnsmasq_d"`
		}
	}
	own.DNS.Port = DNSPort
	file, _ := d.open(name)
	if _, err := toml.Decode(file.text, &own); !d.check(err, name, 0) {
		return
	}
	lines := append([]string{fmt.Sprint("port=", own.DNS.Port)}, own.Misc.Lines...)
	for _, server := range own.DNS.Upstreams {
		lines = append(lines, "server="+server)
	}
	if own.DNS.DNSSEC {
		lines = append(lines, "dnssec")
	}
	wanted := d.parse(source{name: name, text: strings.Join(lines, "\n")}, parseAssignments)
	has := func(list []setting, s setting) bool {
		isSame := func(o setting) bool { return o.name == s.name && slices.Equal(o.args, s.args) }
		return slices.ContainsFunc(list, isSame)
	}
	isLacking := func(want setting) bool { return !has(d.all, want) }
	isLeftOver := func(s setting) bool {
		isUpstream := s.name == "server" && !strings.HasPrefix(s.arg(0), "/")
		return s.file == d.main && (s.name == "dnssec" || isUpstream) && !has(wanted, s)
	}
	dropIns, copied := d.locate(debianDropIns)
	lacksDropIns := own.Misc.DropIns && copied && !d.seen[dropIns]
	if slices.ContainsFunc(wanted, isLacking) || slices.ContainsFunc(d.all, isLeftOver) || lacksDropIns {
		d.doubtf("%s does not agree with %s, from which Pi-hole writes it (copy both again)", d.main, name)
	}
}
