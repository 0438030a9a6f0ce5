package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestAReportSaysHowFarThePlayWent(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2030, 1, 1+n, 0, 0, 0, 0, time.UTC) }
	phase := func(step string, from, to int) Phase {
		return Phase{
			Step: step, From: day(from), To: day(to), Complete: true, Decision: Go, Limit: &Limit{Rule: RulePeak},
		}
	}
	r := Report{Phases: []Phase{phase("calm", 0, 50), phase("storm", 50, 60), phase("after", 60, 72)}}
	r.Phases[1].Played = &Played{Lotteries: 1, Events: 30_000_000}
	r.Decide()
	if !r.PlayedUntil.IsZero() || r.RestOfPlay != nil || len(r.Caveats()) > 0 {
		t.Errorf("played to the end, it has %v, %v and %q", r.PlayedUntil, r.RestOfPlay, r.Caveats())
	}
	for i := 1; i < len(r.Phases); i++ {
		r.Phases[i].PlayedUntil, r.Phases[i].Decision = day(52), Undecided
	}
	r.Decide()
	if !r.PlayedUntil.Equal(day(52)) || r.RestOfPlay.Events != 300_000_000 {
		t.Errorf("with 2 days played and 20 left, it has %v and %v", r.PlayedUntil, r.RestOfPlay)
	}
	text := r.Reason + strings.Join(r.Caveats(), " ")
	for _, want := range []string{"ended at 2030-02-22, before storm did", "--play-all", "of processor time"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q lacks %q", text, want)
		}
	}
}

func TestAStoredEstimateKeepsItsFieldsAndItsDoubt(t *testing.T) {
	const fields = `"load_unconfirmed":{"kind":"played-better","site":"a","transport":"tcp",` +
		`"at":"2030-01-01T00:00:00Z","seconds":1,"capacity":2,"needed":3,"others":4,"served":5,"candidate":6},` +
		`"played":{"lotteries":1,"events":7,"worst_users":0,"overload_seconds":8}`
	const stored = `{"phases":[{"step":"switch","complete":true,"decision":"undecided",` +
		`"limit":{"rule":"peak","users_failing":9,"margin":-9},` + fields + `}]}`
	var r Report
	if err := json.Unmarshal([]byte(stored), &r); err != nil {
		t.Fatal(err)
	}
	r.Decide()
	if written, err := json.Marshal(r); err != nil || !strings.Contains(string(written), fields) {
		t.Errorf("it is written as %s: %v", written, err)
	}
	if !strings.Contains(r.Reason, "estimated the overload of site a") || len(r.Caveats()) != 1 {
		t.Errorf("it says %q and %q", r.Reason, r.Caveats())
	}
}
