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

const mostViews = 100

// readBIND follows named.conf(5). Each view that recurses is a resolver of its own, and one row can
// stand only for views that agree.
func readBIND(r *resolverDraft, main source) {
	var global, options []setting
	var views []setting
	statements := r.withIncludes(r.parse(main, parseBraces))
	r.checkBIND(statements)
	for _, s := range statements {
		switch s.name {
		case "options":
			options = append(options, s.block...)
		case "view":
			if class := strings.ToLower(s.arg(1)); class == "" || class == "in" {
				views = append(views, s)
			}
		default:
			// A stray line, such as a shell's prompt, would swallow the statement after it.
			if bindForms()["top"].formOf(s.name) == nil {
				r.check(fault.BadInputf("%s is not a statement of named.conf", input.Quote(s.name)).
					WithFix("remove what does not belong to the file"), s.file, s.line)
			}
			global = append(global, s)
		}
	}
	if len(views) > mostViews {
		r.doubtf("%s is over the limit of %d views", main.name, mostViews)
		return
	}
	if len(views) == 0 {
		views = append(views, setting{args: []string{defaultView}})
	} else if slices.Contains(names(global), "zone") {
		r.doubtf("%s has both views and a zone outside them, so BIND does not start", main.name)
	}
	r.checkCommandLine([]string{"-c"}, "named", "bind9")
	var first *resolverDraft
	var recursing []string
	for _, s := range views {
		view := &resolverDraft{
			Resolver: Resolver{Software: r.Software, Version: r.Version},
			folder:   r.folder, Surroundings: r.Surroundings, unusual: r.unusual, main: r.main, directory: r.directory,
		}
		recurses := view.readBINDView(options, global, s.block)
		if recurses {
			recursing = append(recursing, s.arg(0))
		}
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
	first.Doubts, first.Partial = slices.Concat(r.Doubts, first.Doubts), r.Partial || first.Partial
	if r.broken != nil {
		first.broken = r.broken
	}
	*r = *first
	r.access = readBINDAccess(statements, options, views)
	for _, file := range r.openAll("*.nta") {
		if strings.Contains("\n"+file.text, "\n. ") {
			note(&r.anchorDoubts, "%s has a negative trust anchor for the root", file.name)
		}
	}
	if r.Updates == Automatic && r.Validation != Off {
		r.findBINDState(recursing, setting{block: options}.child("managed-keys-directory").arg(0))
	}
}

var bindAnchorLists = []string{"trust-anchors", "managed-keys", "trusted-keys"}

// withIncludes puts the included files' statements in place, at any depth.
func (r *resolverDraft) withIncludes(settings []setting) (whole []setting) {
	for _, s := range settings {
		if s.name == "directory" {
			r.setDirectory(s)
		}
		if s.name != "include" {
			s.block = r.withIncludes(s.block)
			whole = append(whole, s)
			continue
		}
		r.checkStatement(bindForms()["top"], s)
		// Debian's and Fedora's own zones and keys are in every configuration, and often not in its copy.
		if _, copied := r.locate(s.arg(0)); !copied && hasName(s.arg(0), bindStockFiles...) {
			continue
		}
		kind := someMatch
		if r.before(9, 17) {
			kind = noWildcards
		}
		r.includeAll(s, s.arg(0), kind, func(file source) {
			for _, included := range r.withIncludes(r.parse(file, parseBraces)) {
				included.opener = s.opener
				whole = append(whole, included)
			}
		})
	}
	return whole
}

// bindStockFiles hold local zones or a secret, and nothing about validation.
var bindStockFiles = []string{"rndc.key", "zones.rfc1918", "named.rfc1912.zones"}

// trustBINDKeys adds the initial keys of "dnssec-validation auto": those of bindkeys-file, or the built-in ones.
func (r *resolverDraft) trustBINDKeys(s setting) {
	r.setUpdates(Automatic)
	name, copied := r.locate(s.arg(0))
	if s.name == "" { // Up to 9.18, this file overrides the built-in keys wherever it exists.
		name = path.Join(path.Dir(r.main), "bind.keys")
		copied = r.folder.alone == "" && r.folder.has(name) && !r.since(9, 19)
		if !copied {
			r.BuiltIn = true
			return
		}
	}
	if !copied {
		r.Partial = true
		note(&r.anchorDoubts, "%s names %s, which is not among the host's files", s.file, input.Quote(s.arg(0)))
		return
	}
	if s.name == "" && r.Version == "" {
		r.remark("its bind.keys is taken to count, as it does up to 9.18")
	}
	if file, ok := r.open(name); ok {
		for _, statement := range r.parse(file, parseBraces) {
			if !slices.Contains(bindAnchorLists, statement.name) {
				r.refuse(statement, "has "+statement.name+" among its keys")
			}
			r.checkStatement(bindForms()["top"], statement)
			for _, entry := range statement.block {
				r.trust(r.bindAnchor(entry))
			}
		}
	}
}

// bindAnchor reads `. initial-key 257 3 8 "AwEA..."` and its relatives. A trusted-keys entry has no second word.
func (r *resolverDraft) bindAnchor(entry setting) (keys []dnskey.Key, updates string) {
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
