package observe_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// newNamed returns a record of some rows of "id,users" and a large resolver, with about 10,000 users to spare.
func newNamed(t *testing.T, rows string) record {
	r := newRecord(t, csv("id,users\nrest,1000000\n"+rows))
	r.Local = service.NewLocal(service.Config{
		Store: r.Store, Compute: r.Coordinator(),
		ReviewLogs: observe.ReviewBy(observe.NewReviewer(r.Coordinator()).Answer), ReviewJumps: watch.Review,
	})
	r.Store.Now = func() time.Time { return time.Date(2027, 6, 19, 0, 0, 0, 0, time.UTC) }
	return r
}

func (r record) amend(request service.AmendRequest) {
	request.Run = r.Compute(r.T, "r").Name
	must.Have(r.Amend(r.Context(), request))
}

func (r record) allObjections() report.Objections {
	r.Compute(r.T, "r")
	return must.Have(r.Report(r.Context(), "r")).Objections
}

// objections leaves out that to an amendment which is not routine, since that stands whatever the logs show.
func (r record) objections() string {
	return slices.DeleteFunc(r.allObjections(), func(o string) bool { return strings.Contains(o, "not routine") }).String()
}

// june is the log of one day, on which 200 other sources signal both keys.
func june(date int, lines ...string) (log string) {
	for _, line := range lines {
		log += fmt.Sprintf("2027-06-%02d %s\n", date, line)
	}
	return log + day(fmt.Sprintf("2027-06-%02d", date), 200)
}

func TestTheGateFindsEachLag(t *testing.T) {
	look := csv("id,learned,observed_at\nbank,K1 K2,2027-06-12\n")
	for name, lay := range map[string]func(r record, tags string){
		"a resolver that is registered later": func(r record, tags string) {
			r.save(june(10, "new "+tags))
			r.save(june(11))
			r.amend(service.AmendRequest{Update: csv("id,users\nnew,50000\n")})
		},
		"an observation that is retracted": func(r record, tags string) {
			r.save(june(10, "bank "+tags))
			r.amend(service.AmendRequest{Update: look})
			r.save(june(13))
			r.amend(service.AmendRequest{Retract: look, Reason: "another host's"})
		},
		"a day with only a foreign tag": func(r record, tags string) {
			r.save(june(10) + "2027-06-11 bank " + strings.Replace(tags, "1", "9", 1))
		},
		"a foreign tag beside a sound signal": func(r record, tags string) {
			r.save(june(10, "bank 1,2", "bank "+strings.Replace(tags, "1", "9", len(tags)%3)))
		},
		"a sound signal that was sent no times": func(r record, tags string) {
			r.save(june(10, "bank "+tags))
			r.save(june(11, "bank 1,2 0"))
		},
		"an address in a merged row": func(r record, tags string) { r.save(june(10, "2001:db8::7 "+tags)) },
		"a sound neighbour in a merged row": func(r record, tags string) {
			r.save(june(10, "2001:db8::7 "+tags, "2001:db8::8 1,2"))
		},
		"a sound signal from the same address": func(r record, tags string) { r.save(june(10, "bank "+tags, "bank 1,2")) },
		"more large resolvers than a finding names": func(r record, tags string) {
			var lacking, mended []string
			for i := range 33 {
				lacking, mended = append(lacking, fmt.Sprintf("a%d 1", i)), append(mended, fmt.Sprintf("a%d 1,2", i))
			}
			r.save(june(10, append(lacking, "b "+tags)...))
			r.save(june(11, mended...))
		},
		"findings whose logs come afterwards": func(r record, tags string) {
			logs := []string{june(10, "a1 1"), june(11, "a2 1"), june(12, "a1 "+tags, "a2 "+tags)}
			for _, write := range []func(string){r.post, func(log string) { r.save(log) }} {
				for _, log := range logs {
					write(log)
				}
			}
		},
	} {
		rows := "bank,50000\n2001:db8::/64,50000\nb,4000\n"
		for i := range 33 {
			rows += fmt.Sprintf("a%d,8000\n", i)
		}
		for tags, lags := range map[string]bool{"1": true, "1,2": false} {
			r := newNamed(t, rows)
			lay(r, tags)
			if got := r.objections(); strings.Contains(got, "lag the forecast") != lags || !lags && got != "" {
				t.Errorf("%s, with the tags %s: %q", name, tags, got)
			}
		}
	}
}

