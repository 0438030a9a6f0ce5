package host

import (
	"path"
	"reflect"
	"slices"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

var bind = program{
	software: "bind",
	mains:    []string{"named.conf"},
	parts:    []string{"named.conf.*"},
	openings: []string{
		"options", "options{", "view", `view"`, `zone"`, "acl", `acl"`, `include"`, "logging{", "//", "/*",
		"trust-anchors", "trust-anchors{", "managed-keys", "managed-keys{", "trusted-keys", "trusted-keys{",
	},
	read: readBIND,
}

// readBIND follows named.conf(5). Each view that recurses is a resolver of its own, and one row can
// stand only for views that agree.
func readBIND(r *reading, main source) {
	var global, options []setting
	var views [][]setting
	for _, s := range r.withIncludes(r.parse(main, parseBraces)) {
		switch s.name {
		case "options":
			options = append(options, s.block...)
		case "view":
			if class := strings.ToLower(s.arg(1)); class == "" || class == "in" {
				views = append(views, s.block)
			}
		default:
			// A stray line, such as a shell's prompt, would swallow the statement after it.
			if !slices.Contains(bindStatements, s.name) {
				r.check(fault.BadInputf("%s is not a statement of named.conf", input.Quote(s.name)).
					WithFix("remove what does not belong to the file"), s.file, s.line)
			}
			global = append(global, s)
		}
	}
	const mostViews = 100
	if len(views) > mostViews {
		r.doubtf("%s is over the limit of %d views", main.name, mostViews)
		return
	}
	if len(views) == 0 {
		views = append(views, nil)
	}
	var first *reading
	for _, settings := range views {
		view := &reading{Resolver: Resolver{Software: r.Software}, folder: r.folder, at: r.at, unusual: r.unusual}
		recurses := view.readBINDView(main.name, options, global, settings)
		switch {
		case !recurses:
		case first == nil:
			first = view
		case !reflect.DeepEqual(first.Resolver, view.Resolver):
			r.doubtf("the views of %s differ in how they resolve or validate", main.name)
		}
	}
	if first == nil {
		r.doubtf("%s switches recursion off, so it describes no resolver", main.name)
		return
	}
	first.Doubts = slices.Concat(r.Doubts, first.Doubts)
	if r.broken != nil {
		first.broken = r.broken
	}
	*r = *first
	if r.Updates == Automatic && r.Validation != Off {
		r.findBINDState()
	}
}

// bindStatements are those of the top level, besides options, view and include.
var bindStatements = []string{
	"acl", "controls", "dlz", "dnssec-policy", "dyndb", "http", "key", "key-store", "logging", "lwres",
	"managed-keys", "masters",
	"parental-agents", "plugin", "primaries", "remote-servers", "server", "statistics-channels", "template", "tls",
	"trust-anchors", "trusted-keys", "zone",
}

// withIncludes puts the included files' statements in place, at any depth.
func (r *reading) withIncludes(settings []setting) (whole []setting) {
	for _, s := range settings {
		if s.name == "directory" {
			r.setDirectory(s)
		}
		if s.name != "include" {
			s.block = r.withIncludes(s.block)
			whole = append(whole, s)
			continue
		}
		// Debian's and Fedora's own zones and keys are in every configuration, and often not in its copy.
		if _, copied := r.folder.locate(s.file, s.arg(0)); !copied && hasName(s.arg(0), bindStockFiles...) {
			continue
		}
		r.include(s, s.arg(0), func(file source) {
			whole = append(whole, r.withIncludes(r.parse(file, parseBraces))...)
		})
	}
	return whole
}

// bindStockFiles hold local zones or a secret, and nothing about validation.
var bindStockFiles = []string{"rndc.key", "zones.rfc1918", "named.rfc1912.zones"}

// readBINDView takes the settings from the outermost scope to the innermost, which wins.
func (r *reading) readBINDView(main string, scopes ...[]setting) (recurses bool) {
	recurses = true
	validates, enabled := true, true
	var auto, stated, excepted, old bool
	// Up to 9.18, this file overrides the built-in keys wherever it exists.
	builtIn := setting{file: main, args: []string{"bind.keys"}}
	anchors := func(s setting) {
		for _, entry := range s.block {
			r.trust(r.bindAnchor(entry))
		}
	}
	r.ForwardFirst = true
	forwarding := table{
		"forward":    func(s setting) { r.ForwardFirst = !s.is("only") },
		"forwarders": func(s setting) { r.Forwarders = names(s.block) },
	}
	listen := func(s setting) { r.Addresses = append(r.Addresses, names(s.block)...) }
	var rootZone setting
	settings := table{
		"recursion":     func(s setting) { recurses = r.flag(s) },
		"dnssec-enable": func(s setting) { enabled, old = r.flag(s), true },
		"dnssec-validation": func(s setting) {
			auto, stated = s.is("auto"), true
			validates = auto || r.flag(s)
		},
		"validate-except": func(s setting) { excepted = slices.Contains(names(s.block), ".") },
		"dnssec-accept-expired": func(s setting) {
			if r.flag(s) {
				r.unmodelled(s)
			}
		},
		"disable-algorithms": func(s setting) {
			if s.is(".") {
				r.disableAlgorithms(s, names(s.block))
			}
		},
		"disable-ds-digests": func(s setting) { // Without SHA-256, every delegation from the root is insecure.
			if s.is(".") && slices.ContainsFunc(names(s.block),
				func(name string) bool { return slices.Contains([]string{"2", "sha-256", "sha256"}, name) }) {
				r.unmodelled(s)
			}
		},

		"trust-anchors": anchors, "managed-keys": anchors, "trusted-keys": anchors,
		"bindkeys-file": func(s setting) { builtIn = s },

		"edns-udp-size": r.setEDNS,
		"max-cache-ttl": r.setMaxTTL,
		"server": func(s setting) {
			if strings.HasSuffix(s.arg(0), "/0") && (s.child("edns").is("no") || s.child("edns-udp-size").name != "") {
				r.unmodelled(s)
			}
		},
		"listen-on":    listen,
		"listen-on-v6": listen,
		"forward":      forwarding["forward"],
		"forwarders":   forwarding["forwarders"],
		"zone": func(s setting) {
			if s.is(".") {
				rootZone = s
			}
		},
	}
	for _, scope := range scopes {
		settings.apply("", scope)
	}

	if kind := rootZone.child("type"); kind.is("forward") {
		r.Forwarders, r.ForwardFirst = nil, true // A zone inherits neither.
		forwarding.apply("", rootZone.block)
	} else if !kind.is("", "hint", "mirror") {
		r.doubtf("%s serves its own copy of the root zone, which a row cannot describe", rootZone.file)
	}
	switch {
	case !validates || !enabled || excepted:
		r.Validation = Off
	case stated && !auto && len(r.Anchors) == 0:
		r.doubtf("%s sets dnssec-validation yes without an anchor, which 9.20 refuses and 9.18 runs unvalidated", main)
	case !stated && old && len(r.Anchors) == 0:
		r.doubtf("%s sets dnssec-enable, so it is from before 9.18, and its version decides whether it validates", main)
	case !stated && (old || r.unusual && len(scopes[0]) == 0 && len(r.Anchors) > 0):
		// The default was once "yes", and a list of anchors without options shows no more than those.
	case auto, !stated:
		r.trustBINDKeys(builtIn)
	}
	return recurses
}

// trustBINDKeys adds the initial keys of "dnssec-validation auto": those of bindkeys-file, or the built-in ones.
func (r *reading) trustBINDKeys(s setting) {
	r.setUpdates(Automatic)
	name, copied := r.folder.locate(s.file, s.arg(0))
	if s.name == "" && (!copied || r.folder.alone != "" || path.Dir(name) != path.Dir(s.file)) {
		r.BuiltIn = true
		return
	}
	if !copied {
		note(&r.anchorDoubts, "%s names %s, which is not among the host's files", s.file, input.Quote(s.arg(0)))
		return
	}
	if s.name == "" {
		r.remark("its bind.keys is taken to count, as it does up to 9.18")
	}
	if file, ok := r.open(name); ok {
		for _, statement := range r.parse(file, parseBraces) {
			for _, entry := range statement.block {
				r.trust(r.bindAnchor(entry))
			}
		}
	}
}

// bindAnchor reads `. initial-key 257 3 8 "AwEA..."` and its relatives. A trusted-keys entry has no second word.
func (r *reading) bindAnchor(entry setting) (keys []dnskey.Key, updates string) {
	if entry.name != "." || r.folder.scans > maxScans {
		return nil, ""
	}
	form, rdata := "static-key", entry.args
	if strings.Contains(entry.arg(0), "-") {
		form, rdata = strings.ToLower(entry.arg(0)), rdata[1:]
	}
	record, updates := ". DNSKEY ", Manual
	if strings.HasSuffix(form, "-ds") {
		record = ". DS "
	}
	if strings.HasPrefix(form, "initial-") {
		updates = Automatic
	}
	return r.scan(record+strings.Join(strings.Fields(strings.Join(rdata, " ")), " "), entry.file, entry.line), updates
}

func names(settings []setting) (names []string) {
	for _, s := range settings {
		names = append(names, s.name)
	}
	return names
}
