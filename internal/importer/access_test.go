package importer_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/verdict"
)

const (
	forwardingClient = "-- a/dnsmasq.conf --\ndnssec\nno-resolv\ntrust-anchor=.,$NEWCSV\nserver=192.0.2.1\n"

	unboundCache  = "-- cache/unbound.conf --\nserver:\ninterface: 192.0.2.1\n"
	bindCache     = "-- cache/named.conf --\nacl office { 198.51.100/24; };\noptions { listen-on { 192.0.2.1; }; "
	recursorCache = "-- cache/recursor.conf --\nlocal-address=192.0.2.1\n"
	knotCache     = "-- cache/kresd.conf --\nnet.listen('192.0.2.1')\nmodules.load('view')\n"
	knot6Cache    = "-- cache/config.yaml --\nnetwork: {listen: [{interface: 192.0.2.1}]}\nviews:\n"
)

// Each cache is asked by a client of unknown address, by one at 198.51.100.7 and by one at 203.0.113.7.
// A plus stands for one that is taken to get answers.
func TestAClientIsInDoubtIfItsCacheMayNotAdmitIt(t *testing.T) {
	for _, c := range []struct{ want, cache string }{
		{"+++", unboundCache + "access-control: 0.0.0.0/0 allow"},
		{"---", unboundCache + "access-control: 0.0.0.0/0 refuse"},
		{"---", unboundCache + "access-control: 127.0.0.0/8 allow"},
		{"---", unboundCache + "access-control: ::/0 allow"},
		{"++-", unboundCache + "access-control: 198.51.100.0/24 allow_snoop\naccess-control: 0.0.0.0/0 deny"},
		{"+-+", unboundCache + "access-control: 0.0.0.0/0 allow\naccess-control: 198.51.100.7 refuse_non_local"},
		{"+++", unboundCache + "interface-action: 192.0.2.1 allow"},
		{"---", unboundCache + "interface: 192.0.2.2\ninterface-action: 192.0.2.2 allow"},
		{"+-+", unboundCache + "access-control: 0.0.0.0/0 allow\naccess-control-view: 198.51.100.0/24 walled\n" +
			"view:\nname: walled\nlocal-zone: . refuse"},

		{"+++", bindCache + "};"},
		{"---", bindCache + "allow-query { localhost; }; };"},
		{"---", bindCache + "allow-query { any; }; allow-query-cache { none; }; };"},
		{"---", bindCache + "allow-recursion { any; }; allow-recursion-on { 127.0.0.1; }; };"},
		{"++-", bindCache + "allow-recursion { office; }; };"},
		{"+-+", bindCache + "allow-recursion { !office; any; }; };"},
		{"++-", bindCache + "allow-recursion { !{ !office; any; }; any; }; };"},
		{"+-+", bindCache + "allow-recursion { any; }; blackhole { office; }; };"},
		{"++-", bindCache + "allow-query { any; }; };\nview in { match-clients { office; }; };\nview out { recursion no; };"},

		{"+++", recursorCache + "allow-from="},
		{"---", recursorCache + "allow-from=127.0.0.1"},
		{"+-+", recursorCache + "allow-from=0.0.0.0/0, !198.51.100.0/24"},
		{"---", recursorCache + "allow-from=0.0.0.0/0\nallow-from-file=/etc/missing"},
		{"++-", recursorCache + "allow-from-file=/etc/clients\n-- cache/clients --\n198.51.100.0/24 # the office"},
		{"++-", "-- cache/recursor.yml --\nincoming: {listen: [192.0.2.1], allow_from: [198.51.100.0/24]}"},

		{"+++", knotCache + "view:addr('0.0.0.0/0', policy.suffix(policy.DENY, {todname('ads.example')}))"},
		{"---", knotCache + "view:addr('0.0.0.0/0', policy.all(policy.DROP))"},
		{"---", knotCache + "view:addr('0.0.0.0/0', function() return policy.DROP end)"},
		{"++-", knotCache + "view:addr('198.51.100.0/24', policy.all(policy.PASS))\n" +
			"view:addr('0.0.0.0/0', policy.all(policy.REFUSE))"},
		{"---", knot6Cache + "- {subnets: [0.0.0.0/0], answer: refused}"},
		{"++-", knot6Cache + "- {subnets: [0.0.0.0/0], answer: refused}\n- {subnets: [198.51.100.0/24], answer: allow}"},

		{"+++", "-- 192.0.2.1/dnsmasq.conf --\nlisten-address=127.0.0.1\ninterface=eth0"},
		{"---", "-- 192.0.2.1/dnsmasq.conf --\ninterface=lo"},
		{"---", "-- 192.0.2.1/dnsmasq.conf --\nlocal-service=host"},
		{"---", "-- 192.0.2.1/unbound.conf --\nserver:\ninterface: 127.0.0.1\naccess-control: 0.0.0.0/0 allow"},
	} {
		var got strings.Builder
		for _, address := range []string{"127.0.0.1", "198.51.100.7", "203.0.113.7"} {
			files := forwardingClient + "listen-address=" + address + "\n" + c.cache + "\n"
			row := importArchive(t, files, func(*importer.InventoryOptions) {})["a"]
			got.WriteString(map[string]string{"package": "+", "opaque": "-"}[row["updates"]])
		}
		if got.String() != c.want {
			t.Errorf("got %s, want %s from\n%s", &got, c.want, c.cache)
		}
	}
}

