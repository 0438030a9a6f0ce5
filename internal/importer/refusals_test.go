package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/importer"
)

// Each case is a host that has both keys, but for one thing. The real programs' checkers gave the answers:
// "new old" or "old" for the anchors that count, nothing if it does not validate, or else a part of the doubt.
func TestOnlyWhatTheProgramTakesCounts(t *testing.T) {
	const (
		newKey  = "trust-anchor: '. DS $NEWDS'\n"
		unbound = "-- a/etc/unbound.conf --\nserver:\ntrust-anchor: '. DS $OLDDS'\n"
		dropIn  = "\n-- a/etc/d/a.conf --\n-- a/etc/d/_1.conf --\nserver:\n" + newKey
		bind    = "-- a/etc/named.conf --\ntrust-anchors { . static-ds $OLDDS; };\n"
		keys    = "trust-anchors { . static-ds $NEWDS; };\n"
		options = bind + keys + "options { dnssec-validation yes; "
		dnsmasq = "-- a/etc/dnsmasq.conf --\ndnssec\ntrust-anchor=.,$OLDCSV\n"
		more    = "\n-- a/etc/more --\ntrust-anchor=.,$NEWCSV\ncache-size=500\n"
		yaml    = "-- a/etc/recursor.yml --\ndnssec:\n" +
			"  trustanchors: [{name: ., dsrecords: ['$OLDDS', '$NEWDS']}]\n"
		knot = "-- a/etc/kresd.conf --\ntrust_anchors.add_file('/etc/ta', true)\n-- a/etc/ta --\n"
		lua  = "-- a/etc/recursor.conf --\nlua-config-file=/etc/a.lua\n-- a/etc/a.lua --\n" +
			"readTrustAnchorsFromFile('/etc/ta')\n-- a/etc/ta --\n"
		static = unbound + "trust-anchor-file: ta\n-- a/etc/ta --\n"
		state  = "-- a/unbound.conf --\nserver: auto-trust-anchor-file: ta\n-- a/ta --\n;;id: . 1\n" +
			";;last_queried: 1798761600\n;;last_success: 1798761600\n. DNSKEY $OLD ;;state=2 ;;lastchange=1700000000\n"
		both      = ". DS $NEWDS\n. DS $OLDDS"
		blackhole = options + "forward only; forwarders { 192.0.2.1; }; blackhole { "
	)
	adding := func(interval, version string) string {
		archive := strings.Replace(lua, "ta')", "ta'"+interval+") addTA('.', '$NEWDS')", 1)
		if version == "" {
			return archive
		}
		if version > "5" {
			archive = strings.NewReplacer("recursor.conf", "recursor.yml", "lua-config-file=", "recursor:\n lua_config_file: ").
				Replace(archive)
		}
		return "-- a/var/lib/dpkg/status --\nPackage: pdns-recursor\nStatus: install ok installed\nVersion: " +
			version + "-1\n\n" + archive
	}
	for _, c := range [][2]string{
		{unbound + "include: d/[!a]*" + dropIn, "new old"},
		{unbound + "include: d/[!_]*" + dropIn, "old"},
		{unbound + "include: 'd/[]_][[:digit:]].{x,conf}'" + dropIn, "new old"},
		{unbound + "include: d/[[.a.]]*" + dropIn, "not among"},
		{unbound + "include: d/.*\n-- a/etc/d/.a --\n" + newKey, "new old"},
		{unbound + "include: d/*\n-- a/etc/d/.a --\n" + newKey, "old"},
		{unbound + "include: d/*\n-- a/etc/d/old/a --\n", "cannot be read"},
		{unbound + "trust-anchor-file: d/*\n-- a/etc/d/a --\n. DS $NEWDS\n", "not among"},
		{unbound + "trust-anchor: '. CH DS $NEWDS'", "old"},
		{unbound + "trust-anchor: . DS $NEWDS", "does not understand"},
		{unbound + "auth-zone:\nname: a\n" + newKey, "in a auth-zone clause"},
		{unbound + "view:\nname: a\nlocal-zone: b static\nserver:\n" + newKey, "new old"},
		{unbound + "include-toplevel: d/*\n-- a/etc/d/a --\n" + newKey, "outside any clause"},
		{unbound + "include-toplevel: d/*\n" + newKey + dropIn, "outside any clause"},
		{unbound + "forward-addr: 192.0.2.1", "in a server clause"},
		{unbound + "stub-zone:\nname: .\nname: a", "two names"},
		{unbound + "prefetch: true", "does not understand"},
		{unbound + "cache-max-ttl: one", "does not understand"},
		{unbound + "cache-max-ttl: 86400s cache-min-ttl: 60s\n" + newKey, "new old"},
		{unbound + "server:include: d/_*" + dropIn, "new old"},
		{unbound + "server:" + newKey, "new old"},
		{unbound + "forward-zone:name:lan forward-addr:fe80::1%br-lan@53 server:" + newKey, "new old"},
		{unbound + "tls-ciphersuites: TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384\n" + newKey, "new old"},
		{unbound + "server:yes", "does not understand"},
		{unbound + "logfile:\n" + newKey, "does not understand"},
		{unbound + "msg-cache-slabs: 3", "does not understand"},
		{unbound + "-- a/etc/systemd/system/unbound.service --\nExecStartPre=echo \\\\\nExecStart=unbound -c /x\n",
			"starts it with"},

		{options + "listen-on { any; }; listen-on port 54 { 10/8; }; };", "new old"},
		{options + "forward only; };", "without forwarders"},
		{options + "forwarders { dns.example; }; };", "a list of forwarders"},
		{options + "forwarders { 192.0.2.1:53; }; };", "a list of forwarders"},
		{options + "allow-query { 192.0.2.5/24; }; };", "longer than its prefix"},
		{options + "recursion on; };", "does not understand"},
		{options + "listen-on { any; } recursion no; };", "does not understand"},
		{options + "listen-on { any }; };", "semicolon"},
		{options + "};;", "semicolon"},
		{options + "notify no; notify no; };", "twice"},
		{options + "}; zone a { type master; }; zone \"A.\" IN { type master; };", "twice"},
		{options + "allow-query { ours; }; };", "does not define"},
		{options + "allow-query { !ours; key a; }; }; acl ours { ::1; };", "new old"},
		{options + "}; view a { listen-on { any; }; };", "inside view"},
		{options + "}; managed-keys { };", "both"},
		{options + "glue-cache no; };\n-- a/var/lib/dpkg/status --\n" +
			"Package: bind9\nStatus: install ok installed\nVersion: 1:9.20.1\n", "no longer has"},
		{options + "}; include \"d/*.none\";" + dropIn, "not among"},
		{options + "}; include \"d/{a,b}.conf\";" + dropIn, "not among"},
		{bind + "options { dnssec-validation yes; " + keys + "};", "inside options"},
		{bind + "trust-anchors { . statik-ds $NEWDS; };", "does not understand"},
		{bind + "trust-anchors { . static-ds $NEWDS ; };", "does not understand"}, // This one gets no quotes.
		{options + "disable-ds-digests . { SHA-1; SHA-384; }; };", "new old"},
		{options + "disable-ds-digests . { SHA-384; }; }; trust-anchors { . static-ds $NEWSHA384; };", "sets disable-ds"},
		{options + "validate-except { \"@\"; }; };", ""},
		{blackhole + "!192.0.2.1; 192.0.2/24; }; };", "new old"},
		{blackhole + "192.0.2/24; !192.0.2.1; }; };", "sets blackhole"},
		{blackhole + "{ !192.0.2.1; }; 192.0.2/24; }; };", "sets blackhole"},

		{dnsmasq + "conf-file=/etc/more" + more, "new old"},
		{dnsmasq + "servers-file=/etc/more" + more, "old"},
		{dnsmasq + "conf-file=/etc/m*" + more, "not among"},
		{dnsmasq + "cache-size=500\nconf-file=/etc/more" + more, "twice"},
		{dnsmasq + "log-facility=a\nlog-facility=b", "twice"},
		{dnsmasq + "trust-anchor=. $NEWDS", "does not understand"},
		{dnsmasq + "server=192.0.2.1:53", "does not understand"},
		{dnsmasq + "interface", "does not understand"},

		{static + both + "\r", "new old"},
		{static + "\ufeff" + both, "byte order mark"},
		{static + ".\u00a0DS $NEWDS", "no-break space"},
		{static + ". DS $NEWDS\r. DS $OLDDS", "carriage return"},
		{static + ". 60 IN DS $NEWDS", "new old"},
		{static + ". IN 60 DS $NEWDS", "class before"},
		{"-- a/unbound.conf --\nserver: auto-trust-anchor-file: ta\n-- a/ta --\n" + both + "\na. DS $OLDDS", "two zones"},
		{lua + both + "\r", "new old"},
		{lua + "\ufeff" + both, "byte order mark"},
		{lua + ". DS $NEWTAG ED25519 1 " + strings.Repeat("ab", 20), "by name"},
		{strings.Replace(lua, "ta')", "ta', 0) clearTA()", 1) + both, "clears the anchors"},
		{adding("", "") + ". DS $OLDDS", "adds an anchor"},
		{adding("", "") + both, "new old"},
		{adding("", "4.8.8") + ". DS $OLDDS", "adds an anchor"},
		{adding(", 0", "4.8.8") + ". DS $OLDDS", "new old"},
		{strings.Replace(adding(", 0", "4.8.8"), "DS')", "DS') readTrustAnchorsFromFile('/etc/ta', 0)", 1) +
			". DS $OLDDS", "old"},
		{adding(", 0", "5.2.2") + ". DS $OLDDS", "old"},
		{lua + "; root\u00a0keys\n" + both, "new old"},
		{"-- a/etc/unbound.conf --\nserver: trust-anchor-file: /etc/ta\n-- a/etc/ta --\n; in 2017\n" + both, "new old"},
		{"-- a/etc/recursor.conf --\ndnssec=off\n# was \\\ndnssec=validate", ""},
		{"-- a/etc/recursor.conf --\ninclude-dir=d\n-- a/etc/d/B.conf --\ndnssec=off\n" +
			"-- a/etc/d/a.conf --\ndnssec=validate", ""},
		{state + ". DNSKEY $NEW ;;state=2 ;;lastchange=1798700000\n. DS $NEWDS", "old"},
		{state + ". DS $NEWDS", "by hand"},
		{state + ". DNSKEY $NEW ;;state=1 ;;lastchange=1798000000\n. DS $NEWDS", "by hand"},
		{state + ";;REVOKED", "marked as revoked"},
		{knot + ". DNSKEY $OLD ; Valid: ;\n. DNSKEY $NEW ; AddPend:1799000000 ;", "old"},
		{knot + ". DNSKEY $OLD\n. DNSKEY $NEW ; Revoked: ;", "old"},
		{knot + ". DNSKEY $OLD ; Valid: ;\n. DNSKEY $NEW", "new old"},
		{knot + both, "new old"},
		{knot + "\ufeff" + both, "byte order mark"},
		{knot + both + "\r", "Windows"},
		{knot + both + "\na. DS $OLDDS", "other records"},
		{knot + both + "\n. NS a.", "other records"},
		{knot + ". DS $NEWSHA1\n. DS $OLDDS", "old"},
		{knot + ". DS $NEWSHA1\n. DNSKEY $OLD", "old"},
		{knot + ". DS $NEWSHA384\n. DS $OLDDS", "new old"},

		{yaml + "  log_bogus: true\noutgoing: {max_ns_per_resolve: 0}", "new old"},
		{yaml + "  log_bogus: yes", "does not understand"},
		{yaml + "  validation: Validate", "does not understand"},
		{yaml + "incoming: {listen: 127.0.0.1}", "does not understand"},
		{yaml + "Recursor: {threads: 2}", "not known"},
		{"-- a/etc/recursor.conf --\nmax-cache-ttl=1d", "does not understand"},
	} {
		row := importArchive(t, c[0]+"\n", func(o *importer.InventoryOptions) {
			o.Fields = map[string]string{"upstream": importer.Sound}
		})["a"]
		note := row["# note"]
		if note == "" && row["anchors"] != c[1] || (c[1] == "") != (row["validation"] == "off" && note == "") ||
			note != "" && (strings.HasSuffix(c[1], "old") || !strings.Contains(note, c[1])) {
			t.Errorf("want %q, got %q and %q from\n%s", c[1], row["anchors"], note, c[0])
		}
	}
}

