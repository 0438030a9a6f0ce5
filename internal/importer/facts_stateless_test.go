package importer_test

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var copySeries = flag.Uint64("copy-series", 90, "random pairs and triples of copies of a host")

// A hostCopy is a BIND's or an Unbound's files on one of the plan's days, and what is said of it at the import.
type hostCopy struct {
	day                                int
	unbound, undated                   bool
	image, state, version, oddity, set string
	// kind is "fixed" for a BIND with static keys, and "knot" for a Knot whose state has the image's keys.
	// "log" is for signals of those keys, and of state's two days before. "answer" is a row that only gives set.
	kind string
}

func drawCopy(r *rand.Rand, day int, states ...string) hostCopy {
	pick := func(values ...string) string { return values[r.IntN(len(values))] }
	return hostCopy{
		day: day, image: pick("OLD", "OLD NEW", "OLD NEW"), state: pick(states...), version: pick("", "9.18.33", "9.20.9"),
		oddity: pick("", "", "", "", "include", "unreadable", "forwarder", "off"), set: pick("", "", "automatic", "lost"),
		unbound: r.IntN(2) == 0,
	}
}

func (c hostCopy) archive() string {
	how := "initial"
	switch {
	case c.kind == "knot":
		return c.knotArchive()
	case c.kind == "fixed":
		how, c.state = "static", ""
	case c.unbound:
		return c.unboundArchive()
	}
	options, anchors := "dnssec-validation yes;", ""
	for key := range strings.FieldsSeq(c.image) {
		anchors += ". " + how + "-key $" + key + "; "
	}
	rest := "trust-anchors { " + anchors + "};\n"
	switch c.oddity {
	case "include":
		rest += "include \"/etc/missing.conf\";\n"
	case "unreadable":
		rest = "include \"/etc/keys.conf\";\n"
	case "unknown":
		options += " frobnicate yes;"
	case "forwarder":
		options += " forward only; forwarders { 192.0.2.1; };"
	case "off":
		options, rest = "dnssec-validation no;", ""
	}
	text := "-- a/etc/named.conf --\noptions { " + options + " };\n" + rest
	if c.version != "" {
		text += "-- a/var/lib/dpkg/status --\nPackage: bind9\nStatus: install ok installed\nVersion: 1:" + c.version + "-1\n"
	}
	if c.state == "" {
		return text
	}
	text += "-- a/var/cache/bind/managed-keys.bind --\n@ IN SOA . . 6 0 0 0 0\n"
	keyData := func(from, key string) string {
		return " KEYDATA 20270121000000 " + from + " 19700101000000 " + key + "\n"
	}
	text += keyData("20200101000000", "$OLD")
	switch c.state {
	case "healthy":
		text += keyData("20270109000000", "$NEW")
	case "pending":
		text += keyData("20270219000000", "$NEW")
	}
	return text
}

func (c hostCopy) unboundArchive() string {
	text := "-- a/etc/unbound/unbound.conf --\nserver:\n auto-trust-anchor-file: /var/lib/unbound/root.key\n"
	text += map[string]string{
		"include": "include: /etc/missing.conf\n", "unreadable": "include: /etc/keys.conf\n",
		"forwarder": "forward-zone:\n name: .\n forward-addr: 192.0.2.1\n", "off": " module-config: iterator\n",
	}[c.oddity]
	text += "-- a/var/lib/unbound/root.key --\n"
	if c.state == "" {
		for key := range strings.FieldsSeq(c.image) {
			text += ". IN DNSKEY $" + key + "\n"
		}
		return text
	}
	// The times are 20 January, for the last probe and a hold-down that it began, and 9 January.
	return text + "; autotrust trust anchor file\n;;id: . 1\n;;last_queried: 1800403200\n;;last_success: 1800403200\n" +
		";;next_probe_time: 1800446400\n;;query_failed: 0\n;;query_interval: 43200\n;;retry_time: 8640\n" +
		". IN DNSKEY $OLD ;;state=2 [  VALID  ] ;;count=0 ;;lastchange=1600000000\n" + map[string]string{
		"healthy": ". IN DNSKEY $NEW ;;state=2 [  VALID  ] ;;count=0 ;;lastchange=1799452800\n",
		"pending": ". IN DNSKEY $NEW ;;state=1 [ ADDPEND ] ;;count=1 ;;lastchange=1800403200\n",
	}[c.state]
}

func (c hostCopy) source(t *testing.T, p *plan.Plan) population.Source {
	t.Helper()
	switch c.kind {
	case "log":
		return c.signals(t, p)
	case "answer":
		return population.Source{Name: "answer.csv", Data: []byte("id,updates\na," + c.set + "\n")}
	}
	cells := importArchive(t, c.archive(), func(o *importer.InventoryOptions) {
		o.Now = p.Start.AddDate(0, 0, c.day)
		if !c.undated {
			o.Observed = o.Now
		}
		o.Fields = map[string]map[string]string{
			"automatic": {"updates": "automatic"},
			"lost":      {"updates": "automatic", "state": "lost", "restarts": "65d"},
		}[c.set]
	})["a"]
	inventory := importer.Inventory{Rows: []importer.Row{{ID: "a", Cells: cells}}}
	return population.Source{Name: "copy.csv", Data: inventory.CSV()}
}

