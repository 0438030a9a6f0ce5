package service

import (
	"cmp"
	"context"
	"encoding/json"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// StudyRequest keeps the result of a search beside a run, for the console and the record.
type StudyRequest struct {
	Run  string `json:"run,omitempty"`
	Kind string `json:"kind"`
	// Of is where the run stood when the search began. The request is refused if it has moved on.
	Of     journal.Position `json:"of"`
	Result json.RawMessage  `json:"result"`
	Note   string           `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// KeepStudy implements Service.
func (l *Local) KeepStudy(ctx context.Context, request StudyRequest) (journal.Run, error) {
	intent := []any{"study", request.Kind, request.Of, journal.Hash(request.Result)}
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		intent: intent,
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) { return l.keepStudy(ctx, request) })
}

func (l *Local) keepStudy(ctx context.Context, request StudyRequest) (journal.Run, error) {
	if !json.Valid(request.Result) {
		return journal.Run{}, fault.BadInputf("a study needs a result")
	}
	keep, err := journal.NewKeepStudy(request.Kind, request.Of, request.Result)
	if err != nil {
		return journal.Run{}, err
	}
	return l.store.Write(ctx, journal.Command{
		Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, KeepStudy: keep,
	})
}

// Bearer returns the run that has an origin's name now, as it is Shown. It is zero if none has.
func Bearer(ctx context.Context, s Service, origin journal.Origin) (journal.Run, error) {
	if origin.Run == "" {
		return journal.Run{}, nil
	}
	run, err := s.Run(ctx, origin.Run)
	if fault.KindOf(err) == fault.NotFound {
		return journal.Run{}, nil
	} else if err != nil {
		return run, err
	}
	return Shown(ctx, s, run)
}

// Scope says how a study on some seeds falls short of its origin, of what that was made from, and so on.
func Scope(ctx context.Context, s Service, origin journal.Origin, seeds []uint64) (sentences []string, _ error) {
	for seen := map[string]bool{"": true}; !seen[origin.Run]; { // A client may have given any origin.
		now, err := Bearer(ctx, s, origin)
		if err != nil {
			return nil, err
		}
		sentences = append(sentences, origin.Scope(now, seeds)...)
		if origin.IsGone(now) {
			break
		}
		sentences = append(sentences, now.ScreenScope()...)
		seen[origin.Run], origin = true, now.MadeFrom()
		if now.SeedOf != "" { // It follows that run, and so never lags behind it.
			whole, err := Bearer(ctx, s, journal.Origin{Run: now.SeedOf})
			if err != nil {
				return nil, err
			}
			origin = whole.AsOrigin()
		}
	}
	return sentences, nil
}

// KeepResult keeps the result of a search that began when the run stood as given.
// A result that has more to keep than its own JSON shows gives that with a method ToKeep.
func KeepResult(ctx context.Context, s Service, run journal.Run, kind string, result any) error {
	if now, err := Bearer(ctx, s, run.AsOrigin()); err != nil || now.Stamp() != run.Stamp() {
		return cmp.Or[error](err, journal.ErrStale) // A namesake on other seeds may be in the same position.
	}
	if more, ok := result.(interface{ ToKeep() any }); ok {
		result = more.ToKeep()
	}
	encoded, err := json.Marshal(result)
	if err == nil {
		_, err = s.KeepStudy(ctx, StudyRequest{Run: run.Name, Kind: kind, Of: run.Position(), Result: encoded})
	}
	return err
}

// KeptResult reads what KeepResult kept. It is nil if there is none, or if the run has moved on since.
// Anybody may have kept any document under that kind, so one that is no Result counts as none.
func KeptResult[Result any](ctx context.Context, s Service, run journal.Run, kind string) (*Result, error) {
	study, ok := run.Studies[kind]
	if !ok || study.Of != run.Position() {
		return nil, nil
	}
	encoded, err := s.Blob(ctx, study.Document)
	if err != nil {
		return nil, err
	}
	result := new(Result)
	if readable := json.Unmarshal(encoded, &result) == nil; !readable {
		result = nil
	}
	return result, nil
}
