// Package capture reads the DNS messages that a name server's traffic holds, from pcap, pcapng and dnstap files.
//
// A file is known by its content, and may be compressed. It is read as a stream. Anybody can
// send a packet, so one that is malformed is only counted, and a file that breaks off gives what came before.
package capture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// Port is the one on which name servers listen.
const Port = 53

// An Address is that of a client, with IPv4 mapped into IPv6. Unlike netip.Addr, it holds no pointer.
type Address [16]byte

// Addr returns the address in its own family.
func (a Address) Addr() netip.Addr { return netip.AddrFrom16(a).Unmap() }

// A Message is a query, or a truncated reply. Other replies show nothing about their client.
type Message struct {
	Client Address
	// At is in seconds since 1970.
	At uint32
	// Buffer is the largest reply that a query asks for over UDP.
	Buffer    uint16
	Transport keyset.Transport
	// Truncated marks a reply.
	Truncated bool
	// Garbled marks what came over TCP and is no whole query. It shows only that the client got that far.
	Garbled bool
	// ForKeys is set if the question is the root's key set.
	ForKeys bool
	// Signals holds each RFC 8145 signal as the label of its section 5.1, even if it came as an option.
	// It may be shared with other messages.
	Signals []string
}

// A Summary says what a file held.
type Summary struct {
	File string `json:"file"`
	// Packets counts them all. Those in no other count carry no resolver's query: replies, TCP's own packets,
	// messages such as NOTIFY, and Rollcall's own queries.
	Packets   int64 `json:"packets"`
	Queries   int64 `json:"queries"`
	Malformed int64 `json:"malformed"`
	// Unread counts those of another port, protocol, link or tunnel.
	Unread int64 `json:"unread"`
	// Incomplete counts the IP fragments that lack the rest of their datagram.
	Incomplete int64 `json:"incomplete"`
	// Repeated counts those that were captured twice, or that TCP sent again.
	Repeated int64 `json:"repeated"`
	// Dropped is the least that the file says it lacks, which only pcapng can.
	Dropped int64 `json:"dropped"`
	// Broken says why the file could not be read to its end, if so.
	Broken string `json:"broken,omitempty"`
	// Covered is the time from its first packet to its last.
	Covered Coverage `json:"-"`
	// HasTCP is set if anything came over that, so that no filter kept it out.
	HasTCP bool `json:"-"`
	// Asked counts the queries by the address to which they went, unless the file is dnstap.
	Asked map[Address]*Server `json:"-"`
	// Machines has those that took queries over UDP, by their hardware addresses or dnstap's identities, if it tells.
	Machines []string `json:"-"`
	// Prints sums up the queries of each second.
	Prints map[uint32]Print `json:"-"`
	// Sample tells whether another file has the same packets.
	Sample Sample `json:"-"`
	// Digest is the same for files that hold the same queries, in any format.
	Digest uint64 `json:"-"`
}

// A Server is an address to which queries went.
type Server struct {
	Queries int64
	// Iterated is set if any query did not ask for recursion, and Shared if they came from several clients.
	Iterated, Shared bool
	client           Address
}

// A Print is the same for the same queries, in any order.
type Print struct {
	// Content is of their clients and bytes, and Arrival of their ports and microseconds.
	Content, Arrival uint32
}

// Notes words what could not be read.
func (s Summary) Notes() (notes []string) {
	for _, skipped := range []struct {
		count     int64
		what, why string
	}{
		{s.Malformed, "malformed packet", ""},
		{s.Unread, "packet", ", for another port or a protocol, link or tunnel that is not read"},
		{s.Incomplete, "packet", ", as IP fragments whose rest is missing"},
	} {
		if skipped.count > 0 {
			notes = append(notes, fmt.Sprintf("Passed over %s of %s in %s%s.",
				display.Plural(skipped.count, skipped.what), display.Count(s.Packets), s.File, skipped.why))
		}
	}
	if s.Dropped > 0 {
		notes = append(notes, fmt.Sprintf("The capture %s dropped at least %s, so it proves no absence.",
			s.File, display.Plural(s.Dropped, "packet")))
	}
	if s.Queries == 0 && s.File != "" {
		notes = append(notes, s.File+" gave no query.")
	}
	if s.Broken != "" {
		notes = append(notes, fmt.Sprintf("%s is %s. It gave the %s before that.",
			s.File, s.Broken, display.Plural(s.Packets, "packet")))
	}
	return notes
}

