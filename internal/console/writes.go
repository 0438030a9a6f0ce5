package console

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// A write does what a form asks, and returns the address to go on to.
type write func(ctx context.Context, form url.Values) (next string, _ error)

// unsent marks the address of a form whose write failed while no page could be drawn.
const unsent = "unsent"

var errUnsent = fault.Unavailablef("the cluster did not confirm this form").WithFix("send it again")

// post answers a write that fails with the page of its form, which so keeps what was typed.
func (p *pages) post(do write, formPage handler) handler {
	return func(ctx context.Context, w http.ResponseWriter, form request) error {
		err := p.withQuorum(func(ctx context.Context, w http.ResponseWriter, form request) error {
			if p.ReadOnly {
				return fault.New(fault.Forbidden, "this console has a viewer's certificate, and can only read")
			}
			next, err := do(ctx, form.Values)
			if err == nil {
				w.Header().Set("Location", next) // http.Redirect would resolve it without the secret.
				w.WriteHeader(http.StatusSeeOther)
			}
			return err
		})(ctx, w, form)
		if err == nil {
			return nil
		}
		if formPage(ctx, w, request{form.Values, err}) != nil {
			// That page keeps trying, and its address holds the form.
			form.Set(unsent, "")
			w.Header().Set("Location", "?"+form.Encode())
			w.WriteHeader(http.StatusSeeOther)
		}
		return nil
	}
}

// link returns a page's address below the console's, from pairs of parameters and values.
func link(page string, pairs ...string) string {
	query := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		query.Set(pair[0], pair[1])
	}
	return page + "?" + query.Encode()
}

// isWritable is false of a real rollover, and of the runs that exist only for another's sake.
func isWritable(run journal.Run) bool { return !run.Actual && (run.Listed() || len(run.Sweeps) > 0) }

// unusedName returns the first of stem-1, stem-2 and so on that no run has.
func (p *pages) unusedName(ctx context.Context, stem string) (string, error) {
	runs, err := p.svc.Runs(ctx)
	for n := 1; ; n++ {
		name := stem + "-" + strconv.Itoa(n)
		if !slices.ContainsFunc(runs, func(run journal.Run) bool { return run.Name == name }) {
			return name, err
		}
	}
}

// stopRun cancels the computation of the run that a form showed.
func (p *pages) stopRun(ctx context.Context, form url.Values) (string, error) {
	run, _, err := p.asShown(ctx, form)
	switch {
	case err != nil:
	case !isWritable(run):
		err = fault.Refusedf("the console stops only rehearsals, and not %s (%s)", run.Name, run.Kind())
	case run.Computing():
		_, err = p.svc.Cancel(ctx, service.RunRequest{Run: run.Name})
	}
	return link("run", "run", run.Name), err
}
