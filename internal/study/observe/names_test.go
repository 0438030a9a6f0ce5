package observe_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

var swapped = map[string]string{"1": "K2", "2": "K1"}

func TestNamesThatWouldTurnASavedLackAroundAreRefused(t *testing.T) {
	both, onlyK2 := map[string]string{"1": "K1", "2": "K2"}, map[string]string{"2": "K2"}
	for rows, first := range map[string]map[string]string{"": both, "bank,50000\n": both, "bank,60000\n": onlyK2} {
		for _, log := range []string{june(10, "rest 1,2"), june(10, "stale 1"), june(11), june(12), june(12, "stale 1")} {
			r := newNamed(t, rows)
			r.saveWith(first, june(10, "bank 1"))
			r.saveWith(first, june(11))
			given := observe.Signals{Log: must.Have(signals.Parse("log", strings.NewReader(log))), Tags: swapped}
			given.SaveIn = r.Cluster
			_, err := observe.Compare(t.Context(), must.Have(records.Open(t.Context(), r.Cluster, r.Compute(t, "r"))), given)
			if fault.KindOf(err) != fault.Refused {
				t.Errorf("with the rows %q, %.20s gives %v", rows, log, err)
			}
		}
	}
}

func TestATagThatNobodyHasYetIsNotTakenForMistyped(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.save("2027-06-10 bank 1\n")
	given := observe.Signals{Log: must.Have(signals.Parse("log", strings.NewReader(june(11)))), SaveIn: r.Cluster}
	given.Tags = map[string]string{"1": "K2"}
	_, err := observe.Compare(t.Context(), must.Have(records.Open(t.Context(), r.Cluster, r.Compute(t, "r"))), given)
	if fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}

func TestNamesThatWereMixedUpCanBeCorrected(t *testing.T) {
	for _, first := range []string{june(9), june(10, "bank 1")} {
		r := newNamed(t, "bank,50000\n")
		r.saveWith(swapped, first)
		r.save(june(10, "bank 1"))
		if got := r.objections(); !strings.Contains(got, "lag the forecast for K2") {
			t.Errorf("after %.20s, the objections are %q", first, got)
		}
	}
}

// anEarlierRelease shows a run's findings as saved under another model, and the last as good news of the bank.
type anEarlierRelease struct{ service.Service }

func (s anEarlierRelease) Journal(ctx context.Context, run string) (journal.History, error) {
	history, err := s.Service.Journal(ctx, run)
	history.Entries = slices.Clone(history.Entries)
	for i := range history.Entries {
		history.Entries[i].Model = "6"
	}
	last := &history.Entries[len(history.Entries)-1]
	last.Signals = &report.Signals{Day: last.Signals.Day, Sources: 201, Heard: []string{"bank"}, AllLogs: true}
	return history, err
}

func TestNamesThatAnEarlierReleaseChangedLiftNoLag(t *testing.T) {
	r := newNamed(t, "bank,50000\n")
	r.save(june(10, "bank 1"))
	run := r.save(june(11, "bank 1"))
	run.KeyTags = swapped
	var review journal.Review
	of := service.Reviewed{Run: run, Judged: run}
	must.Have(0, observe.ReviewBy(observe.NewReviewer(r.Coordinator()).Answer)(t.Context(), anEarlierRelease{r.Cluster}, of, &review))
	if !slices.ContainsFunc(review.Days, func(day report.Signals) bool { return slices.Contains(day.Lagging, "K1") }) {
		t.Errorf("got %v", review.Days)
	}
}

func TestCorrectedNamesMakeAnEntry(t *testing.T) {
	r := newNamed(t, "")
	r.saveWith(map[string]string{"1": "K1", "3": "K2"}, "2027-06-10 rest 1,2,3\n")
	before := r.Compute(t, "r")
	r.save("2027-06-10 rest 1,2,3\n")
	if after := r.Compute(t, "r"); after.Head == before.Head || after.KeyTags["2"] != "K2" {
		t.Errorf("the head went from %s to %s, with the names %v", before.Head, after.Head, after.KeyTags)
	}
}
