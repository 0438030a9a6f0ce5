package main

import (
	"testing"
	"testing/synctest"
)

func TestSerialStepIsNeverUnderstated(t *testing.T) {
	const (
		claim = `{"time":"1999-12-31T23:59:40Z","msg":"claiming a run"}` + "\n"
		round = `{"time":"1999-12-31T23:59:43Z","msg":"finished a round","took":2000000000}` + "\n"
		end   = `{"time":"1999-12-31T23:59:50Z","msg":"rehearsed","longest_alone":3000000000}` + "\n"
	)
	synctest.Test(t, func(t *testing.T) { // Its clock stands at the beginning of 2000.
		for log, want := range map[string]float64{claim + round + end: 3, claim + round: 20, "": 0} {
			if got := longestAlone([]byte(log)).Seconds(); got != want {
				t.Errorf("%v s, not %v, in\n%s", got, want, log)
			}
		}
	})
}
