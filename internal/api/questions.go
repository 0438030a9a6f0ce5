package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/klauspost/compress/gzip"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const questionPath = "/internal/compute/question"

// A Question takes a pass over all of a run's records. A replica says which runs are meant, and leaves the pass to a
// coordinator, so that readers do not take the journal's processors or memory.
type Question struct {
	// Runs has one for a ranking of Owners, and two for a Diff.
	Runs   []records.Choice      `json:"runs"`
	Owners *analysis.OwnersQuery `json:"owners,omitempty"`
	Diff   *analysis.DiffQuery   `json:"diff,omitempty"`
}

// An Answerer returns JSON in gzip. That is small enough to hold whole, so another can be asked if one fails.
type Answerer func(context.Context, Question) ([]byte, error)

// MountQuestions serves the public routes whose work an Answerer does.
func MountQuestions(mux *wire.Mux, s service.Service, ask Answerer) {
	readers, line := wire.Allow(pki.Operator, pki.Viewer), newLine(8, 8<<20)
	passOn := func(read func(*http.Request, service.Service) (Question, error)) wire.Handler {
		return line.admit(func(w http.ResponseWriter, r *http.Request) error {
			question, err := read(r, s)
			if err != nil {
				return err
			}
			packed, err := ask(r.Context(), question)
			if err != nil {
				return err
			}
			text, err := gzip.NewReader(bytes.NewReader(packed))
			if err == nil {
				w.Header().Set("Content-Type", contentTypes[export.JSON])
				_, err = text.WriteTo(w)
			}
			return err
		})
	}
	mux.Handle("GET /v1/runs/{run}/owners", readers, passOn(aboutOwners))
	mux.Handle("GET /v1/runs/{run}/diff/{other}", readers, passOn(aboutChanges))
}

func aboutOwners(r *http.Request, s service.Service) (Question, error) {
	q := readQuery(r)
	asked := analysis.OwnersQuery{
		Phase: q.text("phase"), Cause: q.text("cause"), Lasting: q.flag("lasting"), Examples: q.examples(),
	}
	seed := q.text("seed")
	if err := q.err(); err != nil {
		return Question{}, err
	}
	run, err := s.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return Question{}, err
	}
	chosen, err := records.Choose(r.Context(), s, run, seed)
	return Question{Runs: []records.Choice{chosen}, Owners: &asked}, err
}

func aboutChanges(r *http.Request, s service.Service) (Question, error) {
	q := readQuery(r)
	asked := analysis.DiffQuery{Phase: q.text("phase"), AtEnd: q.flag("at_end"), Examples: q.examples()}
	seed := q.text("seed")
	if err := q.err(); err != nil {
		return Question{}, err
	}
	before, err := s.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return Question{}, err
	}
	after, err := s.Run(r.Context(), r.PathValue("other"))
	if err != nil {
		return Question{}, err
	}
	chosen, err := records.ChoosePair(r.Context(), s, before, after, seed)
	return Question{Runs: chosen[:], Diff: &asked}, err
}

// Answer is the Answerer that asks a coordinator.
func (c *ComputeClient) Answer(ctx context.Context, q Question) ([]byte, error) {
	body, err := json.Marshal(q)
	if err != nil {
		return nil, err
	}
	return c.coordinators.call(ctx, http.MethodPost, questionPath, body)
}

// MountAnswers serves a coordinator's answers to replicas.
func MountAnswers(mux *wire.Mux, ask Answerer) {
	work := answerBytes(func(r *http.Request) ([]byte, error) {
		var q Question
		if err := wire.ReadJSON(r, &q); err != nil {
			return nil, err
		}
		return ask(r.Context(), q)
	})
	mux.Handle("POST "+questionPath, wire.Allow(pki.Replica).Limit(maxRequestBytes), newLine(8, 32<<20).inTurn(work))
}

// AnswerFrom returns the Answerer that does the work in this process, within its memory budget.
func AnswerFrom(blobs jobs.Blobs, compute service.Compute) Answerer {
	return func(ctx context.Context, q Question) ([]byte, error) {
		var packed bytes.Buffer
		err := memory.Answer(ctx, 0, func(ctx context.Context) (err error) {
			runs := make([]*records.Run, len(q.Runs))
			for i, chosen := range q.Runs {
				runs[i], err = chosen.OpenAt(ctx, blobs, compute)
				if err != nil {
					return err
				}
			}
			packed.Reset()
			text := gzip.NewWriter(&packed)
			return cmp.Or(q.answer(ctx, text, runs), text.Close())
		})
		return packed.Bytes(), err
	}
}

func (q Question) answer(ctx context.Context, w io.Writer, runs []*records.Run) error {
	switch {
	case q.Owners != nil && len(runs) == 1:
		ranking, err := analysis.FindOwners(ctx, runs[0], *q.Owners)
		if err != nil {
			return err
		}
		return ranking.WriteJSON(w, "")
	case q.Diff != nil && len(runs) == 2:
		diff, err := analysis.Compare(ctx, runs[0], runs[1], *q.Diff)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(diff)
	}
	return fault.BadInputf("the question does not fit its runs")
}
