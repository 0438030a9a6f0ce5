package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/must"
)

// Over returns a link that owns a byte stream.
func Over(stream io.ReadWriteCloser) *Link {
	l := newLink(newQueue(), newQueue(), new(atomic.Bool))
	l.closed, l.close = context.WithCancelCause(context.Background())
	context.AfterFunc(l.closed, func() { _ = stream.Close() })
	go func() { l.close(l.read(stream)) }()
	go func() { l.close(l.write(stream)) }()
	return l
}

// read passes on only the greeting of another release, since the rest could be misread.
func (l *Link) read(stream io.Reader) error {
	defer l.decoding.Store(false)
	stream = noticingReader{stream, l}
	decoder := gob.NewDecoder(stream)
	var g greeting
	if err := decoder.Decode(&g); err != nil {
		return err
	}
	if m, foreign := g.foreign(); foreign {
		l.in.push(m)
		_, err := io.Copy(io.Discard, stream)
		return cmp.Or(err, io.EOF)
	}
	for {
		var m Message
		if err := decoder.Decode(&m); err != nil {
			return err
		}
		l.in.push(m)
	}
}

type noticingReader struct {
	io.Reader
	link *Link
}

func (r noticingReader) Read(p []byte) (int, error) {
	r.link.decoding.Store(false)
	n, err := r.Reader.Read(p)
	r.link.decoding.Store(true)
	r.link.received.Add(int64(n))
	r.link.heard.Store(true)
	return n, err
}

func (l *Link) write(stream io.Writer) error {
	out := &outlet{buffer: bufio.NewWriterSize(stream, 16<<10)}
	encoder := gob.NewEncoder(out)
	m, err := l.out.pop(l.closed)
	if err == nil {
		err = cmp.Or(encoder.Encode(greetingFor(m)), encoder.Encode(&m))
	}
	for err == nil {
		m, more := l.out.take()
		if !more {
			if err := out.flush(nil); err != nil {
				return err
			}
			m, err = l.out.pop(l.closed)
			if err != nil {
				return err
			}
		}
		err = out.beatDuring(func() error { return encoder.Encode(&m) })
	}
	return err
}

// An outlet takes encoded messages, each in one Write, and can put heartbeats between them.
type outlet struct {
	mu     sync.Mutex
	buffer *bufio.Writer
}

// emptyBeat is an empty Message, on a stream that has carried one before.
var emptyBeat = sync.OnceValue(func() []byte {
	var encoded bytes.Buffer
	encoder := gob.NewEncoder(&encoded)
	for range 2 {
		encoded.Reset()
		must.Have(0, encoder.Encode(&Message{}))
	}
	return encoded.Bytes()
})

func (o *outlet) Write(message []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.Write(message)
}

func (o *outlet) flush(last []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, _ = o.buffer.Write(last) // Flush returns its error too.
	return o.buffer.Flush()
}

// beatDuring sends heartbeats while a large message is encoded, behind which the ordinary ones wait.
func (o *outlet) beatDuring(encode func() error) error {
	done := make(chan struct{})
	defer close(done)
	defer time.AfterFunc(beatEvery, func() {
		for o.flush(emptyBeat()) == nil {
			select {
			case <-done:
				return
			case <-time.After(beatEvery):
			}
		}
	}).Stop()
	return encode()
}
