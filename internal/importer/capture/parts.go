package capture

import (
	"errors"
	"sync"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// A Visitor takes some messages, which are valid only during the call.
type Visitor func([]Message)

// A batch is messages that have been cut out of their packets, but not parsed.
type batch struct {
	messages []Message
	// The bytes of message i end at wire[ends[i]].
	ends []int32
	wire []byte
}

const batchBytes = 32 << 10

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// A part parses the messages of some clients, on a goroutine of its own. That is half of the work on a packet.
type part struct {
	// open belongs to the goroutine that reads the file.
	open    *batch
	batches chan *batch
	done    chan parsed
}

type parsed struct {
	queries, malformed int64
	digest             uint64
	err                error
}

func startPart(visit Visitor) part {
	batches, done := make(chan *batch, 4), make(chan parsed, 1)
	go func() {
		p := &parser{labels: map[string][]string{}, own: map[exchange]uint32{}}
		for b := range batches {
			if p.err == nil {
				p.err = parallel.Catch(func() error {
					visit(p.parse(b))
					return nil
				})
			}
			*b = batch{b.messages[:0], b.ends[:0], b.wire[:0]}
			spareBatches.Put(b)
		}
		done <- p.parsed
	}()
	return part{spareBatches.Get().(*batch), batches, done}
}

// An arrival is how a query came, within the second in hand.
type arrival struct {
	over       keyset.Transport
	port       uint16
	nanosecond int
}

func (d *decoder) query(client Address, how arrival, wire []byte) {
	d.HasTCP = d.HasTCP || how.over == keyset.TCP
	if len(wire) > 0 {
		const scatter = 0x9e3779b97f4a7c15
		hash := xxh3.HashSeed(wire, xxh3.HashSeed(client[:], uint64(how.over)))
		sum, content := d.Prints[d.now], uint32(hash)
		moment := uint32(how.port)<<16 ^ uint32(how.nanosecond/1000)
		d.Sample.add((hash ^ uint64(d.now)<<32 ^ uint64(moment)) * scatter)
		d.Prints[d.now] = Print{sum.Content + content, sum.Arrival + (content|1)*moment}
	}
	d.deal(Message{Client: client, At: d.now, Transport: how.over}, wire)
}

func (d *decoder) reply(client Address, wire []byte) {
	if len(wire) < headerBytes {
		d.Malformed++
	} else if isReply(wire) && isTruncated(wire) {
		d.deal(Message{Client: client, At: d.now, Truncated: true}, wire)
	}
}

func (d *decoder) deal(m Message, wire []byte) {
	p := &d.parts[xxh3.Hash(m.Client[:])>>32*uint64(len(d.parts))>>32]
	b := p.open
	b.messages, b.wire = append(b.messages, m), append(b.wire, wire...)
	b.ends = append(b.ends, int32(len(b.wire)))
	if len(b.wire) >= batchBytes {
		p.batches <- b
		p.open = spareBatches.Get().(*batch)
	}
}

// finish waits until every message has been visited.
func (d *decoder) finish() (err error) {
	for _, p := range d.parts {
		p.batches <- p.open
		close(p.batches)
	}
	for _, p := range d.parts {
		result := <-p.done
		d.Queries, d.Malformed = d.Queries+result.queries, d.Malformed+result.malformed
		d.Digest += result.digest
		err = errors.Join(err, result.err)
	}
	return err
}
