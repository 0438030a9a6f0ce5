package host

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// zoneType gives each type one name. It is empty for a zone without one.
func zoneType(zone setting) string {
	kind := strings.ToLower(zone.child("type").arg(0))
	return cmp.Or(map[string]string{"master": "primary", "slave": "secondary"}[kind], kind, zone.child("in-view").name)
}

func (c bindCheck) checkZone(zone setting) {
	kind := zoneType(zone)
	if kind == "" && zone.child("template").name != "" {
		return
	}
	if kind == "" {
		c.refuse(zone, "gives the zone "+input.Quote(zone.arg(0))+" no type")
		return
	}
	for _, s := range zone.block {
		if !c.has(s.name, kind) {
			c.refuse(s, "has "+input.Quote(s.name)+" in a zone of the type "+input.Quote(kind))
		}
	}
}

// checkViews looks at each view together with what it inherits. Without views, the top level is one.
func (c bindCheck) checkViews(statements []setting) {
	inherited := slices.Concat(setting{block: statements}.child("options").block, statements)
	if !c.hasViews {
		c.checkView(inherited)
	}
	var views int
	for _, s := range statements {
		if class := strings.ToLower(s.arg(1)); s.name == "view" && (class == "" || class == "in") && views < mostViews {
			views++
			c.checkView(slices.Concat(inherited, s.block))
		}
	}
	c.checkSharedZones(statements)
	written := map[string]bool{}
	setting{block: statements}.walk([]string{"**", "zone"}, func(zone setting) {
		file := zone.child("file").arg(0)
		if file == "" || !slices.Contains([]string{"secondary", "mirror"}, zoneType(zone)) {
			return
		}
		if written[file] {
			c.refuse(zone, "has two zones that write to "+input.Quote(file))
		}
		written[file] = true
	})
}

// checkSharedZones refuses an in-view unless an earlier view has that zone. A part of a configuration may lack it.
func (c bindCheck) checkSharedZones(statements []setting) {
	defined := map[[2]string]bool{}
	for _, statement := range statements {
		setting{block: []setting{statement}}.walk([]string{"**", "zone"}, func(zone setting) {
			name, shared := plainName(zone.arg(0)), zone.child("in-view")
			if shared.name != "" && !defined[[2]string{shared.arg(0), name}] && !c.unusual {
				c.refuse(shared, "takes "+input.Quote(name)+" from a view that does not have it by then")
			}
			defined[[2]string{statement.arg(0), name}] = statement.name == "view"
		})
	}
}

func (c bindCheck) checkView(settings []setting) {
	view, served := setting{block: settings}, map[string]bool{}
	forwards, external := view.child("forwarders").name != "", view.child("dnsrps-enable").isOn()
	view.walk([]string{"zone"}, func(zone setting) {
		if kind := zoneType(zone); kind == "primary" || kind == "secondary" {
			served[plainName(zone.arg(0))] = true
		}
		if zone.is(".") && forwards && (zoneType(zone) == "forward" || zone.child("forwarders").name != "") {
			c.refuse(zone, "has forwarders beside a root zone that forwards")
		}
	})
	for _, list := range []string{"response-policy", "catalog-zones"} {
		view.child(list).walk([]string{"zone"}, func(s setting) {
			if !served[plainName(s.arg(0))] && !c.unusual && !external {
				c.refuse(s, "names "+input.Quote(s.arg(0))+" in "+list+", which is not a zone of its own")
			}
		})
	}
	initial := map[string]bool{}
	if view.child("dnssec-validation").is("auto") {
		initial["."] = true
	}
	view.walk([]string{"trust-anchors|managed-keys|trusted-keys", "*"}, func(entry setting) {
		zone, isInitial := plainName(entry.name), entry.is("initial-key", "initial-ds")
		if others, seen := initial[zone]; seen && others != isInitial {
			c.refuse(entry, "has a static anchor for "+input.Quote(zone)+" beside an automatic one")
		}
		initial[zone] = isInitial
	})
}
