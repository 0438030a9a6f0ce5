package console

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// A deletedError answers a request for a run that is gone, with the note that its deletion left.
type deletedError struct {
	Run string
	journal.Deletion
	cause error
}

func (e *deletedError) Error() string { return e.cause.Error() }

func (e *deletedError) Unwrap() error { return e.cause }

// orDeleted returns a page's error, or a deletedError if that is the reason for it.
func (p *pages) orDeleted(ctx context.Context, name string, cause error) error {
	if _, err := p.svc.Run(ctx, name); err == nil || fault.KindOf(err) != fault.NotFound {
		return cause
	}
	deletions, err := p.svc.Deletions(ctx)
	if err != nil {
		return cause
	}
	for _, deletion := range slices.Backward(deletions) {
		if deletion.Took(name) {
			return &deletedError{name, deletion, cause}
		}
	}
	return cause
}

// A deletion is the question before a rehearsal or a sweep is deleted.
type deletion struct {
	Name string
	// Swept is set for a sweep. Of its runs, its Own go with it, and the Staying are adopted or in another sweep.
	Swept        bool
	Own, Staying int
	// Sweeps are those that have a run.
	Sweeps []string
	// Since is the journal's version when the question was asked.
	Since   uint64
	Refusal error
}

func (p *pages) readDeletion(ctx context.Context, form url.Values) (deletion, error) {
	d := deletion{Name: form.Get("name")}
	run, err := p.svc.Run(ctx, d.Name)
	d.Sweeps = run.Sweeps
	switch {
	case fault.KindOf(err) == fault.NotFound:
		if runs, listErr := p.runsOfSweep(ctx, d.Name); len(runs) > 0 || listErr != nil {
			stays := func(run journal.Run) bool { return !run.Background || len(run.Sweeps) > 1 }
			d.Own = len(slices.DeleteFunc(runs, stays))
			d.Staying = len(runs) - d.Own
			d.Swept, err = true, listErr
		}
	case err == nil && form.Has("sweep"):
		err = fault.Refusedf("a run has the name of the sweep %s", d.Name).WithFix("delete that run first")
	case err == nil && !isWritable(run):
		err = fault.Refusedf("the console deletes only rehearsals and sweeps, and not %s (%s)", run.Name, run.Kind())
	}
	return d, err
}

func (p *pages) askToDelete(ctx context.Context, w http.ResponseWriter, query request) error {
	since, err := p.svc.Version(ctx)
	if err != nil {
		return err
	}
	d, err := p.readDeletion(ctx, query.Values)
	if err != nil {
		return err
	}
	d.Since, d.Refusal = since, query.refusal
	return p.show(w, query.status(), page{Name: "delete", Title: d.Name, Body: d})
}

func (p *pages) delete(ctx context.Context, form url.Values) (string, error) {
	d, err := p.readDeletion(ctx, form)
	if err != nil {
		return "", err
	}
	since, err := strconv.ParseUint(cmp.Or(form.Get("since"), "0"), 10, 64)
	if err != nil {
		return "", fault.BadInputf("the form does not say when it was shown").WithFix("confirm it again")
	}
	deletions, err := p.svc.Deletions(ctx)
	if err != nil {
		return "", err
	}
	for _, earlier := range deletions {
		if since > 0 && earlier.Version > since && earlier.Took(d.Name) {
			return "", fault.Refusedf("the %s that you were asked about is gone, and another has its name", d.Name)
		}
	}
	p.searches.stop(ctx, d.Name)
	_, err = p.svc.Delete(ctx, service.RunRequest{Run: d.Name, Delivery: service.Delivery{Since: since}})
	return "./", err
}

// IsRun is false for a sweep.
func (e *deletedError) IsRun() bool { return slices.Contains(e.Runs, e.Run) }
