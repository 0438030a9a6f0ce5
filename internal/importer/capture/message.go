package capture

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"github.com/zeebo/xxh3"
	"golang.org/x/net/dns/dnsmessage"

	"halvard.example/rollcall/keyset"
)

const (
	headerBytes = 12
	// plainBuffer is that of a query without EDNS, and the least that one with it can mean (RFC 6891 section 6.2.3).
	plainBuffer  = 512
	optionKeyTag = 14
	signalPrefix = "_ta-"
)

// The queries with which Rollcall watches a server have this EDNS option, and are no resolver's.
// The code is one for local use, which a server ignores (RFC 6891 sections 6.1.2 and 9).
const (
	OwnOption = 65047
	OwnMark   = "rollcall"
)

var errOwn = errors.New("the query is Rollcall's own")

func isReply(wire []byte) bool { return len(wire) >= headerBytes && wire[2]&0x80 != 0 }

func isIterative(wire []byte) bool { return len(wire) >= headerBytes && wire[2]&0x01 == 0 }

// beginsQuery reports whether a header has one question, no answer, and fewer than 256 records in each other section.
func beginsQuery(wire []byte) bool {
	return !isReply(wire) && string(wire[4:9]) == "\x00\x01\x00\x00\x00" && wire[10] == 0
}

func isTruncated(wire []byte) bool { return wire[2]&0x02 != 0 }

// A parser completes messages from their bytes.
type parser struct {
	parsed
	wire    dnsmessage.Parser
	message *Message
	// labels holds the signals that were met, so that the usual ones cost no memory.
	labels map[string][]string
	// own holds the times of Rollcall's latest queries, whose replies are no resolver's either.
	own map[exchange]uint32
}

type exchange struct {
	client Address
	id     uint16
}

// parse returns those of a batch's messages that show something of a resolver.
func (p *parser) parse(b *batch) []Message {
	kept, start := b.messages[:0], int32(0)
	for i, end := range b.ends {
		p.message = &b.messages[i]
		if wire := b.wire[start:end]; p.message.Truncated && p.reply(wire) || !p.message.Truncated && p.query(wire) {
			kept = append(kept, *p.message)
		}
		start = end
	}
	return kept
}

func (p *parser) reply(wire []byte) (keep bool) {
	m := p.message
	_, m.ForKeys, _ = question(wire) // A server may leave even that out.
	asked, isOwn := p.own[exchange{m.Client, binary.BigEndian.Uint16(wire)}]
	return !isOwn || m.At-asked > 1
}

func (p *parser) query(wire []byte) (keep bool) {
	const mostOwn = 1 << 10
	m := p.message
	header, err := p.wire.Start(wire)
	if err == nil {
		err = cmp.Or(p.question(wire), p.options())
	}
	switch {
	case errors.Is(err, errOwn):
		if len(p.own) == mostOwn {
			clear(p.own)
		}
		p.own[exchange{m.Client, header.ID}] = m.At
	case err != nil || header.Response:
		p.malformed++
		*m = Message{Client: m.Client, At: m.At, Transport: m.Transport, Garbled: true}
		return m.Transport == keyset.TCP
	case header.OpCode == 0:
		p.queries++
		p.digest += xxh3.HashSeed(wire, xxh3.HashSeed(m.Client[:], uint64(m.At)))
		return true
	}
	return false
}

// question returns the name in a message's first, and whether that asks for the root's key set.
func question(wire []byte) (name string, forKeys bool, _ error) {
	const keysInInternet = "\x00\x30\x00\x01"
	name, end, err := dns.UnpackDomainName(wire, headerBytes)
	return name, name == "." && bytes.HasPrefix(wire[end:], []byte(keysInInternet)), err
}

// question goes by the name alone for a signal, since a resolver that minimises its queries changes the type.
func (p *parser) question(wire []byte) error {
	name, forKeys, err := question(wire)
	if err != nil {
		return err
	}
	p.message.ForKeys = forKeys
	label, rest, _ := strings.Cut(name, ".")
	if rest == "" && len(label) > len(signalPrefix) && strings.EqualFold(label[:len(signalPrefix)], signalPrefix) {
		p.signal([]byte(label))
	}
	return cmp.Or(p.wire.SkipQuestion(), p.wire.SkipAllQuestions(), p.wire.SkipAllAnswers(),
		p.wire.SkipAllAuthorities())
}

func (p *parser) options() error {
	header, err := p.wire.AdditionalHeader()
	for err == nil && header.Type != dnsmessage.TypeOPT {
		if err := p.wire.SkipAdditional(); err != nil {
			return err
		}
		header, err = p.wire.AdditionalHeader()
	}
	if errors.Is(err, dnsmessage.ErrSectionDone) {
		p.message.Buffer = plainBuffer
		return nil
	}
	p.message.Buffer = max(uint16(header.Class), plainBuffer)
	if err != nil || !p.message.ForKeys || header.Length == 0 {
		return err
	}
	record, err := p.wire.OPTResource()
	for _, option := range record.Options {
		if option.Code == OwnOption && string(option.Data) == OwnMark {
			return errOwn
		}
		if option.Code == optionKeyTag && len(option.Data) > 0 && len(option.Data)%2 == 0 {
			label := append(make([]byte, 0, 64), signalPrefix...)
			for tag := range slices.Chunk(option.Data, 2) {
				label = append(hex.AppendEncode(label, tag), '-')
			}
			p.signal(label[:len(label)-1])
		}
	}
	return err
}

// signal adds one to the message. A cache may send its clients' beside its own (RFC 8145 section 4.2.2.1).
func (p *parser) signal(label []byte) {
	const mostKept, mostInQuery = 1000, 8
	alone, ok := p.labels[string(label)]
	if !ok {
		alone = []string{string(bytes.ToLower(label))}
		if len(p.labels) < mostKept {
			p.labels[string(label)] = alone
		}
	}
	switch own := p.message.Signals; {
	case own == nil:
		p.message.Signals = alone
	case len(own) < mostInQuery:
		p.message.Signals = slices.Concat(own, alone)
	}
}
