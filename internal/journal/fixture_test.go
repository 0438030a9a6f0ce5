package journal_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica/disk"
	"halvard.example/rollcall/report"
)

const resolvers = 10

// outline stands in for the model. A plan is written as "publish,switch@2,revoke!": a step
// with "!" is irreversible, and "@2" moves its date. As in the model, a phase's key
// depends on the steps up to its own and on the date of the next.
func outline(inputs journal.Inputs) journal.Outline {
	o := journal.Outline{Inputs: inputs, Resolvers: resolvers, Users: resolvers}
	steps := append([]string{journal.Baseline}, strings.Split(inputs.Plan, ",")...)
	for i, step := range steps {
		id, _, _ := strings.Cut(step, "@")
		end := "end"
		if i+1 < len(steps) {
			_, end, _ = strings.Cut(steps[i+1], "@")
		}
		o.Phases = append(o.Phases, journal.Phase{
			Step:         strings.TrimSuffix(id, "!"),
			Irreversible: strings.HasSuffix(id, "!"),
			Key: fmt.Sprint(inputs.Model, "/", inputs.Population, "/", inputs.Seed, "/",
				steps[:i+1], "/", end),
		})
	}
	return o
}

// computed returns the right seal for every phase of a run, saved or not.
func computed(run journal.Run) []journal.Seal {
	var seals []journal.Seal
	for i, phase := range run.Phases {
		seals = append(seals, journal.Seal{Phase: i, Key: phase.Key, Report: report.Phase{
			Step: phase.Step, Complete: true, Decision: report.Go, Digest: journal.Hash([]byte(phase.Key))[:8],
			Counts: report.Counts{Validates: resolvers - 3, Fails: 2, Unknown: 1},
		}})
	}
	return seals
}

func offer(run string, epoch uint64, seals []journal.Seal) journal.Command {
	packed, err := journal.Sealing{Epoch: epoch, Seals: seals}.Pack()
	if err != nil {
		panic(err)
	}
	return journal.Command{Run: run, Sealing: packed}
}

// stored is a ledger with its records.
type stored struct {
	*journal.Ledger
	records *disk.Section
}

func newStored(t *testing.T) *stored {
	t.Helper()
	s := &stored{journal.NewLedger(), disk.NewSection(disk.NewMemory(), "")}
	if err := s.Restore(s.records); err != nil {
		t.Fatal(err)
	}
	return s
}

// restart takes a checkpoint, and begins anew from it.
func (s *stored) restart(t *testing.T) {
	t.Helper()
	s.Checkpoint()
	version := s.Version()
	s.Ledger = journal.NewLedger()
	if err := errors.Join(s.records.Save(), s.Restore(s.records)); err != nil || s.Version() != version {
		t.Fatalf("the version went from %d to %d: %v", version, s.Version(), err)
	}
}

func apply(ledger *journal.Ledger, command journal.Command) journal.Outcome {
	if command.At.IsZero() {
		command.At = time.Date(2027, 4, 1, 12, 0, 0, 0, time.UTC)
	}
	encoded, err := command.Encode()
	if err != nil {
		panic(err)
	}
	outcome, _ := ledger.Apply(encoded).(journal.Outcome)
	return outcome
}
