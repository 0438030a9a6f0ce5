package observe_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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
	"halvard.example/rollcall/plan"
)

var rightNames = map[string]string{"1": "K1", "2": "K2"}

// offer saves a log, or posts its finding alone. It returns a refusal, and fails the test on any other error.
func (r record) offer(tags map[string]string, log, note string, posted bool) error {
	run := must.Have(records.Open(r.Context(), r.Cluster, r.Compute(r.T, "r")))
	given := observe.Signals{Log: must.Have(signals.Parse("log", strings.NewReader(log))), Tags: tags}
	if !posted {
		given.SaveIn = r.Cluster
	}
	found, err := observe.Compare(r.Context(), run, given)
	switch {
	case err != nil || found.Signals == nil:
	case posted:
		r.postFinding(found)
	default:
		_, err = found.Save(r.Context(), r.Cluster, note)
	}
	if kind := fault.KindOf(err); err != nil && kind != fault.Refused && kind != fault.BadInput {
		r.Fatal(err)
	}
	return err
}

// A stubborn record has a source that never signals K2.
type stubborn struct {
	record
	*rand.Rand
	// source belongs to row.
	source, row string
	logs        []string
	posted      []string
	story       []string
}

func (s *stubborn) oneOf(values ...string) string { return values[s.IntN(len(values))] }

func (s *stubborn) drawNames() map[string]string {
	if s.IntN(3) == 0 {
		return rightNames
	}
	tags := map[string]string{}
	for range 1 + s.IntN(3) {
		tags[s.oneOf("1", "1", "2", "2", "3")] = s.oneOf("K1", "K1", "K2", "K2", "K3")
	}
	return tags
}

// writeAnything makes a write that is no news of the source's mending.
func (s *stubborn) writeAnything(date int) {
	switch s.IntN(8) {
	case 0:
		s.story = append(s.story, "a higher limit")
		s.amendLimits(func(l *plan.Limits) { l.UsersFailingPPB += 100_000_000 })
	case 1, 2:
		rows := s.oneOf("id,users\ncrowd,90000000\n", "id,users\n"+s.row+",1\n", "id,updates\n"+s.row+",manual\n",
			"id,validation\n"+s.row+",off\n", "id,software,anchors\n"+s.row+",dnsmasq,K1 K2\n",
			"id,upstream\n"+s.row+",rest\n", "id,learned,observed_at\n"+s.row+",K1 K2,2027-06-04\n",
			"id,learned,observed_at\nrest,K1 K2,2027-06-15\n", "id,users,updates\nbox,0,manual\n",
			"id,learned,observed_at,source\n192.0.2.2,K1 K2,2027-06-14,signal\n")
		s.story = append(s.story, rows)
		s.amend(service.AmendRequest{Update: csv(rows), Reason: "a census"})
	case 3, 4:
		tags := s.drawNames()
		err := s.offer(tags, strings.Join(s.logs, ""), fmt.Sprint(date), false)
		s.story = append(s.story, fmt.Sprint("all logs again as ", tags, err))
	default:
		date -= s.IntN(2) * s.IntN(date-3)
		tags, posted := s.drawNames(), s.IntN(4) == 0
		line := s.oneOf(s.source+" 1", s.source+" 1", "192.0.2.2 1,2", "rest 1,2")
		err := s.offer(tags, june(date, line), "", posted)
		s.logs = append(s.logs, june(date, line))
		if posted {
			s.posted = append(s.posted, june(date, line))
		}
		s.story = append(s.story, fmt.Sprint(date, " ", line, " as ", tags, " posted ", posted, err))
	}
}

func TestOnlyLaterEvidenceLiftsASavedLag(t *testing.T) {
	testsize.Long(t)
	for seed := range 2 * *drawnRecords {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &stubborn{Rand: rand.New(rand.NewPCG(seed, 7)), source: "192.0.2.1"}
			s.row = s.oneOf(s.source, "192.0.2.0/24")
			s.record = newNamed(t, s.row+",50000\n")
			s.logs = []string{june(5, s.source+" 1")}
			s.addSpareKey()
			first := []map[string]string{rightNames, {"2": "K2"}}[s.IntN(2)]
			must.Have(0, s.offer(first, s.logs[0], "", s.IntN(5) == 0))
			for date := 6; date < 14; date++ {
				s.writeAnything(date)
				if got := s.objections(); !strings.Contains(got, "lag the forecast") && !strings.Contains(got, "has its log") {
					t.Fatalf("after %q: %q", s.story, got)
				}
			}
			evidence := s.oneOf("a signal", "an observation")
			if evidence == "a signal" {
				s.logs = append(s.logs, june(16, s.source+" 1,2"))
			} else {
				s.logs = append(s.logs, june(16))
				updating("id,learned,observed_at\n" + s.row + ",K1 K2,2027-06-15\n")(s.record)
			}
			must.Have(0, s.offer(rightNames, strings.Join(s.logs, ""), "mended", false))
			for _, log := range append(s.posted, s.logs[0]) {
				must.Have(0, s.offer(rightNames, log, "", false))
			}
			isSilenced := func(words string) bool { return strings.Contains(words, "dnsmasq") && evidence == "a signal" }
			got := s.objections()
			if strings.Contains(got, "has its log") ||
				strings.Contains(got, "lag the forecast") != slices.ContainsFunc(s.story, isSilenced) {
				t.Errorf("after %q and %s: %q", s.story, evidence, got)
			}
		})
	}
}

