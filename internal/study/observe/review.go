package observe

import (
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/report"
)

// A Question asks what a run's saved logs show against the forecast that it has now. It holds all that the answer
// depends on, but for blobs that it names by their hashes. So any coordinator gives the same answer, at any time.
type Question struct {
	// Run and Judged are as in service.Reviewed.
	Run    journal.Run `json:"run"`
	Judged journal.Run `json:"judged"`
	// Findings has the run's entries with signals or logs.
	Findings []journal.Entry `json:"findings"`
	// Spare is that of the gate's margin, and Falls names the lists of the users that the run has lost.
	Spare int64    `json:"spare"`
	Falls []string `json:"falls,omitempty"`
	// Luck, with Judged alone, asks about that in place of the logs.
	Luck *gate.Narrowing `json:"luck,omitempty"`
}

// An Answer has a finding for each of the newest days, and the days whose saved lags give way to those.
type Answer struct {
	Days      []report.Signals `json:"days,omitempty"`
	Disproved []time.Time      `json:"disproved,omitempty"`
	// Thin answers a question about luck.
	Thin *journal.Thin `json:"thin,omitempty"`
	// Refusal is set in their place if the logs cannot be compared, and asking again would not help.
	Refusal *fault.Error `json:"refusal,omitempty"`
}

// ReviewBy returns the service.Reviewer of saved logs. It only decides whether they must be compared again.
func ReviewBy(ask func(context.Context, Question) (Answer, error)) service.Reviewer {
	return func(ctx context.Context, svc service.Service, of service.Reviewed, review *journal.Review) error {
		history, err := svc.Journal(ctx, of.Run.Name)
		if err != nil {
			return err
		}
		review.Unlogged = firstUnlogged(history.Entries)
		if !needsReview(of, history) {
			return nil
		}
		answer, err := ask(ctx, questionOf(of, history))
		if err != nil {
			return err
		}
		if answer.Refusal != nil {
			unnamed := of.Run.KeyTags == nil && !hasOtherResolvers(history.Entries, hasLogs)
			if answer.Refusal.Kind == fault.BadInput && unnamed {
				return nil // Earlier releases did not keep the names of the tags.
			}
			return answer.Refusal
		}
		lagged := slices.ContainsFunc(history.Entries, func(e journal.Entry) bool { return e.Signals.Lags() })
		if lagged || slices.ContainsFunc(answer.Days, func(day report.Signals) bool { return day.Lags() }) {
			review.Days, review.Disproved = answer.Days, answer.Disproved
		}
		for i := 1; i <= len(of.Judged.Seeds) && !report.Standing(review.Days).Lags(); i++ {
			other, err := ask(ctx, questionOnSeed(of, history, i))
			if err != nil {
				return err
			}
			if other.Refusal != nil {
				return other.Refusal
			}
			review.Days = append(review.Days, namedLags(other.Days)...)
		}
		return nil
	}
}

// questionOnSeed is about the logs alone. A lack that the first seed foresees may be news on another.
func questionOnSeed(of service.Reviewed, history journal.History, index int) Question {
	q := questionOf(of, history)
	q.Run.Signals, q.Run.Lacks = nil, nil
	for i := range q.Findings {
		q.Findings[i].Signals = nil
	}
	q.Judged = onSeed(of.Judged, index)
	q.Judged.Saved, q.Falls = of.Judged.Saved, of.Stakes.FallsOn(q.Judged.Seed)
	for i := of.Judged.FirstUnsealed(); i < len(q.Judged.Phases); i++ {
		q.Judged.Phases[i].Seal = nil
	}
	return q
}

// namedLags returns those that registered resolvers make on some days, and that still stand after the last.
func namedLags(days []report.Signals) []report.Signals {
	standing := report.Standing(days)
	if !standing.Lags() {
		return nil
	}
	return slices.DeleteFunc(standing.Each(), func(lag report.Signals) bool { return lag.Users == 0 })
}

// needsReview reports whether the logs may now show something else than their saved findings. Another date for the next
// step matters only if it leaves less margin, and to the logs from after the planned one.
func needsReview(of service.Reviewed, history journal.History) bool {
	run, logs := of.Run, wholeLogs(history)
	outdated := of.Margin.Eased || len(run.Seeds) > 0 || run.Retagged > 0 || run.Signals.Lags() && run.Signals.Users > 0
	var logged bool
	for _, entry := range history.Entries {
		logged = logged || hasLogs(entry)
		narrows := entry.Kind == journal.KindForecast || entry.Kind == journal.KindSeed // The margin was not yet known.
		outdated = outdated || hasLogs(entry) && entry.Inputs != run.Inputs || logged && narrows
	}
	return len(logs) > 0 && (of.Margin.Spare < of.Planned.Spare ||
		outdated && (of.Judged.Name == run.Name || logs[0].Day.After(run.Phases[run.Saved+1].From)))
}

// timeless leaves out what tells a run from one that was only tried, or that has had a step approved since.
func timeless(run journal.Run) journal.Run {
	return journal.Run{
		Name: run.Name, Inputs: run.Inputs, Users: run.Users,
		Phases: run.Phases, Seeds: run.Seeds, Saved: run.Saved,
		Signals: run.Signals, Lacks: run.Lacks, KeyTags: run.KeyTags, Retagged: run.Retagged,
	}
}

func questionOf(of service.Reviewed, history journal.History) Question {
	q := Question{
		Run: timeless(of.Run), Judged: timeless(of.Judged), Spare: of.Margin.Spare,
		Falls: of.Stakes.FallsOn(of.Run.Seed),
	}
	for _, e := range history.Entries {
		if e.Signals != nil || hasLogs(e) {
			e = journal.Entry{Seq: e.Seq, Inputs: e.Inputs, Signals: e.Signals, Logs: e.Logs}
			q.Findings = append(q.Findings, e)
		}
	}
	return q
}

func hasLogs(entry journal.Entry) bool { return entry.Logs != nil }

// hasOtherResolvers reports whether the population has changed since any of some entries. An amendment whose one
// change is the model only stores it anew.
func hasOtherResolvers(entries []journal.Entry, since func(journal.Entry) bool) bool {
	logged := map[string]bool{}
	var last journal.Entry
	for _, entry := range entries {
		if entry.Model != last.Model && len(entry.Changes)+len(entry.Loosens) == 1 && logged[last.Population] {
			delete(logged, last.Population)
			logged[entry.Population] = true
		}
		if since(entry) {
			logged[entry.Population] = true
		}
		last = entry
	}
	delete(logged, last.Population)
	return len(logged) > 0
}

func newestFirst(logs []journal.SavedLog) []journal.SavedLog {
	slices.SortStableFunc(logs, func(a, b journal.SavedLog) int { return b.Day.Compare(a.Day) })
	return logs
}

// wholeLogs returns those that are no summaries, the newest first.
func wholeLogs(history journal.History) []journal.SavedLog {
	return newestFirst(slices.DeleteFunc(history.Logs(), func(log journal.SavedLog) bool { return log.Covers > 0 }))
}
