package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/wire"
)

// explain replays a resolver here. If the run's shares do not fit, it asks a coordinator, which has held them.
func explain(s service.Service, ask Answerer) wire.Handler {
	here := newLine(replaysAtOnce, replayBytes).admit(answer(func(r *http.Request) (*engine.Story, error) {
		return s.Explain(r.Context(), r.PathValue("run"), r.FormValue("resolver"))
	}))
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := here(w, r); !errors.Is(err, memory.ErrTooLarge) {
			return err
		}
		run, err := s.Run(r.Context(), r.PathValue("run"))
		if err == nil {
			run, err = service.Shown(r.Context(), s, run)
		}
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", contentTypes[export.JSON])
		chosen := []records.Choice{{Run: run, Whole: run}}
		return ask(r.Context(), w, Question{Runs: chosen, Resolver: r.FormValue("resolver"), Format: export.JSON})
	}
}

func (q Question) explain(
	ctx context.Context, w io.Writer, run *records.Run, blobs jobs.Blobs, compute service.Compute,
) (err error) {
	shares := make([]engine.Shares, run.Reported())
	for phase := range shares {
		shares[phase], err = service.FetchShares(ctx, blobs, compute, run.Run, phase)
		if err != nil {
			return err
		}
	}
	story, err := run.Job.Explain(ctx, shares, run.Saved+1, q.Resolver)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(story)
}
