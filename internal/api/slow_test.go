package api

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/wire"
	"halvard.example/rollcall/internal/transport/wire/wiretest"
)

// A body of slowBytes takes four seconds at slowRate.
const slowBytes, slowRate = 1_000_000, 250_000

func taking(next wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, err := wire.ReadBytes(r); err != nil {
			return err
		}
		return next(w, r)
	}
}

// serveSlowly puts the first node behind a slow link.
func serveSlowly(t *testing.T, nodes ...*fakeNode) *peers {
	t.Helper()
	p := serveFakes(t, nodes...)
	p.addresses()[0] = wiretest.SlowLink(t, p.addresses()[0], slowRate)
	return p
}

func TestANodeThatTakesASlowUploadCountsAsWorking(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	p := serveSlowly(t, &fakeNode{probe: frozen, call: taking(healthy)})
	p.patience = 3 * time.Second
	if _, err := p.call(t.Context(), http.MethodPost, "/call", make([]byte, slowBytes)); err != nil {
		t.Error(err)
	}
}

func TestANodeThatFreezesAfterASlowUploadIsPassedOver(t *testing.T) {
	t.Parallel()
	p := serveSlowly(t, &fakeNode{probe: frozen, call: taking(frozen)}, &fakeNode{probe: healthy, call: healthy})
	ctx, cancel := context.WithTimeout(t.Context(), giveUpAfter)
	defer cancel()
	if _, err := p.call(ctx, http.MethodPost, "/call", make([]byte, slowBytes/4)); err != nil {
		t.Error(err)
	}
}

func TestASlowAnswerOutlastsAStallTimeout(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	p := serveSlowly(t, &fakeNode{probe: healthy, call: func(w http.ResponseWriter, _ *http.Request) error {
		return wire.WriteBytes(w, make([]byte, slowBytes))
	}})
	ctx, cancel := parallel.WithStallTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if body, err := p.call(ctx, http.MethodPost, "/call", nil); err != nil || len(body) != slowBytes {
		t.Errorf("got %d bytes, %v", len(body), err)
	}
}

func TestProbesAloneDoNotRenewAStallTimeout(t *testing.T) {
	t.Parallel()
	p := serveFakes(t, &fakeNode{probe: healthy, call: frozen}, &fakeNode{probe: healthy, call: frozen})
	ctx, cancel := parallel.WithStallTimeout(t.Context(), time.Second)
	defer cancel()
	defer time.AfterFunc(giveUpAfter, cancel).Stop()
	_, err := p.call(ctx, http.MethodPost, "/call", nil)
	if fault.KindOf(err) != fault.Unavailable || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		t.Errorf("got %v, ended by %v", err, context.Cause(ctx))
	}
}
