package api

import (
	"cmp"
	"net/http"
	"strconv"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/transport/wire"
)

var contentTypes = map[export.Format]string{
	export.CSV:       "text/csv; charset=utf-8",
	export.JSONLines: "application/jsonl",
	export.JSON:      "application/json",
	export.Parquet:   "application/vnd.apache.parquet",
}

// recordRoutes streams single resolvers' records, for clients that cannot decode verdict blocks. A replica does that
// itself, so that a long download outlasts the loss of a coordinator.
type recordRoutes struct{ service service.Service }

func (rr recordRoutes) mount(mux *wire.Mux, readers wire.Rule) {
	downloads := newLine(8, 32<<20)
	downloads.priority-- // One that has begun cannot be repeated.
	mux.Handle("GET /v1/runs/{run}/verdicts", readers, downloads.admit(rr.verdicts))
}

func (rr recordRoutes) verdicts(w http.ResponseWriter, r *http.Request) error {
	q := readQuery(r)
	filter := export.Filter{
		Phase: q.text("phase"), Group: q.text("group"), Owner: q.text("owner"),
		Verdict: q.text("verdict"), Cause: q.text("cause"), AtRisk: q.flag("at_risk"),
	}
	seed := q.text("seed")
	format, err := export.ParseFormat(cmp.Or(q.text("format"), string(export.CSV)))
	err = cmp.Or(q.err(), err)
	if err != nil {
		return err
	}
	whole, err := rr.service.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return err
	}
	run, err := records.OpenOnSeed(r.Context(), rr.service, whole, cmp.Or(seed, strconv.FormatUint(whole.Seed, 10)))
	if err != nil {
		return err
	}
	selection, err := export.Select(run, filter)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", contentTypes[format])
	w.Header().Set("X-Content-Type-Options", "nosniff")
	return selection.Write(r.Context(), export.NewWriter[export.Verdict](w, format))
}
