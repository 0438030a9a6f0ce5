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

// Observed returns a plan, and some rows with any fields. Most of them are observed.
func Observed(seed uint64, rows int) (planText string, inventory []Row) {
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
	inventory = make([]Row, rows)
	for i := range inventory {
		row := &inventory[i]
		row.Fields = observed(100)
		for g.chance(20) && len(row.Candidates) < 3 {
			row.Fields["updates"], row.Candidates = "opaque", append(row.Candidates, observed(40))
		}
	}
	return planText, inventory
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

// Revision returns the update by some CSV or, if the text begins with a minus, the retraction of the rest.
func Revision(text string) population.Revision {
	rows, retracts := strings.CutPrefix(text, "-")
	files := []population.Source{{Name: "update.csv", Data: []byte(rows)}}
	if retracts {
		return population.Revision{Retract: files}
	}
	return population.Revision{Update: files}
}
