package capture

import (
	"bufio"
	"encoding/binary"
	"math"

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
	// The statistics repeat each other's drops, and those that the packets give.
	var between uint64
	dropped := func(count uint64) { d.Dropped = max(d.Dropped, int64(min(count, math.MaxInt64))) }
	file, err := pcapgo.NewNgReader(&respelt{content: content}, pcapgo.NgReaderOptions{
		WantMixedLinkType: true,
		StatisticsCallback: func(_ int, counts pcapgo.NgInterfaceStatistics) {
			if counts.PacketsDropped != pcapgo.NgNoValue64 {
				dropped(counts.PacketsDropped)
			}
		},
	})
	if err != nil {
		return unexpected(err)
	}
	p := newPackets(d)
	defer p.close()
	for {
		data, info, options, err := file.ZeroCopyReadPacketDataWithOptions()
		if err != nil {
			return unlessEnd(err)
		}
		if options.DropCount != nil {
			between += *options.DropCount
			dropped(between)
		}
		p.frame(info.Timestamp, info.AncillaryData[0].(layers.LinkType), data)
	}
}

// respelt is a pcapng file with equal values in place of those that gopacket mistakes: the version 1.0 for 1.2,
// times in units of 2^0 seconds for 10^0, and the interface's drops for the system's (sections 4.1, 4.2 and 4.6 of the
// pcapng draft).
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
	const section, description, statistics, headBytes = "\n\r\r\n", 1, 5, 16
	const resolution, interfaceDrops, systemDrops = 9, 5, 7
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
	switch r.order.Uint32(head) {
	case description:
		r.eachOption(headBytes, length, func(code uint16, option []byte) {
			if code == resolution && option[4] == 0 {
				option[4] = 0x80
			}
		})
	case statistics:
		r.eachOption(headBytes+4, length, func(code uint16, option []byte) {
			if (code == interfaceDrops || code == systemDrops) && len(option) >= 12 {
				r.order.PutUint16(option, interfaceDrops)
				if r.order.Uint64(option[4:]) == 0 { // gopacket keeps only the last count.
					r.order.PutUint16(option, math.MaxUint16)
				}
			}
		})
	}
	return length
}

// eachOption visits those of the next block, each with the rest of that block.
func (r *respelt) eachOption(first int, length int64, visit func(code uint16, option []byte)) {
	block, _ := r.content.Peek(int(min(length, bufferBytes)))
	for at := first; at+4 < len(block); at += 4 + (int(r.order.Uint16(block[at+2:]))+3)&^3 {
		visit(r.order.Uint16(block[at:]), block[at:])
	}
}