func csv(rows string) service.Document {
	return must.Have(json.Marshal(service.File{Name: "hosts.csv", Data: []byte(rows)}))
}

func TestNewsOfALargeResolverCountsOnAnyDayOfALog(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.save(june(10, "bank 1"))
	if run := r.save(june(11, "bank 1,2") + june(12)); run.Signals.Lags() {
		t.Error(run.Signals)
	}
}

var errOrder = errors.New("the order of two writes decides what objects")

// inBothOrders returns errOrder unless the gate is as open after some writes as with the last two swapped.
func inBothOrders(t *testing.T, first, a, b func(record)) error {
	open := map[bool]bool{}
	for _, writes := range [][]func(record){{first, a, b}, {first, b, a}} {
		r := newNamed(t, "bank,50000\n")
		for _, write := range writes {
			write(r)
		}
		open[r.objections() == ""] = true
	}
	if len(open) > 1 {
		return errOrder
	}
	return nil
}

func updating(rows string) func(record) {
	return func(r record) { r.amend(service.AmendRequest{Update: csv(rows)}) }
}

func TestAnObservationThatComesAfterTheLastLogLiftsItsLag(t *testing.T) {
	must.Have(0, inBothOrders(t, func(r record) { r.save(june(10, "bank 1")) }, func(r record) { r.save(june(13)) },
		updating("id,learned,observed_at\nbank,K1 K2,2027-06-12\n")))
}

// post saves a log's finding without the log.
func (r record) post(log string) { r.postFinding(r.compareIn(nil, log)) }

func (r record) postFinding(found *observe.Comparison) {
	request := service.SignalsRequest{Run: "r", Inputs: r.Compute(r.T, "r").Inputs, Signals: *found.Signals}
	must.Have(r.SaveSignals(r.Context(), request))
}

func TestAPostedLackAddsUpWithTheKeptOnesOnceItHasItsLog(t *testing.T) {
	for name, news := range map[string]func(record){
		"a signal":       func(r record) { r.save(june(12, "shop 1,2", "bank 1,2")) },
		"an observation": updating("id,learned,observed_at\nshop,K1 K2,2027-06-12\n"),
	} {
		r := newNamed(t, "bank,8000\nshop,8000\n")
		seal := r.save(june(10, "bank 1")).Approval
		r.post(june(11, "shop 1"))
		if got := r.objections(); !strings.Contains(got, "has its log") || r.Compute(t, "r").Approval == seal {
			t.Errorf("got %q, or the same seal", got)
		}
		seal = r.Compute(t, "r").Approval
		r.save(june(11, "shop 1"))
		if got := r.objections(); !strings.Contains(got, "16,000 users") || r.Compute(t, "r").Approval == seal {
			t.Errorf("got %q, or the same seal", got)
		}
		news(r)
		if got := r.objections(); got != "" {
			t.Errorf("after %s: %s", name, got)
		}
	}
}

func TestTheClientsOfTwoLackingCachesCountOnce(t *testing.T) {
	const resolvers = "groups: [{name: sound, count: 50, users: 10}, {name: cache, count: 2, users: 0}," +
		"{name: home, count: 5, users: 100, upstream: [cache-1, cache-2]}]"
	found := newRecord(t, servicetest.Text(resolvers)).save("2027-06-05 cache-1 1\n2027-06-05 cache-2 1").Signals
	if found.Users != 500 {
		t.Error(found)
	}
}

