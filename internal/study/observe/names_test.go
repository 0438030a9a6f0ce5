package observe_test

import (
	"strings"
	"testing"
)

var swapped = map[string]string{"1": "K2", "2": "K1"}

func TestNamesThatAreMixedUpOnASoundLogHideNoLag(t *testing.T) {
	for _, date := range []int{11, 12} { // A repeat, and a new log.
		r := newNamed(t, "")
		r.save(june(10, "new 1"))
		r.save(june(11))
		updating("id,users\nnew,50000\n")(r)
		r.saveWith(swapped, june(date))
		updating("id,owner\nnew,Bank\n")(r)
		if got := r.objections(); !strings.Contains(got, "lag the forecast for K2") {
			t.Errorf("after the log of the %dth: %q", date, got)
		}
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
	for _, want := range []string{"K1", "K2"} { // Only the second is a correction of what was saved.
		r.saveWith(swapped, june(11, "new 1"))
		if got := r.Compute(t, "r").KeyTags; got["1"] != want {
			t.Errorf("a log that tells the tags apart leaves %v", got)
		}
	}
}

func TestNamesThatAreMixedUpOnAnotherLogLiftNoLag(t *testing.T) {
	for _, log := range []string{june(10, "rest 1,2"), june(10, "stale 1"), june(11, "stale 1")} {
		r := newNamed(t, "bank,50000\n")
		r.save(june(10, "bank 1"))
		r.saveWith(swapped, log)
		if got := r.objections(); !strings.Contains(got, "lag the forecast for K2") {
			t.Errorf("after %.20s, the objections are %q", log, got)
		}
	}
}
