package link_test

import (
	"bytes"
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

func TestACueForAWholeCrewTravelsOnce(t *testing.T) {
	const size = 1 << 16
	near, far := callable(t, func(_ context.Context, call *link.Call) (*link.Answer, error) {
		return &link.Answer{Told: call.Cue.Packed[size-1:]}, nil
	})
	cues := [][]byte{bytes.Repeat([]byte{0}, size), bytes.Repeat([]byte{1}, size)}
	for _, which := range []byte{0, 0, 0, 1, 1, 0} {
		answer, err := near.Call(t.Context(), "worker", link.Order{Cue: &link.Cue{Packed: cues[which]}})
		if err != nil || answer.Told[0] != which {
			t.Fatalf("cue %d is answered by %v, %v", which, answer, err)
		}
	}
	if copies := far.Received() / size; copies != 3 {
		t.Errorf("%d cues have travelled, want 3", copies)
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