func TestAnUpdateMatchesASignalAsALogDoes(t *testing.T) {
	for source, id := range map[string]string{
		"2001:db8::7": "2001:db8::/64", "2001:db8::53": "2001:DB8:0::53", "192.0.2.9": "192.0.2.0/24", "192.0.3.9": "",
	} {
		r := newNamed(t, "2001:db8::/64,50000\n2001:DB8:0::53,50000\n192.0.2.0/24,50000\n")
		lacking := r.compare(june(10, source+" 1")).Contradictions
		signal := csv("id,learned,observed_at,source\n" + source + ",K1,2027-06-10,signal\n")
		r.amend(service.AmendRequest{Update: signal})
		run := r.Compute(t, "r")
		if known := id != ""; known != (run.Resolvers == 4) || known == run.IsGoFrom(2) || known && lacking[0].ID != id {
			t.Errorf("%s: the log has %v, and the run %d resolvers", source, lacking, run.Resolvers)
		}
		r.amend(service.AmendRequest{Retract: signal, Reason: "forged"})
		if run := r.Compute(t, "r"); run.Resolvers != 4 || !run.IsGoFrom(2) {
			t.Errorf("%s was not taken back", source)
		}
	}
}

func TestLogsFromAfterThePlannedDateCountForALaterStep(t *testing.T) {
	for tags, lags := range map[string]bool{"1": true, "1,2": false} {
		r := newNamed(t, "")
		r.save(june(2) + june(15, "new "+tags))
		earlier := strings.Replace(servicetest.Plan, "at: 80d", "at: 70d", 1) + "limits: {users_failing: 1%}"
		r.amend(service.AmendRequest{Update: csv("id,users\nnew,50000\n")})
		r.amend(service.AmendRequest{Plan: servicetest.Text(earlier)})
		step := service.StepRequest{
			Run: "r", Step: "revoke", Note: "done", PerformedAt: r.Store.Now(), Approval: r.Compute(t, "r").Approval,
		}
		answer := make(chan error, 1)
		go func() {
			_, err := r.Step(t.Context(), step)
			answer <- err
		}()
		for ; len(answer) == 0; time.Sleep(time.Millisecond) {
			for _, pending := range must.Have(r.Store.Changes(t.Context(), 0)).Runs {
				r.Compute(t, pending.Name)
			}
		}
		if err := <-answer; strings.Contains(fmt.Sprint(err), "lag the forecast") != lags || !lags && err != nil {
			t.Errorf("with the tags %s: %v", tags, err)
		}
	}
}

func TestALagGivesWayToEvidenceButNotToOtherFigures(t *testing.T) {
	for rows, lags := range map[string]bool{
		"id,anchors\nstuck,K1 K2\n": true, "id,users\ncrowd,9000000\n": true, "id,users\nbank,2000\n": true,
		"id,software,anchors\nbank,dnsmasq,K1 K2\n": true, "id,learned,observed_at\nbank,K1 K2,2027-06-10\n": true,
		"id,learned,observed_at\nbank,K1 K2,2027-06-11\n": false,
	} {
		r := newNamed(t, "bank,8000\nstuck,6000\n")
		updating("id,updates\nstuck,manual\n")(r)
		r.save(june(10, "bank 1"))
		updating(rows)(r)
		if got := r.objections(); strings.Contains(got, "lag the forecast") != lags {
			t.Errorf("after %q: %q", rows, got)
		}
	}
}

func TestAddedUsersWidenTheMarginForNoLog(t *testing.T) {
	for _, logFirst := range []bool{true, false} {
		r := newNamed(t, "bank,50000\n")
		if logFirst {
			r.save(june(10, "bank 1"))
		}
		updating("id,users\ncrowd,9000000\n")(r)
		r.save(june(11, "bank 1"))
		if got := r.objections(); !strings.Contains(got, "lag the forecast") {
			t.Errorf("with a log first %t: %q", logFirst, got)
		}
	}
}

func TestNoSettingOfAClientLiftsItsCachesLag(t *testing.T) {
	for _, update := range []string{
		"id,users\nbank,5\n", "id,upstream\nbank,rest\n", "id,users,upstream,updates\nbox,1,cache,manual\n",
	} {
		r := newNamed(t, "bank,50000\ncache,0\n")
		updating("id,upstream\nbank,cache\n")(r)
		r.save(june(10, "cache 1"))
		updating(update)(r)
		if got := r.objections(); !strings.Contains(got, "lag the forecast") {
			t.Errorf("after %q: %q", update, got)
		}
	}
}