func TestANeighboursImportedSignalLiftsNoLag(t *testing.T) {
	for rows, lags := range map[string]bool{
		"192.0.2.2,K1 K2,2027-06-12,signal": true, "192.0.2.0/24,K1 K2,2027-06-12,operator": false,
	} {
		r := newNamed(t, "192.0.2.0/24,50000\n")
		r.save(june(10, "192.0.2.1 1"))
		updating("id,learned,observed_at,source\n" + rows + "\n")(r)
		r.save(june(13))
		if got := r.objections(); strings.Contains(got, "lag the forecast") != lags {
			t.Errorf("after %s: %q", rows, got)
		}
	}
}

func TestADateWithoutKeysLiftsNoLag(t *testing.T) {
	for keys, lags := range map[string]bool{"": true, "K1 K2": false} {
		r := newNamed(t, "bank,50000\n")
		updating("id,learned,observed_at\nbank,K1 K2,2027-06-04\n")(r)
		r.save(june(10, "bank 1"))
		updating("id,learned,observed_at\nbank," + keys + ",2027-06-12\n")(r)
		r.save(june(13))
		if got := r.objections(); strings.Contains(got, "lag the forecast") != lags {
			t.Errorf("after a row with %q: %q", keys, got)
		}
	}
}

func TestPostedNewsDoesNotEndTheWaitForAnAddress(t *testing.T) {
	r := newNamed(t, "192.0.2.0/24,50000\n")
	lag, neighbour := june(5, "192.0.2.1 1"), june(10, "192.0.2.2 1,2")
	r.post(lag)
	updating("id,updates\n192.0.2.0/24,manual\n")(r)
	r.post(neighbour)
	r.save(lag + neighbour)
	if got := r.objections(); !strings.Contains(got, "lag the forecast") {
		t.Errorf("got %q", got)
	}
}

func TestATagThatALaterLogCorrectsLiftsTheLagOfItsMistake(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.saveWith(map[string]string{"1": "K1", "3": "K2"}, june(10, "bank 1,2"))
	r.save(june(11))
	if got := r.objections(); got != "" {
		t.Errorf("got %q", got)
	}
}

func TestWrongNamesLiftNoPostedLag(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.post(june(10, "bank 1"))
	r.saveWith(swapped, june(10, "bank 1"))
	r.saveWith(swapped, june(11, "bank 1"))
	if got := r.objections(); !strings.Contains(got, "lag the forecast") {
		t.Errorf("got %q", got)
	}
}

func TestAnotherLogOfItsDayDoesNotEndAPostedLagsWait(t *testing.T) {
	r := newNamed(t, "192.0.2.0/24,50000\n")
	r.post(june(5, "192.0.2.1 1"))
	r.save(june(5, "192.0.2.2 1,2"))
	r.save(june(6, "192.0.2.2 1,2"))
	if got := r.objections(); !strings.Contains(got, "lag the forecast") {
		t.Errorf("got %q", got)
	}
	r.save(june(5, "192.0.2.1 1") + june(7, "192.0.2.1 1,2"))
	if got := r.objections(); got != "" {
		t.Errorf("after the address's own signal: %q", got)
	}
}

func TestNoNewForecastLiftsALagOfShares(t *testing.T) {
	r := newNamed(t, "")
	var sound, stale strings.Builder
	for i := range 300 {
		fmt.Fprintf(&sound, "sound%d,0\n", i)
		fmt.Fprintf(&stale, "stale%d,0,manual\n", i)
	}
	updating("id,users\n" + sound.String())(r)
	log := day("2027-06-10", 100)
	r.save(log)
	updating("id,users,updates\n" + stale.String())(r)
	must.Have(0, r.offer(rightNames, log, "once more", false))
	if got := r.objections(); !strings.Contains(got, "lag the forecast") {
		t.Errorf("got %q", got)
	}
	r.save(day("2027-06-11", 100))
	if got := r.objections(); got != "" {
		t.Errorf("after a later log: %q", got)
	}
}

