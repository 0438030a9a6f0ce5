package capture

import (
	"bufio"
	"encoding/binary"

	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"halvard.example/rollcall/internal/base/fault"
)

func (d *decoder) readPcap(content *bufio.Reader) error {
	file, err := pcapgo.NewReader(content)
	if err != nil {
		return unexpected(err)
	}
	if links[file.LinkType()] == nil {
		return fault.BadInputf("the capture has the link type %d, which cannot be read", file.LinkType()).
			WithFix("capture on an Ethernet interface, or with `tcpdump -i any`")
	}
	p := newPackets(d)
	defer p.close()
	return eachRecord(content, func() error {
		data, info, err := file.ZeroCopyReadPacketData()
		if err == nil {
			p.frame(info.Timestamp, file.LinkType(), data)
		}
		return err
	})
}

func (d *decoder) readPcapng(content *bufio.Reader) error {
	file, err := pcapgo.NewNgReader(&respelt{content: content}, pcapgo.NgReaderOptions{WantMixedLinkType: true})
	if err != nil {
		return unexpected(err)
	}
	p := newPackets(d)
	defer p.close()
	for {
		data, info, err := file.ZeroCopyReadPacketData()
		if err != nil {
			return unlessEnd(err)
		}
		p.frame(info.Timestamp, info.AncillaryData[0].(layers.LinkType), data)
	}
}

// respelt is a pcapng file with equal values in place of two that gopacket mistakes: the version 1.0 for 1.2, and
// times in units of 2^0 seconds for 10^0 (sections 4.1 and 4.2 of the pcapng draft).
type respelt struct {
	content *bufio.Reader
	order   binary.ByteOrder
	// left counts the bytes before the next block.
	left int64
}

func (r *respelt) Read(p []byte) (int, error) {
	if r.left == 0 {
		r.left = r.beginBlock()
	}
	n, err := r.content.Read(p[:min(int64(len(p)), r.left)])
	r.left -= int64(n)
	return n, err
}

// beginBlock respells the next block within the buffer, and returns its length. It leaves any damage to gopacket.
func (r *respelt) beginBlock() int64 {
	const section, description, headBytes, resolution = "\n\r\r\n", 1, 16, 9
	head, _ := r.content.Peek(headBytes)
	if len(head) < headBytes {
		return headBytes
	}
	if string(head[:4]) == section {
		r.order = binary.LittleEndian
		if head[8] == 0x1a {
			r.order = binary.BigEndian
		}
		if minor := head[14:]; r.order.Uint16(minor) == 2 {
			clear(minor)
		}
	}
	length := max(int64(r.order.Uint32(head[4:])), 1)
	if r.order.Uint32(head) == description {
		block, _ := r.content.Peek(int(min(length, bufferBytes)))
		for at := headBytes; at+4 < len(block); at += 4 + (int(r.order.Uint16(block[at+2:]))+3)&^3 {
			if r.order.Uint16(block[at:]) == resolution && block[at+4] == 0 {
				block[at+4] = 0x80
			}
		}
	}
	return length
}
