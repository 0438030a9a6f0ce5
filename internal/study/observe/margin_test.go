package observe_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	resolvers "halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/report"
)

var (
	marginRecords = flag.Uint64("margins", 30, "how many records take bad news and other terms in both orders")
	firstMargin   = flag.Uint64("first-margin", 40, "the seed of the first of those")
)

// terms are the parts of a plan that an amendment may ease. Dates are days of the plan.
type terms struct {
	revoke, end int
	limits      string
	stolen      bool
	// faults are the signer's.
	faults string
}

var usualTerms = terms{revoke: 100, end: 200, limits: "users_failing: 1%"}

// plan has a roll of the ZSK around day 90. While a revocation meets it, the key set is too large for some.
func (t terms) plan() service.Document {
	text := strings.NewReplacer("end: 120d", fmt.Sprintf("end: %dd", t.end),
		"zsk: {algorithm: RSASHA256, bits: 2048}", "zsk: {algorithm: RSASHA256, bits: 1024, rolls: [90d], overlap: 5d}",
		"zone:", "zone:\n  faults: ["+t.faults+"]", "at: 80d", fmt.Sprintf("at: %dd", t.revoke)).Replace(servicetest.Plan)
	if t.stolen {
		text = strings.Replace(text, "sign: [K2]", "sign: [K2], compromise: [K1]", 1)
	}
	return servicetest.Text(text + "sites: [{name: north, max_reply: 1400}]\nlimits: {" + t.limits + "}")
}

// newOnTerms returns a record before its revocation, with rows of hostColumns and perhaps some groups.
func newOnTerms(t *testing.T, first terms, rows, groups string, seeds ...uint64) record {
	r := record{t, servicetest.New()}
	reviewer := observe.NewReviewer(r.Coordinator())
	r.Local = service.NewLocal(service.Config{
		Store: r.Store, Compute: r.Coordinator(),
		Survey: func(context.Context) service.Status {
			return service.Status{Nodes: []service.Node{{Role: "coordinator", Up: true, Computing: true}}}
		},
		ReviewLogs: observe.ReviewBy(reviewer.Answer), ReviewLuck: observe.LuckBy(reviewer.Answer), ReviewJumps: watch.Review,
	})
	r.Store.Now = func() time.Time { return time.Date(2027, 6, 19, 0, 0, 0, 0, time.UTC) }
	files := []resolvers.Source{{Name: "hosts.csv", Data: []byte(hostColumns + rows)}}
	if groups != "" {
		files = append(files, servicetest.Groups(groups))
	}
	must.Have(r.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: first.plan(), Actual: true, Seeds: seeds,
		Population: must.Have(service.Upload(t.Context(), r.Cluster, must.Have(resolvers.Combine(files...)))),
	}))
	for i, step := range []string{"publish", "switch"} {
		must.Have(r.Step(t.Context(), service.StepRequest{
			Run: "r", Step: step, Note: "done", PerformedAt: time.Date(2027, 4, 11+50*i, 0, 0, 0, 0, time.UTC),
		}))
	}
	r.computeSeeds()
	return r
}

const hostColumns = "id,users,software,updates,anchors,upstream,edns,tcp\n"

func (r record) computeSeeds() {
	for _, seed := range must.Have(r.Cluster.Run(r.Context(), "r")).Seeds {
		r.Compute(r.T, seed.Run)
	}
	r.Compute(r.T, "r")
}

// after returns the objections once the reports of each write have come.
func (r record) after(writes ...func(record)) string {
	for _, write := range writes {
		write(r)
		r.computeSeeds()
	}
	if got := r.allObjections(); len(got) > 0 {
		return got.String()
	}
	return ""
}

func logging(lines ...string) func(record) { return func(r record) { r.save(june(10, lines...)) } }

func jumping(host string) func(record) {
	return func(r record) { r.capture(time.Date(2027, 6, 10, 0, 0, 0, 0, time.UTC), host, 60) }
}

func drawNews(random *rand.Rand) write {
	host := []string{bankAt, cafeAt}[random.IntN(2)]
	switch random.IntN(4) {
	case 0:
		return write{"a log without K2 from " + host, logging(host + " 1")}
	case 1:
		return write{"a jump of " + host, jumping(host)}
	}
	rows := "id,learned,observed_at\n" + host + []string{",K1,2027-06-10\n", ",K1 K2,2027-06-18\n"}[random.IntN(5)/4]
	return write{rows, updating(rows)}
}

