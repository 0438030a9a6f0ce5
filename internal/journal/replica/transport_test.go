package replica_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal/replica"
)

// pacedLink holds each piece of a post up for the time that its size is given.
func pacedLink(name string, takes func(bytes int) time.Duration) *http.Client {
	return &http.Client{Transport: link(func(r *http.Request) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.Body = &pacedBody{ReadCloser: r.Body, takes: takes}
		return certificate(name).RoundTrip(r)
	})}
}

type pacedBody struct {
	io.ReadCloser
	takes func(bytes int) time.Duration
	piece bytes.Buffer
}

func (b *pacedBody) Read(into []byte) (int, error) {
	if b.piece.Len() == 0 {
		b.piece.Grow(8 << 20)
		whole := b.piece.AvailableBuffer()[:8<<20]
		n, err := b.ReadCloser.Read(whole)
		if err != nil {
			return 0, err
		}
		b.piece.Write(whole[:n])
		time.Sleep(b.takes(n))
	}
	return b.piece.Read(into)
}

// slowly takes two seconds over any large batch, which is more than an election timeout.
func slowly(bytes int) time.Duration {
	if bytes > 1<<20 {
		return 2 * time.Second
	}
	return 0
}

func TestAnUploadGetsThroughASlowLink(t *testing.T) {
	c := newCluster(t, "slow", 3)
	for i, m := range c.members {
		cfg := c.config(i)
		cfg.Client = func(string) *http.Client { return pacedLink(cfg.Identity.Name, slowly) }
		m.machine = &list{}
		m.running.Store(must.Have(replica.Start(cfg)))
	}
	node, blob := c.members[c.leader()].node(), randomBlobs(1, 4<<20)[0]
	check(t, node.PutBlobs(t.Context(), [][]byte{blob}))
	if !node.HasBlob(sha256.Sum256(blob)) {
		t.Error("the blob is missing")
	}
}

// narrowly passes 250 kB a second.
func narrowly(bytes int) time.Duration { return time.Duration(bytes) * time.Second / 250_000 }

func TestManyBlobsDoNotFloodANarrowLink(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	c := newCluster(t, "narrow", 3)
	for i, m := range c.members {
		cfg := c.config(i)
		cfg.Client = func(string) *http.Client { return pacedLink(cfg.Identity.Name, narrowly) }
		m.machine = &list{}
		m.running.Store(must.Have(replica.Start(cfg)))
	}
	follower := (c.leader() + 1) % 3
	c.propose(follower, "caught up")
	check(t, c.members[follower].node().PutBlobs(t.Context(), randomBlobs(50, 25<<10)))
}

func TestAReplacementCatchesUpOverANarrowLinkWhileBlobsAreDropped(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	c := newCluster(t, "refill", 3)
	var narrow atomic.Bool
	for i, m := range c.members {
		cfg := c.config(i)
		cfg.Client = func(peer string) *http.Client {
			return pacedLink(cfg.Identity.Name, func(bytes int) time.Duration {
				if peer == "r2" && narrow.Load() {
					return narrowly(bytes)
				}
				return 0
			})
		}
		m.machine = &list{}
		m.running.Store(must.Have(replica.Start(cfg)))
	}
	c.leader()
	c.stop(2)
	blob := []byte("its deletion brings on a checkpoint")
	sum := sha256.Sum256(blob)
	putAndDrop := func() {
		c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), [][]byte{blob}) })
		c.propose(0, "drop "+string(sum[:]))
	}
	for _, command := range randomBlobs(3, 500<<10) {
		c.propose(0, string(command))
	}
	for range 10 { // enough that the log no longer reaches back to the start
		putAndDrop()
	}
	narrow.Store(true)
	c.replace(2)
	for began := time.Now(); !c.members[2].node().Status().CaughtUp; time.Sleep(500 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the replacement has not caught up with six seconds' worth of data")
		}
		putAndDrop()
	}
	if len(c.read(2)) != 3 || c.members[2].machine.restores() < 2 {
		t.Error("the replacement did not get the commands from a checkpoint")
	}
}

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

func TestOnlyThisClustersReplicasAreHeard(t *testing.T) {
	c := newCluster(t, "ours", 3)
	c.start(0)
	const ours = "ours (r0, r1, r2)"
	for _, test := range []struct {
		name, certificate string
		message           replica.Message
		want              int
	}{
		{"a peer", "r1", replica.Message{Group: ours, To: "r0"}, http.StatusNoContent},
		{"the certificate names the sender", "r1", replica.Message{Group: ours, From: "nobody", To: "r0"},
			http.StatusNoContent},
		{"a stranger with a peer's name in the message", "", replica.Message{Group: ours, From: "r1", To: "r0"},
			http.StatusForbidden},
		{"the replica's own name", "r0", replica.Message{Group: ours, To: "r0"}, http.StatusForbidden},
		{"another cluster", "r1", replica.Message{Group: "theirs (r0, r1, r2)", To: "r0"}, http.StatusConflict},
		{"other members", "r1", replica.Message{Group: "ours (r0, r1)", To: "r0"}, http.StatusConflict},
		{"another addressee", "r1", replica.Message{Group: ours, To: "r2"}, http.StatusConflict},
	} {
		var body bytes.Buffer
		check(t, gob.NewEncoder(&body).Encode(struct{ Messages []replica.Message }{[]replica.Message{test.message}}))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, replica.Path, &body)
		response := httptest.NewRecorder()
		request.Header.Set("Certificate", test.certificate)
		c.members[0].ServeHTTP(response, request)
		if response.Code != test.want {
			t.Errorf("%s: got %d %q, want %d", test.name, response.Code, response.Body, test.want)
		}
	}
}

func TestAReplacementGetsARecordThatIsLargerThanAnyCommand(t *testing.T) {
	testsize.Long(t)
	c := startCluster(t, "large", 3)
	c.leader()
	c.stop(2)
	c.propose(0, "swell")
	blobs := randomBlobs(1000, 50<<10) // enough that the log no longer reaches back to the start
	c.retry(func() error { return c.members[0].node().PutBlobs(t.Context(), blobs) })
	c.replace(2)
	if got := c.read(2); len(got) != 1 || len(got[0]) != 3*replica.MaxCommand || c.members[2].machine.restores() < 2 {
		t.Error("the replacement did not get the record from a checkpoint")
	}
}
