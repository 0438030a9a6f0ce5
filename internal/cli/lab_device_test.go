package cli

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab"
	"halvard.example/rollcall/internal/lab/device"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/rig"
)

const devicePlan = `
start: 2027-01-01
end: 85d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ECDSAP256SHA256}}
keys: {K1: {algorithm: ECDSAP256SHA256}, K2: {algorithm: ECDSAP256SHA256}}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 2d, publish: [K2]}
  - {id: switch, at: 42d, sign: [K2]}
  - {id: revoke, at: 75d, revoke: [K1]}
`

// A closedBox is a real program, and what `lab device` should make of it.
type closedBox struct {
	fields string
	// setClock and restart replace the commands that work.
	setClock, restart string
	slowDisk          bool
	// want has whether it learns, keeps its state and has TCP, or else a part of why the trial is inconclusive.
	// verdict is that for the switch, in a rehearsal of the population that is written.
	want, verdict string
}

func TestLabDeviceDescribesRealProgramsAsClosedBoxes(t *testing.T) {
	testsize.Long(t)
	bench := labtest.Rig(t)
	const permissive = "software: unbound, validation: permissive"
	dateAlone := rig.BoxOrder("date $ROLLCALL_UNIX")
	onlyOnce := "test -e started && exit; touch started; " + rig.BoxOrder("restart")
	for name, box := range map[string]closedBox{
		"unbound":            {fields: "software: unbound", want: "yes yes yes", verdict: "validates"},
		"bind":               {fields: "software: bind", want: "yes yes yes", verdict: "validates"},
		"knot":               {fields: "software: knot", want: "yes yes yes", verdict: "validates"},
		"powerdns":           {fields: "software: powerdns", want: "no open yes", verdict: "fails,stale-anchor"},
		"dnsmasq":            {fields: "software: dnsmasq", want: "no open yes", verdict: "fails,stale-anchor"},
		"resolved":           {fields: "software: resolved", want: "no open yes", verdict: "fails,stale-anchor"},
		"fixed anchor":       {fields: "software: unbound, updates: manual", want: "no open yes", verdict: "fails"},
		"unbound forgets":    {fields: "software: unbound, state: lost", want: "yes no yes", verdict: "fails,lost-state"},
		"bind forgets":       {fields: "software: bind, state: lost", want: "yes no yes", verdict: "fails,lost-state"},
		"knot forgets":       {fields: "software: knot, state: lost", want: "yes no yes", verdict: "fails,lost-state"},
		"unbound has no TCP": {fields: "software: unbound, tcp: false", want: "yes yes no", verdict: "validates"},
		"bind has no TCP":    {fields: "software: bind, tcp: false", want: "yes yes no", verdict: "validates"},
		"knot has no TCP":    {fields: "software: knot, tcp: false", want: "yes yes no", verdict: "validates"},
		"dnsmasq has no TCP": {fields: "software: dnsmasq, tcp: false", want: "no open no", verdict: "fails"},
		"bind saves slowly":  {fields: "software: bind", slowDisk: true, want: "yes yes yes", verdict: "validates"},
		"permissive":         {fields: permissive, want: "yes yes yes", verdict: "validates"},
		"never restarted":    {fields: "software: unbound", restart: onlyOnce, want: "yes open yes", verdict: "unknown"},
		"ignores the clock":  {fields: "software: unbound", setClock: "true", want: "ignores the clock", verdict: "unknown"},
		"probes by uptime":   {fields: "software: knot", setClock: dateAlone, want: "its probes ignore", verdict: "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result, log := box.try(t, bench, dir)
			got := cmp.Or(result.Inconclusive, string(result.Learns+" "+result.KeepsState+" "+result.TCP))
			if !strings.Contains(got, box.want) {
				t.Fatalf("got %q, want %q: %+v\n%s", got, box.want, result, log[max(len(log)-3000, 0):])
			}
			enforces := box.fields != permissive
			if result.Inconclusive == "" && (result.Enforces == device.Open || (result.Enforces == device.Yes) != enforces) {
				t.Errorf("whether it enforces is found to be %s", result.Enforces)
			}
			rehearse := exec.Command("sh", "-c", "rollcall rehearse plan.yaml --population box.yaml --seed 1 --name box && "+
				"rollcall verdicts box --phase switch --format csv")
			rehearse.Dir = dir
			if out, err := rehearse.CombinedOutput(); err != nil || !strings.Contains(string(out), ",switch,"+box.verdict) {
				t.Errorf("want %s for the switch: %v\n%s", box.verdict, err, out)
			}
		})
	}
}

func (b closedBox) try(t *testing.T, bench *rig.Rig, dir string) (result device.Result, log []byte) {
	t.Helper()
	c := must.Have(lab.Scenario{
		Plan: devicePlan, Population: "groups: [{name: subject, count: 1, " + b.fields + "}]",
	}.Case())
	if err := os.WriteFile(filepath.Join(dir, "plan.yaml"), []byte(devicePlan), 0o600); err != nil {
		t.Fatal(err)
	}
	root, address := rig.BoxAddresses()
	log, err := bench.RunBox(t.Context(), c.Trial, rig.Box{
		Environment: append(os.Environ(), "DIR="+dir), SlowDisk: b.slowDisk,
		Command: []string{
			"/bin/sh", "-c", `cd "$DIR"; "$@" >result.json; echo $? >code`, "sh",
			"rollcall", "lab", "device", "plan.yaml", "--json", "--output", "box.yaml", "--keys", string(bench.Keyring()),
			"--listen", root.String(), "--device", address.String(), "--pause", "10ms", "--wait", "3s",
			"--set-clock", cmp.Or(b.setClock, rig.BoxOrder("clock $ROLLCALL_UNIX")),
			"--restart", cmp.Or(b.restart, rig.BoxOrder("restart")),
		},
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, log)
	}
	text := must.Have(os.ReadFile(filepath.Join(dir, "result.json")))
	if err := json.Unmarshal(text, &result); err != nil {
		t.Fatalf("%v in %s", err, text)
	}
	want := "0\n"
	if result.Inconclusive != "" {
		want = "3\n"
	}
	if code := must.Have(os.ReadFile(filepath.Join(dir, "code"))); string(code) != want {
		t.Errorf("it exited with %s%s", code, text)
	}
	return result, log
}
