package observe_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

// A record is the real rollover r, whose limits allow 1% of the users to fail.
type record struct {
	*testing.T
	*servicetest.Cluster
}

func newRecord(t *testing.T, resolvers service.Document) record {
	t.Helper()
	r := record{t, servicetest.New()}
	must.Have(r.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan + "limits: {users_failing: 1%}"), Population: resolvers,
		Actual: true,
	}))
	for i, step := range []string{"publish", "switch"} {
		must.Have(r.Step(t.Context(), service.StepRequest{
			Run: "r", Step: step, Note: "done", PerformedAt: time.Date(2027, 4, 11+50*i, 0, 0, 0, 0, time.UTC),
		}))
	}
	return r
}

func (r record) compare(log string) *observe.Comparison { return r.compareIn(r.Cluster, log) }

func (r record) compareIn(svc service.Service, log string) *observe.Comparison {
	run := must.Have(records.Open(r.Context(), r.Cluster, r.Compute(r.T, "r")))
	return must.Have(observe.Compare(r.Context(), run, observe.Signals{
		Log:  must.Have(signals.Parse("log", strings.NewReader(log))),
		Tags: map[string]string{"1": "K1", "2": "K2"}, SaveIn: svc,
	}))
}

func (r record) save(log string) journal.Run {
	return must.Have(r.compare(log).Save(r.Context(), r.Cluster, ""))
}

const allSound = "groups: [{name: all, count: 500}]"

func TestADaysFindingIsThatOfAllItsLogsInAnyOrder(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole := day("2027-05-20", []int{100, 190, 200}[seed%3])
		want := newRecord(t, servicetest.Text(allSound)).save(whole).Signals
		lines := strings.SplitAfter(whole, "\n")
		a, b := 1+random.IntN(99), 100+random.IntN(99)
		parts := [][]string{lines[:a], lines[a:b], lines[b:], lines[a/2 : b]}
		r := newRecord(t, servicetest.Text(allSound))
		var run journal.Run
		for _, i := range random.Perm(len(parts)) {
			run = r.save(strings.Join(parts[i], ""))
		}
		if !run.Signals.Equal(*want) || want.Lags() != (seed%3 < 2) {
			t.Errorf("seed %d: in parts %s, and at once %s", seed, run.Signals, want)
		}
		if r.save(whole).Head != run.Head {
			t.Errorf("seed %d: the same signals were saved again", seed)
		}
	}
}

func TestAFindingThatMissedAColleaguesLogIsRefused(t *testing.T) {
	r := newRecord(t, servicetest.Text(allSound))
	good := r.compare(strings.ReplaceAll(day("2027-05-20", 200), "source", "other"))
	r.save(day("2027-05-20", 100))
	if _, err := good.Save(t.Context(), r.Cluster, ""); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}

func TestALagWhoseLogWasNotKeptNeedsALaterDay(t *testing.T) {
	r := newRecord(t, servicetest.Text(allSound))
	lag := *r.compare(day("2027-05-20", 100)).Signals
	lag.AllLogs = false
	must.Have(r.SaveSignals(t.Context(), service.SignalsRequest{Run: "r", Inputs: r.Compute(t, "r").Inputs, Signals: lag}))
	if !r.save(day("2027-05-20", 200)).Signals.Lags() || r.save(day("2027-05-21", 200)).Signals.Lags() {
		t.Error("the lag is lifted by its own day, or not by the next")
	}
}

func TestRegisteredSourcesCountByTheirUsers(t *testing.T) {
	const resolvers = "groups: [{name: small, count: 500, users: 2}, {name: large, count: 1, users: 1000}," +
		"{name: silent, count: 1, users: 1000, software: dnsmasq, updates: manual, anchors: [K1, K2]}]"
	smallOnes := func(n int) (log string) {
		for i := range n {
			log += fmt.Sprintf("2027-06-05 small-%d 1\n", i+1)
		}
		return log
	}
	var crowd strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&crowd, "2027-06-05 source-%d 1,2\n", i)
	}
	for log, want := range map[string]int64{
		"2027-06-05 large-1 1": 1000, smallOnes(16): 32, smallOnes(15): 0,
		"2027-06-05 large-1 1,2": 0, "2027-06-05 large-1 2": 0, "2027-06-05 silent-1 1": 0,
	} {
		found := newRecord(t, servicetest.Text(resolvers)).save(crowd.String() + log).Signals
		if found.Users != want || found.Lags() != (want > 0) {
			t.Errorf("with %q, %s", log, found)
		}
	}
}