// drawChange makes one amendment of several changes.
func drawChange(random *rand.Rand, next terms) write {
	var rows string
	for id, most := range [...]int{150, 40, 150, 60, 30_000, 10_000} {
		if random.IntN(3) == 0 {
			rows += fmt.Sprintf("%s,%d,\n", []string{bankAt, cafeAt, "homes", "shop", "isp", "new"}[id], random.IntN(most))
		}
	}
	if random.IntN(4) == 0 {
		next.revoke += random.IntN(26) - 19
	}
	if random.IntN(4) == 0 {
		next.end += random.IntN(120) - 10
	}
	if random.IntN(6) == 0 {
		next.limits = []string{"users_failing: 0.7%", "users_failing: 2%", "users_failing: 1%, peak: 1%"}[random.IntN(3)]
	}
	request := service.AmendRequest{Plan: next.plan(), Reason: "a census"}
	if rows != "" {
		request.Update = csv("id,users,# no totals\n" + rows) // One may happen to have the sum of the others.
	}
	return write{fmt.Sprintf("%q with %+v", rows, next), func(r record) { r.amend(request) }}
}

func TestEasierTermsBeforeBadNewsNeedAReasonIfTheyDoAfterIt(t *testing.T) {
	testsize.Long(t)
	var open, turned, lagged atomic.Int64
	t.Cleanup(func() {
		if least := int64(*marginRecords / 30); min(open.Load(), turned.Load(), lagged.Load()) < least {
			t.Errorf("only %d needed no reason, %d turned and %d lagged", open.Load(), turned.Load(), lagged.Load())
		}
	})
	for seed := *firstMargin; seed < *firstMargin+*marginRecords; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, first := rand.New(rand.NewPCG(seed, 84)), usualTerms
			first.stolen, first.end = random.IntN(4) == 0, 120+random.IntN(100)
			rows := fmt.Sprintf("%s,%d,%s,,,,,\n%s,%d,unbound,,,,,\nhomes,%d,dnsmasq,,K2,%[4]s,,\n"+
				"shop,%[7]d,unbound,%s,,,1400,false\nisp,9500,bind,,,,,\n",
				bankAt, 30+random.IntN(150), []string{"unbound", "bind", "knot"}[random.IntN(3)], cafeAt, random.IntN(40),
				30+random.IntN(150), random.IntN(60), []string{"", "manual"}[random.IntN(2)])
			var groups string
			var seeds []uint64
			if random.IntN(3) == 0 {
				groups, seeds = "groups: [{name: old, count: 2, updates: manual, users: {uniform: [0, 20]}}]", []uint64{1, 2}
			}
			news, change := drawNews(random), drawChange(random, first)
			newsFirst := newOnTerms(t, first, rows, groups, seeds...).after(news.save, change.save)
			newsLast := newOnTerms(t, first, rows, groups, seeds...).after(change.save, news.save)
			switch {
			case newsFirst == "":
				open.Add(1)
			case strings.Contains(newsFirst, "lag the forecast"):
				lagged.Add(1)
			case strings.Contains(newsFirst, "turned"):
				turned.Add(1)
			}
			if newsFirst != "" && newsLast == "" {
				t.Errorf("%q on %+v takes %q and %s.\nOnly in that order, %s", rows, first, news.words, change.words, newsFirst)
			}
		})
	}
}

