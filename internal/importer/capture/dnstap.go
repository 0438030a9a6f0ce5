package capture

import (
	"bufio"
	"errors"
	"io"

	framestream "github.com/farsightsec/golang-framestream"
	"google.golang.org/protobuf/encoding/protowire"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/keyset"
)

// The fields of dnstap.proto that are read. The first two are of Dnstap, and the others are of its Message.
const (
	fieldIdentity, fieldMessage = 1, 14

	fieldType            = 1
	fieldProtocol        = 3
	fieldQueryAddress    = 4
	fieldQueryPort       = 6
	fieldQuerySecond     = 8
	fieldQueryNanosecond = 9
	fieldQueryMessage    = 10
	fieldResponseSecond  = 12
	fieldResponseMessage = 14
)

// The values of its enumerations. BIND logs a query that asks for recursion as a client's.
const (
	authQuery, authResponse, clientQuery, clientResponse = 1, 2, 5, 6

	protocolUDP, protocolTCP = 1, 2
)

// readDnstap reads one stream after another, as a server leaves them that appends to its file at each start.
func (d *decoder) readDnstap(content *bufio.Reader) error {
	options := &framestream.ReaderOptions{ContentTypes: [][]byte{[]byte("protobuf:dnstap.Dnstap")}}
	frame := make([]byte, bufferBytes)
	return eachRecord(content, func() error {
		frames, err := framestream.NewReader(content, options)
		if d.Packets == 0 && err != nil && !errors.Is(unexpected(err), io.ErrUnexpectedEOF) {
			return fault.BadInputf("%w", ErrNoCapture)
		}
		for err == nil {
			next, _ := content.Peek(len(stopFrame))
			stops := string(next) == stopFrame
			var size int
			size, err = frames.ReadFrame(frame)
			if stops {
				return nil
			} else if err == nil {
				d.tap(frame[:size])
			}
		}
		return err
	})
}

// stopFrame ends a whole stream. The library gives io.EOF for that, and for a file that lacks it.
const stopFrame = "\x00\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x03"

func (d *decoder) tap(frame []byte) {
	var outer, m fields
	sound := outer.read(frame) && m.read(outer.bytes[fieldMessage])
	kind, client := m.numbers[fieldType], m.bytes[fieldQueryAddress]
	isQuery, isResponse := kind == authQuery || kind == clientQuery, kind == authResponse || kind == clientResponse
	at := int64(max(m.numbers[fieldQuerySecond], m.numbers[fieldResponseSecond]))
	if !sound || at == 0 || (isQuery || isResponse) && len(client) != 4 && len(client) != 16 {
		at = -1
	}
	port, nanosecond := uint16(m.numbers[fieldQueryPort]), int(m.numbers[fieldQueryNanosecond])
	switch protocol := m.numbers[fieldProtocol]; {
	case !d.begin(at):
	case isQuery && protocol <= protocolUDP:
		d.noteMachine(outer.bytes[fieldIdentity])
		d.query(addressOf(client), arrival{keyset.UDP, port, nanosecond}, m.bytes[fieldQueryMessage])
	case isQuery && protocol >= protocolTCP: // The encrypted transports carry a reply of any size too.
		d.query(addressOf(client), arrival{keyset.TCP, port, nanosecond}, m.bytes[fieldQueryMessage])
	case isResponse && protocol <= protocolUDP:
		d.reply(addressOf(client), m.bytes[fieldResponseMessage])
	}
}

// fields holds those of a protocol buffer by number. The generated types would allocate each one anew.
type fields struct {
	numbers [16]uint64
	bytes   [16][]byte
}

func (f *fields) read(wire []byte) (sound bool) {
	for len(wire) > 0 {
		number, kind, size := protowire.ConsumeTag(wire)
		if size < 0 {
			return false
		}
		wire = wire[size:]
		switch known := int(number) < len(f.numbers); {
		case known && kind == protowire.VarintType:
			f.numbers[number], size = protowire.ConsumeVarint(wire)
		case known && kind == protowire.Fixed32Type:
			var fixed uint32
			fixed, size = protowire.ConsumeFixed32(wire)
			f.numbers[number] = uint64(fixed)
		case known && kind == protowire.BytesType:
			f.bytes[number], size = protowire.ConsumeBytes(wire)
		default:
			size = protowire.ConsumeFieldValue(number, kind, wire)
		}
		if size < 0 {
			return false
		}
		wire = wire[size:]
	}
	return true
}
