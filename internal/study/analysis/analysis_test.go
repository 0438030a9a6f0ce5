package analysis_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/plan"
)

// open rehearses servicetest.Plan, which publishes K2 on day 10, switches on day 60, revokes on day
// 80 and ends on day 120.
func open(t *testing.T, actual bool, plan, population string) (service.Service, *records.Run) {
	t.Helper()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	run := svc.Start(t, service.RehearseRequest{Run: "r", Seed: 2, Actual: actual}, plan,
		servicetest.Groups(population))
	return svc, must.Have(records.Open(t.Context(), svc, run))
}

func owners(t *testing.T, actual bool, population string) *analysis.Owners {
	t.Helper()
	_, run := open(t, actual, servicetest.Plan, population)
	return must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{Examples: analysis.All}))
}

func checkRows(t *testing.T, ranking *analysis.Owners, want ...string) {
	t.Helper()
	var got []string
	for _, o := range ranking.Owners {
		got = append(got,
			fmt.Sprint(o.Name, " ", o.Users, " ", o.Behind.Users, " ", o.Typical.Group, " ", o.Typical.Cause))
		if main := o.Causes[0]; main.Cause != o.Typical.Cause || main.Remedy != o.Typical.Remedy {
			t.Errorf("%s has the main cause %s, and a typical resolver with %s", o.Name, main.Cause, o.Typical.Cause)
		}
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestUsersBehindAChainCountForTheCacheAtFault(t *testing.T) {
	checkRows(t, owners(t, false, `groups:
  - {name: top, count: 1, owner: carrier, users: 0, updates: manual, forwarding: strict}
  - {name: middle, count: 2, owner: reseller, users: 1, anchors: [K1, K2], upstream: top, forwarding: strict}
  - {name: home, count: 30, owner: people, users: 10, anchors: [K1, K2], upstream: middle}
  - {name: own-fault, count: 1, owner: people, users: 7, updates: manual}`),
		"carrier 302 302 top stale-anchor", "people 7 0 own-fault stale-anchor")
}

func TestACacheWhoseOwnTroubleSparesItsClientsIsNotCharged(t *testing.T) {
	const stuck = "{name: stuck, count: 1, owner: stuck, users: 0, updates: manual, forwarding: strict"
	for name, groups := range map[string]string{
		"a relay below": stuck + `, repair_after: 10d}
  - {name: other, count: 1, owner: other, users: 1, anchors: [K1, K2], validation: off, upstream: stuck}
  - {name: home, count: 1, users: 50, software: unbound, anchors: [K1, K2], upstream: other}`,
		"a relay beside": stuck + `}
  - {name: other, count: 1, owner: other, users: 1, validation: off}
  - {name: home, count: 1, users: 50, software: dnsmasq, anchors: [K1, K2], upstream: [other, stuck]}`,
		"a stale cache that hands the set on": stuck + `, repair_after: 5d}
  - {name: other, count: 1, owner: other, users: 1, updates: manual, forwarding: pass, upstream: stuck}
  - {name: home, count: 1, users: 50, software: unbound, anchors: [K1, K2], upstream: other}`,
	} {
		behind := map[string]int64{}
		for _, o := range owners(t, false, "groups:\n  - "+groups).Owners {
			behind[o.Name] = o.Behind.Users
		}
		if behind["stuck"] < 50 || behind["other"] != 0 {
			t.Errorf("%s: the users behind are %v", name, behind)
		}
	}
}

func TestOfSeveralCachesTheOneThatFailsLongestIsCharged(t *testing.T) {
	for _, owner := range [][2]string{{"a", "b"}, {"b", "a"}} {
		quick, slow := owner[0], owner[1]
		ranking := owners(t, false, fmt.Sprintf(`groups:
  - {name: %[1]s, count: 1, owner: %[1]s, users: 0, updates: manual, forwarding: strict, repair_after: 2d}
  - {name: %[2]s, count: 1, owner: %[2]s, users: 0, updates: manual, forwarding: strict, repair_after: 9d}
  - {name: home, count: 1, users: 50, software: dnsmasq, anchors: [K1, K2], upstream: [a, b]}`, quick, slow))
		if first := ranking.Owners[0]; first.Name != slow || first.Behind.Users != 50 {
			t.Errorf("%s is slow, but %s is first, with %d users behind", slow, first.Name, first.Behind.Users)
		}
	}
}

func TestACacheWithoutValidationIsChargedIfItGetsNoSet(t *testing.T) {
	for _, validation := range []string{"off", "permissive"} {
		ranking := owners(t, false, `groups:
  - {name: cache, count: 1, owner: isp, users: 0, edns: 512, tcp: false, validation: `+validation+`}
  - {name: home, count: 1, owner: people, users: 50, software: unbound, upstream: cache}`)
		if first := ranking.Owners[0]; first.Name != "isp" || first.Behind.Users != 50 {
			t.Errorf("with validation %s, %s is first, with %d users behind", validation, first.Name, first.Behind.Users)
		}
	}
}

func TestHarmLeadsAndTheRowAgreesWithItsTypicalResolver(t *testing.T) {
	ranking := owners(t, false, `groups:
  - {name: cache, count: 1, users: 0, anchors: [K1, K2], offline: [{at: 20d, for: 10m}]}
  - {name: blink, count: 50, owner: large, users: 100, upstream: cache}
  - {name: wink, count: 20, owner: small, users: 100, upstream: cache}
  - {name: stuck, count: 2, owner: small, users: 5, updates: manual, upstream: cache}
  - {name: box, count: 3, users: 4, updates: opaque}`)
	checkRows(t, ranking, "small 2010 0 stuck stale-anchor", "large 5000 0 blink upstream-down")
	if days := ranking.Owners[0].Typical.SecondsFailing / input.Day; days < 58 || days > 60 {
		t.Errorf("the typical resolver fails for %d days, want the 58 to 60 after the switch", days)
	}
	if want := (analysis.Tally{Resolvers: 3, Users: 12}); ranking.Unknown != want {
		t.Errorf("unknown: %+v", ranking.Unknown)
	}
}

func TestOwnersOfARealRolloverIncludeTheForecast(t *testing.T) {
	ranking := owners(t, true, servicetest.Population)
	checkRows(t, ranking, "bank 10 0 stuck stale-anchor")
	if got := fmt.Sprint(ranking.Forecast, ranking.Owners[0].Typical.Forecast); got != "[publish switch revoke] true" {
		t.Errorf("marked as forecast: %s", got)
	}
}

func TestALetterIdentifiesTheNewKey(t *testing.T) {
	ds := "1234 8 2 " + strings.Repeat("AB", 32)
	realKey := strings.Replace(servicetest.Plan, "K2: {algorithm: RSASHA256, bits: 2048}", "K2: {ds: "+ds+"}", 1)
	for plan, want := range map[string]string{
		realKey:          "K2, the new key, has the key tag 1234:\n    . IN DS " + ds,
		servicetest.Plan: "K2, the new key, is of the algorithm RSASHA256. The plan does not have its key tag",
	} {
		_, run := open(t, false, plan, servicetest.Population)
		ranking, dir := must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})), t.TempDir()
		letters := analysis.Letters{Run: run.Run, Plan: run.Job.Plan(), Owners: ranking.Owners}
		if err := letters.Write(t.Context(), dir); err != nil {
			t.Fatal(err)
		}
		if text := string(must.Have(os.ReadFile(filepath.Join(dir, "1-bank.txt")))); !strings.Contains(text, want) {
			t.Errorf("want %q in\n%s", want, text)
		}
	}
}

