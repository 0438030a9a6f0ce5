package replica_test

import (
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
)

type batch struct{ Messages []replica.Message }

// serve puts a handler in the place of a member that is not running.
func (m *member) serve(handler http.HandlerFunc) { m.standIn.Store(&handler) }

func TestMessagesDoNotWaitForReceipts(t *testing.T) {
	c := newCluster(t, "streaming", 3)
	ahead := make(chan struct{}, 1)
	c.members[1].serve(func(w http.ResponseWriter, r *http.Request) {
		must.Have(0, http.NewResponseController(w).Flush())
		decoder := gob.NewDecoder(r.Body)
		for range 2 {
			if decoder.Decode(new(batch)) != nil {
				return
			}
		}
		select {
		case ahead <- struct{}{}:
		default:
		}
	})
	c.start(0)
	select {
	case <-ahead:
	case <-time.After(time.Minute):
		t.Error("no second batch came while the first had no receipt")
	}
}

func TestBothLanesOpenBeforeThereIsAnythingToWrite(t *testing.T) {
	c := newCluster(t, "warm", 3)
	posts := make(chan struct{}, 64)
	c.members[1].serve(func(w http.ResponseWriter, r *http.Request) {
		posts <- struct{}{}
		for decoder := gob.NewDecoder(r.Body); decoder.Decode(new(batch)) == nil; {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
		}
	})
	c.start(0)
	for lane := range 2 {
		select {
		case <-posts:
		case <-time.After(time.Minute):
			t.Fatalf("%d lanes are open", lane)
		}
	}
}

// An earlier release reads one batch of a post, and answers 204.
func TestAPeerThatTakesOneBatchAtATimeMissesNothing(t *testing.T) {
	c := startCluster(t, "mixed", 3)
	for _, m := range c.members[1:] {
		m.serve(func(w http.ResponseWriter, r *http.Request) {
			r.ContentLength = 1
			m.receive(w, r, func(*http.Request, string) error { return errors.New("a second batch") })
		})
		m.server.CloseClientConnections()
	}
	for i := range c.members {
		c.propose(i, string(rune('a'+i)))
	}
	c.expect(2, []string{"a", "b", "c"})
}

func TestEachBatchOfAPostMustBeAdmitted(t *testing.T) {
	c := newCluster(t, "ours", 3)
	c.start(0)
	var revoked atomic.Bool
	m := c.members[0]
	m.serve(func(w http.ResponseWriter, r *http.Request) {
		m.receive(w, r, func(*http.Request, string) error {
			return map[bool]error{true: errors.New("revoked")}[revoked.Load()]
		})
	})
	body, pipe := io.Pipe()
	defer pipe.Close()
	encoder := gob.NewEncoder(pipe)
	hello := func() { _ = encoder.Encode(batch{[]replica.Message{{Group: "ours (r0, r1, r2)", To: "r0"}}}) }
	go hello()
	request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodPost, m.server.URL+replica.Path, body))
	response, err := certificate("r1").RoundTrip(request)
	check(t, err)
	defer response.Body.Close()
	hello()
	must.Have(io.ReadFull(response.Body, make([]byte, 2)))
	revoked.Store(true)
	hello()
	if receipts, _ := io.ReadAll(response.Body); len(receipts) > 0 {
		t.Error("a batch was taken after its sender had been shut out")
	}
}
