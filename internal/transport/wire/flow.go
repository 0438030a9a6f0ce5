package wire

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

const (
	// frameBytes is small because nothing of a frame is heard until all of it has come,
	// and a slow link must not pass for a silent one.
	frameBytes = 16 << 10
	// flowInterval is the least time between two signs that a body is still arriving.
	flowInterval = 100 * time.Millisecond
	// receiptsHeader asks for "102 Processing" as that sign. A sender cannot tell by itself,
	// since the buffers on the way take megabytes.
	receiptsHeader = "Rollcall-Receipts"
)

// A flowingBody gives a sign when more of it arrives. One that comes all at once gives none.
type flowingBody struct {
	io.ReadCloser
	sign func()
	// last is the time of the latest sign, or else of the first byte.
	last time.Time
}

func (b *flowingBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	switch {
	case n == 0:
	case b.last.IsZero():
		b.last = time.Now()
	case time.Since(b.last) >= flowInterval:
		b.last = time.Now()
		b.sign()
	}
	return n, err
}

// sendReceipts tells a caller who asked for it that the request's body is arriving.
func sendReceipts(w *response, r *http.Request) {
	if r.Header.Get(receiptsHeader) == "" {
		return
	}
	r.Body = &flowingBody{ReadCloser: r.Body, sign: func() {
		if !w.started {
			w.ResponseWriter.WriteHeader(http.StatusProcessing)
		}
	}}
}

// flows holds, for each address, when a body on its way there or back last gave a sign.
type flows struct{ latest sync.Map }

func (f *flows) note(address string) { f.latest.Store(address, time.Now()) }

// askForReceipts returns the context for a request with this header.
func (f *flows) askForReceipts(ctx context.Context, address string, header http.Header) context.Context {
	header.Set(receiptsHeader, "true")
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			f.note(address)
			return nil
		},
	})
}

// FlowedSince reports whether the server at address has since then taken or sent more of some body that is slow to
// cross. If so, it is alive, and other calls to it may be waiting behind that body.
func (c *Client) FlowedSince(address string, since time.Time) bool {
	latest, ok := c.flows.latest.Load(address)
	return ok && latest.(time.Time).After(since)
}
