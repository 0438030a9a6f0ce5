package remedy

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const (
	fewHours = `start: 2030-01-01
end: 60h
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: review, at: 2h}]
limits: {users_failing: 2%}
`
	pushed = `groups:
  - {name: fleet, count: 150, owner: maker, restarts: {at: 30h}}
  - {name: others, count: 50, owner: {zipf: {among: 10, exponent: 0}}}
`
)

func sizeOf(t *testing.T, svc servicetest.Eager, run journal.Run) *Sizing {
	t.Helper()
	scratch := sweep.NewScratch("test")
	scratch.Service = svc
	return must.Have(Size(t.Context(), scratch, run))
}

// The key set fits a buffer of 512 bytes, but a denial does not.
func TestSizeMakesRoomForDenials(t *testing.T) {
	t.Parallel()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	text := strings.Replace(fewHours, "zsk: {algorithm: ED25519}", "zsk: {algorithm: RSASHA256, bits: 1024}", 1)
	run := svc.Start(t, service.RehearseRequest{Run: "first", Seed: seed}, text+"sites: [{name: a, tcp_per_second: 10}]",
		groups("groups: [{name: isp, count: 30, users: 10000, edns: 512}]"))
	if result := sizeOf(t, svc, run); result.Planned.Decision != report.Undecided || result.Decision != report.Go {
		t.Errorf("it was %s, and then: %s", result.Planned.Decision, result.Reason)
	}
}

func TestSizeIsAGoAndMuchLessIsNone(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, sites := range map[string]string{
		"too little": "sites: [{name: a, udp_per_second: 3}, {name: b, udp_per_second: 2}]",
		"too much":   "sites: [{name: a, udp_per_second: 9000}]",
		"no limit":   "",
		"a dip":      "sites: [{name: a, udp_per_second: 9000, changes: [{at: 20h, udp_per_second: 3}]}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			svc := servicetest.Eager{Cluster: servicetest.New()}
			request := service.RehearseRequest{Run: "first", Seed: seed}
			result := sizeOf(t, svc, svc.Start(t, request, fewHours+sites, groups(pushed)))
			sized := parse(result.Plan)
			if r := decide(t, sized, groups(pushed)); r.Decision != report.Go {
				t.Errorf("it is %s with\n%s", r.Decision, result.Plan)
			}
			if r := decide(t, sweep.ThinnedSites(sized, 2), groups(pushed)); r.Decision == report.Go {
				t.Errorf("half of this is a go too:\n%s", result.Plan)
			}
			lowest, highest := result.Curve[0], result.Curve[len(result.Curve)-1]
			if lowest.Decision == report.Go || lowest.WorstUsers < result.WorstUsers || highest.UsersOverloaded > 0 {
				t.Errorf("the curve runs from %+v to %+v", lowest, highest)
			}
		})
	}
}

func TestSizeKeepsClearOfALastingOverloadThatTheLimitsAllow(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	text := strings.NewReplacer("2%}", "2%, except: [overload]}", "ttl: 48h", "ttl: 1m").Replace(fewHours)
	svc := servicetest.Eager{Cluster: servicetest.New()}
	run := svc.Start(t, service.RehearseRequest{Run: "first"}, text, groups("groups: [{name: g, count: 600}]"))
	if result := sizeOf(t, svc, run); !result.Rough || *result.Sites[0].UDP <= 600/60 {
		t.Errorf("%s\n%s", result.Outcome(), result.Plan)
	}
}

func TestSizeSaysWhatNoCapacityMends(t *testing.T) {
	t.Parallel()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	run := svc.Start(t, service.RehearseRequest{Run: "first"}, fewHours+starved,
		groups(pushed+"  - {name: off, count: 30, validation: off}"))
	if result := sizeOf(t, svc, run); result.Plan != "" || !strings.Contains(result.Outcome(), "validation-off") {
		t.Errorf("%s\n%s", result.Outcome(), result.Plan)
	}
}

func TestSizeKeepsARealRolloversPast(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const text = fewHours + "sites: [{name: a, udp_per_second: 3}, {name: b, udp_per_second: 900}]"
	svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(text)
	run := svc.Start(t, service.RehearseRequest{Run: "real", Actual: true}, text, groups(pushed))
	must.Have(svc.Step(t.Context(), stepRequest(run, "review", p.Time(p.Steps[0].At))))
	result := sizeOf(t, svc, svc.Compute(t, "real"))
	if err := plan.CheckAmendment(p, parse(result.Plan), 1); err != nil || *result.Sites[1].UDP >= 900 {
		t.Errorf("%v, with\n%s", err, result.Plan)
	}
}