func TestTheUsersOfAnAddressDoNotReplaceThoseOfItsPrefix(t *testing.T) {
	r := newNamed(t, "192.0.2.0/24,50000\n")
	updating("id,users,learned,observed_at,source\n192.0.2.1,3,K1 K2,2027-06-12,signal\n")(r)
	if users := r.Compute(t, "r").Users; users != 1_050_003 {
		t.Errorf("the run has %d users", users)
	}
}

func TestOnlyItsOwnSignalEndsTheLackOfAnAddress(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(40) {
		random, r := rand.New(rand.NewPCG(seed, 3)), newNamed(t, "192.0.2.0/24,50000\nhome,1\n")
		if seed%2 == 0 {
			updating("id,upstream\nhome,192.0.2.0/24\n")(r)
		}
		lacking := map[int]bool{}
		var log, story string
		for date := 10; date < 16; date++ {
			var lines []string
			for host := range 3 {
				if random.IntN(2) == 0 {
					lacking[host] = random.IntN(4) == 0
					lines = append(lines, fmt.Sprint("192.0.2.", host+1, map[bool]string{true: " 1", false: " 1,2"}[lacking[host]]))
				}
			}
			log, story = log+june(date, lines...), story+fmt.Sprintln(date, lines)
			if date == 15 || random.IntN(3) > 0 {
				r.save(log)
				log = ""
			}
		}
		if got := r.objections(); (got != "") != (lacking[0] || lacking[1] || lacking[2]) {
			t.Errorf("after %s: %q", story, got)
		}
		updating("id,learned,observed_at\n192.0.2.0/24,K1 K2,2027-06-16\n")(r)
		r.save(june(17, "192.0.2.9 1,2"))
		if got := r.objections(); got != "" {
			t.Errorf("after %s and an observation: %q", story, got)
		}
	}
}

func (r record) saveWith(tags map[string]string, log string) {
	run := must.Have(records.Open(r.Context(), r.Cluster, r.Compute(r.T, "r")))
	given := observe.Signals{Log: must.Have(signals.Parse("log", strings.NewReader(log))), Tags: tags, SaveIn: r.Cluster}
	must.Have(must.Have(observe.Compare(r.Context(), run, given)).Save(r.Context(), r.Cluster, ""))
}

func TestACorrectedTagLiftsTheLagThatItsMistakeMade(t *testing.T) {
	for tags, lags := range map[string]bool{"1": true, "1,2": false} {
		r := newNamed(t, "bank,50000\n")
		r.saveWith(map[string]string{"1": "K1", "3": "K2"}, june(10, "bank "+tags))
		r.save(june(10, "bank "+tags))
		if got := r.objections(); (got != "") != lags {
			t.Errorf("with the tags %s: %q", tags, got)
		}
	}
}

func TestLogsAreReviewedAfterASpareKeyIsDropped(t *testing.T) {
	const plan = servicetest.Plan + "limits: {users_failing: 1%}"
	spare := strings.Replace(plan, "keys:\n", "keys:\n  K3: {algorithm: RSASHA256, bits: 2048}\n", 1)
	for tags, lags := range map[string]bool{"1": true, "1,2": false} {
		r := newNamed(t, "")
		r.amend(service.AmendRequest{Plan: servicetest.Text(spare)})
		r.saveWith(map[string]string{"1": "K1", "2": "K2", "3": "K3"}, june(10, "new "+tags))
		r.amend(service.AmendRequest{Plan: servicetest.Text(plan)})
		updating("id,users\nnew,50000\n")(r)
		if got := r.objections(); strings.Contains(got, "lag the forecast") != lags || !lags && got != "" {
			t.Errorf("with the tags %s: %q", tags, got)
		}
	}
}

