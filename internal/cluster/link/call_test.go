package link_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

// callable returns the ends of a link, of which far answers calls.
func callable(t *testing.T, answer func(context.Context, *link.Call) (*link.Answer, error)) (near, far *link.Link) {
	a, b := net.Pipe()
	near, far = link.Over(a), link.Over(b)
	for _, end := range []*link.Link{near, far} {
		t.Cleanup(end.Close)
		end.AnswerCalls(answer)
		go func() { _, _ = end.Receive() }()
	}
	return near, far
}

func TestParcelsArriveBeforeTheirCallReturns(t *testing.T) {
	near, _ := callable(t, func(_ context.Context, call *link.Call) (*link.Answer, error) {
		call.Cue.Hear(&link.Parcel{Told: call.Cue.Packed})
		call.Cue.Hear(&link.Parcel{Mishap: link.MishapOf(link.ErrGone)})
		return &link.Answer{}, nil
	})
	var heard []*link.Parcel
	cue := &link.Cue{Packed: []byte("cue"), Hear: func(p *link.Parcel) { heard = append(heard, p) }}
	_, err := near.Call(t.Context(), "", link.Order{Cue: cue})
	if err != nil || len(heard) != 2 || string(heard[0].Told) != "cue" || !errors.Is(heard[1].Err(), link.ErrGone) {
		t.Errorf("heard %v, and then %v", heard, err)
	}
}

func TestACallKeepsItsKindOfFailure(t *testing.T) {
	for _, want := range []error{link.ErrGone, dispatch.ErrConflict} {
		near, _ := callable(t, func(context.Context, *link.Call) (*link.Answer, error) { return nil, want })
		if _, err := near.Call(t.Context(), "", link.Order{}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestACallEndsWithItsCallerOrItsLink(t *testing.T) {
	for _, want := range []error{context.Canceled, link.ErrBroken} {
		synctest.Test(t, func(t *testing.T) {
			ended := make(chan struct{})
			near, far := callable(t, func(ctx context.Context, _ *link.Call) (*link.Answer, error) {
				defer close(ended)
				<-ctx.Done()
				return nil, ctx.Err()
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				synctest.Wait()
				map[error]func(){context.Canceled: cancel, link.ErrBroken: far.Close}[want]()
			}()
			if _, err := near.Call(ctx, "", link.Order{}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			<-ended
		})
	}
}
