package populationtest

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// News draws what the owners of resolvers and the root's servers tell during a rollover.
type News struct{ g *generator }

// NewsUnder takes a plan that has the keys K1 and K2.
func NewsUnder(p *plan.Plan, seed uint64) News {
	g := &generator{
		Rand: rand.New(rand.NewPCG(seed, 8509)), aside: asideOf(seed), end: p.End + p.End/4, ttl: p.Zone.DNSKEYTTL,
		keys: p.KeyNames(), software: []string{"rfc5011", "unbound", "bind", "knot", "dnsmasq"},
	}
	for _, site := range p.Sites {
		g.sites = append(g.sites, site.Name)
	}
	for _, step := range p.Steps {
		g.moments = append(g.moments, step.At)
	}
	return News{g}
}

// Rows returns CSV from any source about some of row0 to row7. Some of its dates lie before or after the plan.
func (n News) Rows() string {
	rows, columns := make([]map[string]string, 1+n.g.IntN(4)), map[string]string{}
	for i, id := range n.g.Perm(8)[:len(rows)] {
		rows[i] = n.row(id)
		maps.Copy(columns, rows[i])
	}
	records := [][]string{slices.Sorted(maps.Keys(columns))}
	for _, row := range rows {
		var record []string
		for _, name := range records[0] {
			record = append(record, row[name])
		}
		records = append(records, record)
	}
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll(records) // a Builder takes every write
	return text.String()
}

func (n News) row(id int) map[string]string {
	g, fields := n.g, map[string]string{}
	g.upstreams = []string{"row0"}[:min(id, 1)]
	source := pick(g, "", "", "files", "configuration", "signal", "signal", "traffic")
	if source == "signal" || source == "traffic" && g.chance(50) {
		fields["anchors"] = pick(g, "[K1]", "[K1, K2]", "[K2]", list(g.keys...))
		fields["software"], fields["updates"] = pick(g, "", "unbound", "knot"), pick(g, "", "automatic")
	}
	switch source {
	case "signal":
	case "traffic":
		fields["edns"], fields["site"] = pick(g, "", "1232", "4096"), pick(g, g.sites...)
		fields["tcp"], fields["mtu"] = pick(g, "", "true", "false"), pick(g, "", "1480")
	default:
		behaviour, percent := g.behaviour(), pick(g, 15, 40, 100)
		behaviour["owner"], behaviour["users"] = pick(g, "acme", "globex"), pick(g, "1", "7", "90")
		behaviour["anchors"] = g.anchors()
		for _, name := range slices.Sorted(maps.Keys(behaviour)) {
			if g.chance(percent) {
				fields[name] = behaviour[name]
			}
		}
	}
	fields["id"], fields["source"] = fmt.Sprint("row", id), source
	fields["observed_at"] = ""
	if source != "" || g.chance(80) {
		fields["observed_at"] = input.FormatDuration(g.date())
	}
	return fields
}

// Group returns a population file with one small group.
func (n News) Group(name string) string {
	n.g.upstreams = []string{"row0"}
	return fmt.Sprintf("groups: [{name: %s, count: %d%s}]",
		name, 1+n.g.IntN(5), n.g.flowFields(n.g.resolver(n.g.chance(15))))
}