// ErrNoCapture is wrapped by the error for a file of another kind.
var ErrNoCapture = errors.New("this is not a pcap, pcapng or dnstap file")

// Is reports whether a file begins like a capture. It leaves a pipe unread, and takes that for none.
func Is(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	content, stop := decompressed(file)
	defer stop()
	return formatOf(content) != nil
}

// Read hands the messages to and from some ports of the server to one or more visitors, which run side by side.
// Among so many visitors, a client always has the same.
func Read(ctx context.Context, path string, ports []uint16, visitors ...Visitor) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, input.Unreadable(path, err)
	}
	defer file.Close()
	return Parse(ctx, path, file, ports, visitors...)
}

// Parse is Read for a stream. The name is only for messages.
func Parse(ctx context.Context, name string, r io.Reader, ports []uint16, visitors ...Visitor) (Summary, error) {
	content, stop := decompressed(stoppable{ctx, r})
	defer stop()
	if _, err := content.Peek(1); err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil &&
		!errors.Is(err, io.ErrUnexpectedEOF) {
		return Summary{}, input.Unreadable(name, err)
	}
	d := &decoder{ports: ports}
	d.Summary = Summary{File: name, Asked: map[Address]*Server{}, Prints: map[uint32]Print{}}
	err := io.ErrUnexpectedEOF
	if read := formatOf(content); read != nil {
		for _, visit := range visitors {
			d.parts = append(d.parts, startPart(visit))
		}
		err = read(d, content)
		if err := d.finish(); err != nil {
			return Summary{}, err
		}
	} else if content.Buffered() > 0 {
		return Summary{}, fault.BadInputf("%w", ErrNoCapture).At(name, 0).
			WithFix("capture with `tcpdump -w FILE port 53`; gzip, zstd, xz, bzip2 and lz4 are unpacked")
	}
	switch {
	case ctx.Err() != nil:
		return Summary{}, ctx.Err()
	case fault.KindOf(err) == fault.BadInput:
		return Summary{}, fault.From(err).At(name, 0)
	case errors.Is(err, io.ErrUnexpectedEOF):
		d.Broken = "cut off"
	case err != nil:
		d.Broken = fmt.Sprintf("cut off by damage (%v)", err)
	}
	d.Covered = keyset.Merge(d.Covered)
	return d.Summary, nil
}

// stoppable is a reader that ends with its context.
type stoppable struct {
	ctx context.Context
	io.Reader
}

func (s stoppable) Read(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.Reader.Read(p)
}

// A decoder turns one file's packets into messages.
type decoder struct {
	Summary
	ports []uint16
	parts []part
	// now is the time of the packet in hand.
	now uint32
}

func (d *decoder) noteAsked(client, server Address, wire []byte) {
	const most = 1 << 12
	s := d.Asked[server]
	if s == nil {
		s = &Server{client: client}
		if len(d.Asked) < most {
			d.Asked[server] = s
		}
	}
	s.Queries++
	s.Iterated, s.Shared = s.Iterated || isIterative(wire), s.Shared || client != s.client
}

func (d *decoder) noteMachine(name []byte) {
	const most = 16
	isIt := func(known string) bool { return known == string(name) }
	if len(bytes.TrimLeft(name, "\x00")) > 0 && len(d.Machines) < most && !slices.ContainsFunc(d.Machines, isIt) {
		d.Machines = append(d.Machines, string(name))
	}
}

// begin counts a packet, and reports whether it has a time.
func (d *decoder) begin(at int64) bool {
	// No resolver is silent for longer (RFC 5011 section 2.3), so a wider gap is a pause or a damaged date.
	const longestGap, mostSpans = 15 * input.Day, 1000
	d.Packets++
	last := len(d.Covered) - 1
	switch {
	case at < 0 || at >= math.MaxUint32:
		d.Malformed++
		return false
	case last >= 0 && (last == mostSpans || d.Covered[last].From-longestGap < at && at < d.Covered[last].To+longestGap):
		span := &d.Covered[last]
		span.From, span.To = min(span.From, at), max(span.To, at+1)
	default:
		d.Covered = append(d.Covered, keyset.Span{From: at, To: at + 1})
	}
	d.now = uint32(at)
	return true
}