func TestALagStandsBesideAForecastThatHasItsLack(t *testing.T) {
	for _, installs := range []string{"", "at 2027-06-14 anchors K1 K2"} {
		r := newNamed(t, "bank,50000\n")
		r.save(june(10, "bank 1"))
		updating("id,updates,observed_at,installs\nbank,manual,2027-04-02," + installs + "\n")(r)
		if got := r.objections(); !strings.Contains(got, "lag the forecast") || !strings.Contains(got, "no-go") {
			t.Errorf("with the installs %q: %q", installs, got)
		}
	}
}

func TestALagThatCarriedALackEndsWithNewsOfItsResolver(t *testing.T) {
	for rows, lags := range map[string]bool{
		"id,updates,observed_at\nbank,manual,2027-04-02\n": true, "id,learned,observed_at\nbank,K1 K2,2027-06-12\n": false,
	} {
		r := newNamed(t, "bank,50000\nshop,800\n")
		r.save(june(10, "bank 1"))
		r.save(june(11, "shop 1"))
		updating(rows)(r)
		if got := r.objections(); strings.Contains(got, "lag the forecast") != lags {
			t.Errorf("after %q: %q", rows, got)
		}
	}
}

func TestALagStaysIfTheDecisionsDoNotCountItsStuckResolver(t *testing.T) {
	const manual = "id,updates\nbank,manual\n"
	for name, c := range map[string]struct{ except, bank string }{
		"a refresh":         {bank: "id,updates,anchor_refresh,restarts\nbank,manual,at_start,2027-06-14T00:00:00Z\n"},
		"a repair":          {bank: "id,updates,repair_after\nbank,manual,20d\n"},
		"an excepted cause": {except: "stale-anchor", bank: manual},
	} {
		r := newNamed(t, "bank,50000\n")
		if c.except != "" {
			r.amendLimits(func(l *plan.Limits) { l.Except = []string{c.except} })
		}
		r.save(june(10, "bank 1"))
		updating(c.bank)(r)
		if got := r.objections(); !strings.Contains(got, "lag the forecast") {
			t.Errorf("with %s: %q", name, got)
		}
	}
}

func TestALagOutlastsARaisedLimitThatAllowsItsLack(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.save(june(10, "bank 1"))
	updating("id,updates,observed_at\nbank,manual,2027-04-02\n")(r)
	r.amendLimits(func(l *plan.Limits) { l.UsersFailingPPB = 100_000_000 })
	if got := r.objections(); !strings.Contains(got, "loosened") || !strings.Contains(got, "lag the forecast") {
		t.Errorf("got %q", got)
	}
}

func (r record) amendLimits(change func(*plan.Limits)) {
	p := *must.Have(jobs.Plan(r.Context(), r.Store, r.Compute(r.T, "r").Plan))
	p.Limits = new(*p.Limits)
	change(p.Limits)
	r.amend(service.AmendRequest{Plan: must.Have(p.MarshalJSON())})
}

func TestAnOldLogExcusesNoLaterLack(t *testing.T) {
	for _, old := range []string{"", "2027-04-20 client 1\n"} {
		r := newNamed(t, "")
		r.amend(service.AmendRequest{Update: csv("id,users,upstream\ncache,1,\nclient,50000,cache\n")})
		if found := r.compare(old + june(10, "cache 1")).Signals; !found.Lags() {
			t.Errorf("with %q, %s", old, found)
		}
	}
}

