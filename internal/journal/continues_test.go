package journal_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

func TestADeletionOfAnyFormatFreesOnlyItsOwnRun(t *testing.T) {
	register := journal.Command{Register: &journal.Register{Outline: outline(journal.Inputs{Plan: "publish", Model: "1"})}}
	remove := journal.Command{Delete: &journal.Delete{Runs: []string{"trial"}}}
	for format := 3; format <= journal.CommandFormat; format++ {
		ledger := func(began int64, commands ...journal.Command) *journal.Ledger {
			l := journal.NewLedger()
			for i, c := range commands {
				c.Run, c.Format = "trial", format
				c.At, c.RequestID = time.Unix(began, 0), fmt.Sprint(began, "-", i)
				if err := l.Apply(must.Have(json.Marshal(c))).(journal.Outcome).Err; err != nil {
					t.Fatal(err)
				}
			}
			return l
		}
		backup := ledger(2, register)
		if err := ledger(2, register, remove).Continues(backup); err != nil {
			t.Errorf("format %d: the same journal: %v", format, err)
		}
		for _, began := range []int64{1, 3} {
			if ledger(began, register, remove).Continues(backup) == nil {
				t.Errorf("format %d: another journal's deletion at %d frees the run", format, began)
			}
		}
	}
}

func TestAStudyGivesWayOnlyToALaterOne(t *testing.T) {
	withStudies := func(count int) *journal.Ledger {
		l, o := journal.NewLedger(), outline(journal.Inputs{Plan: "publish", Model: "1"})
		apply := func(c journal.Command) journal.Run {
			c.Run = "trial"
			outcome := l.Apply(must.Have(c.Encode())).(journal.Outcome)
			return must.Have(outcome.Run, outcome.Err)
		}
		run := apply(journal.Command{Register: &journal.Register{Outline: o}})
		for n := range count {
			apply(journal.Command{KeepStudy: must.Have(journal.NewKeepStudy("remedy", run.Position(), fmt.Append(nil, n)))})
		}
		return l
	}
	for earlier := range 3 {
		for later := range 3 {
			if err := withStudies(later).Continues(withStudies(earlier)); (err == nil) != (later >= earlier) {
				t.Errorf("%d studies in place of %d: %v", later, earlier, err)
			}
			recovered := withStudies(later)
			recovered.Apply(must.Have(journal.Command{Recover: true}.Encode()))
			if err := recovered.Continues(withStudies(earlier)); later <= earlier && (err == nil) != (later == earlier) {
				t.Errorf("after a recovery, %d studies in place of %d: %v", later, earlier, err)
			}
		}
	}
}

// The last write before the backup has no request id, like those of a coordinator.
func TestAReplacedStudyGivesWayAfterARecovery(t *testing.T) {
	apply := func(l *journal.Ledger, c journal.Command) journal.Run {
		c.Run = "trial"
		outcome := l.Apply(must.Have(c.Encode())).(journal.Outcome)
		return must.Have(outcome.Run, outcome.Err)
	}
	keep := func(l *journal.Ledger, requestID, result string) {
		study := must.Have(journal.NewKeepStudy("remedy", must.Have(l.Run("trial")).Position(), []byte(result)))
		apply(l, journal.Command{RequestID: requestID, KeepStudy: study})
	}
	backup, grown := journal.NewLedger(), journal.NewLedger()
	for _, l := range []*journal.Ledger{backup, grown} {
		o := outline(journal.Inputs{Plan: "publish", Model: "1"})
		apply(l, journal.Command{RequestID: "first", Register: &journal.Register{Outline: o}})
		keep(l, "second", "1")
		keep(l, "", "2")
	}
	keep(grown, "third", "3")
	if err := grown.Continues(backup); err != nil {
		t.Fatal("before the recovery:", err)
	}
	grown.Apply(must.Have(journal.Command{Recover: true}.Encode()))
	refused := errors.New("the journal has only grown, but may not replace its backup")
	var wrong error
	if err := grown.Continues(backup); err != nil {
		wrong = fmt.Errorf("%w: %w", refused, err)
	}
	known.Issue(t, wrong, refused)
}
