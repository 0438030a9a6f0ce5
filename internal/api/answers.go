package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/export"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

// A question names the state of its runs, and so the seals of all that it reads. Equal questions therefore have equal
// answers, and readers share one pass over the records.

// mostShared is how many answers are kept. None may take over a quarter of the room for caches.
const mostShared = 64

type answerer struct {
	blobs   jobs.Blobs
	compute observe.Coordinator
	// shared holds nil for an answer that is too large.
	shared *memo.Memo[string, []byte]
}

// AnswerFrom returns the Answerer that does the work in this process.
func AnswerFrom(blobs jobs.Blobs, compute observe.Coordinator) Answerer {
	return answerer{blobs, compute, memo.NewShared[string](mostShared, memo.Bytes[[]byte])}.answer
}

func (a answerer) answer(ctx context.Context, w io.Writer, q Question) (err error) {
	var write func(io.Writer) error
	if q.Owners != nil || q.Diff != nil {
		var text []byte
		text, write, err = a.share(ctx, q)
		if text != nil {
			_, err = w.Write(text)
			return err
		}
	}
	if write == nil && err == nil {
		write, err = a.find(ctx, q)
	}
	if err != nil {
		return err
	}
	return write(w)
}

// share returns the text of an answer, unless that is too large. If this reader made the pass, it can write that.
func (a answerer) share(ctx context.Context, q Question) (text []byte, write func(io.Writer) error, _ error) {
	asked, err := json.Marshal(q)
	if err != nil {
		return nil, nil, err
	}
	text, err = a.shared.Await(ctx, journal.Hash(asked), func() (_ []byte, err error) {
		write, err = a.find(ctx, q)
		if err != nil {
			return nil, err
		}
		_, room := memo.Shared.Load()
		kept := &boundedBuffer{most: int(room / 4)}
		err = write(kept)
		if errors.Is(err, io.ErrShortBuffer) {
			return nil, nil
		}
		return bytes.Clone(kept.text), err
	})
	if err != nil {
		return nil, nil, err
	}
	return text, write, nil
}

type boundedBuffer struct {
	text []byte
	most int
}

func (b *boundedBuffer) Write(more []byte) (int, error) {
	if len(b.text)+len(more) > b.most {
		return 0, io.ErrShortBuffer
	}
	b.text = append(b.text, more...)
	return len(more), nil
}

// find returns what writes the answer.
func (a answerer) find(ctx context.Context, q Question) (_ func(io.Writer) error, err error) {
	runs := make([]*records.Run, len(q.Runs))
	for i, chosen := range q.Runs {
		runs[i], err = chosen.OpenAt(ctx, a.blobs, a.compute)
		if err != nil {
			return nil, err
		}
	}
	switch {
	case q.Resolver != "" && len(runs) == 1:
		return func(w io.Writer) error { return q.explain(ctx, w, runs[0], a.blobs, a.compute) }, nil
	case q.Owners != nil && len(runs) == 1:
		ranking, err := analysis.FindOwners(ctx, runs[0], *q.Owners)
		return func(w io.Writer) error { return ranking.WriteJSON(w, "") }, err
	case q.Diff != nil && len(runs) == 2:
		diff, err := analysis.Compare(ctx, runs[0], runs[1], *q.Diff)
		return func(w io.Writer) error { return json.NewEncoder(w).Encode(diff) }, err
	case q.Totals != nil && len(runs) == 1:
		totals, err := q.Totals.Compare(ctx, runs[0], a.compute)
		return func(w io.Writer) error { return json.NewEncoder(w).Encode(totals) }, err
	case q.Verdicts != nil && len(runs) == 1:
		selection, err := export.Select(runs[0], *q.Verdicts)
		return func(w io.Writer) error {
			return selection.Write(ctx, export.NewWriter[export.Verdict](w, q.Format))
		}, err
	}
	return nil, fault.BadInputf("the question does not fit its runs")
}