func TestABackOutCountsAllTheHarmThatFollowsIt(t *testing.T) {
	svc, run := open(t, false, servicetest.Plan, `groups:
  - {name: stuck, count: 1, users: 1, updates: manual}
  - {name: recovers, count: 1, users: 10, updates: manual, installs: [{at: 60d, anchors: [K2]}], repair_after: 5h}
  - {name: arrives-later, count: 1, users: 100, updates: manual, anchors: [K2], born: 100d}
  - name: fails-anyway
    count: 1
    users: 1000
    updates: manual
    installs: [{at: 60d, anchors: [K2]}, {at: 110d, anchors: [other]}]`)
	at := must.Have(input.ParseTime("70d"))
	b := must.Have(analysis.BackOuts(t.Context(), svc, run, analysis.BackOutQuery{At: &at}))[0]
	got := []int64{b.Effect.Repaired.Users, b.Effect.Broken.Users, b.AtEnd.Broken.Users, b.HoldWorstUsers, b.WorstUsers}
	if diff := cmp.Diff([]int64{1, 1110, 100, 1001, 1100}, got); diff != "" {
		t.Error(diff)
	}
}

func TestABackOutUsesNoEvidenceOfWhatItUndoes(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(servicetest.Plan)))
	for _, c := range []struct {
		performed            int
		learned, seen, asked string
		// want is the day of the back-out, or zero if it cannot be weighed.
		want int64
	}{
		{3, "K1, K2", "79d", "", 80},
		{3, "K2", "80d", "", 0},
		{3, "K2", "90d", "", 0},
		{2, "K1, K2", "70d", "65d", 0},
		{2, "K1, K2", "70d", "70d", 70},
		{2, "K1, K2", "85d", "", 85},
	} {
		svc, run := open(t, true, servicetest.Plan,
			fmt.Sprintf("groups: [{name: isp, count: 1, learned: [%s], observed_at: %s}]", c.learned, c.seen))
		for _, step := range p.Steps[:c.performed] {
			request := service.StepRequest{Run: "r", Step: step.ID, Note: "done", PerformedAt: p.Time(step.At)}
			if step.Irreversible() {
				request.Reason, request.Approval = "it was done", svc.(servicetest.Eager).Compute(t, "r").Approval
			}
			run = must.Have(records.Open(t.Context(), svc, must.Have(svc.Step(t.Context(), request))))
		}
		query := analysis.BackOutQuery{Before: "revoke"}
		if c.asked != "" {
			query.At = new(must.Have(input.ParseTime(c.asked)))
		}
		b := must.Have(analysis.BackOuts(t.Context(), svc, run, query))[0]
		weighed := b.Impossible == "" && b.At.Equal(p.Time(c.want*input.Day)) && b.Effect.Broken.Resolvers == 0
		if weighed != (c.want != 0) || !weighed && !strings.Contains(b.Impossible, "evidence") {
			t.Errorf("%+v gives %+v", c, b)
		}
	}
}

