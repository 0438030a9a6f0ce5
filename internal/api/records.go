package api

import (
	"cmp"
	"net/http"
	"strconv"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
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

// recordRoutes answers questions about single resolvers' records, for clients that
// cannot decode verdict blocks. The command line runs the same code on its own machine.
type recordRoutes struct{ service service.Service }

func (rr recordRoutes) mount(mux *wire.Mux, readers wire.Rule) {
	const most, bytes = 8, 32 << 20
	downloads := newLine(most, bytes)
	studies := downloads
	if cap(downloads.places) > 1 { // A download may last long, so the others wait behind it only if they must.
		studies = newLine(most, bytes)
		downloads.priority-- // One that has begun cannot be repeated.
	}
	mux.Handle("GET /v1/runs/{run}/verdicts", readers, downloads.admit(rr.verdicts))
	mux.Handle("GET /v1/runs/{run}/owners", readers, studies.admit(rr.owners))
	mux.Handle("GET /v1/runs/{run}/diff/{other}", readers, studies.admit(answer(rr.diff)))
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

func (rr recordRoutes) owners(w http.ResponseWriter, r *http.Request) error {
	q := readQuery(r)
	asked := analysis.OwnersQuery{
		Phase: q.text("phase"), Cause: q.text("cause"), Lasting: q.flag("lasting"), Examples: q.examples(),
	}
	seed := q.text("seed")
	if err := q.err(); err != nil {
		return err
	}
	whole, err := rr.service.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return err
	}
	run, err := records.OpenOnSeed(r.Context(), rr.service, whole, seed)
	if err != nil {
		return err
	}
	ranking, err := analysis.FindOwners(r.Context(), run, asked)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", contentTypes[export.JSON])
	return ranking.WriteJSON(w, "")
}

func (rr recordRoutes) diff(r *http.Request) (*analysis.Diff, error) {
	q := readQuery(r)
	asked := analysis.DiffQuery{Phase: q.text("phase"), AtEnd: q.flag("at_end"), Examples: q.examples()}
	seed := q.text("seed")
	if err := q.err(); err != nil {
		return nil, err
	}
	first, err := rr.service.Run(r.Context(), r.PathValue("run"))
	if err != nil {
		return nil, err
	}
	second, err := rr.service.Run(r.Context(), r.PathValue("other"))
	if err != nil {
		return nil, err
	}
	before, after, err := records.OpenPair(r.Context(), rr.service, first, second, seed)
	if err != nil {
		return nil, err
	}
	return analysis.Compare(r.Context(), before, after, asked)
}
