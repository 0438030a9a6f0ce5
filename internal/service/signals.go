package service

import (
	"context"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/report"
)

// SignalsRequest enters a finding of package observe in a run's journal.
type SignalsRequest struct {
	Run string `json:"run,omitempty"`
	// Inputs are those of the forecast that was compared. The request is refused if the run now has others.
	Inputs  journal.Inputs `json:"inputs"`
	Signals report.Signals `json:"signals"`
	// Logs names the uploaded signals that the run lacked when it had so many KnownLogs.
	Logs      []journal.SavedLog `json:"logs,omitempty"`
	KnownLogs int                `json:"known_logs,omitempty"`
	// From is the first day of the log that the operator gave.
	From time.Time `json:"from,omitzero"`
	// Tags gives the key for which each of their tags stands, unless the plan does.
	// Retags is set if they change a name, and RivalTag if a key then has a second tag beside one that is signalled.
	Tags     map[string]string `json:"tags,omitempty"`
	Retags   bool              `json:"retags,omitempty"`
	RivalTag bool              `json:"rival_tag,omitempty"`
	Note     string            `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// SaveSignals implements Service.
func (l *Local) SaveSignals(ctx context.Context, request SignalsRequest) (journal.Run, error) {
	observe := &journal.Observe{
		Of: request.Inputs, Signals: request.Signals, From: request.From.UTC(), Tags: request.Tags,
	}
	observe.Signals.Day = observe.Signals.Day.UTC()
	observe.Signals.Parts = slices.Clone(observe.Signals.Parts)
	for i, part := range observe.Signals.Parts {
		observe.Signals.Parts[i].Day = part.Day.UTC()
	}
	for _, log := range request.Logs {
		log.Day = log.Day.UTC()
		observe.Logs = append(observe.Logs, log)
	}
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		note: request.Note, intent: []any{"signals", observe},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		if err := l.checkFinding(ctx, request); err != nil {
			return journal.Run{}, err
		}
		// A repeat may know more, so these are no part of the intent.
		observe.KnownLogs = request.KnownLogs
		observe.Retags, observe.RivalTag = request.Retags, request.RivalTag
		command := journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Observe: observe,
		}
		command.Shown = l.shownAround(ctx, command, l.reviewLogs)
		return l.saveFinding(ctx, command)
	})
}

// checkFinding refuses keys and days that the plan does not have, since no comparison could lift such a lag.
func (l *Local) checkFinding(ctx context.Context, request SignalsRequest) error {
	run, err := l.store.Run(ctx, request.Run)
	if err != nil || run.Plan != request.Inputs.Plan {
		return err // The ledger knows whether it is the repeat of one that was saved.
	}
	p, err := jobs.Plan(ctx, l.store, run.Plan)
	if err != nil {
		return err
	}
	if err := checkKeys(slices.Sorted(maps.Values(request.Tags)), p.KeyNames()); err != nil {
		return err
	}
	for _, found := range request.Signals.Each() {
		if !found.Day.IsZero() && (!found.Day.AddDate(0, 0, 1).After(p.Start) || !found.Day.Before(p.Time(p.End))) {
			return fault.BadInputf("the finding is of %s, and the plan runs from %s to %s",
				display.Time(found.Day), p.Date(0), p.Date(p.End))
		}
		if err := checkKeys(found.Keys, p.KeyNames()); err != nil {
			return err
		}
		if err := checkKeys(slices.Concat(found.Lagging, found.Inconclusive), found.Keys); err != nil {
			return err
		}
	}
	return nil
}

func checkKeys(keys, known []string) error {
	if i := slices.IndexFunc(keys, func(key string) bool { return !slices.Contains(known, key) }); i >= 0 {
		return input.Unknown("key", keys[i], known)
	}
	return nil
}