func TestACacheThatAdmitsNobodyDoubtsClientsInOtherFiles(t *testing.T) {
	for action, isDoubted := range map[string]bool{"allow": false, "refuse": true} {
		client := inventoryOf(t, forwardingClient, importer.InventoryOptions{Fields: importer.Cells{"upstream": "cache"}})
		cache := inventoryOf(t, unboundCache+"access-control: 0.0.0.0/0 "+action, importer.InventoryOptions{})
		if got := firstCause(t, client, cache); (got != verdict.NoCause) != isDoubted {
			t.Errorf("with %s the cause is %q", action, got)
		}
	}
}

func TestAResolverMustAdmitItsNeighbour(t *testing.T) {
	const files = "-- a/dnsmasq.conf --\nno-resolv\nserver=127.0.0.1#5335\n" +
		"-- a/unbound.conf --\nserver:\nport: 5335\ntrust-anchor: '. DS $NEWDS'\naccess-control: "
	for rule, want := range map[string]string{"0.0.0.0/0 refuse": "manual", "127.0.0.0/8 refuse": "opaque"} {
		if got := importArchive(t, files+rule, func(*importer.InventoryOptions) {})["a"]["updates"]; got != want {
			t.Errorf("with %s it is %q", rule, got)
		}
	}
}

// Unbound admits only its own machine unless it is told otherwise.
func TestACacheWithoutAccessRulesRefusesByDefault(t *testing.T) {
	cache := strings.Replace(unboundCache, "cache/", "cache/etc/unbound/", 1)
	for rule, want := range map[string]string{"": "opaque", "access-control: 0.0.0.0/0 allow\n": "package"} {
		row := importArchive(t, forwardingClient+cache+rule, func(*importer.InventoryOptions) {})["a"]
		if row["updates"] != want {
			t.Errorf("with the rule %q the client is %v", rule, row)
		}
	}
}

func TestAnAssumedAdmissionReachesTheGate(t *testing.T) {
	for rule, want := range map[string]bool{
		"": true, "access-control: 198.51.100.7/32 allow\n": true, "access-control: 0.0.0.0/0 allow\n": false,
	} {
		var inventory importer.Inventory
		for id, cells := range importArchive(t, forwardingClient+unboundCache+rule, func(*importer.InventoryOptions) {}) {
			inventory.Rows = append(inventory.Rows, importer.Row{ID: id, Cells: cells})
		}
		if must.Have(population.Parse("a.csv", inventory.CSV())).Manifest.Guessed() != want {
			t.Errorf("with the rule %q the rows are\n%s", rule, inventory.CSV())
		}
	}
}