func TestAContradictionCountsAgainstWhatTheForecastLeavesOfTheLimit(t *testing.T) {
	const resolvers = "groups: [{name: sound, count: 991, users: 10}, {name: stale, count: 9, users: 10, updates: manual}]"
	for log, want := range map[string]int64{
		"2027-06-05 sound-1 1\n2027-06-05 sound-2 1,2": 0, "2027-06-05 sound-1 1\n2027-06-05 sound-2 1": 20,
	} {
		if found := newRecord(t, servicetest.Text(resolvers)).save(log).Signals; found.Users != want {
			t.Errorf("with %q, %s", log, found)
		}
	}
}

func TestALagOfALargeResolverIsLiftedOnlyByNewsOfIt(t *testing.T) {
	inventory := must.Have(json.Marshal(service.File{
		Name: "hosts.csv", Data: []byte("id,users\n2001:DB8:0::53,1000\nother,9000\n"),
	}))
	const (
		lag, others = "2027-06-02 2001:db8::53 1\n", "2027-06-03 other 1,2\n"
		mended      = "2027-06-04 2001:db8::53 1,2\n"
	)
	for _, c := range []struct {
		logs []string
		lags bool
	}{
		{[]string{lag, others}, true}, {[]string{others, lag}, true}, {[]string{lag + others}, true},
		{[]string{lag, others, mended}, false}, {[]string{mended, lag}, false}, {[]string{lag + others + mended}, false},
	} {
		r := newRecord(t, inventory)
		var run journal.Run
		for _, log := range c.logs {
			run = r.save(log)
		}
		if run.Signals.Lags() != c.lags {
			t.Errorf("after %q, %s", c.logs, run.Signals)
		}
	}
	r := newRecord(t, inventory)
	r.save(lag)
	must.Have(r.Amend(t.Context(), service.AmendRequest{
		Run: "r", Update: servicetest.Text("id,learned,observed_at\n2001:DB8:0::53,K1 K2,2027-06-03"),
	}))
	if found := r.save(others).Signals; found.Lags() {
		t.Errorf("after a newer observation, %s", found)
	}
}

func TestALackCountsForACachesClientsAndUntilTheNextSignal(t *testing.T) {
	const resolvers = "groups: [{name: sound, count: 50, users: 10}, {name: top, count: 1, users: 0}," +
		"{name: cache, count: 1, users: 0, upstream: top}, {name: home, count: 5, users: 100, upstream: cache}]"
	const first, second = "2027-06-02 sound-1 1\n", "2027-06-04 sound-2 1\n"
	for log, want := range map[string]int64{
		"2027-06-05 cache-1 1": 500, "2027-06-05 top-1 1": 500, "2027-06-05 top-1 1,2": 0,
		first + second: 20, first + "2027-06-03 sound-1 1,2\n" + second: 0,
	} {
		if found := newRecord(t, servicetest.Text(resolvers)).save(log).Signals; found.Users != want {
			t.Errorf("with %q, %s", log, found)
		}
	}
}

// Each of these has all the users that there are to spare.
const hundredSound = "groups: [{name: sound, count: 100, users: 10}]"

func TestLacksThatWereSavedApartAddUp(t *testing.T) {
	const (
		first, second = "2027-06-02 sound-1 1", "2027-06-04 sound-2 1"
		mended, other = "2027-06-03 sound-1 1,2", "2027-06-03 sound-3 1,2"
		again, later  = "2027-06-04 sound-1 1", "2027-06-05 sound-2 1,2"
		last          = "2027-06-06 sound-1 1,2"
	)
	for _, c := range []struct {
		logs  []string
		users int64
	}{
		{[]string{first, second}, 20}, {[]string{second, first}, 20},
		{[]string{first, other, second}, 20}, {[]string{other, first, second}, 20}, {[]string{second, other, first}, 20},
		{[]string{first, mended, second}, 0}, {[]string{mended, first, second}, 0}, {[]string{second, mended, first}, 0},
		{[]string{first, other, mended, second}, 0}, {[]string{first, again}, 0},
		{[]string{first, second, later}, 20}, {[]string{later, second, first}, 20},
		{[]string{first, second, later, last}, 0}, {[]string{last, later, second, first}, 0},
	} {
		r := newRecord(t, servicetest.Text(hundredSound))
		var run journal.Run
		for _, log := range c.logs {
			run = r.save(log)
		}
		if run.Signals.Users != c.users || run.Signals.Lags() != (c.users > 0) {
			t.Errorf("after %q, %s", c.logs, run.Signals)
		}
	}
}

