package journal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

func (r rollover) look(look report.Look) journal.Run {
	watched := &journal.Watched{Of: r.run().Position(), Looks: report.Watch{look}}
	return must.Have(r.apply(journal.Command{At: time.Unix(1e6, 0), Watched: watched}))
}

func TestLooksGiveTheSameObjectionsInAnyOrder(t *testing.T) {
	for seed := range uint64(500) {
		random, looks := rand.New(rand.NewPCG(seed, 0)), make([]report.Look, 6)
		for i := range looks {
			looks[i] = report.Look{
				Site: []string{"", "north"}[random.IntN(2)], At: time.Unix(int64(i+1), 0),
				Sources: 10 << random.IntN(3), Unsure: random.IntN(6) == 0,
			}
			if random.IntN(2) == 0 {
				looks[i].Departures = []report.Departure{{Kind: "jump", Message: fmt.Sprint("source ", i)}}
			}
		}
		outcomes := map[string]bool{}
		for range 4 {
			r := newRollover(journal.CommandFormat, "revoke!")
			underSeal := map[string]string{r.sealAll(report.Go).Approval: ""}
			for _, i := range random.Perm(len(looks)) {
				run := r.look(looks[i])
				if was, known := underSeal[run.Approval]; known && was != r.objections(run) {
					t.Fatalf("seed %d: one seal covers %q and %q", seed, was, r.objections(run))
				}
				underSeal[run.Approval] = r.objections(run)
			}
			outcomes[r.objections(r.run())] = true
		}
		if len(outcomes) > 1 {
			t.Fatalf("seed %d: %v", seed, outcomes)
		}
	}
}

func TestALookThatShowsTheStepAgreesWithItsDate(t *testing.T) {
	own := report.Departure{Kind: "keys", Message: "it has revoked K1", Shows: "revoke"}
	for name, test := range map[string]struct {
		departures []report.Departure
		performed  int64
		passes     bool
	}{
		"performed before":    {[]report.Departure{own}, 900, true},
		"noted minutes later": {[]report.Departure{own}, 1300, true},
		"performed next day":  {[]report.Departure{own}, 90_000, false},
		"with another fault":  {[]report.Departure{own, {Kind: "unreachable"}}, 900, false},
	} {
		r := newRollover(journal.CommandFormat, "revoke!")
		read := r.sealAll(report.Go).Approval
		run := r.look(report.Look{Site: "north", At: time.Unix(1000, 0), Departures: test.departures})
		if err := r.take("revoke", test.performed, ""); (err == nil) != test.passes || test.passes && run.Approval != read {
			t.Errorf("%s: got %v, and the seal went from %s to %s", name, err, read, run.Approval)
		}
	}
}

func TestTwoLooksAtOnceChangeTheSealOnlyIfJumpsWereMissed(t *testing.T) {
	for list, stays := range map[string]bool{"[]": true, `["192.0.2.1"]`: false} {
		r := newRollover(journal.CommandFormat, "revoke!")
		read := r.sealAll(report.Go)
		for i, jumped := range []string{list, "[]"} {
			look := report.Look{At: time.Unix(int64(1000+i), 0), Sources: 9, Jumped: journal.Hash([]byte(jumped))}
			must.Have(r.apply(journal.Command{
				At: time.Unix(1e6, 0), Shown: journal.Shown{Seal: read.Approval},
				Watched: &journal.Watched{Of: read.Position(), Looks: report.Watch{look}},
			}))
		}
		if got := r.run().Approval; (got == read.Approval) != stays {
			t.Errorf("after the jumps %s, the seal went from %s to %s", list, read.Approval, got)
		}
	}
}
