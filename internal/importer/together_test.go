package importer_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
)

func TestSettingsThatContradictEachOtherLeaveAHostOpen(t *testing.T) {
	openings := map[string]string{
		"[unbound]":      "unbound.conf --\nserver: trust-anchor: '. DS $OLDDS'",
		"[bind]":         "named.conf --",
		"[dnsmasq]":      "dnsmasq.conf --\ndnssec\ntrust-anchor=.,$OLDCSV\nserver=192.0.2.1",
		"[powerdns-old]": "recursor.conf --",
		"[powerdns]":     "recursor.yml --",
		"[knot]":         "knot-resolver/config.yaml --",
	}
	var archive strings.Builder
	var program string
	cases := map[string]string{}
	for i, line := range strings.Split(string(must.Have(os.ReadFile("testdata/together.txt"))), "\n") {
		answer, text, _ := strings.Cut(line, " ")
		if openings[line] != "" {
			program = line
		}
		if answer != "runs" && answer != "stops" {
			continue
		}
		if program == "[dnsmasq]" || program == "[powerdns-old]" {
			text = strings.ReplaceAll(text, ";", "\n")
		}
		id := fmt.Sprint("line-", i+1)
		cases[id] = line
		fmt.Fprintf(&archive, "-- %s/%s\n%s\n", id, openings[program], strings.TrimSpace(text))
	}
	rows := importArchive(t, archive.String(), func(o *importer.InventoryOptions) {
		o.Fields = map[string]string{"upstream": importer.Sound}
	})
	refusal := regexp.MustCompile("does not (start|understand)|not known to be|not a value|not among|cannot")
	for id, line := range cases {
		note, stops := rows[id]["# note"], strings.HasPrefix(line, "stops")
		if rows[id] == nil || refusal.MatchString(note) != stops || stops && rows[id]["updates"] != "opaque" {
			t.Errorf("%s: %s: got %q and %q", id, line, rows[id]["updates"], note)
		}
	}
}
