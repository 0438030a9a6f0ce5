package main

import (
	"testing"
	"time"
)

func TestSerialStepIsNeverUnderstated(t *testing.T) {
	const (
		claim    = `{"time":"2030-01-01T00:00:01Z","msg":"claiming a run"}` + "\n"
		census   = `{"time":"2030-01-01T00:00:03Z","msg":"finished a round","task":"census","took":2000000000}` + "\n"
		solved   = `{"time":"2030-01-01T00:00:05Z","msg":"accepted a round","task":"census","took":2000000000}` + "\n"
		verdicts = `{"time":"2030-01-01T00:00:10Z","msg":"finished a round","task":"verdicts","took":4000000000}` + "\n"
		end      = `{"time":"2030-01-01T00:00:11Z","msg":"rehearsed","took":10000000000}` + "\n"
	)
	now := time.Date(2030, 1, 1, 0, 0, 20, 0, time.UTC)
	for log, want := range map[string]float64{
		claim + census + verdicts + end: 3, claim + verdicts + end: 5,
		claim + census + end: 8, claim + census: 17, "": 0,
		claim + census + solved: 2, claim + census + solved + verdicts + end: 3,
	} {
		if got := serialStep([]byte(log), now).Seconds(); got != want {
			t.Errorf("%v s, not %v, in\n%s", got, want, log)
		}
	}
}
