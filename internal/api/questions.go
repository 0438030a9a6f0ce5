package api

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const questionPath = "/internal/compute/question"

// A Question takes a pass over all of a run's records. A replica says which runs are meant, and leaves the pass to a
// coordinator, so that readers do not take the journal's processors or memory.
type Question struct {
	// Runs has two for a Diff, and otherwise one.
	Runs     []records.Choice      `json:"runs"`
	Owners   *analysis.OwnersQuery `json:"owners,omitempty"`
	Diff     *analysis.DiffQuery   `json:"diff,omitempty"`
	Verdicts *export.Filter        `json:"verdicts,omitempty"`
	Totals   *observe.Published    `json:"totals,omitempty"`
	// Resolver names one to explain. Replay asks only for what service.Service.Explain returns.
	Resolver string        `json:"resolver,omitempty"`
	Replay   bool          `json:"replay,omitempty"`
	Format   export.Format `json:"format"`
}

// An Answerer writes nothing if the question is bad.
type Answerer func(context.Context, io.Writer, Question) error

var contentTypes = map[export.Format]string{
	export.CSV:       "text/csv; charset=utf-8",
	export.JSONLines: "application/jsonl",
	export.JSON:      "application/json",
	export.Parquet:   "application/vnd.apache.parquet",
}

// MountQuestions serves the public routes whose work an Answerer does.
func MountQuestions(mux *wire.Mux, s service.Service, ask Answerer) {
	mount := func(path string, l *line, read func(*http.Request, service.Service) (Question, error)) {
		passOn := func(w http.ResponseWriter, r *http.Request) error {
			question, err := read(r, s)
			if err != nil {
				return err
			}
			w.Header().Set("Content-Type", contentTypes[question.Format])
			w.Header().Set("X-Content-Type-Options", "nosniff")
			return ask(r.Context(), w, question)
		}
		mux.Handle("GET /v1/runs/{run}/"+path, wire.Allow(pki.People()...), l.admit(passOn))
	}
	summaries, downloads := questionLines(8 << 20)
	mount("owners", summaries, aboutOwners)
	mount("diff/{other}", summaries, aboutChanges)
	mount("verdicts", downloads, aboutVerdicts)
	mountStories(mux, s, ask)
	mountTotals(mux, s, ask)
}

// questionLines keeps downloads, which last as long as their clients like, from holding up the other questions.
func questionLines(bytes int64) (summaries, downloads *line) {
	summaries, downloads = newLine(8, bytes), newLine(8, bytes)
	downloads.task.Priority-- // One that has begun cannot be repeated.
	return summaries, downloads
}

func aboutVerdicts(r *http.Request, s service.Service) (Question, error) {
	q := readQuery(r)
	filter := export.Filter{
		Phase: q.text("phase"), Group: q.text("group"), Owner: q.text("owner"),
		Verdict: q.text("verdict"), Cause: q.text("cause"), AtRisk: q.flag("at_risk"),
	}
	seed := q.text("seed")
	format, err := export.ParseFormat(cmp.Or(q.text("format"), string(export.CSV)))
	if err := cmp.Or(q.err(), err); err != nil {
		return Question{}, err
	}
	run, err := s.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return Question{}, err
	}
	chosen, err := records.Choose(r.Context(), s, run, cmp.Or(seed, strconv.FormatUint(run.Seed, 10)), filter.Phase)
	return Question{Runs: []records.Choice{chosen}, Verdicts: &filter, Format: format}, err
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
	chosen, err := asked.Choose(r.Context(), s, run, seed)
	if err == nil {
		chosen.Summary, err = chosen.SummaryIn(r.Context(), s)
	}
	return Question{Runs: []records.Choice{chosen}, Owners: &asked, Format: export.JSON}, err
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
	return Question{Runs: chosen[:], Diff: &asked, Format: export.JSON}, err
}

// Answer is the Answerer that asks a coordinator.
func (c *ComputeClient) Answer(ctx context.Context, w io.Writer, q Question) error {
	body, err := json.Marshal(q)
	if err != nil {
		return err
	}
	return c.coordinators.stream(ctx, w, questionPath, body)
}

// MountAnswers serves a coordinator's answers to replicas, within its memory budget.
func MountAnswers(mux *wire.Mux, ask Answerer) {
	summaries, downloads := questionLines(32 << 20)
	work := func(w http.ResponseWriter, r *http.Request) error {
		var q Question
		if err := wire.ReadJSON(r, &q); err != nil {
			return err
		}
		l := summaries
		if q.Verdicts != nil {
			l = downloads
		}
		return l.admit(func(w http.ResponseWriter, r *http.Request) error { return ask(r.Context(), w, q) })(w, r)
	}
	mux.Handle("POST "+questionPath, wire.Allow(pki.Replica).Limit(maxRequestBytes), work)
}
