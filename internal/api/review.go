package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

const reviewPath, holdingsPath = "/internal/compute/review", "/internal/compute/holdings"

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
	mux.Handle("POST "+holdingsPath, wire.Allow(pki.Replica), newLine(4, observe.MostLent).inTurn(
		answerBlobs(false, func(r *http.Request) ([][]byte, error) {
			var request service.HoldingsRequest
			err := wire.ReadJSON(r, &request)
			return reviewer.Lend(request), err
		})))
}

// Review asks a coordinator. Whatever keeps it from answering, such as being of another release, is only for now.
// So the gate stays closed, and no reason opens it.
func (c *ComputeClient) Review(ctx context.Context, q observe.Question) (observe.Answer, error) {
	answer, err := post[observe.Answer](ctx, c.reviewers, reviewPath, q)
	if err != nil {
		return answer, fault.Unavailablef("a coordinator has yet to review the record: %s", fault.From(err).Message)
	}
	return answer, nil
}

// Holdings asks the coordinator that has most likely made the last review.
func (c *ComputeClient) Holdings(ctx context.Context, request service.HoldingsRequest) ([][]byte, error) {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = c.reviewers.call(ctx, http.MethodPost, holdingsPath, body)
	}
	if err != nil {
		return nil, err
	}
	return splitBlobs(body)
}

func mountHoldings(mux *wire.Mux, readers wire.Rule, s service.Service) {
	lend := answerBlobs(false, func(r *http.Request) ([][]byte, error) {
		q := readQuery(r)
		request := service.HoldingsRequest{
			Run: r.PathValue("run"), Key: q.text("key"), From: int64(q.number("from")), To: int64(q.number("to")),
		}
		if err := q.err(); err != nil {
			return nil, err
		}
		return s.Holdings(r.Context(), request)
	})
	mux.Handle("GET /v1/runs/{run}/holdings", readers, newLine(4, 2*observe.MostLent).admit(lend))
}

// Holdings implements service.Service.
func (c *Client) Holdings(ctx context.Context, r service.HoldingsRequest) ([][]byte, error) {
	query := url.Values{"key": {r.Key}, "from": {fmt.Sprint(r.From)}, "to": {fmt.Sprint(r.To)}}
	return getBlobs(ctx, c.replicas, runPath(r.Run)+"/holdings?"+query.Encode())
}
