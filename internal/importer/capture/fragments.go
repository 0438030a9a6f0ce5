package capture

import (
	"bytes"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/ip4defrag"
	"github.com/gopacket/gopacket/ip6defrag"
	"github.com/gopacket/gopacket/layers"
)

type datagramID struct {
	from, to Address
	number   uint32
}

// fragments is what has come of one datagram. Each counts as incomplete until the last is there.
type fragments struct {
	*ip4defrag.IPv4Defragmenter
	*ip6defrag.IPv6Defragmenter
	began        time.Time
	count, bytes int64
}

// join counts the fragment in hand, and has add put it with the others. That reports whether they are now whole.
func (p *packets) join(number uint32, offset uint16, payload []byte, add func(*fragments) bool) (whole bool) {
	// A host waits about so long. The other two bound the memory.
	const patience, mostDatagrams, mostBytes = 30 * time.Second, 1 << 10, 16 << 10
	if p.isCopy(uint64(number)<<32|uint64(offset), payload) {
		p.Repeated++
		return false
	}
	id := datagramID{p.from, p.to, number}
	f := p.fragmented[id]
	if f == nil || p.time.Sub(f.began).Abs() > patience {
		if len(p.fragmented) == mostDatagrams {
			clear(p.fragmented)
		}
		f = &fragments{ip4defrag.NewIPv4Defragmenter(), ip6defrag.NewIPv6Defragmenter(), p.time, 0, 0}
		p.fragmented[id] = f
	}
	p.Incomplete++
	f.count, f.bytes = f.count+1, f.bytes+int64(len(payload))
	whole = add(f)
	if whole {
		p.Incomplete -= f.count
	}
	if whole || f.bytes > mostBytes {
		delete(p.fragmented, id)
	}
	return whole
}

// join4 returns the payload of the datagram that an IPv4 fragment completes, if it does.
func (p *packets) join4() (next gopacket.LayerType, payload []byte, whole bool) {
	piece := p.ip4
	piece.Payload = bytes.Clone(piece.Payload)
	whole = p.join(uint32(piece.Id), piece.FragOffset, piece.Payload, func(f *fragments) bool {
		all, _ := f.DefragIPv4(&piece) // One that does not fit the others stays incomplete.
		if all != nil {
			next, payload = all.NextLayerType(), all.Payload
		}
		return all != nil
	})
	return next, payload, whole
}

// join6 is join4 for the bytes from IPv6's fragment header on.
func (p *packets) join6(data []byte) (next gopacket.LayerType, payload []byte, whole bool) {
	header := gopacket.NewPacket(data, layers.LayerTypeIPv6Fragment, gopacket.Default)
	piece, ok := header.Layer(layers.LayerTypeIPv6Fragment).(*layers.IPv6Fragment)
	if !ok {
		p.Malformed++
		return next, nil, false
	}
	whole = p.join(piece.Identification, piece.FragmentOffset, piece.Payload, func(f *fragments) bool {
		all := f.DefragIPv6(new(p.ip6), piece)
		if all != nil {
			next, payload = all.NextLayerType(), all.Payload
		}
		return all != nil
	})
	return next, payload, whole
}
