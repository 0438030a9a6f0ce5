package gate_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/report"
)

var (
	importEvery = flag.Int("import-every", 30, "the days between the imports of a healthy record")
	onCluster   = flag.String("cluster", "", "the absolute path of the cluster.json of a cluster to keep it on")
)

// An operator keeps a record with the command line, as the guides show.
type operator struct {
	*testing.T
	keys [2]*dns.DNSKEY
	// switchOn and revokeOn are days of the plan, in which K2 is published on day 20.
	switchOn, revokeOn int
}

func date(day int) time.Time { return time.Date(2024, 1, 1+day, 0, 0, 0, 0, time.UTC) }

func dateText(day int) string { return date(day).Format(time.DateOnly) }

func (o *operator) write(name, format string, args ...any) {
	must.Have(0, os.MkdirAll(filepath.Dir(name), 0o700))
	must.Have(0, os.WriteFile(name, fmt.Appendf(nil, format, args...), 0o600))
}

func (o *operator) run(format string, args ...any) []byte {
	o.Helper()
	var out, said bytes.Buffer
	line := fmt.Sprintf(format, args...)
	if code := cli.Main(strings.Fields(line), &out, &said); code != 0 {
		o.Fatalf("%s gave exit %d:\n%s%s", line, code, &out, &said)
	}
	return out.Bytes()
}

func (o *operator) writePlan() {
	o.write("plan.yaml", `start: 2024-01-01
end: %dd
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ECDSAP256SHA256}}
keys: {K1: {dnskey: "257 3 8 %s"}, K2: {dnskey: "257 3 8 %s"}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north}]
steps: [{id: publish, at: 20d, publish: [K2]}, {id: switch, at: %dd, sign: [K2]}, {id: revoke, at: %dd, revoke: [K1]}]
limits: {users_failing: 1%%, after: 72h}
`, o.revokeOn+60, o.keys[0].PublicKey, o.keys[1].PublicKey, o.switchOn, o.revokeOn)
}

// writeHosts copies the files of some Unbounds. There are more each year, and one gets another buffer.
func (o *operator) writeHosts(day int) {
	state := fmt.Sprintf("; autotrust trust anchor file\n;;id: . 1\n;;last_queried: %d\n;;last_success: %[1]d\n"+
		";;next_probe_time: %d\n;;query_failed: 0\n;;query_interval: 43200\n;;retry_time: 8640\n",
		date(day).Unix()-600, date(day).Unix()+40000)
	key := func(i int, status string, since int) {
		state += fmt.Sprintf("%s ;;state=%s ;;count=0 ;;lastchange=%d\n", o.keys[i], status, date(since).Unix())
	}
	key(0, "2 [  VALID  ]", -400)
	if day > 51 {
		key(1, "2 [  VALID  ]", 51)
	} else if day > 21 {
		key(1, "1 [ ADDPEND ]", 21)
	}
	owners := "id,owner,users\n"
	for i := range 4 + day/365 {
		o.write(fmt.Sprintf("hosts/ns%d.example/root.key", i), "%s", state)
		o.write(fmt.Sprintf("hosts/ns%d.example/unbound.conf", i),
			"server:\n  auto-trust-anchor-file: \"/var/lib/unbound/root.key\"\n  edns-buffer-size: %d\n", 1232+min(i, 1)*(day/200))
		owners += fmt.Sprintf("ns%d.example,Owner %d,%d\n", i, i+day/300, 10000+day%7*100)
	}
	o.write("owners.csv", "%s", owners)
}

