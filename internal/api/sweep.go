package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/internal/transport/wire"
)

type sweepRequest struct {
	Plan       service.Document `json:"plan"`
	Population service.Document `json:"population"`
	Seeds      []uint64         `json:"seeds"`
	At         []string         `json:"at"`
	Vary       []string         `json:"vary"`
	Draws      *int             `json:"draws"`
	MoveLater  bool             `json:"move_later"`
	Phase      string           `json:"phase"`
	Screen     bool             `json:"screen"`
	Parallel   uint16           `json:"parallel"`
}

// mountSweep serves what `sweep` shows. A sweep holds its body for long, so it takes no room from other writes.
func mountSweep(mux *wire.Mux, writers wire.Rule, s service.Service) {
	const mostBytes = input.MaxFileBytes
	sweeps := newLine(4, 32<<20)
	serve := func(w http.ResponseWriter, r *http.Request, body []byte) error {
		var request sweepRequest
		if err := decodeRequest(r, body, &request); err != nil {
			return err
		}
		return sweeps.inTurn(answerSearch(s, request.tabulate))(w, r)
	}
	handle(mux, "POST /v1/sweeps", writers.Limit(mostBytes), newIntake(bodyCopies*mostBytes).admit(nil, serve))
}

func (r *sweepRequest) tabulate(ctx context.Context, s service.Service, _ *http.Request) (*sweep.Table, error) {
	switch distinct := slices.Compact(slices.Sorted(slices.Values(r.Seeds))); {
	case len(strings.Join(slices.Concat(r.At, r.Vary), " ")) > journal.MaxNoteBytes:
		return nil, fault.BadInputf("at and vary have over %d bytes", journal.MaxNoteBytes).
			WithFix("write a long list of values as a range")
	case len(distinct) < len(r.Seeds):
		return nil, fault.BadInputf("a seed is given twice")
	case len(r.Seeds) == 0:
		r.Seeds = []uint64{1}
	}
	dates, datesErr := parseAxes(r.At)
	fields, fieldsErr := parseAxes(r.Vary)
	if err := cmp.Or(datesErr, fieldsErr); err != nil {
		return nil, err
	}
	request := sweep.Request{
		Grid: sweep.Grid{Dates: dates, Fields: fields, MoveLater: r.MoveLater}, Draws: r.Draws, Screen: r.Screen,
	}
	runner := &sweep.Runner{Service: s, Seeds: r.Seeds, Phase: r.Phase, InFlight: int(r.Parallel)}
	var variants []*sweep.Variant
	making := memory.Task{
		Doing: "making the variants", Fix: "ask for fewer, or sweep with the command line, which makes them itself",
	}
	err := memory.Answer(ctx, making, func(ctx context.Context) error {
		base, err := sweep.ParseBase(ctx, r.Plan, r.Population)
		if err == nil {
			variants, err = runner.Prepare(base, request)
		}
		return cmp.Or(ctx.Err(), err)
	})
	if err != nil {
		return nil, err
	}
	return runner.Tabulate(ctx, request, variants)
}

func parseAxes(texts []string) (axes []sweep.Axis, err error) {
	axes = make([]sweep.Axis, len(texts))
	for i := 0; err == nil && i < len(texts); i++ {
		axes[i], err = sweep.ParseAxis(texts[i])
	}
	return axes, err
}
