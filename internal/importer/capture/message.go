package capture

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"slices"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	headerBytes = 12
	// plainBuffer is that of a query without EDNS, and the least that one with it can mean (RFC 6891 section 6.2.3).
	plainBuffer  = 512
	typeDNSKEY   = 48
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

func isTruncated(wire []byte) bool { return wire[2]&0x02 != 0 }

func isForKeys(q *dnsmessage.Question) bool {
	return q.Type == typeDNSKEY && q.Class == dnsmessage.ClassINET && q.Name.Length == 1
}

// A parser completes messages from their bytes.
type parser struct {
	parsed
	wire    dnsmessage.Parser
	message *Message
	// labels holds the signals that were met, so that the usual ones cost no memory.
	labels map[string][]string
}

// parse returns those of a batch's messages that are sound.
func (p *parser) parse(b *batch) []Message {
	sound, start := b.messages[:0], int32(0)
	for i, end := range b.ends {
		header, _ := p.wire.Start(b.wire[start:end]) // Each has a whole header.
		p.message, start = &b.messages[i], end
		if p.message.Truncated {
			question, _ := p.wire.Question() // A server may leave even that out.
			p.message.ForKeys = isForKeys(&question)
			sound = append(sound, *p.message)
			continue
		}
		switch err := cmp.Or(p.question(), p.options()); {
		case errors.Is(err, errOwn):
		case err != nil:
			p.malformed++
		case header.OpCode == 0:
			p.queries++
			sound = append(sound, *p.message)
		}
	}
	return sound
}

// question goes by the name alone for a signal, since a resolver that minimises its queries changes the type.
func (p *parser) question() error {
	q, err := p.wire.Question()
	if err != nil {
		return err
	}
	p.message.ForKeys = isForKeys(&q)
	name := q.Name.Data[:q.Name.Length-1]
	if len(name) > len(signalPrefix) && bytes.EqualFold(name[:len(signalPrefix)], []byte(signalPrefix)) &&
		bytes.IndexByte(name, '.') < 0 {
		p.signal(name)
	}
	return errors.Join(p.wire.SkipAllQuestions(), p.wire.SkipAllAnswers(), p.wire.SkipAllAuthorities())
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
