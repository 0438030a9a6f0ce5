package host

import (
	"reflect"
	"slices"
	"strings"
)

// What Debian's service gives dnsmasq on the command line, unless its defaults say otherwise.
const (
	debianDropIns    = "/etc/dnsmasq.d"
	debianConfigDir  = debianDropIns + ",.dpkg-dist,.dpkg-old,.dpkg-new"
	debianResolvFile = "/run/dnsmasq/resolv.conf"
)

// readService adds what the program that starts dnsmasq gives it.
func (d *dnsmasqDraft) readService() {
	if d.folder.alone != "" {
		return
	}
	for _, file := range d.openAll("networkmanager.conf", "networkmanager/conf.d/*.conf") {
		if (setting{block: d.parse(file, parseSections)}).child("main.dns").is("dnsmasq") {
			d.doubtf("%s starts a dnsmasq of its own, whose settings are not read", file.name)
		}
	}
	defaults := d.openAll("default/dnsmasq")
	variables := d.readDefaults(defaults)
	if len(defaults) == 0 {
		d.guessDropIns()
	} else if s := variables.child("CONFIG_DIR"); s.arg(0) != "" {
		// The stock directory is empty, and so is often not in a copy.
		if _, copied := d.locate(debianDropIns); copied || s.arg(0) != debianConfigDir {
			d.includeDirectory(s)
		}
	}
	if s := variables.child("CACHESIZE"); s.arg(0) != "" {
		d.cacheSize = s
	}
	if s := variables.child("RESOLV_CONF"); s.arg(0) != "" {
		d.resolvFiles = append(d.resolvFiles, s)
	} else if !variables.child("IGNORE_RESOLVCONF").is("yes") && d.hasResolvconf(len(defaults) > 0) {
		d.resolvFiles = append(d.resolvFiles, setting{args: []string{debianResolvFile}})
	}
	if len(defaults) > 0 || len(d.Anchors) == 0 {
		for _, file := range d.openAll("share/dns/root.ds", "/root.ds") {
			d.trust(d.scan(file.text, file.name, 0), Package)
		}
	}
}

// readDefaults returns the shell's variables as a block.
func (d *dnsmasqDraft) readDefaults(files []source) (variables setting) {
	for _, file := range files {
		for _, s := range d.parse(file, parseAssignments) {
			s.name, s.args = strings.TrimPrefix(s.name, "export "), []string{strings.Trim(s.arg(0), "'")}
			variables.block = append(variables.block, s)
		}
	}
	d.vouch(dnsmasqGrammar().harmless, "default.", variables.block, table{
		"default.CONFIG_DIR": ignore, "default.CACHESIZE": ignore,
		"default.RESOLV_CONF": ignore, "default.IGNORE_RESOLVCONF": ignore,
	})
	return variables
}

// guessDropIns reads the usual directory as Debian would, unless the configuration has its own way with it.
func (d *dnsmasqDraft) guessDropIns() {
	name, copied := d.locate(debianDropIns)
	if !copied || d.seen[name] {
		return
	}
	matters := func() []any { return []any{d.Resolver, d.validates, d.noResolv, d.port, len(d.resolvFiles)} }
	before := matters()
	d.includeDirectory(setting{args: []string{debianConfigDir}, file: d.main})
	onDebian := d.Version != "" || len(d.folder.matching(
		"debian_version", "share/dnsmasq-base/*", "share/dns/root.ds", "dnsmasq.d/readme")) > 0
	if !onDebian && !reflect.DeepEqual(before, matters()) {
		d.doubtf("nothing shows whether it reads %s (add /etc/default/dnsmasq)", name)
	}
}

// hasResolvconf reports whether that program is there to give Debian's service its servers.
func (d *dnsmasqDraft) hasResolvconf(service bool) bool {
	if len(d.folder.matching("run/dnsmasq/resolv.conf")) > 0 {
		return true
	}
	written := slices.ContainsFunc(d.folder.matching("resolv.conf"), func(name string) bool {
		file, _ := d.folder.read(name) // One that is needed and cannot be read is noticed later.
		return strings.Contains(file.text, "resolvconf")
	})
	installed := d.folder.installed("resolvconf", "openresolv") != "" || len(d.folder.matching("sbin/resolvconf")) > 0
	return (service || d.Version != "") && (written || installed)
}
