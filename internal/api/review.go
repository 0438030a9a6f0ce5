package api

import (
	"context"
	"net/http"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const reviewPath = "/internal/compute/review"

// MountReviews serves a coordinator's reviews of saved logs to replicas.
func MountReviews(mux *wire.Mux, reviewer *observe.Reviewer) {
	mux.Handle("POST "+reviewPath, wire.Allow(pki.Replica).Limit(maxRequestBytes),
		answer(func(r *http.Request) (observe.Answer, error) {
			var q observe.Question
			if err := wire.ReadJSON(r, &q); err != nil {
				return observe.Answer{}, err
			}
			return reviewer.Answer(r.Context(), q)
		}))
}

// Review asks a coordinator. Whatever keeps it from answering, such as being of another release, is only for now.
// So the gate stays closed, and no reason opens it.
func (c *ComputeClient) Review(ctx context.Context, q observe.Question) (observe.Answer, error) {
	answer, err := post[observe.Answer](ctx, c.reviewers, reviewPath, q)
	if err != nil {
		return answer, fault.Unavailablef("the saved logs have yet to be compared again: %s", fault.From(err).Message)
	}
	return answer, nil
}
