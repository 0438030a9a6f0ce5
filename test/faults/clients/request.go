package clients

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/record"
)

// A request is a write over HTTP, of which any number of copies may be sent.
type request struct {
	call record.Call
	path string
	body []byte
}

// newRequest words a step, a deletion, or an amendment that brings a population of its own.
// Unless since is zero, the request says that it began at that version.
func (c Client) newRequest(call record.Call, since uint64) request {
	call.Note, call.Request = c.newNote(), rand.Text()
	fields := map[string]string{"note": call.Note, "request_id": call.Request}
	path := "/v1/runs/" + call.Run
	switch call.Kind {
	case record.Step:
		path += "/steps"
		fields["step"] = c.Files.Script.Phases[call.Phase]
		if call.Actual {
			fields["performed_at"] = call.Performed
		}
	case record.Amend:
		path += "/amendments"
		fields["population"] = fmt.Sprintf("groups: [{name: for-%s, count: 10}]", call.Request)
		fields["reason"] = "Everybody is new"
	default:
		path += "/deletion"
	}
	if since != 0 {
		path += fmt.Sprint("?since=", since)
	}
	return request{call, path, must.Have(json.Marshal(fields))}
}

// Send makes a write over HTTP, once, at one replica.
func (c Client) Send(ctx context.Context, replica string, call record.Call) *record.Call {
	return c.send(ctx, replica, c.newRequest(call, 0))
}

func (c Client) send(ctx context.Context, replica string, r request) *record.Call {
	return c.record(&r.call, func() { c.member.exchange(ctx, &r.call, http.MethodPost, replica, r.path, r.body) })
}

// postOnce sends a copy to any replica, and often gives up on it early.
func (p *player) postOnce(ctx context.Context, r request) *record.Call {
	briefly, cancel := context.WithTimeout(ctx, p.upTo(p.Timeout/3))
	defer cancel()
	return p.send(briefly, p.anyReplica(), r)
}

// post sends copies until one is answered.
func (p *player) post(ctx context.Context, r request) *record.Call {
	for {
		answer := p.postOnce(ctx, r)
		if answer.Outcome != record.Unknown || !Sleep(ctx, 20*time.Millisecond) {
			return answer
		}
	}
}