func TestLogsInAnyOrderCarryTheLacksThatTheyDoAtOnce(t *testing.T) {
	testsize.Long(t)
	const probe = "2027-06-12 sound-99 1,2\n"
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		apart, whole := newRecord(t, servicetest.Text(hundredSound)), ""
		var run journal.Run
		for range 6 {
			log := ""
			for range 1 + random.IntN(3) {
				tags := []string{"1", "1,2"}[random.IntN(2)]
				log += fmt.Sprintf("2027-06-%02d sound-%d %s\n", 2+random.IntN(9), 1+random.IntN(5), tags)
			}
			run, whole = apart.save(log), whole+log
		}
		atOnce := newRecord(t, servicetest.Text(hundredSound))
		if want := atOnce.compare(whole).Signals; want.Users > 0 && !run.Signals.Lags() {
			t.Errorf("seed %d: apart %s, and at once %s", seed, run.Signals, want)
		}
		got, want := apart.compare(probe), atOnce.compare(whole+probe).Days
		if len(got.Days) != 1 || got.Sources != 1 || !slices.Equal(got.Days[0].Keys, want[len(want)-1].Keys) {
			t.Errorf("seed %d: apart %+v, and at once %+v", seed, got.Days, want[len(want)-1])
		}
		if users := got.Days[0].Keys[1].UsersLacking; int64(10*len(got.Contradictions)) != users {
			t.Errorf("seed %d: %d users lack the key, and these are named: %v", seed, users, got.Contradictions)
		}
	}
}

// blobCounter counts the blobs that are asked for.
type blobCounter struct {
	service.Service
	asked atomic.Int64
}

func (b *blobCounter) Blob(ctx context.Context, hash string) ([]byte, error) {
	b.asked.Add(1)
	return b.Service.Blob(ctx, hash)
}

func TestSavingEachDayReadsNoMoreAsTheRecordGrows(t *testing.T) {
	for overlap, most := range []int64{1, 4} {
		r := newRecord(t, servicetest.Text(hundredSound))
		for day := 3; day < 15; day++ {
			log := fmt.Sprintf("2027-06-%02d sound-%d 1\n2027-06-%02d late 1,2", day, day, day-overlap)
			counter := &blobCounter{Service: r.Cluster}
			found := must.Have(r.compareIn(counter, log).Save(t.Context(), r.Cluster, "")).Signals
			if asked := counter.asked.Load(); asked > most || day > 3 && found.Users != int64(10*(day-2)) {
				t.Errorf("day %d read %d blobs, and %s", day, asked, found)
			}
		}
	}
}

// A forgetful service loses the first blob, as when a colleague deletes the run that had it too.
type forgetful struct {
	service.Service
	forgot bool
}

func (f *forgetful) PutBlobs(ctx context.Context, blobs [][]byte) error {
	if !f.forgot {
		f.forgot = true
		return nil
	}
	return f.Service.PutBlobs(ctx, blobs)
}

func TestALogThatADeletionTookIsSentAgain(t *testing.T) {
	r := newRecord(t, servicetest.Text(allSound))
	if _, err := r.compare(day("2027-05-20", 200)).Save(t.Context(), &forgetful{Service: r.Cluster}, ""); err != nil {
		t.Error(err)
	}
}

func TestARepeatAfterAnotherLogOfItsDaySavesNothing(t *testing.T) {
	r := newRecord(t, servicetest.Text(allSound))
	save := func(site, note string) string {
		return must.Have(r.compare("2027-05-20 "+site+" 1,2\n").Save(t.Context(), r.Cluster, note)).Head
	}
	save("north", "North")
	head := save("south", "South")
	if save("north", "North") != head {
		t.Error("the repeat made an entry")
	}
	if save("north", "Checked again") == head {
		t.Error("a new note was dropped")
	}
}
