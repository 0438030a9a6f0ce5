package console

import (
	"encoding/json"
	"net/url"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

var errStale = fault.Refusedf("nothing was started, since the run has changed since the form was shown").
	WithFix("this page now has it as it stands")

// digest names what a form shows. The form sends it back in its field "of".
func digest(shown ...any) string {
	data := must.Have(json.Marshal(shown)) // All that a form shows has been stored as JSON.
	return journal.Hash(data)[:16]
}

func stateOf(run journal.Run) string { return run.Stamp().State }

func isStale(form url.Values, state string) bool { return form.Has("of") && form.Get("of") != state }

// about drops what was typed for another state of the run, since a field may now stand for something else.
func (r request) about(run journal.Run) request {
	if isStale(r.Values, stateOf(run)) {
		return request{url.Values{}, errStale}
	}
	return r
}
