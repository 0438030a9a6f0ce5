package capture

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/tcpassembly"

	"halvard.example/rollcall/keyset"
)

// Together these bound the memory that connections can take. A page holds one segment that came early.
const longestQuery, mostStreams, mostPages = 2048, 1 << 14, 1 << 12

// idle is how long a connection is remembered. No sender waits longer before it repeats a segment.
const idle = 2 * time.Minute

type connection struct {
	client, server Address
	from, to       layers.TCPPort
}

// streams puts what clients sent over TCP in order, and takes each byte once.
// The capture may have begun after a handshake.
type streams struct {
	*tcpassembly.Assembler
	*decoder
	open map[connection]*stream
	// inHand is the one whose segment is being added, and begun counts them all.
	inHand  *stream
	begun   uint64
	flushed time.Time
}

func newStreams(d *decoder) *streams {
	all := &streams{decoder: d, open: map[connection]*stream{}}
	all.Assembler = tcpassembly.NewAssembler(tcpassembly.NewStreamPool(all))
	all.MaxBufferedPagesTotal = mostPages
	return all
}

// New implements [tcpassembly.StreamFactory].
func (all *streams) New(_, _ gopacket.Flow) tcpassembly.Stream { return all.inHand }

func (all *streams) add(c connection, segment *layers.TCP, at time.Time) {
	if !segment.SYN && len(segment.Payload) == 0 {
		return
	}
	if at.Sub(all.flushed).Abs() > idle {
		all.FlushOlderThan(at.Add(-idle))
		all.flushed = at
	}
	s := all.open[c]
	if s == nil || !s.owns(segment, at) {
		all.begun++
		if all.begun%mostStreams == 0 {
			all.FlushAll()
		}
		name := gopacket.NewFlow(gopacket.EndpointInvalid, binary.BigEndian.AppendUint64(nil, all.begun), nil)
		s = &stream{all: all, connection: c, name: name, origin: segment.Seq, began: at, midway: !segment.SYN}
		all.open[c] = s
	}
	all.inHand = s
	s.latest, s.heard = segment.Seq, at
	// The assembler miscounts where the numbers wrap, and would take a repeat after the end for a new connection.
	segment.Seq = segment.Seq - s.origin + 1<<30
	segment.FIN, segment.RST = false, false
	all.AssembleWithTimestamp(s.name, segment, at)
}

// A stream is one use of a connection's ports.
type stream struct {
	all *streams
	connection
	name gopacket.Flow
	// origin and latest are the sequence numbers of the first segment that was captured, and of the last.
	origin, latest uint32
	began, heard   time.Time
	// midway is set if the first was no SYN.
	midway bool
	// pending is the start of a query.
	pending []byte
	// adrift is set while it is not known where a message begins, and skipped once bytes have gone in the search.
	adrift, skipped bool
}

// owns tells its segments from those of a later connection between the same ports.
func (s *stream) owns(segment *layers.TCP, at time.Time) bool {
	const window = 1 << 16
	ahead := int32(segment.Seq - s.latest)
	isLateSYN := s.midway && s.origin-segment.Seq < window && !at.After(s.began)
	return -window < ahead && ahead < window && at.Sub(s.heard).Abs() <= idle &&
		(!segment.SYN || s.origin-segment.Seq <= 1 || isLateSYN)
}

// Reassembled implements [tcpassembly.Stream].
func (s *stream) Reassembled(pieces []tcpassembly.Reassembly) {
	for _, piece := range pieces {
		if piece.Skip != 0 {
			s.giveUp()
			s.adrift, s.skipped = true, false
		}
		if len(piece.Bytes) == 0 && !piece.Start {
			s.all.Repeated++
		}
		s.all.now = uint32(piece.Seen.Unix())
		s.pending = append(s.pending, piece.Bytes...)
		s.cutQueries(arrival{keyset.TCP, uint16(s.from), piece.Seen.Nanosecond()})
	}
}

func (s *stream) cutQueries(how arrival) {
	for s.findMessage() {
		size := int(binary.BigEndian.Uint16(s.pending))
		if len(s.pending) < 2+size {
			break
		}
		s.all.noteAsked(s.client, s.server, s.pending[2:])
		s.all.query(s.client, how, s.pending[2:2+size])
		s.pending = s.pending[2+size:]
	}
	s.pending = bytes.Clone(s.pending)
}

// findMessage passes over what is pending up to the length of a message, and reports whether it has come to one. A
// capture may begin, or go on after a gap, within a message or at a keep-alive byte. Only a query's header then counts.
func (s *stream) findMessage() bool {
	for len(s.pending) >= 2+headerBytes {
		size, header := binary.BigEndian.Uint16(s.pending), s.pending[2:]
		if headerBytes <= size && size <= longestQuery && (!s.adrift || beginsQuery(header)) {
			s.adrift, s.skipped = false, false
			return true
		}
		s.skip(1)
	}
	return false
}

// giveUp passes over a query that cannot be finished.
func (s *stream) giveUp() {
	if len(s.pending) > 0 {
		s.all.now = uint32(s.heard.Unix())
		s.skip(len(s.pending))
	}
}

// skip counts all the bytes between two messages as one that is malformed.
func (s *stream) skip(count int) {
	if !s.skipped {
		s.all.query(s.client, arrival{over: keyset.TCP}, nil)
	}
	s.pending = s.pending[count:]
	s.adrift, s.skipped = true, true
}

// ReassemblyComplete implements [tcpassembly.Stream].
func (s *stream) ReassemblyComplete() {
	s.giveUp()
	if s.all.open[s.connection] == s {
		delete(s.all.open, s.connection)
	}
}