func TestANoBreakSpaceInAConfiguredAnchorLeavesAHostOpen(t *testing.T) {
	// Each host has the space at a ~ or at a ^. The second is where the program takes anything.
	for _, files := range []string{
		"unbound.conf --\nserver: # it's^ours\nidentity: 'a^b'\ntrust-anchor:~'.~DS $NEWDS' # the^key",
		"named.conf --\n/* a\n^b */ options { dnssec-validation yes; version \"a^b\"; };// c^d\n" +
			"trust-anchors {\n~.\n~static-key $NEW; };",
		"dnsmasq.conf --\n#^a\ndnssec\ntrust-anchor=.,~$NEWCSV",
		"kresd.conf --\n--^a\n--[[ a\nit's^b ]] --[=[ ]]\n^ ]=]\ntrust_anchors.add('.~DS $NEWDS')",
		"kresd.conf --\nlocal ds = '.~DS $NEWDS'\ntrust_anchors.add(ds)--^a",
		"knot-resolver/config.yaml --\ndnssec:\n  trust-anchors:\n    #^a\n    - .~DS $NEWDS",
		"recursor.yml --\ndnssec:\n  trustanchors:\n  - name: .\n    dsrecords:\n    - '~$NEWDS' #^a",
		"recursor.conf --\nlua-config-file=/etc/a.lua\n-- a/etc/a.lua --\nclearTA() addTA('.', '~$NEWDS') --^a",
		"systemd/resolved.conf --\n[Resolve]\nDNSSEC=yes\n" +
			"-- a/etc/dnssec-trust-anchors.d/a.positive --\n; it's^ours\n#^a\n. IN~DS $NEWDS",
	} {
		files = strings.ReplaceAll(files, "^", "\u00a0")
		imported := func(files string) importer.Cells {
			return importArchive(t, "-- a/etc/"+strings.ReplaceAll(files, "~", " ")+"\n",
				func(o *importer.InventoryOptions) { o.Fields = map[string]string{"upstream": importer.Sound} })["a"]
		}
		if row := imported(files); row["anchors"] != "new" || row["updates"] == "opaque" {
			t.Errorf("got %v from\n%s", row, files)
		}
		for i, c := range files {
			if c != '~' {
				continue
			}
			odd := files[:i] + "\u00a0" + files[i+1:]
			if row := imported(odd); row["updates"] != "opaque" || !strings.Contains(row["# note"], "no-break space") {
				t.Errorf("got %v from %q", row, odd)
			}
		}
	}
	const pasted = "-- a/unbound.conf --\nserver:\n\u00a0trust-anchor-file: ta\n-- a/ta --\n. DS $NEWDS\n"
	if row := importArchive(t, pasted, func(*importer.InventoryOptions) {})["a"]; row["updates"] != "manual" {
		t.Errorf("a pasted copy without an anchor of its own gives %v", row)
	}
}
