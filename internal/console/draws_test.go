package console

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

func TestTheFormDrawsAndPlotsEachDraw(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "first", limited, slowBank)
	const form = "run=first&step=switch&seeds=1&along=on&dates=%2B0d..%2B45d/15d&vary=zone.dnskey_ttl%3D1d&draws="
	demand(t, "the sweep", swept(t, address, form+"8"),
		"With each drawn at random (switch from +0s to +45d), and zone.dnskey_ttl set to 1d, 6 of 8 draws would be a go")

	page := submit(t, address+"new-sweep", form+"8", "").body
	var places []string
	for _, dot := range regexp.MustCompile(`<circle[^>]* cx="(\d+)`).FindAllStringSubmatch(page, -1) {
		places = append(places, dot[1])
	}
	if want := []string{"4", "34", "65", "96"}; !slices.Equal(places, want) {
		t.Errorf("the dates are plotted at %v%%, want %v", places, want)
	}

	for draws, want := range map[string]string{
		"many": "is not a number of draws", "0": "at least one draw", "1001": "at most 1000 rehearsals",
	} {
		demand(t, "the form", submit(t, address+"new-sweep", form+draws, "").body, want, `value="`+draws+`"`)
	}
}

func TestSignalsContradictAnOwnerOnEverySeed(t *testing.T) {
	cluster, ctx := servicetest.Eager{Cluster: servicetest.New()}, t.Context()
	request := service.RehearseRequest{Run: "first", Seeds: []uint64{1, 2}}
	const people = `groups: [{name: big, count: 1, users: 999}, {name: small, count: 1, owner: tiny}]`
	register(t, cluster, request, limited, people)
	cluster.Compute(t, "first-seed-2")
	address := serve(t, cluster) + "owners?run=first&seed=2"
	forbid(t, "the owners before", get(t, address), "contradicted", "No report is complete")

	run := must.Have(records.Open(ctx, cluster, must.Have(cluster.Run(ctx, "first"))))
	log := must.Have(signals.Parse("log", strings.NewReader("2027-05-20 big-1 1,2\n2027-05-20 small-1 1\n")))
	given := observe.Signals{Log: log, Tags: map[string]string{"1": "K1", "2": "K2"}, SaveIn: cluster}
	must.Have(must.Have(observe.Compare(ctx, run, given)).Save(ctx, cluster, ""))
	demand(t, "the owners", wordsOf(get(t, address)), "tiny contradicted")
	demand(t, "the seed's own run", wordsOf(get(t, strings.Replace(address, "=first", "=first-seed-2", 1))),
		"tiny contradicted")
	demand(t, "the search", wordsOf(get(t, strings.Replace(address, "owners?", "search?q=tiny&", 1))), "at-risk its signals")
}

func TestDrawsOfASettingLeaveTheOfferedDatesAlone(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "first", limited, slowBank)
	const form = "run=first&step=switch&seeds=1&along=on&draws=8"
	page := swept(t, address, form+"&dates="+url.QueryEscape(offeredDates)+"&vary=zone.dnskey_ttl%3D1d,2d")
	demand(t, "the sweep", page, "0 of 8 draws would be a go", "drawn 4 times")
	forbid(t, "the sweep", page, "Each dot is one draw")
	refusal := submit(t, address+"new-sweep", form+"&dates=", "").body
	demand(t, "the refusal", refusal, "no range to draw from")
	forbid(t, "the refusal", refusal, "--vary")
}

// The bank fails the switch, and has its key before the revocation.
func TestOnePageHasOnlyTheDrawsOfItsOwnRun(t *testing.T) {
	cluster, ctx := servicetest.Eager{Cluster: servicetest.New()}, t.Context()
	address := serve(t, cluster)
	plan := strings.Replace(limited, "  - {id: revoke", "  - {id: review, at: 75d}\n  - {id: revoke", 1)
	register(t, cluster, service.RehearseRequest{Run: "trial", Seed: 1}, plan, slowBank)
	register(t, cluster, service.RehearseRequest{Run: "real", Seed: 1, Actual: true}, plan, slowBank)
	for i, step := range []string{"publish", "switch", "review"} {
		at := time.Date(2027, 4, 1+[]int{10, 60, 75}[i], 0, 0, 0, 0, time.UTC)
		must.Have(cluster.Step(ctx, service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: at}))
		cluster.Compute(t, "real")
	}
	const want = "and judged from review on, 4 of 4 draws would be a go"
	demand(t, "the sweep", swept(t, address, "run=real&step=revoke&seeds=1&along=on&dates=%2B1d,%2B2d&draws=4"), want)
	demand(t, "the rollover's page", get(t, address+"brief?run=real"), want)
	forbid(t, "the rehearsal's page", get(t, address+"brief?run=trial"), "draws would be")
}

func TestASweepHasTheFiguresOfTheCommand(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "theft",
		stepless+"steps: [{id: theft, at: 9d, compromise: [K1]}]\nlimits: {users_failing: 10%}", stormPopulation)
	demand(t, "with a theft", swept(t, address, "run=theft&seeds=1&dates="),
		"Exposed Users at limit Allowed", "no-go at theft 60 60 6 ")
	rehearse(t, cluster.Cluster, "free", servicetest.Plan, servicetest.Population)
	page := swept(t, address, "run=free&step=switch&seeds=1&along=on&dates=%2B0d,%2B9d")
	demand(t, "without limits", page, "nothing is decided", "Users affected")
	forbid(t, "without limits", page, "Decisions by the date")
}
