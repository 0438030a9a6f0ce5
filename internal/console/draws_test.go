package console

import (
	"regexp"
	"slices"
	"strings"
	"testing"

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
}
