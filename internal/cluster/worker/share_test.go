package worker

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

// A letter is a job of that operator, in capitals if it is in the foreground. A dot is a job that is paused.
func TestOperatorsShareAWorkerEvenly(t *testing.T) {
	for jobs, want := range map[string]string{
		"aaaa": "aaaa", "aaaab": "a...b", "abaaba": "aba.b.", "aabbc": "a.b.c", "aaB": "..B", "AAbB": "A..B",
	} {
		var all []*computation
		for letter := range strings.SplitSeq(jobs, "") {
			c := &computation{Assign: &link.Assign{}, job: &job{}, running: true}
			c.Operator = strings.ToLower(letter)
			if c.Operator == letter {
				c.priority = dispatch.Background
			}
			all = append(all, c)
		}
		shareTime(all)
		got := []byte(jobs)
		for i, c := range all {
			if c.job.paused.Load() {
				got[i] = '.'
			}
		}
		if string(got) != want {
			t.Errorf("%s became %s, not %s", jobs, got, want)
		}
	}
}

func TestARangeThatHasJustFinishedTakesNoPlace(t *testing.T) {
	var all []*computation
	for _, operator := range []string{"alice", "bob", "bob"} {
		all = append(all, &computation{Assign: &link.Assign{Order: link.Order{Operator: operator}}, job: &job{}, running: true})
	}
	all[1].finished = true
	shareTime(all)
	if all[2].job.paused.Load() {
		t.Error("the operator's next job is paused")
	}
}
