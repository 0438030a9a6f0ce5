package api

import (
	"context"
	"errors"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/internal/transport/wire"
)

// mountSize serves the search for the least capacity. It reads only reports, and the workers do its rehearsals.
func mountSize(mux *wire.Mux, writers wire.Rule, s service.Service) {
	handle(mux, "POST /v1/runs/{run}/size", writers, newLine(4, 32<<20).inTurn(answerSearch(s, size)))
}

func size(ctx context.Context, s service.Service, r *http.Request) (*remedy.Sizing, error) {
	if err := checkNoFields(r); err != nil {
		return nil, err
	}
	run, err := s.Run(ctx, r.PathValue("run"))
	if err == nil {
		run, err = service.Shown(ctx, s, run)
	}
	if err != nil {
		return nil, err
	}
	scratch := sweep.NewScratch(remedy.SizeStudy)
	scratch.Service = s
	defer scratch.Tidy(ctx)
	result, err := remedy.Size(ctx, scratch, run)
	if err != nil {
		return nil, err
	}
	err = service.KeepResult(ctx, s, run, remedy.SizeStudy, result)
	if errors.Is(err, journal.ErrStale) || fault.KindOf(err) == fault.Forbidden {
		return result, nil // A planner may study any run, but leaves the result only beside their own.
	}
	return result, err
}
