package capture

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"

	"golang.org/x/net/dns/dnsmessage"

	"halvard.example/rollcall/keyset"
)

const (
	headerBytes = 12
	// plainBuffer is that of a query without EDNS, and the least that one with it can mean (RFC 6891 section 6.2.3).
	plainBuffer  = 512
	typeDNSKEY   = 48
	optionKeyTag = 14
	signalPrefix = "_ta-"
)

func isReply(wire []byte) bool { return len(wire) >= headerBytes && wire[2]&0x80 != 0 }

func isForKeys(q *dnsmessage.Question) bool {
	return q.Type == typeDNSKEY && q.Class == dnsmessage.ClassINET && q.Name.Length == 1
}

func (d *decoder) reply(client Address, wire []byte) {
	var parser dnsmessage.Parser
	header, err := parser.Start(wire)
	if err != nil {
		d.Malformed++
	} else if header.Response && header.Truncated {
		question, _ := parser.Question() // A server may leave even that out.
		d.message = Message{Client: client, At: d.message.At, Truncated: true, ForKeys: isForKeys(&question)}
		d.visit(&d.message)
	}
}

func (d *decoder) query(client Address, over keyset.Transport, wire []byte) {
	var parser dnsmessage.Parser
	header, err := parser.Start(wire)
	d.message = Message{Client: client, At: d.message.At, Transport: over, Buffer: plainBuffer}
	switch {
	case err != nil || header.Response || d.question(&parser) != nil || d.options(&parser) != nil:
		d.Malformed++
	case header.OpCode == 0:
		d.Queries++
		d.visit(&d.message)
	}
}

// question goes by the name alone for a signal, since a resolver that minimises its queries changes the type.
func (d *decoder) question(parser *dnsmessage.Parser) error {
	q, err := parser.Question()
	if err != nil {
		return err
	}
	d.message.ForKeys = isForKeys(&q)
	name := q.Name.Data[:q.Name.Length-1]
	if len(name) > len(signalPrefix) && bytes.EqualFold(name[:len(signalPrefix)], []byte(signalPrefix)) &&
		bytes.IndexByte(name, '.') < 0 {
		d.signal(name)
	}
	return errors.Join(parser.SkipAllQuestions(), parser.SkipAllAnswers(), parser.SkipAllAuthorities())
}

func (d *decoder) options(parser *dnsmessage.Parser) error {
	header, err := parser.AdditionalHeader()
	for err == nil && header.Type != dnsmessage.TypeOPT {
		if err := parser.SkipAdditional(); err != nil {
			return err
		}
		header, err = parser.AdditionalHeader()
	}
	if errors.Is(err, dnsmessage.ErrSectionDone) {
		return nil
	}
	d.message.Buffer = max(uint16(header.Class), plainBuffer)
	if err != nil || !d.message.ForKeys || header.Length == 0 {
		return err
	}
	record, err := parser.OPTResource()
	for _, option := range record.Options {
		if option.Code == optionKeyTag && len(option.Data) > 0 && len(option.Data)%2 == 0 {
			label := append(make([]byte, 0, 64), signalPrefix...)
			for tag := range slices.Chunk(option.Data, 2) {
				label = append(hex.AppendEncode(label, tag), '-')
			}
			d.signal(label[:len(label)-1])
		}
	}
	return err
}

// signal adds one to the message. A cache may send its clients' beside its own (RFC 8145 section 4.2.2.1).
func (d *decoder) signal(label []byte) {
	const mostKept, mostInQuery = 1000, 8
	alone, ok := d.labels[string(label)]
	if !ok {
		alone = []string{string(bytes.ToLower(label))}
		if len(d.labels) < mostKept {
			d.labels[string(label)] = alone
		}
	}
	switch own := d.message.Signals; {
	case own == nil:
		d.message.Signals = alone
	case len(own) < mostInQuery:
		d.message.Signals = slices.Concat(own, alone)
	}
}