const clockWrongAtTheSwitch = "clock_offset: -400d, clock_set_after: 5m, restarts: [{at: 60d}]"

func TestABriefFirstCauseIsNotBlamedForALongOne(t *testing.T) {
	withoutRevoke, _, _ := strings.Cut(servicetest.Plan, "  - {id: revoke")
	const bank = "  - {name: branch, count: 2, owner: bank, users: 10, updates: manual, "
	for population, want := range map[string][]string{
		bank + clockWrongAtTheSwitch + "}": {"bank 20 0 branch stale-anchor"},
		bank + "upstream: cache}\n  - {name: cache, count: 1, owner: provider, users: 0, forwarding: strict, " +
			clockWrongAtTheSwitch + "}": {"bank 20 0 branch stale-anchor", "provider 0 0 cache clock-error"},
	} {
		_, run := open(t, false, withoutRevoke, "groups:\n"+population)
		checkRows(t, must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})), want...)
	}
}

// threeCauses ranks a bank whose clock is wrong for ten days of the switch, which lacks the key for eight,
// and which meets bad signatures at the given times. A further phase begins on day 100.
func threeCauses(t *testing.T, faults string) (cause string) {
	t.Helper()
	plan := strings.NewReplacer("zone:", "zone:\n  faults: ["+faults+"]",
		"{id: revoke, at: 80d, revoke: [K1]}", "{id: review, at: 100d}").Replace(servicetest.Plan)
	_, run := open(t, false, plan, `groups:
  - {name: bank, count: 2, updates: manual, installs: [{at: 73d, anchors: [K1, K2]}],
     clock_offset: -400d, clock_set_after: 5d, restarts: [{at: 60d}]}`)
	return must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})).Owners[0].Typical.Cause
}

