// Package wire is the HTTP plumbing between the members of a cluster.
//
// Every connection is mutual TLS. A [Mux] serves a route only to the roles its
// [Rule] lists, takes no post from a web page of another site, and bounds the request's size.
// A handler's error crosses the
// network with its fault kind, so a caller treats a remote failure exactly as
// it would a local one. Rollcall's own clients speak HTTP/2, whose pings expose
// a frozen or unplugged peer within seconds; curl may use either version.
package wire

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/transport/pki"
)

// DefaultLimit bounds a request's body, in bytes, unless its rule says otherwise.
const DefaultLimit = 1 << 20

// A Rule says who may use a route. The zero Rule admits nobody.
type Rule struct {
	Roles    []pki.Role
	MaxBytes int64
}

// Allow admits the given roles.
func Allow(roles ...pki.Role) Rule { return Rule{Roles: roles, MaxBytes: DefaultLimit} }

// Limit returns the rule with another bound on the request's body.
func (r Rule) Limit(maxBytes int64) Rule {
	r.MaxBytes = maxBytes
	return r
}

// A Handler answers one request. If it fails or panics before writing, the client gets
// the error. If it fails later, the response is cut off, so that the client
// cannot mistake part of an answer for the whole.
type Handler func(w http.ResponseWriter, r *http.Request) error

// A Mux routes requests to handlers, each behind its rule.
type Mux struct {
	routes   *http.ServeMux
	patterns []string
}

// NewMux returns a Mux without routes.
func NewMux() *Mux { return &Mux{routes: http.NewServeMux()} }

// Handle adds a route. The pattern is that of [http.ServeMux], such as
// "POST /v1/runs/{run}/steps".
func (m *Mux) Handle(pattern string, rule Rule, handler Handler) {
	m.patterns = append(m.patterns, pattern)
	m.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		response := &response{ResponseWriter: w, unchunked: !r.ProtoAtLeast(1, 1)}
		err := rule.admit(w, r)
		if err == nil {
			sendReceipts(response, r)
			err = parallel.Catch(func() error { return cmp.Or(serveInBudget(handler, response, r), response.refusal) })
		}
		switch {
		case err == nil:
			response.sendHeld()
		case response.started:
			panic(http.ErrAbortHandler)
		case r.Context().Err() != nil && fault.KindOf(err) == fault.Internal:
			// The node is being taken apart under the handler. Another node can answer.
			WriteError(w, fault.Unavailablef("the node is stopping: %w", err))
		default:
			WriteError(w, err)
		}
	})
}

// Patterns lists the routes, so that a test can try each with every role.
func (m *Mux) Patterns() []string { return slices.Clone(m.patterns) }

// ServeHTTP implements [http.Handler]. The caller is whoever the connection's
// verified certificate names or, without one, whoever [WithCaller] named.
func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 { // Serve has verified them.
		peer, err := pki.PeerOf(r.TLS.PeerCertificates[0])
		if err != nil {
			WriteError(w, forbidden("%v", err))
			return
		}
		r = r.WithContext(WithCaller(r.Context(), peer))
	}
	if _, pattern := m.routes.Handler(r); pattern == "" {
		w = noRoute{w, r}
	}
	m.routes.ServeHTTP(w, r)
}

// noRoute puts the usual error in the place of the text with which [http.ServeMux] answers an unknown path or method.
type noRoute struct {
	http.ResponseWriter
	request *http.Request
}

func (n noRoute) WriteHeader(status int) {
	failure := fault.NotFoundf("there is no route %s %q", n.request.Method, n.request.URL.Path).
		WithFix("check it, and that the node runs this release")
	if status == http.StatusMethodNotAllowed {
		failure = fault.BadInputf("%q takes %s, not %s", n.request.URL.Path, n.Header().Get("Allow"), n.request.Method)
	}
	writeFailure(n.ResponseWriter, status, failure)
}

func (noRoute) Write(text []byte) (int, error) { return len(text), nil }

func (r Rule) admit(w http.ResponseWriter, request *http.Request) error {
	if caller := Caller(request.Context()); !slices.Contains(r.Roles, caller.Role) {
		return forbidden("%q has the role %s, but %s is only for %v",
			caller.Name, caller.Role, request.Pattern, r.Roles)
	}
	// A browser presents its certificate to whichever page posts a form.
	if err := new(http.CrossOriginProtection).Check(request); err != nil {
		return forbidden("%w", err)
	}
	if request.ContentLength > r.MaxBytes {
		return &http.MaxBytesError{Limit: r.MaxBytes}
	}
	request.Body = http.MaxBytesReader(w, request.Body, r.MaxBytes)
	return nil
}

// serveInBudget confines whatever people ask. The nodes' own traffic must go on however short memory is.
func serveInBudget(handler Handler, w http.ResponseWriter, request *http.Request) error {
	if Caller(request.Context()).Role.IsNode() {
		return handler(w, request)
	}
	serve := func(ctx context.Context) error { return handler(w, request.WithContext(ctx)) }
	return memory.Serve(request.Context(), serve)
}

type callerKey struct{}

// WithCaller names the caller of a call that does not cross the network.
func WithCaller(ctx context.Context, caller pki.Peer) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// Caller returns who made the request that ctx belongs to.
func Caller(ctx context.Context) pki.Peer {
	caller, _ := ctx.Value(callerKey{}).(pki.Peer)
	return caller
}

// response remembers whether the answer has begun.
type response struct {
	http.ResponseWriter
	started bool
	// unchunked is set for HTTP/1.0, where an answer that is cut off ends just as a whole one does.
	unchunked bool
	held      []byte
	refusal   error
}

// mustHold reports whether the client could not tell a part of the answer from the whole, unless it has its length.
func (r *response) mustHold() bool {
	header := r.Header()
	return r.unchunked && !r.started && header.Get("Content-Length") == "" &&
		header.Get("Content-Type") != "application/json"
}

func (r *response) sendHeld() {
	if r.held != nil {
		r.Header().Set("Content-Length", strconv.Itoa(len(r.held)))
		_, _ = r.ResponseWriter.Write(r.held) // A client that has gone needs no answer.
	}
}

func (r *response) WriteHeader(status int) {
	r.started = true
	r.ResponseWriter.WriteHeader(status)
}

func (r *response) Write(data []byte) (int, error) {
	switch {
	case !r.mustHold():
		r.started = true
		return r.ResponseWriter.Write(data)
	case len(r.held)+len(data) > DefaultLimit:
		r.refusal = fault.BadInputf("over HTTP/1.0, a part of so long an answer would look like the whole").
			WithFix("use HTTP/1.1")
		return 0, r.refusal
	}
	r.held = append(r.held, data...)
	return len(data), nil
}

// FlushError serves [http.ResponseController.Flush].
func (r *response) FlushError() error {
	if r.mustHold() {
		return nil
	}
	r.started = true
	return http.NewResponseController(r.ResponseWriter).Flush()
}

// Unwrap serves the rest of [http.ResponseController].
func (r *response) Unwrap() http.ResponseWriter { return r.ResponseWriter }
