package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// mountStories replays a resolver here. It asks a coordinator if the run's shares do not fit, or if the story takes
// more of the population than one resolver.
func mountStories(mux *wire.Mux, s service.Service, ask Answerer) {
	replays := newLine(replaysAtOnce, replayBytes)
	tell := func(w http.ResponseWriter, r *http.Request, replay bool) error {
		q, err := aboutResolver(r, s, replay)
		if err != nil {
			return err
		}
		here := replays.admit(answer(func(r *http.Request) (any, error) {
			if replay {
				return s.Explain(r.Context(), q.Runs[0].Name, q.Resolver)
			}
			return analysis.Explain(r.Context(), s, q.Runs[0], q.Resolver)
		}))
		if replay || q.Resolver == "" || !analysis.ReadsSignals(q.Runs[0]) {
			if err := here(w, r); !errors.Is(err, memory.ErrTooLarge) {
				return err
			}
		}
		q.Runs[0].Summary, err = q.Runs[0].SummaryIn(r.Context(), s)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", contentTypes[export.JSON])
		return ask(r.Context(), w, q)
	}
	people := wire.Allow(pki.People()...)
	handle(mux, "GET /v1/runs/{run}/explain", people,
		func(w http.ResponseWriter, r *http.Request) error { return tell(w, r, false) }, "resolver", "seed")
	handle(mux, "GET /v1/runs/{run}/replay", people,
		func(w http.ResponseWriter, r *http.Request) error { return tell(w, r, true) }, "resolver")
}

func aboutResolver(r *http.Request, s service.Service, replay bool) (Question, error) {
	run, err := s.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return Question{}, err
	}
	seed := r.FormValue("seed")
	if replay {
		seed = strconv.FormatUint(run.Seed, 10)
	}
	chosen, err := records.Choose(r.Context(), s, run, seed, "")
	return Question{
		Runs: []records.Choice{chosen}, Resolver: r.FormValue("resolver"), Replay: replay, Format: export.JSON,
	}, err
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
	if q.Replay {
		return json.NewEncoder(w).Encode(story)
	}
	told, err := analysis.Confront(ctx, run, story)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(told)
}
