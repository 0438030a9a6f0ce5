package link

import (
	"bufio"
	"encoding/gob"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/jobs"
)

// otherMessage is of a release in which a field has another type.
type otherMessage struct {
	Status *Status
	Hello  *Node
	Want   []int
}

func TestAnotherReleaseIsNamedWhateverItsMessagesAre(t *testing.T) {
	theirs := Node{Name: "old", Model: "6", Protocol: 4, Threads: 3}
	for _, first := range []otherMessage{{Status: &Status{Node: theirs}}, {Hello: &theirs}} {
		near, far := net.Pipe()
		l := Over(near)
		encoder := gob.NewEncoder(far)
		for _, m := range []otherMessage{first, {Want: []int{1}}} {
			if err := encoder.Encode(m); err != nil {
				t.Fatal(err)
			}
		}
		m := must.Have(l.Receive())
		if m.Status != nil {
			m.Hello = &m.Status.Node
		}
		if m.Hello == nil || m.Hello.Name != "old" || m.Hello.Mismatch() == "" || m.Hello.Threads != 3 {
			t.Errorf("the other release is known as %+v", m.Hello)
		}

		l.Send(Message{Hello: &Node{Model: jobs.Model, Protocol: Protocol}})
		var read otherMessage
		if err := gob.NewDecoder(far).Decode(&read); err != nil || read.Hello.Model != jobs.Model {
			t.Errorf("the other release reads %+v, %v", read.Hello, err)
		}
		l.Close()
	}
}

func TestHeartbeatsGoOnWhileAMessageIsEncoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		l := Over(near)
		defer l.Close()
		out := &outlet{buffer: bufio.NewWriter(far)}
		encoder := gob.NewEncoder(out)
		must.Have(0, encoder.Encode(greeting{}))
		must.Have(0, encoder.Encode(&Message{}))
		must.Have(0, out.beatDuring(func() error {
			time.Sleep(beatEvery / 2)
			for range 50 {
				time.Sleep(beatEvery)
				if !l.Heard() {
					t.Fatal("the link is silent")
				}
			}
			return encoder.Encode(&Message{Want: "large"})
		}))
		must.Have(0, out.flush(nil))
		for must.Have(l.Receive()).Want != "large" {
			continue
		}
		l.Heard()
		time.Sleep(10 * beatEvery)
		if l.Heard() {
			t.Error("the heartbeats outlast the message")
		}
	})
}

func TestAnEndThatIsBusyDecodingFindsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := Pipe()
		from, to := io.Pipe()
		defer to.Close()
		reader := noticingReader{from, l}
		go func() { _, _ = to.Write([]byte{1}) }()
		must.Have(reader.Read(make([]byte, 1)))
		l.Heard()
		if !l.Heard() {
			t.Error("silence was found between two reads")
		}
		go func() { _, _ = reader.Read(make([]byte, 1)) }()
		synctest.Wait()
		if l.Heard() {
			t.Error("no silence was found in a read")
		}
	})
}

func TestLinksThatEndAtOnceAreDialledEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Backoff
		var waits []int64
		for _, lasted := range append(make([]time.Duration, 10), Settled, 0) {
			began := time.Now()
			b.Await(t.Context(), lasted, 2)
			waits = append(waits, time.Since(began).Milliseconds())
		}
		if want := []int64{100, 200, 100, 400, 100, 800, 100, 1600, 100, 1600, 0, 100}; !slices.Equal(waits, want) {
			t.Errorf("the waits are %v ms, want %v", waits, want)
		}
	})
}