func TestTheGateIsClosedUntilTheReviewIsSealed(t *testing.T) {
	r := newNamed(t, "")
	r.save(june(10, "new 1"))
	r.amend(service.AmendRequest{Update: csv("id,users\nnew,50000\n")})
	run := r.Compute(t, "r")
	withoutCoordinators := func() *service.Local {
		return service.NewLocal(service.Config{Store: r.Store, ReviewLogs: observe.ReviewBy(
			func(context.Context, observe.Question) (observe.Answer, error) {
				return observe.Answer{}, fault.Unavailablef("no coordinator")
			})})
	}
	step := service.StepRequest{
		Run: "r", Step: "revoke", PerformedAt: run.Phases[3].From, Note: "done", Reason: "why not", Approval: run.Approval,
	}
	r.Store.Now = func() time.Time { return step.PerformedAt }
	if _, err := withoutCoordinators().Step(t.Context(), step); fault.KindOf(err) != fault.Unavailable {
		t.Fatalf("before the review, a step with a reason gets %v", err)
	}

	want := must.Have(r.Report(t.Context(), "r"))
	got := must.Have(withoutCoordinators().Report(t.Context(), "r"))
	if got.Seal != run.Approval || !slices.Equal(got.Objections, want.Objections) || !got.Signals.Lags() {
		t.Errorf("another replica has the seal %q, and objects that %s", got.Seal, got.Objections)
	}

	r.amend(service.AmendRequest{Update: csv("id,users\nnew,60000\n")})
	r.Compute(t, "r")
	late := journal.Command{Run: "r", Found: &journal.SealedFound{Head: run.Head}}
	if _, err := r.Store.Write(t.Context(), late); !errors.Is(err, journal.ErrStale) {
		t.Errorf("a result for an earlier state gets %v", err)
	}
	if seal := must.Have(withoutCoordinators().Report(t.Context(), "r")).Seal; seal != "" {
		t.Errorf("after an amendment, the report has the seal %s", seal)
	}
}

// A countingCoordinator counts the rounds that it has the workers do, and the blobs that it reads.
type countingCoordinator struct {
	servicetest.Coordinator
	rounds atomic.Int64
	read   sync.Map
}

func (c *countingCoordinator) Round(ctx context.Context, in journal.Inputs, task *engine.Task) (*engine.Result, error) {
	c.rounds.Add(1)
	return c.Coordinator.Round(ctx, in, task)
}

func (c *countingCoordinator) Blob(ctx context.Context, hash string) ([]byte, error) {
	times, _ := c.read.LoadOrStore(hash, new(atomic.Int64))
	times.(*atomic.Int64).Add(1)
	return c.Coordinator.Blob(ctx, hash)
}

func TestDailyNewsTakesOneRoundAndReadsEachLogOnce(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	node := &countingCoordinator{Coordinator: r.Coordinator()}
	reviewer, lent := observe.NewReviewer(node), 0
	r.Local = service.NewLocal(service.Config{
		Store: r.Store, Compute: node, ReviewLogs: observe.ReviewBy(reviewer.Answer),
		LendHoldings: func(_ context.Context, request service.HoldingsRequest) ([][]byte, error) {
			sheets := reviewer.Lend(request)
			lent += min(len(sheets), 1)
			return sheets, nil
		},
	})
	for date := 10; date < 14; date++ {
		r.save(june(date, "bank 1,2", fmt.Sprint("guest", date, " 1,2")))
		updating(fmt.Sprintf("id,learned,observed_at\nbank,K1 K2,2027-06-%d\n", date))(r)
		r.objections()
	}
	for _, log := range must.Have(r.Journal(t.Context(), "r")).Logs() {
		if times, read := node.read.Load(log.Hash); log.Covers == 0 && (!read || times.(*atomic.Int64).Load() != 1) {
			t.Errorf("the log of %s was not read once", log.Day)
		}
	}
	if rounds := node.rounds.Load(); rounds != 1 || lent != 3 {
		t.Errorf("it took %d rounds, and %d of the 3 later logs borrowed the forecast", rounds, lent)
	}
}

func TestASummaryForAnyForecastSparesOldLogsAndKeepsTheirLacks(t *testing.T) {
	r := newNamed(t, "")
	r.save(june(1, "new 1"))
	for date := 2; date < 18; date++ {
		updating(fmt.Sprintf("id\nhost%d\n", date))(r)
		r.save(june(date, fmt.Sprint("guest", date, " 1,2")))
	}
	updating("id,users\nnew,50000\n")(r)
	reader := &blobCounter{Service: r.Cluster}
	found := r.compareIn(reader, june(18))
	if !found.Signals.Lags() || reader.asked.Load() > 6 {
		t.Errorf("after reading %d logs, %s", reader.asked.Load(), found.Signals)
	}
}
