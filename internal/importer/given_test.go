package importer_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

const (
	fixedHost = "-- a/unbound.conf --\nserver:\ntrust-anchor: '. DNSKEY $OLD'\n"
	// silentHost last wrote its state on the plan's first day.
	silentHost = "-- a/unbound.conf --\nserver:\nauto-trust-anchor-file: root.key\n-- a/root.key --\n" +
		";;id: . 1\n;;last_success: 1798761600\n. DNSKEY $OLD ;;state=2 ;;lastchange=1\n" +
		". DNSKEY $NEW ;;state=1 ;;lastchange=1797552000\n"
	statelessHost = "-- a/etc/named.conf --\noptions { };\n"
)

type given = map[string]string

func importWith(t *testing.T, archive string, set, listed given, observed time.Time) importer.Cells {
	t.Helper()
	return importArchive(t, archive, func(o *importer.InventoryOptions) {
		o.Fields, o.Table = set, map[string]given{"a": listed}
		o.Observed = observed
	})["a"]
}

func TestNoSpellingOfABlanketSettingHidesBadNews(t *testing.T) {
	late := time.Date(2027, 2, 20, 0, 0, 0, 0, time.UTC)
	for _, archive := range []string{fixedHost, silentHost} {
		want := importWith(t, archive, nil, nil, late)
		for _, set := range []given{
			{"updates": " Automatic"},
			{"updates": "{mix: [{share: 99%, value: automatic}, {share: 1%, value: manual}]}"},
			{"updates": "opaque", "candidates": "[{updates: automatic}]"},
		} {
			if diff := cmp.Diff(want, importWith(t, archive, set, nil, late)); diff != "" {
				t.Errorf("with %v: %s", set, diff)
			}
		}
	}
}

func TestOnlyTheTableImprovesOnAHostsFiles(t *testing.T) {
	for _, c := range []struct {
		archive, field, value string
		isWorse               bool
	}{
		{fixedHost + "module-config: iterator", "validation", "enforcing", false},
		{fixedHost + "val-permissive-mode: yes", "validation", "Enforcing", false},
		{fixedHost, "validation", "off", true}, {fixedHost, "anchors", "[old, new]", false},
		{fixedHost + "trust-anchor: '. DS $NEWDS'", "anchors", "old", false},
		{fixedHost + "trust-anchor: '. DS $NEWDS'", "anchor_form", "dnskey", false},
		{silentHost, "anchors", "new old", false}, {silentHost, "learned", "new old", false},
		{fixedHost + "edns-buffer-size: 512", "edns", "1400", false}, {fixedHost, "edns", "4096", false},
		{fixedHost + "edns-buffer-size: 4096", "edns", "1232", false}, {fixedHost, "edns", "512", true},
		{fixedHost + "cache-max-ttl: 900000", "max_ttl", "1h", false}, {fixedHost, "software", "rfc5011", false},
		{fixedHost + "do-tcp: no", "tcp", "true", false}, {fixedHost, "tcp", "false", true},
		{fixedHost, "max_reply", "4096", false}, {fixedHost, "forwarding", "unsigned", true},
	} {
		said, late := given{c.field: c.value}, time.Date(2027, 2, 20, 0, 0, 0, 0, time.UTC)
		ofAll, listed := importWith(t, c.archive, said, nil, late), importWith(t, c.archive, nil, said, late)
		if (ofAll[c.field] == c.value) != c.isWorse || listed[c.field] != c.value {
			t.Errorf("%+v: --set gives %q, and the table %q", c, ofAll[c.field], listed[c.field])
		}
	}
}

func TestWhatTheUserAssumesJoinsWhatTheImportAssumes(t *testing.T) {
	row := importWith(t, statelessHost, given{"assumed": "[upstream, Users]", "updates": "automatic"}, nil, time.Time{})
	if row["assumed"] != "learned upstream users" {
		t.Errorf("got %v", row)
	}
}

func TestSettingsThatSayNothingAreRefused(t *testing.T) {
	folder, _ := unpack(t, fixedHost)
	for _, set := range []given{
		{"updates": ""}, {"updates": "null"}, {"validation": " "}, {"updates": "sometimes"},
		{"observed_at": "{uniform: [1d, 9d]}"},
	} {
		options := optionsFor(rolloverPlan(t))
		options.Fields = set
		if _, err := importer.ReadHosts(must.Have(importer.HostsIn(folder)), options); fault.KindOf(err) != fault.BadInput {
			t.Errorf("with %v, got %v", set, err)
		}
	}
}

func TestAGivenDateIsTheDateOfTheCopy(t *testing.T) {
	for _, archive := range []string{fixedHost, silentHost, statelessHost} {
		for _, set := range []given{{}, {"updates": "automatic"}} {
			want := importWith(t, archive, set, nil, time.Date(2027, 2, 20, 0, 0, 0, 0, time.UTC))
			dated := given{"observed_at": "2027-02-20"}
			listed := importWith(t, archive, set, dated, time.Time{})
			relative := importWith(t, archive, set, given{"observed_at": "50d"}, time.Time{})
			if relative["observed_at"] == "50d" {
				relative["observed_at"] = "2027-02-20"
			}
			maps.Copy(dated, set)
			for _, got := range []importer.Cells{listed, relative, importWith(t, archive, dated, nil, time.Time{})} {
				if diff := cmp.Diff(want, got); diff != "" {
					t.Errorf("with %v: %s", set, diff)
				}
			}
		}
	}
}