func TestSpreadingRestartsNeedsNoCapacity(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, push := range []string{
		"restarts: {at: 30h}", "restarts: {every: 1d, offset: 6h}", "installs: [{at: 30h, anchors: [K1]}]",
	} {
		fleet := groups(strings.Replace(pushed, "restarts: {at: 30h}", push, 1))
		o := find(t, fewHours+starved, fleet).option(Spread)
		if o == nil {
			t.Fatalf("with %s there is no option", push)
		}
		if strings.Join(names(o.Owners), " ") != "maker" || len(o.Capacity) > 0 || o.SpreadSeconds > 600 || !o.Promised {
			t.Errorf("with %s: %s %s", push, o.Summary, o.Outcome())
		}
	}
}

func TestAnOptionThatWasFoundWithoutOverloadStandsWithIt(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// 220 users may fail. Without the storm, the bank alone would have to mend.
	const sites = "sites: [{name: a, udp_per_second: 20}]\n"
	for shop, want := range map[string]string{"20": "bank", "190": "bank shop"} {
		o := find(t, fewHours+sites, groups(pushed+`  - {name: sound, count: 10, users: 1000}
  - {name: bank, count: 1, users: 700, validation: off}
  - {name: shop, count: 1, validation: off, users: `+shop+"}")).option(Owners)
		if o == nil || strings.Join(names(o.Owners), " ") != want || !sweep.Strained(o.trial.own) {
			t.Errorf("with %s users in the shop, the option is %+v", shop, o)
		}
	}
}

func TestSeedsThatAreTooDearToPlayAreNotCalledGoes(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	s := newTestSearch(t, fewHours+"sites: [{name: a, udp_per_second: 20}]",
		groups(pushed+"  - {name: sound, count: 10, users: 1000}\n  - {name: bank, count: 700, validation: off}"))
	s.allowance, s.dearPlay = fewestRehearsals, 0
	result := new(Result)
	if err := s.pullTogether(t.Context(), levers[:1], result, Query{}); err != nil || len(result.Options) != 1 {
		t.Fatalf("there are %d options: %v", len(result.Options), err)
	}
	o := result.Options[0]
	if o.Goes > 0 || o.SeedsWithRoom < enoughSeeds || !sweep.Strained(o.trial.own) {
		t.Errorf("%+v", o)
	}
}

func TestWhatFailsAnywayIsNotPlayed(t *testing.T) {
	t.Parallel()
	s := newTestSearch(t, limited+starved, groups(stormAndStale))
	later := must.Have(s.try(t.Context(), change{plan: delayOf(s.plan, 1, 1).of(s.plan)}))
	if later.isGo() || sweep.Strained(later.Report) {
		t.Errorf("with the bank stranded it is %s, and played: %t", later.Decision, sweep.Strained(later.Report))
	}
	mended := must.Have(s.mendEveryone(t.Context(), s.base))
	if mended.isGo() || !sweep.Strained(mended.Report) {
		t.Errorf("with the storm alone it is %s, and played: %t", mended.Decision, sweep.Strained(mended.Report))
	}
}

// The least UDP leaves thousands of events to play, which is no reason to stop there.
func TestSizeLowersOneLaneAfterItHasRaisedAnother(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	text := strings.ReplaceAll(fewHours, "ED25519", "RSASHA256") +
		"sites: [{name: a, udp_per_second: 1, max_reply: 512}]"
	run := svc.Start(t, service.RehearseRequest{Run: "first", Seed: 1}, text,
		servicetest.Groups("groups: [{name: fleet, count: 300, software: unbound, max_ttl: 1h, restarts: {at: 50h}}]"))
	if z := sizeOf(t, svc, run); z.Decision != report.Go || *z.Sites[0].TCP >= *z.Needed[0].TCP {
		t.Errorf("it is %s with %d over TCP, where %d drop nothing", z.Decision, *z.Sites[0].TCP, *z.Needed[0].TCP)
	}
}

func TestASearchThatIsCutShortAsksForNoMoreThanDropsNothing(t *testing.T) {
	t.Parallel()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	run := svc.Start(t, service.RehearseRequest{Run: "first"}, fewHours+"sites: [{name: a, udp_per_second: 9000}]",
		groups(pushed))
	s := must.Have(newSearch(t.Context(), scratchOn(svc), run))
	defer s.ahead.end()
	s.allowance = 1
	z := &sizer{shrinking: s.newShrinking(s.base), result: new(Sizing)}
	if err := z.find(t.Context()); err != nil {
		t.Fatal(err)
	}
	if least, enough := *z.result.Sites[0].UDP, needed(s.base.own, lane{}); least > enough {
		t.Errorf("it asks for %d, where %d drops nothing", least, enough)
	}
}
