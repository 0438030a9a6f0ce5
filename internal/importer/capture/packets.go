package capture

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/keyset"
)

// Switches used these types for outer VLAN tags before IEEE 802.1ad, and many still do.
func init() {
	for _, outer := range []int{0x9100, 0x9200, 0x9300} {
		layers.EthernetTypeMetadata[outer] = layers.EthernetTypeMetadata[layers.EthernetTypeQinQ]
	}
}

// A link returns the layer with which to begin decoding a frame, and its bytes.
type link func(frame []byte) (gopacket.LayerType, []byte)

const rawOnLinux, rawOnOpenBSD = 12, 14

var links = map[layers.LinkType]link{
	layers.LinkTypeEthernet:  beginsWith(layers.LayerTypeEthernet),
	layers.LinkTypeNull:      beginsWith(layers.LayerTypeLoopback),
	layers.LinkTypeLoop:      beginsWith(layers.LayerTypeLoopback),
	layers.LinkTypeLinuxSLL:  cooked(16, 14),
	layers.LinkTypeLinuxSLL2: cooked(20, 0),

	layers.LinkTypeRaw: raw, layers.LinkTypeIPv4: raw, layers.LinkTypeIPv6: raw, rawOnLinux: raw, rawOnOpenBSD: raw,
}

func beginsWith(first gopacket.LayerType) link {
	return func(frame []byte) (gopacket.LayerType, []byte) { return first, frame }
}

// cooked is the link of `tcpdump -i any`. Only its protocol field matters, whatever the hardware and its addresses.
func cooked(headerBytes, protocolAt int) link {
	return func(frame []byte) (gopacket.LayerType, []byte) {
		if len(frame) < headerBytes {
			return gopacket.LayerTypeZero, nil
		}
		return layers.EthernetType(binary.BigEndian.Uint16(frame[protocolAt:])).LayerType(), frame[headerBytes:]
	}
}

func raw(frame []byte) (gopacket.LayerType, []byte) {
	if len(frame) > 0 && frame[0]>>4 == 6 {
		return layers.LayerTypeIPv6, frame
	}
	return layers.LayerTypeIPv4, frame
}

// packets takes the headers off a file's packets. Of a tunnel's, the innermost count.
type packets struct {
	*decoder
	known gopacket.DecodingLayerContainer
	// These are of the packet in hand.
	time     time.Time
	from, to Address
	ethernet layers.Ethernet
	ip4      layers.IPv4
	ip6      layers.IPv6
	udp      layers.UDP
	tcp      layers.TCP

	// recent holds the latest datagrams, each in the row that its hash and its second give.
	recent [1 << 12][16]struct {
		hash uint64
		at   int64
	}
	fragmented map[datagramID]*fragments
	streams    *streams
}

func newPackets(d *decoder) *packets {
	p := &packets{decoder: d, known: gopacket.DecodingLayerSparse(nil), fragmented: map[datagramID]*fragments{}}
	for _, layer := range []gopacket.DecodingLayer{
		&p.ethernet, &layers.Dot1Q{}, &layers.Loopback{}, &layers.GRE{}, &layers.ERSPANII{},
		&layers.IPv6ExtensionSkipper{}, &p.ip4, &p.ip6, &p.udp, &p.tcp,
	} {
		p.known = p.known.Put(layer)
	}
	return p
}

// close reads or counts whatever still waits for further packets.
func (p *packets) close() {
	if p.streams != nil {
		p.streams.FlushAll()
	}
}

func (p *packets) frame(at time.Time, kind layers.LinkType, data []byte) {
	defer func() {
		if recover() != nil { // gopacket's layers leave it to their caller to survive a packet that is too short.
			p.Malformed++
		}
	}()
	p.time, p.ethernet.DstMAC = at, nil
	switch open := links[kind]; {
	case !p.begin(at.Unix()):
	case open == nil:
		p.Unread++
	default:
		p.decode(open(data))
	}
}

func (p *packets) decode(next gopacket.LayerType, data []byte) {
	for whole := true; whole; {
		layer, known := p.known.Decoder(next)
		if !known {
			p.Unread++
			return
		}
		if next == layers.LayerTypeIPv6Fragment {
			next, data, whole = p.join6(data)
			continue
		}
		if layer.DecodeFromBytes(data, gopacket.NilDecodeFeedback) != nil {
			p.Malformed++
			return
		}
		next, data = layer.NextLayerType(), layer.LayerPayload()
		switch layer {
		case &p.ip4:
			p.from, p.to = addressOf(p.ip4.SrcIP), addressOf(p.ip4.DstIP)
			if next == gopacket.LayerTypeFragment {
				next, data, whole = p.join4()
			}
		case &p.ip6:
			p.from, p.to = addressOf(p.ip6.SrcIP), addressOf(p.ip6.DstIP)
		case &p.udp:
			p.datagram()
			return
		case &p.tcp:
			p.segment()
			return
		}
	}
}

func (p *packets) datagram() {
	inbound := slices.Contains(p.ports, uint16(p.udp.DstPort))
	outbound := slices.Contains(p.ports, uint16(p.udp.SrcPort))
	switch {
	case outbound && (!inbound || isReply(p.udp.Payload)):
		p.reply(p.to, p.udp.Payload)
	case !inbound:
		p.Unread++
	case p.isCopy(uint64(p.udp.SrcPort)<<16|uint64(p.udp.DstPort), p.udp.Payload):
		p.Repeated++
	default:
		p.noteAsked(p.from, p.to, p.udp.Payload)
		p.noteMachine(p.ethernet.DstMAC)
		p.query(p.from, arrival{keyset.UDP, uint16(p.udp.SrcPort), p.time.Nanosecond()}, p.udp.Payload)
	}
}

func (p *packets) segment() {
	switch {
	case slices.Contains(p.ports, uint16(p.tcp.DstPort)):
		if p.streams == nil {
			p.streams = newStreams(p.decoder)
		}
		p.streams.add(connection{p.from, p.to, p.tcp.SrcPort, p.tcp.DstPort}, &p.tcp, p.time)
	case !slices.Contains(p.ports, uint16(p.tcp.SrcPort)):
		p.Unread++
	}
}

// isCopy reports whether the datagram or fragment in hand was captured a moment ago, as on a bridge and again on its
// port. No resolver asks again so soon. header has what tells it from others between the same addresses.
func (p *packets) isCopy(header uint64, payload []byte) bool {
	hash := header
	for _, part := range [...][]byte{p.from[:], p.to[:], payload} {
		hash = xxh3.HashSeed(part, hash)
	}
	now := p.time.UnixNano()
	rowAt := func(second int64) uint64 { return (hash + uint64(second)) % uint64(len(p.recent)) }
	for second := p.time.Add(-time.Millisecond).Unix(); second <= p.time.Add(time.Millisecond).Unix(); second++ {
		for _, earlier := range &p.recent[rowAt(second)] {
			if earlier.hash == hash && time.Duration(now-earlier.at).Abs() < time.Millisecond {
				return true
			}
		}
	}
	row := &p.recent[rowAt(p.time.Unix())]
	copy(row[1:], row[:])
	row[0].hash, row[0].at = hash, now
	return false
}

func addressOf(ip []byte) Address {
	address, _ := netip.AddrFromSlice(ip)
	return address.As16()
}