const badWeek = "{from: 90d, for: 7d, kind: bad-signatures}"

func TestTwoLaterCausesDoNotOutweighALongerFirst(t *testing.T) {
	if cause := threeCauses(t, badWeek); cause != "clock-error" {
		t.Errorf("the cause is %s", cause)
	}
}

func TestAThirdCauseAddsUpOverPhases(t *testing.T) {
	if cause := threeCauses(t, badWeek+", {from: 105d, for: 7d, kind: bad-signatures}"); cause != "bad-signatures" {
		t.Errorf("%s outweighs two weeks of bad signatures", cause)
	}
}

func TestARiskCountsOnlyWhileItsOutcomeIsNotShown(t *testing.T) {
	reviewed := strings.Replace(servicetest.Plan, "  - {id: switch", "  - {id: review, at: 50d}\n  - {id: switch", 1)
	_, run := open(t, false, reviewed, `groups:
  - {name: a, count: 1, owner: prompt, users: 1000, updates: manual, installs: [{at: 55d, anchors: [K1, K2]}]}
  - {name: b, count: 1, owner: quick, users: 1000, updates: manual, repair_after: 1h}
  - {name: c, count: 1, owner: open, users: 3, updates: opaque, candidates: [{updates: manual}, {software: bind}]}
  - {name: d, count: 1, owner: stuck, users: 100, updates: manual}`)
	for phase, want := range map[string]string{
		"":        "stuck broken, open at-risk, quick interrupted",
		"publish": "prompt at-risk, quick at-risk, stuck at-risk, open at-risk",
	} {
		var got []string
		for _, o := range must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{Phase: phase})).Owners {
			got = append(got, o.Name+" "+o.Typical.Trouble.String())
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("in %q: got %q, want %s", phase, got, want)
		}
	}
}

func TestUserDaysOutgrowAnInteger(t *testing.T) {
	_, run := open(t, false, strings.Replace(servicetest.Plan, "end: 120d", "end: 2190d", 1),
		"groups: [{name: stuck, count: 50000, users: 100000000000, updates: manual}]")
	days := must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})).Owners[0].UserDays
	if days < 5e15*2128 || days > 5e15*2130 {
		t.Errorf("the user-days are %v", days)
	}
}

func TestADiffComparesAForecastAndCountsEachChangeOnce(t *testing.T) {
	svc, before := open(t, true, servicetest.Plan, `groups:
  - {name: mended, count: 1, updates: manual}
  - {name: spoilt, count: 2}
  - {name: veiled, count: 4}`)
	trial := svc.(servicetest.Eager).Start(t, service.RehearseRequest{Run: "trial", Seed: 2}, servicetest.Plan,
		servicetest.Groups(`groups:
  - {name: mended, count: 1}
  - {name: spoilt, count: 2, updates: manual}
  - {name: veiled, count: 4, updates: opaque}`))
	after := must.Have(records.Open(t.Context(), svc, trial))
	for _, pair := range [][2]*records.Run{{before, after}, {after, before}} {
		diff := must.Have(analysis.Compare(t.Context(), pair[0], pair[1], analysis.DiffQuery{}))
		if len(diff.Skipped) > 0 {
			t.Fatalf("it skips %s", diff.Skipped)
		}
		p := diff.Phases[2]
		if !p.Forecast || p.Repaired.Resolvers+p.Broken.Resolvers != 3 || p.Changed.Resolvers != 4 {
			t.Errorf("switch has %+v", p)
		}
	}
}

