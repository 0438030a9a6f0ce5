package api

import (
	"bytes"
	"net/http"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

type totalsRequest struct {
	Totals service.Document  `json:"totals"`
	Tags   map[string]string `json:"tags"`
}

// mountTotals serves what `observe --totals` shows. It saves nothing.
func mountTotals(mux *wire.Mux, s service.Service, ask Answerer) {
	const mostBytes = 3 * observe.MostTotalsBytes // JSON spells a file out.
	compare := func(w http.ResponseWriter, r *http.Request, body []byte) error {
		published, err := readTotals(r, body)
		if err != nil {
			return err
		}
		run, err := s.Run(r.Context(), r.PathValue("run"))
		if err != nil {
			return err
		}
		chosen, err := records.Choose(r.Context(), s, run, strconv.FormatUint(run.Seed, 10), "")
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", contentTypes[export.JSON])
		return ask(r.Context(), w, Question{Runs: []records.Choice{chosen}, Totals: published, Format: export.JSON})
	}
	handle(mux, "POST /v1/runs/{run}/totals", wire.Allow(pki.Operator, pki.Planner).Limit(mostBytes),
		newIntake(bodyCopies*mostBytes).admit(nil, compare))
}

func readTotals(r *http.Request, body []byte) (*observe.Published, error) {
	var request totalsRequest
	if err := decodeRequest(r, body, &request); err != nil {
		return nil, err
	}
	file, given := service.AsFile(request.Totals, "totals.csv")
	if !given {
		return nil, fault.BadInputf("the request has no table in its field totals").
			WithFix("send it as a file of a form, or as a string")
	}
	text, err := input.ReadText(file.Name, bytes.NewReader(file.Data), observe.MostTotalsBytes)
	return &observe.Published{File: file.Name, Text: text, Tags: request.Tags}, err
}
