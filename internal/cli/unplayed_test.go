package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/report"
)

// From publish on, everybody needs TCP, of which the site has too little. Without drops, only the stuck would fail.
const (
	floodedPlan = `name: flooded
start: 2027-04-01
end: 60d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {K1: {algorithm: RSASHA256, bits: 2048}, K2: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, tcp_per_second: 1}]
steps: [{id: publish, at: 2d, publish: [K2]}, {id: review, at: 40d}, {id: switch, at: 50d, sign: [K2]}]
limits: {users_failing: 1%}`
	floodedPopulation = `groups:
  - {name: fleet, count: 6000, owner: maker, restarts: [{at: {uniform: [1d, 1d4s]}}, {at: 45d}]}
  - {name: sleeper, count: 8, restarts: {at: 1d}, offline: {at: 30d, for: 15d}}
  - {name: stuck, count: 1, owner: bank, updates: manual}`
)

// Whatever covers the time after the play's end says that it ended, and has nothing that only a root without drops
// would show. A resolver that is failing then is sure to go on until its next try.
func TestNothingTellsOfTimeThatWasNotPlayed(t *testing.T) {
	testsize.Long(t)
	data, files := t.TempDir(), t.TempDir()
	var whole report.Report
	var chart []byte
	s, pages := seeded{t: t}, map[string]string{}
	must.Have(0, embedded.With(t.Context(), must.Have(folder.OpenOrCreate(data, 1, 1)),
		func(ctx context.Context, svc service.Service) error {
			for name, plan := range map[string]string{
				"cut": floodedPlan, "ample": strings.Replace(floodedPlan, "tcp_per_second: 1", "share: 100%", 1),
			} {
				must.Have(service.Await(ctx, svc, must.Have(svc.Rehearse(ctx, service.RehearseRequest{
					Run: name, Plan: servicetest.Text(plan), Population: servicetest.Text(floodedPopulation),
					Effort: journal.Effort{StopEarly: true},
				})), service.Wait{}))
			}
			whole = must.Have(svc.Report(ctx, "cut"))
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			s.address = serveConsole(ctx, t, svc)
			for _, page := range []string{
				"run?", "run?phase=review&", "owners?", "search?", "resolver?id=fleet-1&", "signals?", "journal?",
				"compare?with=ample&", "remedy?", "size?", "sensitivity?", "record?", "brief?",
			} {
				pages[page] = words(s.page(page + "run=cut"))
			}
			chart = s.page("run?run=cut")
			return nil
		}))
	until := whole.PlayedUntil
	if until.IsZero() || !until.Before(whole.Phases[1].From.AddDate(0, 0, 20)) {
		t.Fatalf("the play ended at %s, and not within the hold-down", until)
	}
	command := func(args ...string) (stdout, all string) {
		var out, notes strings.Builder
		Main(append(args, "--data", data), &out, &notes)
		return out.String(), unwrapped(out.String() + notes.String())
	}
	signals, late := filepath.Join(files, "all"), filepath.Join(files, "late")
	capture := filepath.Join(files, "pcap")
	const heldDown = "2027-05-09 sleeper-1 1,2\n2027-05-09 fleet-1 1\n"
	for name, content := range map[string][]byte{
		signals: []byte("2027-04-02 fleet-1 1\n" + heldDown), late: []byte(heldDown),
		capture: capturetest.As("pcap", capturetest.Fetch(until.Add(time.Hour), "192.0.2.1")),
	} {
		must.Have(0, os.WriteFile(name, content, 0o600))
	}
	const observe = "observe cut --key 1=K1 --key 2=K2 "
	for _, line := range []string{
		observe + signals, observe + late, observe + signals + " --save", "observe cut " + capture,
		"backout cut --at 52d",
		"report cut", "report cut --phase review", "explain cut fleet-1", "verdicts cut --group stuck",
		"owners cut --letters " + filepath.Join(files, "letters"), "owners cut --format csv",
	} {
		_, pages[line] = command(strings.Fields(line)...)
	}
	pages["a letter"] = string(must.Have(os.ReadFile(must.Have(filepath.Glob(files + "/letters/*maker*"))[0])))
	for where, text := range pages {
		s.demand(where, text, display.Time(until), "!covers the whole plan", "!and then recovering",
			"!no longer failing", "!it validates at the end", "!fails, recovers", "!hold-down is over")
	}
	s.demand("the headline", pages["report cut"], "The worst step is publish", "--phase publish")
	s.demand("the signals", pages[observe+signals], "Left out 1 day", "Contradicting their own forecast: 0")
	s.demand("late signals", pages[observe+late], "was played only until", "--play-all")
	s.demand("signals to save", pages[observe+signals+" --save"], "was played only until", "!is saved")
	s.demand("a late capture", pages["observe cut "+capture], "whole root 0s 0 0 0 0", "Left out up to")
	s.demand("the groups", pages["run?phase=review&"], "fleet 0 0 not known")
	s.demand("the load", pages["run?phase=review&"], "!6,008", "!Bursts")
	s.demand("the command's load", pages["report cut --phase review"], "!6,008", "!burst on", "not known not known")
	s.demand("the overload", pages["run?"], "the worst for at least", "!for up to")
	s.demand("the owners", pages["owners?"], "later ones only if no drop or retry could change them")
	if late := regexp.MustCompile(`2027-0(4-[23]|5-).{0,60}a second offered`); late.Match(chart) {
		t.Errorf("the chart of load has a day that was not played: %s", late.Find(chart))
	}
	s.demand("the command's groups", pages["report cut --phase review"], "fleet 0 0 not known")
	_, changes := command("diff", "cut", "ample", "--at-end", "--format", "csv")
	s.demand("the changes", changes, "not fully known for publish, review, switch", "!repaired,", "!broken,", "!opaque")
	if held := whole.Phases[2].Trusting; held["K2"] > 0 || held["K1"] != whole.Resolvers {
		t.Errorf("after the play's end, the anchors are %v", held)
	}

	for _, group := range []string{"fleet", "sleeper"} {
		for n := 1; n <= 8; n++ {
			var told story.Story
			document, _ := command("explain", "cut", fmt.Sprint(group, "-", n), "--json")
			must.Have(0, json.Unmarshal([]byte(document), &told))
			var later []story.Kind
			for _, event := range told.Behaviours[0].Events {
				if !event.At.Before(until) && !strings.Contains(event.Text, "it goes on failing (overload)") {
					later = append(later, event.Kind)
				}
			}
			if !slices.Equal(later, []story.Kind{story.Unplayed, story.Step, story.Step}) ||
				told.Phases[1].Afterwards() == "recovers" {
				t.Errorf("%s goes on with %v, and in publish %s", told.Resolver, later, told.Phases[1].Afterwards())
			}
		}
	}
	_, stuck := command("explain", "cut", "stuck-1")
	s.demand("a failure that no drop could spare", stuck, "Whatever is dropped, it fails (stale-anchor)")
}