func TestEveryObjectionHasTheOneMargin(t *testing.T) {
	testsize.Long(t)
	const thin, lag, jump = "may be a go only because", "lag the forecast", "have jumped"
	bank := func(users int) string {
		return fmt.Sprintf("%s,%d,bind,,,,,\nisp,%d,bind,,,,,\n", bankAt, users, 10_000-users)
	}
	behind := cafeAt + ",0,bind,,,,,\nhomes,900,dnsmasq,,K1 K2," + cafeAt + ",,\nisp,9100,bind,,,,,\n"
	failing := shopAt + ",70,unbound,manual,,,,\n"
	stale := cafeAt + ",5000,bind,,,,,\nisp,5000,bind,,,,,\nold,1,unbound,manual,," + cafeAt + ",,\n"
	lacking := updating("id,learned,observed_at\n" + bankAt + ",K1,2027-06-10\n")
	more, fewer := updating("id,users\nisp,19850\n"), updating("id,users\nhomes,50\n")
	posting := func(r record) {
		look := report.Look{At: time.Date(2027, 6, 10, 0, 0, 0, 0, time.UTC), Sources: 2}
		of := r.Compute(r.T, "r").Position()
		must.Have(r.SaveWatch(r.Context(), service.WatchRequest{Run: "r", Of: of, Looks: report.Watch{look}}))
	}
	copying := func(cells string) func(record) {
		return updating("id,source,observed_at,anchors,learned,assumed\n" + bankAt + "," + cells + "\n")
	}
	for name, c := range map[string]struct {
		rows, want string
		writes     []func(record)
	}{
		"two changes of users":   {bank(150), thin, all(updating("id,users\n"+bankAt+",90\nisp,19910\n"), lacking)},
		"those without bad news": {bank(150), "", all(updating("id,users\n" + bankAt + ",90\nisp,19910\n"))},
		"added users and a lack": {bank(150), lag, all(more, logging(bankAt+" 1"))},
		"added users and a jump": {bank(150), jump, all(more, jumping(bankAt))},
		"a client's and a lack":  {behind, lag, all(fewer, logging(cafeAt+" 1"))},
		"a client's and a jump":  {behind, jump, all(fewer, jumping(cafeAt))},
		"a failure and a jump":   {bank(80) + failing, jump, all(jumping(bankAt))},
		"a jump as forecast":     {bank(80) + failing, "", all(jumping(shopAt))},
		"a posted look":          {bank(80), "", all(posting)},
		"that and other users":   {bank(80), "cannot be weighed again", all(posting, more)},
		"that and a later look":  {bank(80), "", all(posting, more, jumping(bankAt))},
		"a stale client":         {stale, lag, all(logging(cafeAt + " 1"))},
		"beside its sound cache": {stale, "", all(logging(cafeAt+" 1", cafeAt+" 1,2"))},
		"a cache heard later": {stale, "", all(logging(cafeAt+" 1"),
			func(r record) { r.save(june(11, cafeAt+" 1", cafeAt+" 1,2")) })},
		"a copy without its state": {bank(150), lag, all(logging(bankAt+" 1"), copying("configuration,2027-06-12,K1 K2,,learned"))},
		"a copy with it":           {bank(150), "", all(logging(bankAt+" 1"), copying("files,2027-06-12,K1 K2,K1 K2,"))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := newOnTerms(t, usualTerms, c.rows, "").after(c.writes...)
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("got %q, want %s", got, cmp.Or(c.want, "none"))
			}
		})
	}
}

func all(writes ...func(record)) []func(record) { return writes }

