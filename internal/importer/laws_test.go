package importer_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var (
	lawCases = flag.Uint64("law-cases", 60, "random histories of imported rows")
	lawFrom  = flag.Uint64("law-from", 0, "the first of them")
)

const lawPlan = `
name: test
start: 2027-01-01
end: 130d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {old: {dnskey: "$OLD"}, new: {dnskey: "$NEW"}}
initial: {publish: [old, new], sign: [old], published_since: {new: 2026-12-10}}
sites: [{name: north}, {name: south}]
steps: [{id: switch, at: 60d, sign: [new]}, {id: after, at: 100d}]`

// importedRows draws rows about the resolver a, each as a file of its own.
type importedRows struct {
	*rand.Rand
	t        *testing.T
	plan     *plan.Plan
	fixtures []importer.Row
}

func (d importedRows) pick(values ...string) string { return values[d.IntN(len(values))] }

func (d importedRows) date(day int) string {
	return d.plan.Start.AddDate(0, 0, day).Format(time.DateOnly)
}

func (d importedRows) on(day int) string {
	cells := []func(int) importer.Cells{d.host, d.host, d.signals, d.traffic}[d.IntN(4)](day)
	return string((&importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}).CSV())
}

func (d importedRows) host(day int) importer.Cells {
	cells := maps.Clone(d.fixtures[d.IntN(len(d.fixtures))].Cells)
	cells["observed_at"] = d.date(day)
	return cells
}

func (d importedRows) options() importer.InventoryOptions {
	options := optionsFor(d.plan)
	set := d.pick("", "", "", "software=unbound", "software=powerdns", "state=lost", "state=kept", "tcp=false")
	if field, value, isSet := strings.Cut(set, "="); isSet {
		options.Fields = given{field: value}
	}
	return options
}

func (d importedRows) signals(day int) importer.Cells {
	var log strings.Builder
	for i := range 1 + d.IntN(3) {
		fmt.Fprintln(&log, d.date(day-i*i), "a", d.pick("$OLDTAG", "$OLDTAG,$NEWTAG", "$OLDTAG,$NEWTAG"))
	}
	options := d.options()
	if d.IntN(3) == 0 {
		options.Table = map[string]given{"a": {"updates": d.pick("manual", "automatic")}}
	}
	return must.Have(importer.ReadSignals([]string{saveWithKeys(d.t, "log", log.String())}, options)).Rows[0].Cells
}

func (d importedRows) traffic(day int) importer.Cells {
	old, next := must.Have(strconv.Atoi(withKeys("$OLDTAG"))), must.Have(strconv.Atoi(withKeys("$NEWTAG")))
	name := d.pick(".", fmt.Sprintf("_ta-%04x.", old), fmt.Sprintf("_ta-%04x-%04x.", min(old, next), max(old, next)))
	at := d.plan.Start.AddDate(0, 0, day).Sub(hour(0)).Hours()
	captures := importer.TrafficOptions{Ports: []uint16{capture.Port}}
	for site := range strings.FieldsSeq(d.pick("north", "south", "north south")) {
		at++
		captures.Files = append(captures.Files, atSite(d.t, site, asks(at, "10.0.0.1", "."), asks(at, "10.0.0.1", name)))
	}
	return must.Have(importer.ReadTraffic(d.t.Context(), captures, d.options())).Rows[0].Cells
}

// after returns the inventory and the phase switch that some rows give.
func (d importedRows) after(registered string, rows ...string) (string, report.Phase) {
	timeline, pop := must.Have(keyset.Build(d.plan)), must.Have(population.Parse("first.csv", []byte(registered)))
	bind := func() *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.AllChunks(), d.plan, timeline, 1))
	}
	for _, row := range rows {
		revision := populationtest.Revision(row)
		revision.Now = d.plan.Start.AddDate(1, 0, 0)
		next, _, err := bind().Revise(d.t.Context(), revision)
		if err != nil {
			d.t.Fatalf("%s in %q: %v", row, rows, err)
		}
		pop = next
	}
	job := must.Have(engine.NewJob(d.plan, pop.Manifest, pop.AllChunks(), 1))
	phases, _, err := job.Run(d.t.Context(), engine.Options{Threads: 1})
	files := must.Have(bind().Files(d.t.Context()))
	return string(files[len(files)-1].Data), must.Have(phases, err)[1]
}

func TestHistoriesFromEveryImporterKeepTheLawsOfEvidence(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	d := importedRows{t: t, plan: must.Have(plan.Parse("plan.yaml", []byte(withKeys(lawPlan))))}
	d.fixtures = slices.DeleteFunc(fixtureRows(t), func(row importer.Row) bool { return row.Cells["observed_at"] == "" })
	var failing, sound uint64
	for seed := *lawFrom; seed < *lawFrom+*lawCases; seed++ {
		d.Rand = rand.New(rand.NewPCG(seed, 56))
		registered := "id,software\ncache,unbound" + d.pick("", "\na,unbound", "\na,bind", "\na,powerdns")
		var rows []string
		for range 1 + d.IntN(4) {
			rows = append(rows, d.on(30+5*d.IntN(14)))
		}
		then := func(more ...string) []string { return slices.Concat(rows, more) }
		want, was := d.after(registered, rows...)
		failing, sound = failing+uint64(was.Fails), sound+uint64(was.Validates-1)

		reordered, wrong := then(), d.on(31+5*d.IntN(18))
		slices.Reverse(reordered)
		for law, rows := range map[string][]string{"order": reordered, "retraction": then(wrong, "-"+wrong)} {
			if got, _ := d.after(registered, rows...); got != want {
				t.Errorf("case %d, %s: %q and %q give\n%s, not\n%s", seed, law, registered, rows, got, want)
			}
		}
		later := then(d.on(110))
		if got, is := d.after(registered, later...); was.Fails > 0 && is.Validates > was.Validates {
			t.Errorf("case %d, a later row: after %q and %q it is\n%s, and failed as\n%s", seed, registered, later, got, want)
		}
		worse := then("id,observed_at,anchors,learned\na," + d.date(61+d.IntN(35)) + ",old,old")
		if got, is := d.after(registered, worse...); is.Validates > was.Validates {
			t.Errorf("case %d, bad news: after %q and %q it validates as\n%s", seed, registered, worse, got)
		}
	}
	if min(failing, sound) < *lawCases/20 {
		t.Errorf("%d fail and %d validate, which shows too little", failing, sound)
	}
}
