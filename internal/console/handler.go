package console

import (
	"context"
	"errors"
	"html/template"
	"mime"
	"net/http"
	"net/url"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

// A request is a page's parameters, or a form's fields.
type request struct {
	url.Values
	// refusal is why a form that is being shown again was not carried out.
	refusal error
}

// status is that of a page which could be built.
func (r request) status() int {
	if r.refusal != nil {
		return fault.KindOf(r.refusal).HTTPStatus()
	}
	return http.StatusOK
}

// A handler writes nothing if it returns an error, which is then shown as a page.
type handler func(ctx context.Context, w http.ResponseWriter, query request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), longestRequest)
	defer cancel()
	const mostFormBytes = 4 << 20
	r.Body = http.MaxBytesReader(w, r.Body, mostFormBytes)
	err := r.ParseForm()
	query := request{Values: r.Form}
	if r.Form.Has(unsent) {
		query.refusal = errUnsent
	}
	if err != nil {
		err = fault.BadInputf("the request cannot be read: %w", err)
	} else {
		err = memory.Serve(ctx, func(ctx context.Context) error { return h(ctx, w, query) })
	}
	if err == nil {
		return
	}
	trouble := fault.From(err)
	notice := page{Name: "error", Title: "Error", Refresh: trouble.Kind == fault.Unavailable, Body: trouble}
	if deleted, ok := errors.AsType[*deletedError](err); ok {
		notice = page{Name: "deleted", Title: deleted.Run, Body: deleted}
	}
	if err := show(w, liveTemplates, trouble.Kind.HTTPStatus(), notice); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (p *pages) show(w http.ResponseWriter, status int, built page) error {
	if p.ReadOnly {
		return show(w, viewerTemplates, status, built)
	}
	return show(w, liveTemplates, status, built)
}

func show(w http.ResponseWriter, templates func() *template.Template, status int, p page) error {
	html, err := render(templates, p)
	if err == nil {
		send(w, status, htmlType, html)
	}
	return err
}

func send(w http.ResponseWriter, status int, contentType string, data []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	w.WriteHeader(status)
	_, _ = w.Write(data) // A browser that has left needs no answer.
}

func download(w http.ResponseWriter, name, contentType string, data []byte) {
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	send(w, http.StatusOK, contentType, data)
}