func TestNoOldLogLiftsALagOfSharesAfterAnAmendment(t *testing.T) {
	var sound, stale strings.Builder
	for i := range 300 {
		fmt.Fprintf(&sound, "sound%d,0\n", i)
		fmt.Fprintf(&stale, "stale%d,0,manual\n", i)
	}
	log := day("2027-06-10", 100)
	for name, then := range map[string]func(record){
		"other names":      func(r record) { r.saveWith(map[string]string{"3": "K1", "2": "K2"}, log); r.save(log) },
		"swapped and back": func(r record) { r.saveWith(swapped, log); r.save(log) },
		"an earlier day":   func(r record) { r.save("2027-06-09 one 1\n" + log) },
		"more signals":     func(r record) { r.save("2027-06-10 one 1\n"); r.save("2027-06-10 other 1\n") },
	} {
		r := newNamed(t, "")
		updating("id,users\n" + sound.String())(r)
		r.save(log)
		updating("id,users,updates\n" + stale.String())(r)
		then(r)
		if got := r.objections(); !strings.Contains(got, "lag the forecast") {
			t.Errorf("after %s: %q", name, got)
		}
		if r.save(day("2027-06-11", 100)).Signals.Lags() {
			t.Errorf("after %s, a later log does not lift it", name)
		}
	}
}

func TestAForeignTagPassesForNoKey(t *testing.T) {
	log := strings.ReplaceAll(june(10, "bank 1"), " 1", " 9,1")
	foreign := map[string]string{"1": "K1", "9": "K2"}
	for name, namings := range map[string][]map[string]string{
		"at once":           {foreign},
		"beside its own":    {{"1": "K1", "2": "K2", "9": "K2"}},
		"by way of a typo":  {{"1": "K1", "3": "K2"}, foreign},
		"by way of a swap":  {swapped, foreign},
		"by way of a spare": {{"9": "K3"}, foreign},
	} {
		r := newNamed(t, "bank,50000\n")
		r.addSpareKey()
		seal := r.save(log).Approval
		for _, tags := range namings {
			r.saveWith(tags, log)
		}
		if got := r.objections(); !strings.Contains(got, "two tags") || r.Compute(t, "r").Approval == seal {
			t.Errorf("%s: %q, or the same seal", name, got)
		}
	}
}

func (r record) addSpareKey() {
	spare := strings.Replace(servicetest.Plan, "keys:\n", "keys:\n  K3: {algorithm: RSASHA256, bits: 2048}\n", 1)
	r.amend(service.AmendRequest{Plan: servicetest.Text(spare + "limits: {users_failing: 1%}")})
}

func TestOnlyItsOwnLogAnswersForAPostedFinding(t *testing.T) {
	own, other := june(10, "new 1,2"), june(10, "stranger 1,2")
	r := newNamed(t, "")
	r.post(own)
	updating("id,users\nnew,50000\n")(r)
	r.save(other)
	if got := r.objections(); !strings.Contains(got, "has its log") {
		t.Errorf("after another log: %q", got)
	}
	r.save(own)
	if got := r.objections(); got != "" {
		t.Errorf("after its own: %q", got)
	}
}

func TestNamesAreHeldToTheOldestLog(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.save(june(2, "bank 1"))
	for site := range 33 {
		r.save(fmt.Sprintf("2027-06-03 site%d 1,2\n", site))
	}
	if r.offer(swapped, june(10, "bank 1"), "", false) == nil {
		t.Error("the swapped names are saved")
	}
}

func TestAPostedFindingNeedsItsLogOnceItCannotBeBelieved(t *testing.T) {
	log := june(10, "new 1,2")
	for name, c := range map[string]struct {
		then    func(record)
		objects bool
	}{
		"alone":           {func(record) {}, false},
		"with a newcomer": {updating("id,users\nnew,50000\n"), true},
		"beside a lack":   {func(r record) { r.post(june(11, "shop 1")) }, true},
	} {
		r := newNamed(t, "shop,10\n")
		r.post(log)
		c.then(r)
		r.save(june(12))
		if got := r.objections(); strings.Contains(got, "finding of 2027-06-10") != c.objects {
			t.Errorf("%s: %q", name, got)
		}
		r.save(log + june(11, "shop 1"))
		if got := r.objections(); got != "" {
			t.Errorf("%s, and with its log: %q", name, got)
		}
	}
}

