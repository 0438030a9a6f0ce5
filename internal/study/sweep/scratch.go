package sweep

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// tidyingUp bounds what a search does after it has been stopped.
const tidyingUp = 10 * time.Second

// A Scratch is a sweep whose runs matter only until a search has its answer. It is safe for concurrent use.
type Scratch struct {
	// Name is that of the sweep. No other has it, so discarding one takes nobody else's runs.
	Name    string
	Service service.Service
	// Progress, unless nil, is told how far the search has come, from 0 to 1, and what it is doing.
	Progress func(fraction float64, doing string)
	// Threads is about how many the Service computes on. It changes only the wait.
	Threads int

	rehearsals atomic.Int64
}

// NewScratch returns an empty sweep that is named after its purpose. It still needs a Service.
func NewScratch(purpose string) *Scratch {
	return &Scratch{Name: purpose + "-" + strings.ToLower(rand.Text()[:8]), Threads: runtime.GOMAXPROCS(0)}
}

// A Manner says how to rehearse. The zero value is that of an ordinary run, whose records nobody will read.
type Manner struct {
	journal.Effort
	// Keep is for a caller who will read the run's records, which then need not be computed twice.
	Keep bool
}

// Rehearse takes a population whose chunks the journal holds through a whole plan.
func (s *Scratch) Rehearse(
	ctx context.Context, how Manner, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	suffix := ""
	if how.Keep {
		suffix = journal.RecordsSuffix
	}
	document, err := json.Marshal(p)
	if err != nil {
		return report.Report{}, err
	}
	return complete(ctx, s.Service, service.RehearseRequest{
		Run: fmt.Sprint(s.Name, "-", s.rehearsals.Add(1), suffix), Sweep: s.Name, Background: true,
		Plan: document, Population: m.Encode(), Seed: seed, Effort: how.Effort,
	}, untilComplete)
}

// Rehearsals counts those begun so far.
func (s *Scratch) Rehearsals() int { return int(s.rehearsals.Load()) }

// Show passes on the search's progress.
func (s *Scratch) Show(fraction float64, doing string) {
	if s.Progress != nil {
		s.Progress(fraction, doing)
	}
}

// Discard deletes the runs.
func (s *Scratch) Discard(ctx context.Context) error {
	if s.Rehearsals() == 0 {
		return nil
	}
	_, err := s.Service.Delete(ctx, service.RunRequest{Run: s.Name})
	if err != nil && fault.KindOf(err) != fault.NotFound {
		return err
	}
	return nil
}

// complete registers a run, and returns its report once that is whole.
func complete(
	ctx context.Context, svc service.Service, request service.RehearseRequest, wait wait,
) (report.Report, error) {
	run, err := svc.Rehearse(ctx, request)
	if err == nil {
		err = wait(ctx, svc, run)
	}
	if err != nil {
		return report.Report{}, err
	}
	return service.ReportOf(ctx, svc, run)
}

// Tidy is Discard for a search that may have been stopped. What it leaves is a sweep, which an operator can delete.
func (s *Scratch) Tidy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyingUp)
	defer cancel()
	_ = s.Discard(ctx)
}
