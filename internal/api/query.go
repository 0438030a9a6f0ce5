package api

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/transport/wire"
)

// A query reads a URL's parameters. One that is absent has its zero value.
type query struct {
	values  url.Values
	known   []string
	failure error
}

func readQuery(r *http.Request) *query {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return &query{values: values, failure: fault.BadInputf("the query cannot be read: %w", err)}
	}
	return &query{values: values}
}

// handle adds a route that takes no parameters but these, for a handler that does not check its own query.
func handle(mux *wire.Mux, pattern string, rule wire.Rule, handler wire.Handler, names ...string) {
	mux.Handle(pattern, rule, func(w http.ResponseWriter, r *http.Request) error {
		q := readQuery(r)
		for _, name := range names {
			q.text(name)
		}
		if err := q.err(); err != nil {
			return err
		}
		return handler(w, r)
	})
}

func (q *query) text(name string) string {
	q.known = append(q.known, name)
	if len(q.values[name]) > 1 && q.failure == nil {
		q.failure = fault.BadInputf("the query has the parameter %s twice", name)
	}
	return q.values.Get(name)
}

func (q *query) number(name string) uint64 {
	n, err := strconv.ParseUint(cmp.Or(q.text(name), "0"), 10, 64)
	q.expect(err == nil, name, "a whole number")
	return n
}

func (q *query) flag(name string) bool {
	set, err := strconv.ParseBool(cmp.Or(q.text(name), "false"))
	q.expect(err == nil, name, "true or false")
	return set
}

// examples reads how many resolvers an answer should name.
func (q *query) examples() int {
	const most = 100
	n := q.number("examples")
	q.expect(n <= most, "examples", "at most "+strconv.Itoa(most))
	return int(min(n, most))
}

func (q *query) expect(ok bool, name, want string) {
	if !ok && q.failure == nil {
		q.failure = fault.BadInputf("%s must be %s, not %s", name, want, input.Quote(q.values.Get(name)))
	}
}

// err reports the first bad value, or a parameter that nothing has read:
// a mistyped filter must not pass for one that matches everything.
func (q *query) err() error {
	for _, name := range slices.Sorted(maps.Keys(q.values)) {
		if !slices.Contains(q.known, name) {
			return input.Unknown("parameter", name, q.known)
		}
	}
	return q.failure
}
