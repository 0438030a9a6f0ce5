package capture

import (
	"bytes"
	"encoding/binary"

	"halvard.example/rollcall/keyset"
)

// Together these bound the memory that unfinished queries can take.
const longestQuery, mostStreams = 2048, 1 << 14

type connection struct {
	client, server Address
	port           uint16
}

// A stream is a connection in the middle of a query. Nearly every query fits one segment, and needs none.
type stream struct {
	// next is the sequence number after the pending bytes.
	next    uint32
	pending []byte
}

// segment reads what a client sent over TCP. The capture may have begun after the handshake.
func (p *packets) segment(c connection) {
	data, end := p.tcp.Payload, p.tcp.Seq+uint32(len(p.tcp.Payload))
	if len(data) == 0 {
		return
	}
	if p.tcp.SYN {
		end++
	}
	if s := p.streams[c]; s != nil {
		switch fresh := int(int32(end - s.next)); {
		case fresh <= 0 && fresh > -longestQuery: // It was sent again.
			return
		case fresh > 0 && fresh <= len(data):
			s.pending = append(s.pending, data[len(data)-fresh:]...)
			data = s.pending
		default:
			p.Malformed++
		}
		delete(p.streams, c)
	}
	for len(data) >= 2 {
		size := int(binary.BigEndian.Uint16(data))
		if size < headerBytes || size > longestQuery {
			p.Malformed++
			return
		}
		if len(data) < 2+size {
			break
		}
		p.query(c.client, keyset.TCP, data[2:2+size])
		data = data[2+size:]
	}
	if len(data) > 0 {
		if len(p.streams) == mostStreams {
			p.dropStreams()
		}
		p.streams[c] = &stream{end, bytes.Clone(data)}
	}
}

// dropStreams gives up on the queries that are unfinished.
func (p *packets) dropStreams() {
	p.Malformed += int64(len(p.streams))
	clear(p.streams)
}
