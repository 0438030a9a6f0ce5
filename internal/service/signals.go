package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// SignalsRequest enters a finding of package observe in a run's journal.
type SignalsRequest struct {
	Run string `json:"run,omitempty"`
	// Inputs are those of the forecast that was compared. The request is refused if the run now has others.
	Inputs  journal.Inputs `json:"inputs"`
	Signals report.Signals `json:"signals"`
	Note    string         `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
}

// SaveSignals implements Service.
func (l *Local) SaveSignals(ctx context.Context, request SignalsRequest) (journal.Run, error) {
	observe := &journal.Observe{Of: request.Inputs, Signals: request.Signals}
	observe.Signals.Day = observe.Signals.Day.UTC()
	w := wish{run: request.Run, requestID: request.RequestID, note: request.Note, intent: []any{"signals", observe}}
	w.terms = termsOf(request.Note, "")
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		return l.store.Write(ctx, journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Observe: observe,
		})
	})
}