func TestARepeatedLogIsSavedOnceWhateverCameBetween(t *testing.T) {
	for name, between := range map[string]func(record){
		"the day before": func(r record) { r.save(june(9, "shop 1")) },
		"the day after":  func(r record) { r.save(june(11, "shop 1")) },
		"the same day":   func(r record) { r.save(june(10, "shop 1")) },
		"a mended day":   func(r record) { r.save(june(11, "bank 1,2")) },
		"other users":    updating("id,users\nbank,50001\n"),
		"a newcomer":     updating("id,users\nsource-1,7\n"),
	} {
		for _, tags := range []string{"1", "1,2"} {
			r, log := newNamed(t, "bank,50000\nshop,50000\n"), june(10, "bank "+tags)
			early := r.compare(log)
			must.Have(0, r.offer(rightNames, log, "mine", false))
			between(r)
			before := r.Compute(t, "r")
			must.Have(0, r.offer(rightNames, log, "mine", false))
			_, late := early.Save(t.Context(), r.Cluster, "mine") // The first copy may be the last to arrive.
			if after := r.Compute(t, "r"); late != nil || after.Head != before.Head || after.Approval != before.Approval {
				t.Errorf("after %s, the repeat with %s changed the run, or gave %v", name, tags, late)
			}
		}
	}
}

func TestARepeatThatFindsALagSavesItWithoutItsNote(t *testing.T) {
	r, log := newNamed(t, ""), june(10, "new 1")
	must.Have(0, r.offer(rightNames, log, "mine", false))
	updating("id,users\nnew,50000\n")(r)
	must.Have(0, r.offer(rightNames, log, "mine", false))
	noted := slices.DeleteFunc(must.Have(r.Journal(t.Context(), "r")).Entries, func(e journal.Entry) bool {
		return e.Note != "mine"
	})
	if found := r.Compute(t, "r").Signals; !found.Lags() || len(noted) != 1 {
		t.Errorf("%s, with the note in %d entries", found, len(noted))
	}
}

// Either program may have sent a good signal. A forwarder in front of one sends the root none.
func TestASignalOfASharedAddressLiftsNoLag(t *testing.T) {
	for _, c := range []struct {
		rows   string
		shared bool
	}{
		{"id,users\n192.0.2.1/bind,1\n", true}, {"id,users\n192.0.2.1,1\n", true},
		{"id,users,upstream\n192.0.2.1,1,192.0.2.1/unbound\n", false},
	} {
		r := newNamed(t, "192.0.2.1/unbound,50000\n")
		updating(c.rows)(r)
		r.save(june(10, "192.0.2.1 1"))
		for date := 11; date < 14; date++ {
			if date == 13 { // The summaries of the logs are then out of date.
				updating("id,users\n192.0.2.1/unbound,50001\n")(r)
			}
			r.save(june(date, "192.0.2.1 1,2"))
			if got := r.objections(); strings.Contains(got, "lag the forecast") != c.shared {
				t.Errorf("beside %q, on day %d: %q", c.rows, date, got)
			}
		}
		updating("id,learned,observed_at\n192.0.2.1/unbound,K1 K2,2027-06-14\n")(r)
		r.save(june(15, "192.0.2.1 1,2"))
		if got := r.objections(); strings.Contains(got, "lag the forecast") {
			t.Errorf("beside %q, after an observation: %q", c.rows, got)
		}
	}
}

// Neither lack is a lag by itself. The neighbour may be registered after the logs have been reviewed.
func TestAnOldLackOfASharedAddressOutlastsAnAmendment(t *testing.T) {
	testsize.Long(t)
	const neighbour = "192.0.2.1/bind,1\n"
	for _, c := range []struct{ first, later string }{{neighbour, ""}, {"", neighbour}, {"", ""}} {
		r := newNamed(t, "192.0.2.1/unbound,6000\nbank,6000\n"+c.first)
		log := "2027-05-14 192.0.2.1 1\n" + day("2027-05-14", 200)
		for date := range 35 {
			text := time.Date(2027, 5, 15+date, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
			log += text + " 192.0.2.1 1,2\n" + day(text, 200)
		}
		r.save(log)
		updating("id,users\nbank,6001\n")(r)
		if got := r.objections(); got != "" {
			t.Fatalf("%+v: with one lack, %s", c, got)
		}
		updating("id,users\nbank,6002\n" + c.later)(r)
		r.save(june(18, "bank 1"))
		saved, got := r.Compute(t, "r").Signals, r.objections()
		want := c.first+c.later != ""
		if saved.Lags() != want || strings.Contains(got, "lag the forecast") != want {
			t.Errorf("%+v: it is saved that %s, and the gate says %q", c, saved, got)
		}
	}
}
