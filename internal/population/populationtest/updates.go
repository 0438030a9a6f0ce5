package populationtest

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	"halvard.example/rollcall/internal/population"
)

// A Row is an inventory's, by its fields. It is opaque if it has candidates.
type Row struct {
	Fields     map[string]string
	Candidates []map[string]string
}

// Updates returns a plan, and some versions of the same rows with any fields. Most of them are observed.
func Updates(seed uint64, versions, rows int) (planText string, inventories [][]Row) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 8145)), unusual: true, aside: asideOf(seed)}
	planText = g.plan()
	g.software, g.upstreams = []string{"rfc5011", "unbound", "bind", "dnsmasq"}, []string{"cache1", "cache2"}
	observed := func(percent int) map[string]string {
		fields := g.behaviour()
		maps.Copy(fields, g.fieldsOf(percent, []field{
			{"observed_at", 70, g.drawnTime}, {"anchors", 50, g.anchors}, {"learned", 50, g.lists(g.learned)},
		}))
		return fields
	}
	for range versions {
		inventory := make([]Row, rows)
		for i := range inventory {
			row := &inventory[i]
			row.Fields = observed(100)
			for g.chance(20) && len(row.Candidates) < 3 {
				row.Fields["updates"], row.Candidates = "opaque", append(row.Candidates, observed(40))
			}
		}
		inventories = append(inventories, inventory)
	}
	return planText, inventories
}

// CSV writes rows, with the ids row0 and so on, and their caches.
func CSV(rows []Row) []byte {
	names := population.Fields()
	records := [][]string{append([]string{"id"}, names...)}
	for _, cache := range []string{"cache1", "cache2"} {
		records = append(records, append([]string{cache}, make([]string, len(names))...))
	}
	for i, row := range rows {
		record := []string{fmt.Sprint("row", i)}
		for _, name := range names {
			value := row.Fields[name]
			if name == "candidates" && row.Candidates != nil {
				var each []string
				for _, candidate := range row.Candidates {
					each = append(each, "{"+strings.TrimPrefix(new(generator).flowFields(candidate), ", ")+"}")
				}
				value = list(each...)
			}
			record = append(record, value)
		}
		records = append(records, record)
	}
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll(records) // a Builder takes every write
	return []byte(text.String())
}