// A standing orders what the last phase and the gate make of a host, from worst to best.
type standing int

const (
	failing standing = iota
	inDoubt
	guessedWell
	well
)

func lastPhase(t *testing.T, p *plan.Plan, pop *population.Population) report.Phase {
	t.Helper()
	phases, _, err := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Run(t.Context(), engine.Options{Threads: 1})
	return must.Have(phases, err)[len(phases)-1]
}

func standingOf(t *testing.T, p *plan.Plan, pop *population.Population) standing {
	t.Helper()
	switch last := lastPhase(t, p, pop); {
	case last.Fails > 0:
		return failing
	case last.Validates == 0:
		return inDoubt
	case pop.Manifest.Guessed():
		return guessedWell
	}
	return well
}

func TestACopyWithoutItsStateNeverHelps(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// A stuck host that is taken to work would learn the key by the first switch, and a pending key misses the second.
	plans := []*plan.Plan{rolloverPlan(t), rolloverPlan(t)}
	plans[1].Steps[0].At = plans[1].Steps[0].At * 3 / 4
	for _, copies := range [][]hostCopy{
		{{day: 20, unbound: true, state: "healthy", oddity: "forwarder"}, {day: 24, image: "OLD NEW"}},
		{{day: 20, unbound: true, state: "healthy"}, {day: 24, image: "OLD", set: "automatic"}},
		{{day: 20, image: "OLD"}, {day: 24, image: "OLD", set: "automatic"}},
		{{day: 20, image: "OLD", oddity: "off"}, {day: 24, image: "OLD NEW", undated: true}},
	} {
		if got, least, most := judgeCopies(t, plans[1], copies); got < least || got > most {
			t.Errorf("%+v stands at %d, not from %d to %d", copies, got, least, most)
		}
	}
	seen := map[standing]int{}
	for seed := range *copySeries {
		r := rand.New(rand.NewPCG(seed, 0))
		p := plans[r.IntN(2)]
		copies := []hostCopy{drawCopy(r, 20, "", "healthy", "stuck", "pending")}
		if r.IntN(2) == 0 {
			copies = append(copies, drawCopy(r, 22, "", "", "", "healthy", "stuck"))
		}
		copies = append(copies, drawCopy(r, 24, ""))
		copies[len(copies)-1].undated = r.IntN(4) == 0
		got, least, most := judgeCopies(t, p, copies)
		if got < least || got > most {
			t.Errorf("series %d stands at %d, not from %d to %d: %+v", seed, got, least, most, copies)
		}
		seen[got]++
	}
	if len(seen) < 4 {
		t.Errorf("the series end only in %v", seen)
	}
}

// judgeCopies returns a host's standing after each copy has updated the one before, and the bounds that it must keep.
func judgeCopies(t *testing.T, p *plan.Plan, copies []hostCopy) (got, least, most standing) {
	t.Helper()
	imported := func(c hostCopy) *population.Population {
		return must.Have(population.Parse("copy.csv", c.source(t, p).Data))
	}
	last := copies[len(copies)-1]
	whole, healthy := last, copies[0].state == "healthy"
	lacked, hadState := false, false
	for _, c := range copies {
		understood := c.oddity != "unreadable" && c.oddity != "include"
		switch {
		case c.unbound != last.unbound && (understood || c.state != ""):
			whole = last
		case c.state != "" && c.oddity != "off" && (c.unbound || c.oddity != "unreadable"):
			whole.state, whole.day = c.state, c.day
			whole.undated = false
		}
		reverts := c.unbound && c.set == "lost" // Unbound's state hides its image, which is taken to lack the new key.
		healthy = healthy && c.state != "stuck" && c.image == "OLD NEW" && c.oddity == "" && !reverts &&
			c.unbound == last.unbound
		hadState = hadState || c.state != ""
		lacked = lacked || c.state == "stuck" || c.state == "pending" || c.set == "lost" || c.oddity == "off"
	}
	// The best that it may be is its last files with the last state that their program wrote, had they come together.
	alone := standingOf(t, p, imported(last))
	most = standingOf(t, p, imported(whole))
	if most == guessedWell { // It need not rest on a guess if it did not before.
		most = max(most, standingOf(t, p, afterCopies(t, p, copies[:len(copies)-1]...)))
	}
	if last.image == "OLD" && !last.unbound {
		most = min(most, alone)
	}
	switch {
	case healthy:
		least = well
	case !lacked: // Nothing showed it without the new key, so it fails only if its last files do.
		least = min(alone, inDoubt)
		if last.set == "automatic" && !hadState { // Otherwise it may have lost that state with its program.
			least = alone
		}
	}
	return standingOf(t, p, afterCopies(t, p, copies...)), least, most
}