func TestAnEmptyCellOfSoftwareInATableSaysNothing(t *testing.T) {
	got := must.Have(population.ReadTable(saveWithKeys(t, "t.csv", "id,owner,software,updates\na,X,,\nb,Y,,opaque\n")))
	if diff := cmp.Diff(map[string]given{"a": {"owner": "X"}, "b": {"owner": "Y", "updates": "opaque"}}, got); diff != "" {
		t.Error(diff)
	}
}

// importSource imports the signals of the source a, with its row of a table.
func importSource(t *testing.T, log string, listed given) importer.Cells {
	t.Helper()
	options := optionsFor(rolloverPlan(t))
	options.Table = map[string]given{"a": listed}
	inventory, err := importer.ReadSignals([]string{saveWithKeys(t, "log", log+"2027-01-01 b $OLDTAG\n")}, options)
	return acceptedRows(t, options.Plan, inventory, err)["a"]
}

func TestNothingThatIsGivenErasesASignal(t *testing.T) {
	checkSignalSeries(t, rolloverPlan(t), map[string]signalSeries{
		"automatic":              {[]string{"2027-02-20 both with updates=automatic"}, well},
		"one that lacks the key": {[]string{"2027-02-20 old with updates=automatic"}, inDoubt},
		"a newer image":          {[]string{"2027-02-20 old with anchors=old+new"}, inDoubt},
		"an older image":         {[]string{"2027-02-20 both with updates=manual anchors=old"}, well},
		"a silent program":       {[]string{"2027-02-20 both with updates=automatic software=dnsmasq"}, inDoubt},
		"no key of the plan":     {[]string{"2027-02-20 none with updates=automatic"}, inDoubt},
	})

	log := []string{saveWithKeys(t, "log", "2027-02-01 a $OLDTAG\n")}
	for _, options := range []importer.InventoryOptions{
		{Fields: given{"learned": "old new"}}, {Fields: given{"observed_at": "1d"}},
		{Table: map[string]given{"a": {"observed_at": "1d"}}}, {Fields: given{"candidates": "[{updates: automatic}]"}},
		{Table: map[string]given{"a": {"candidates": "[{updates: automatic}]"}}},
	} {
		if _, err := importer.ReadSignals(log, options); fault.KindOf(err) != fault.BadInput {
			t.Errorf("with %v and %v, got %v", options.Fields, options.Table, err)
		}
	}
}

func TestAnUpdateDoesNotPutASignalledKeyInTheImage(t *testing.T) {
	p := rolloverPlan(t)
	log := []string{saveWithKeys(t, "log", "2027-02-20 a $OLDTAG,$NEWTAG\n")}
	pop := must.Have(population.Parse("signals.csv", must.Have(importer.ReadSignals(log, optionsFor(p))).CSV()))
	roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
	for cells, want := range map[string]standing{"automatic,lost": failing, "automatic,kept": well, "manual,lost": well} {
		answer := "id,updates,state,restarts\na," + cells + ",2027-02-25\n"
		updated, _, err := roster.Revise(t.Context(), updateBy(population.Source{Name: "answer.csv", Data: []byte(answer)}))
		if got := standingOf(t, p, must.Have(updated, err)); got != want {
			t.Errorf("with %s it stands at %d, want %d", cells, got, want)
		}
	}
}

func TestEveryDayOfALogIsKept(t *testing.T) {
	tags := map[rune]string{'o': "$OLDTAG", 'b': "$OLDTAG,$NEWTAG", 'n': "$NEWTAG", 'x': "$OTHERTAG"}
	short := strings.NewReplacer("{at: 2027-03-0", "", `["old"]`, "o", `["new","old"]`, "b", `["new"]`, "n",
		", anchors: ", "", ", until: 2027-03-0", "-", `["other"]`, "x", "}", "")
	for days, want := range map[string]string{
		"b": "", "bbbb": "[1-3b]", "obob": "[1o, 2b, 3o]", "xbbb": "[1x, 2-3b]", "oobbbnn": "[1-2o, 3-5b, 6n]",
	} {
		log := ""
		for i, set := range days {
			log += "2027-03-0" + string(rune('1'+i)) + " a " + tags[set] + "\n"
		}
		if got := short.Replace(importSource(t, log, nil)["seen_before"]); got != want {
			t.Errorf("%s: got %s, want %s", days, got, want)
		}
	}
}

func TestAHoldDownMayBeRunningWithoutAPlan(t *testing.T) {
	log := []string{saveWithKeys(t, "log", "2027-02-20 a 1111\n")}
	options := importer.InventoryOptions{KeyNames: importer.KeyNames{Tags: map[string]string{"1111": "old"}}}
	pop := must.Have(population.Parse("signals.csv", must.Have(importer.ReadSignals(log, options)).CSV()))
	if got := standingOf(t, rolloverPlan(t), pop); got != inDoubt {
		t.Errorf("it stands at %d", got)
	}
}