func TestABackOutsWorstMinuteHasEveryCause(t *testing.T) {
	svc, run := open(t, false, servicetest.Plan+"limits: {users_failing: 1%, except: [stale-anchor]}\n",
		servicetest.Population)
	b := must.Have(analysis.BackOuts(t.Context(), svc, run, analysis.BackOutQuery{}))[0]
	if b.HoldWorstUsers != 10 || b.Effect.Repaired.Users != 10 {
		t.Errorf("it repairs %d users, and the worst minute has %d", b.Effect.Repaired.Users, b.HoldWorstUsers)
	}
}

func TestARankingIsWrittenAsIfItWereEncodedAtOnce(t *testing.T) {
	for _, population := range []string{
		"groups: [{name: sound, count: 1}]",
		`groups: [{name: a, count: 2, owner: '"owners":null', updates: manual}, {name: b, count: 1, updates: manual}]`,
	} {
		ranking := owners(t, false, population)
		for indent, want := range map[string][]byte{
			"": must.Have(json.Marshal(ranking)), "  ": must.Have(json.MarshalIndent(ranking, "", "  ")),
		} {
			var got strings.Builder
			if err := ranking.WriteJSON(&got, indent); err != nil || got.String() != string(want)+"\n" {
				t.Error(err, cmp.Diff(string(want)+"\n", got.String()))
			}
		}
	}
}

func TestALetterAsksOnlyForWhatAnOwnerCanDo(t *testing.T) {
	_, run := open(t, false, strings.Replace(servicetest.Plan, "60d", "20d", 1), "groups: [{name: a, count: 1, owner: b}]")
	ranking, dir := must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})), t.TempDir()
	must.Have(0, (&analysis.Letters{Run: run.Run, Plan: run.Job.Plan(), Owners: ranking.Owners}).Write(t.Context(), dir))
	text := string(must.Have(os.ReadFile(filepath.Join(dir, "1-b.txt"))))
	if strings.Contains(text, "Switch later") || !strings.Contains(text, "Add the new key") {
		t.Error(text)
	}
}

func TestALetterStatesAsAFactOnlyWhatIsKnown(t *testing.T) {
	const opaque = "updates: opaque, candidates: [{updates: automatic}, {updates: manual}]"
	_, run := open(t, false, servicetest.Plan, `groups:
  - {name: a, count: 1, users: 3, owner: sure, updates: manual}
  - {name: b, count: 1, users: 2, owner: unsure, `+opaque+`}
  - {name: c, count: 1, users: 900, owner: both, updates: manual}
  - {name: d, count: 1, users: 1, owner: both, `+opaque+`}`)
	ranking, dir := must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})), t.TempDir()
	must.Have(0, (&analysis.Letters{Run: run.Run, Plan: run.Job.Plan(), Owners: ranking.Owners}).Write(t.Context(), dir))
	for file, want := range map[string]string{
		"1-both.txt": "true false true", "2-sure.txt": "true false false", "3-unsure.txt": "false true true",
	} {
		text := string(must.Have(os.ReadFile(filepath.Join(dir, file))))
		has := func(words string) bool { return strings.Contains(text, words) }
		if fmt.Sprint(has("Its configured anchors"), has("It may be that"), has("send us its files")) != want {
			t.Error(text)
		}
	}
}