// writeRoot logs the signals of a day, and captures its fetches. A new source appears every hundred days.
func (o *operator) writeRoot(day int) {
	log, tags := "", fmt.Sprint(o.keys[0].KeyTag())
	if day > 51 {
		tags += fmt.Sprint(",", o.keys[1].KeyTag())
	}
	var packets []capturetest.Packet
	for i := range 20 + day/100 {
		source := fmt.Sprint("192.0.2.", 1+i)
		log += fmt.Sprintln(dateText(day), source, tags)
		fetch := capturetest.Fetch(date(day).Add(time.Duration(i*i)*97*time.Second), source)
		packets = append(packets, fetch, fetch.OverTCP())
	}
	label := fmt.Sprintf("_ta-%04x", o.keys[0].KeyTag())
	if low, high := o.keys[0].KeyTag(), o.keys[1].KeyTag(); day > 51 {
		label = fmt.Sprintf("_ta-%04x-%04x", min(low, high), max(low, high))
	}
	var busy []capturetest.Packet          // No two captures have the same volumes.
	for i := range 6 + min(day, 300)/100 { // One that is first seen after the switch is unknown until then.
		at, source := date(day).Add(time.Duration(i*i)*731*time.Second), fmt.Sprint("198.51.100.", 1+i)
		fetch := capturetest.Fetch(at, source)
		busy = append(busy, fetch, fetch.OverTCP(), capturetest.Query(at, source, label+".", dns.TypeNULL, 1232))
		for n := range 5 + (day+i*i)%17 {
			busy = append(busy, capturetest.Query(at.Add(time.Duration(n)*time.Second), source, "example.", dns.TypeNS, 1232))
		}
	}
	o.write("busy/north.pcap", "%s", capturetest.As("pcap", busy...))
	o.write("signals.dat", "%s", log)
	o.write("north.pcap", "%s", capturetest.As("pcap", packets...))
}

func (o *operator) importAll(day int) {
	o.writeHosts(day)
	o.writeRoot(day)
	const into = " --plan plan.yaml --force --output "
	o.run("import state --hosts hosts --owners owners.csv --set state=kept --observed %s"+into+"hosts.csv", dateText(day))
	o.run("import signals signals.dat --set users=1" + into + "signals.csv")
	o.run("import traffic --site north=north.pcap --set users=1" + into + "traffic.csv")
	o.run("import traffic --site north=busy/north.pcap --users 9000" + into + "busy.csv")
}

func TestTwoYearsOfImportsLogsAndMovedDatesNeedNoReason(t *testing.T) {
	testsize.Long(t)
	o := &operator{T: t, switchOn: 400, revokeOn: 690}
	for i := range o.keys {
		file := must.Have(os.ReadFile(fmt.Sprintf("../../examples/walk/K%d.key", i+1)))
		o.keys[i] = must.Have(dns.ReadRR(bytes.NewReader(file), "")).(*dns.DNSKEY)
	}
	t.Chdir(t.TempDir())
	t.Setenv("ROLLCALL_CLUSTER", *onCluster)
	o.writePlan()
	o.importAll(1)
	o.run("rehearse plan.yaml --population hosts.csv --actual --name real --seeds 1..2")
	for day := 2; day < o.revokeOn; day++ {
		switch day {
		case 20:
			o.run("step real publish --performed %sT14:00:00Z --note first", dateText(day))
		case o.switchOn:
			o.run("step real switch --performed %s --note second", dateText(day))
		case 150, 300, 600:
			o.revokeOn += 14
			o.switchOn += min(o.switchOn/day, 1) * 9
			o.writePlan()
			o.run("amend real plan.yaml")
		}
		if day%*importEvery == 0 {
			o.importAll(day)
			for _, file := range []string{"hosts.csv", "signals.csv", "traffic.csv", "busy.csv"} {
				o.run("amend real --update %s", file)
			}
			o.run("observe real signals.dat --save")
			o.run("watch real --traffic busy --once --save")
		}
	}
	shown := decoded[report.Report](o.run("report real --json"))
	if shown.Decision != report.Go {
		t.Fatal(shown.Reason)
	}
	if slices.ContainsFunc(shown.Amendments, func(a report.Amendment) bool { return a.NotRoutine || a.Turned != nil }) {
		t.Errorf("the report lists %v", shown.Amendments)
	}
	o.run("step real revoke --performed %s --note third --seal %s", dateText(o.revokeOn), shown.Seal)
}
