package main

import (
	"fmt"
	"testing"
	"time"
)

func TestSummariesKeepTheWorstRuns(t *testing.T) {
	var sample []figure
	for i := range 19 {
		sample = append(sample, figure{wait: time.Duration(19-i) * time.Second, note: fmt.Sprint("w", 19-i)})
	}
	for want, figures := range map[string][]figure{
		"2.50,12.0,>60s 20.0c 3.0G slow": {
			{wait: 2500 * time.Millisecond, usage: usage{10 * time.Second, 3 << 20}},
			{wait: 12 * time.Second, usage: usage{20 * time.Second, 1 << 20}},
			{wait: time.Minute, usage: usage{90 * time.Second, 2 << 20}, givenUp: true, note: "slow"},
		},
		"median 10.0s, 95% 19.0s, worst (failed)s, 1 of 20 unfinished, bad w19 w18 w17 w16": append(sample,
			figure{failed: true, note: "bad"}),
	} {
		if got := summarise(figures); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