func TestACauseBehindAnExceptedOneHasItsOwner(t *testing.T) {
	for _, actual := range []bool{false, true} {
		_, run := open(t, actual, servicetest.Plan+"limits: {users_failing: 1%, except: [clock-error]}", `groups:
  - {name: box, count: 1, owner: maker, updates: manual, clock_offset: 400d}
  - {name: other, count: 1, owner: shop, clock_offset: 400d}`)
		query := analysis.OwnersQuery{Cause: "stale-anchor", Phase: "switch"}
		checkRows(t, must.Have(analysis.FindOwners(t.Context(), run, query)), "maker 1 0 box stale-anchor")
	}
}

func TestAnOwnerHearsOfBothTheExceptedAndTheCountedCause(t *testing.T) {
	for _, actual := range []bool{false, true} {
		_, run := open(t, actual, servicetest.Plan+"limits: {users_failing: 1%, except: [clock-error]}", `groups:
  - {name: box, count: 1, users: 5, owner: maker, updates: manual, clock_offset: 400d}
  - {name: other, count: 1, users: 1, owner: shop, clock_offset: 400d}`)
		var got []string
		for _, row := range must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{})).Rows() {
			got = append(got, fmt.Sprintf("%s %d %s %d", row.Owner, row.OwnerUsers, row.Cause, row.Users))
		}
		want := []string{"maker 5 clock-error 5", "maker 5 stale-anchor 5", "shop 1 clock-error 1"}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	}
}

func TestWhereAStolenKeyDecidesThoseWhoTrustItComeFirst(t *testing.T) {
	const people = `groups:
  - {name: late, count: 1, owner: isp, users: 90000, updates: manual, installs: [{at: 62d, anchors: [K2]}]}
  - {name: both, count: 1, owner: bank, users: 50, updates: manual, anchors: [K1, K2]}
  - {name: stuck, count: 1, owner: shop, users: 9, updates: manual}`
	theft := strings.Replace(servicetest.Plan, "  - {id: switch", "  - {id: theft, at: 59d, compromise: [K1]}\n  - {id: switch", 1)
	for limits, want := range map[string]string{
		"{users_failing: 1%, after: 72h, peak: 100%, users_exposed: 0%}": "bank shop isp",
		"{users_failing: 1%, after: 1h, users_exposed: 0%}":              "isp bank shop",
	} {
		_, run := open(t, false, theft+"limits: "+limits, people)
		for cause, want := range map[string]string{"": want, "stolen-key": "bank shop"} {
			var names []string
			for _, o := range must.Have(analysis.FindOwners(t.Context(), run, analysis.OwnersQuery{Cause: cause})).Owners {
				if o.UserDays > 0 {
					names = append(names, o.Name)
				}
			}
			if got := strings.Join(names, " "); got != want {
				t.Errorf("with %s, the harm of %q is done by %s, want %s", limits, cause, got, want)
			}
		}
	}
}

func TestASearchFindsAnIDByAnySpelling(t *testing.T) {
	svc := servicetest.Eager{Cluster: servicetest.New()}
	const rows = "id\n198.51.100.0/24\n198.51.101.7\nns.bücher.example\nns.xn--mnchen-3ya.example\n2001:db8::/64\n"
	started := svc.Start(t, service.RehearseRequest{Run: "r"}, servicetest.Plan,
		population.Source{Name: "rows.csv", Data: []byte(rows)})
	run := must.Have(records.Open(t.Context(), svc, started))
	for text, want := range map[string]string{
		"198.51.100.7": "198.51.100.0/24", "2001:DB8:0::9": "2001:db8::/64", "198.51.101.": "198.51.101.7",
		"ns.xn--bcher-kva.example": "ns.bücher.example", "xn--bcher-kva": "ns.bücher.example",
		"NS.München.example.": "ns.xn--mnchen-3ya.example", "münchen": "ns.xn--mnchen-3ya.example",
	} {
		got := must.Have(analysis.Search(t.Context(), run, analysis.SearchQuery{Text: text}, 0, 9)).Findings
		if len(got) != 1 || got[0].ID != want {
			t.Errorf("%s finds %v, want %s", text, got, want)
		}
	}
}
