//go:build linux

package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// An interruption is a stage on which another operator amends a real rollover between two requests of a command.
// The rollover is a no-go from its switch on, before the amendment and after it.
type interruption struct {
	*stage
	update string
	runs   int
}

func newInterruption(t *testing.T) *interruption {
	t.Helper()
	return &interruption{
		stage:  newStageOf(t, 1, 3),
		update: writeFile(t, "update.csv", []byte("id,users\nns1.example,150\n")),
	}
}

const registerLimited = "rehearse testdata/limited/plan.yaml --population testdata/limited/hosts.csv --actual --name RUN"

// prepare runs some commands on a new name, and returns that.
func (s *interruption) prepare(lines ...string) (run string) {
	s.runs++
	run = fmt.Sprint("run-", s.runs)
	for _, line := range lines {
		s.answer(run, line)
	}
	return run
}

// answer runs a command that may find a no-go or no report yet, and returns what it printed.
func (s *interruption) answer(run, line string) string {
	p := s.start(s.Operators[0], strings.ReplaceAll(line, "RUN", run))
	if code := p.exitCode(); code != 0 && (code != 3 || p.stdout.Len() == 0) {
		s.t.Fatalf("%s exits with %d: %s", line, code, &p.stderr)
	}
	return p.stdout.String()
}

// standing returns how many steps a run has saved, or -1, once it has all its reports.
func (s *interruption) standing(run string) (saved int) {
	await(s.t, "the reports", func() bool {
		report := s.Ask(s.ctx, s.Operators[0].Replicas[0], record.Call{Kind: record.ReadReport, Run: run})
		saved = -1
		if report.Report != nil {
			saved = len(report.Report.Phases) - 1
		}
		return report.Outcome == record.Refused || report.Report != nil && report.Report.Complete()
	})
	return saved
}

// interrupt holds each request of a command until the run has all its reports. Of those that find it with so many
// steps saved, the nth waits for the amendment and for meanwhile too. The amendment's reports come a little later.
// It reports whether there was an nth.
func (s *interruption) interrupt(run, line string, saved, nth int, meanwhile func()) (p *process, amended bool) {
	requests, ended := make(chan chan struct{}), make(chan struct{})
	defer s.BeforeRequests(s.Operators[1], func() {
		pass := make(chan struct{})
		select {
		case requests <- pass:
			<-pass
		case <-ended:
		}
	})()
	p = s.start(s.Operators[1], strings.ReplaceAll(line, "RUN", run))
	go func() {
		defer close(ended)
		p.exitCode()
	}()
	for {
		select {
		case <-ended:
			return p, amended
		case pass := <-requests:
			if !amended && s.standing(run) == saved {
				nth--
				amended = nth == 0
				if amended {
					seal := s.HoldSeals()
					s.run(s.Operators[0], fmt.Sprintf("amend %s --update %s --no-wait", run, s.update))
					meanwhile()
					time.AfterFunc(300*time.Millisecond, seal)
				}
			}
			close(pass)
		}
	}
}

// Wherever in its wait the amendment comes, a command must print whole reports, and must not exit as for a go.
func TestAnAmendmentDuringAWaitGivesNoGo(t *testing.T) {
	s := newInterruption(t)
	const publish = "step RUN publish --performed 2027-01-11 --note first"
	for _, c := range []struct {
		before []string
		line   string
		saved  int
	}{
		{nil, registerLimited, 0},
		{[]string{registerLimited, publish}, "step RUN switch --performed 2027-02-20 --note second", 2},
	} {
		for nth, amended := 1, true; amended; nth++ {
			var p *process
			p, amended = s.interrupt(s.prepare(c.before...), c.line+" --json", c.saved, nth, func() {})
			report := decode[record.Report](t, p.stdout.Bytes())
			if code := p.exitCode(); code != 3 || len(report.Phases) != c.saved+1 || !report.Complete() {
				t.Errorf("amended before request %d, %s exits with %d: %s%.500s", nth, c.line, code, &p.stderr, &p.stdout)
			}
			s.expectSome(c.line, nth, amended)
		}
	}
}

// Wherever in a read the amendment comes, the answer is that of the run before it, just after it,
// or with its new reports.
func TestAnAmendmentDuringAReadChangesAllOrNothing(t *testing.T) {
	s := newInterruption(t)
	for _, line := range []string{
		"owners RUN --json", "verdicts RUN --format csv", "explain RUN ns1.example --json",
	} {
		for nth, amended := 1, true; amended; nth++ {
			run := s.prepare(registerLimited)
			answers := []string{s.answer(run, line)}
			var p *process
			p, amended = s.interrupt(run, line, 0, nth, func() { answers = append(answers, s.answer(run, line)) })
			s.standing(run)
			if !slices.Contains(append(answers, s.answer(run, line)), p.stdout.String()) {
				t.Errorf("amended before request %d, %s exits with %d: %s%.500s", nth, line, p.exitCode(), &p.stderr, &p.stdout)
			}
			s.expectSome(line, nth, amended)
		}
	}
}

func (s *interruption) expectSome(line string, nth int, amended bool) {
	if !amended && nth <= 2 {
		s.t.Errorf("%s was not interrupted between two requests", line)
	}
}
