package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/fault"
)

var errOtherAnswer = errors.New("the node that took over gave another answer")

// stream is call for a POST whose answer is too large to hold. If a node fails part-way, the next is asked for the
// whole answer again, and what w already has is checked and left out.
func (p *peers) stream(ctx context.Context, w io.Writer, path string, body []byte) error {
	out := &resumable{w: w}
	for refusals, drops := 0, 0; ; {
		if _, err := p.call(ctx, http.MethodGet, p.probePath, nil); err != nil {
			return err
		}
		address, passOver := p.favourite()
		before := out.written
		bearing, err := p.sort(p.streamFrom(ctx, address, out, path, body))
		switch {
		case bearing == settles || out.err != nil || ctx.Err() != nil:
			return err
		case bearing == mayBeItsOwn:
			refusals++
		case out.written == before:
			drops++
		}
		if refusals >= len(p.addresses()) || drops == mostDrops {
			return err
		}
		passOver()
	}
}

// streamFrom gives a node up once it has failed some probes in a row, since its work is then lost.
func (p *peers) streamFrom(ctx context.Context, address string, out *resumable, path string, body []byte) error {
	const mostMisses = 4
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	misses := 0
	go p.probe(ctx, address, func(err error) {
		misses++
		if err == nil {
			misses = 0
		} else if misses == mostMisses {
			end(fault.Unavailablef("%w", err))
		}
	})
	answer, err := p.client.Stream(ctx, http.MethodPost, address, path, bytes.NewReader(body))
	if err == nil {
		defer answer.Close()
		err = out.resume(answer)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// A resumable remembers what it has written.
type resumable struct {
	w       io.Writer
	written int64
	sum     xxh3.Hasher
	// err is that of w.
	err error
}

func (r *resumable) resume(answer io.Reader) error {
	var again xxh3.Hasher
	_, err := io.CopyN(&again, answer, r.written)
	if errors.Is(err, io.EOF) || err == nil && again.Sum128() != r.sum.Sum128() {
		return errOtherAnswer
	}
	if err == nil {
		_, err = io.CopyBuffer(r, answer, make([]byte, writeBytes))
	}
	return err
}

func (r *resumable) Write(data []byte) (n int, _ error) {
	n, r.err = r.w.Write(data)
	r.written += int64(n)
	_, _ = r.sum.Write(data[:n]) // It cannot fail.
	return n, r.err
}