func TestLacksAndJumpsAreWeighedOnTheStepsRealDate(t *testing.T) {
	for want, news := range map[string]func(record){"lag the": logging(bankAt + " 1"), "have jumped": jumping(bankAt)} {
		r := newOnTerms(t, usualTerms, bankAt+",80,bind,,,,,\nshop,70,unbound,,,,1400,false\nisp,9850,bind,,,,,\n", "")
		if got := r.after(news); got != "" {
			t.Fatalf("on the planned date, %s", got)
		}
		r.Follow(t)
		_, err := r.TryStep(t.Context(), service.StepRequest{
			Run: "r", Step: "revoke", Note: "done", PerformedAt: time.Date(2027, 6, 23, 0, 0, 0, 0, time.UTC),
			Approval: r.Compute(t, "r").Approval,
		})
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The bank fetches the keys during the signer's fault at about one hour in twelve. On day 70 it does so by its drift,
// which may use up the margin before any replay. The others do not count.
func TestLuckIsWeighedOnTheOneMargin(t *testing.T) {
	testsize.Long(t)
	const small = "groups: [{name: small, count: 200, users: 50, validation: 'off'}]"
	grows, padding := updating("id,users\nbank,150\n"), updating("id,users,validation\nnew,10000,off\n")
	for name, c := range map[string]struct {
		rows   string
		writes []func(record)
	}{
		"added users":     {"bank,10,unbound,,,,,\n", all(padding, grows)},
		"its own":         {"bank,150,unbound,,,,,\n", all(updating("id,users,learned,observed_at\nbank,10,K1 K2,2027-06-02\n"))},
		"those behind it": {"bank,0,unbound,,,,,\nhomes,150,dnsmasq,,K1 K2,bank,,\n", all(updating("id,users\nhomes,10\n"))},
	} {
		for faults, want := range map[string]string{
			"": "",
			"{from: 70d, for: 2h, kind: bad-signatures}": "may be a go only because",
			"{from: 71d, for: 2h, kind: bad-signatures}": "left room for the luck of",
		} {
			first := usualTerms
			first.faults, first.limits = faults, "users_failing: 1%, except: [validation-off]"
			got := newOnTerms(t, first, c.rows, small).after(c.writes...)
			if !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("with %s and the faults %q: %q", name, faults, got)
			}
		}
	}
}

// A source that is not registered counts with the users of a mean resolver, which small newcomers lower.
func TestNewcomersHideNoStrangersJump(t *testing.T) {
	rows := "id,users\n"
	for i := range 200 {
		rows += fmt.Sprintf("new%d,0\n", i)
	}
	must.Have(0, inBothOrders(t, func(record) {}, jumping(newAt), updating(rows)))
}

func TestAStrangersJumpObjectsInBothOrdersOrInNeither(t *testing.T) {
	testsize.Long(t)
	objecting := 0
	const records = 8
	for seed := range uint64(records) {
		random, rows := rand.New(rand.NewPCG(seed, 85)), ""
		for i := range 40 + random.IntN(120) { // With over 100, a mean resolver is within the limit.
			rows += fmt.Sprintf("old%d,100,bind,,,,,\n", i)
		}
		writes := all(jumping(newAt))
		for k := range 1 + random.IntN(2) {
			newcomers := "id,users,software,anchors\n"
			for i := range 100 + random.IntN(300) {
				newcomers += fmt.Sprintf("new%d-%d,%d,bind,K1 K2\n", k, i, random.IntN(3))
			}
			writes = append(writes, updating(newcomers))
		}
		first := newOnTerms(t, usualTerms, rows, "").after(writes...)
		last := newOnTerms(t, usualTerms, rows, "").after(append(writes[1:], writes[0])...)
		if (first == "") != (last == "") {
			t.Errorf("case %d: before the newcomers %q, and after them %q", seed, first, last)
		}
		objecting += min(len(first), 1)
	}
	if objecting == 0 || objecting == records {
		t.Errorf("%d of %d object, which shows nothing", objecting, records)
	}
}

// At the switch about 700 users fail at once, by the hours of their fetches, and chance may add about 500.
func TestTheMarginLeavesAGoItsRoomForChance(t *testing.T) {
	testsize.Long(t)
	const fleet = "groups: [{name: slow, count: 300, users: 20, software: dnsmasq, repair_after: 4h}]"
	const rows = bankAt + ",%d,bind,,,,,\nisp,%d,bind,,,,,\n"
	first := usualTerms
	first.limits = "users_failing: 20%, peak: 20%"
	for name, c := range map[string]struct {
		users int
		write func(record)
		want  string
	}{
		"a small lack": {300, logging(bankAt + " 1"), ""},
		"a large one":  {1100, logging(bankAt + " 1"), "lag the forecast"},
		"a jump":       {1100, jumping(bankAt), "have jumped"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := newOnTerms(t, first, fmt.Sprintf(rows, c.users, 4000-c.users), fleet).after(c.write)
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("got %q, want %s", got, cmp.Or(c.want, "none"))
			}
		})
	}
}

// Either resolver fits the limit. Seeds 1 and 8 forecast the second without K2, and seeds 5 and 7 the first.
func TestALackCountsOnEverySeed(t *testing.T) {
	testsize.Long(t)
	const groups = `groups: [{name: old, count: 2, users: 80, software: bind,
  updates: {mix: [{share: 50%, value: manual}, {share: 50%, value: null}]}}]`
	mended := func(r record) { r.save(june(11, "old-1 1,2")) }
	for _, c := range []struct {
		seeds []uint64
		lags  bool
	}{{[]uint64{1, 5}, true}, {[]uint64{5, 8}, true}, {[]uint64{5, 7, 8}, true}, {[]uint64{5, 7}, false}} {
		r := newOnTerms(t, usualTerms, "isp,9840,bind,,,,,\n", groups, c.seeds...)
		if got := r.after(logging("old-1 1")); strings.Contains(got, "lag the forecast") != c.lags {
			t.Errorf("on the seeds %d: %q", c.seeds, got)
		}
		if got := r.after(mended); got != "" {
			t.Errorf("on the seeds %d, once it has the key: %s", c.seeds, got)
		}
	}
}

// Seed 7 has the shop failing, and seeds 3 and 5 the bank.
func TestAJumpIsAsForecastOnlyIfItIsOnEverySeed(t *testing.T) {
	testsize.Long(t)
	const either = `"{mix: [{share: 50%, value: manual}, {share: 50%, value: null}]}"`
	rows := bankAt + ",80,bind," + either + ",,,,\n" + shopAt + ",80,bind," + either + ",,,,\nisp,9840,bind,,,,,\n"
	for second, want := range map[uint64]bool{7: true, 5: false} {
		got := newOnTerms(t, usualTerms, rows, "", 3, second).after(jumping(bankAt))
		if strings.Contains(got, "have jumped") != want {
			t.Errorf("on the seeds 3 and %d: %q", second, got)
		}
	}
}
