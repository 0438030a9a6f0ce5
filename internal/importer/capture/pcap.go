package capture

import (
	"bufio"
	"net"
	"net/netip"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/keyset"
)

func (d *decoder) readPcap(content *bufio.Reader) error {
	file, err := pcapgo.NewReader(content)
	if err != nil {
		return unexpected(err)
	}
	if firstLayer(file.LinkType(), nil) == gopacket.LayerTypeZero {
		return fault.BadInputf("the capture has the link type %d, which cannot be read", file.LinkType()).
			WithFix("capture on an Ethernet interface, or with `tcpdump -i any`")
	}
	p := newPackets(d)
	defer p.dropStreams()
	return eachRecord(content, func() error {
		data, info, err := file.ZeroCopyReadPacketData()
		if err == nil && d.begin(info.Timestamp.Unix()) {
			p.decode(file.LinkType(), data)
		}
		return err
	})
}

func (d *decoder) readPcapng(content *bufio.Reader) error {
	file, err := pcapgo.NewNgReader(content, pcapgo.NgReaderOptions{WantMixedLinkType: true})
	if err != nil {
		return unexpected(err)
	}
	p := newPackets(d)
	defer p.dropStreams()
	for {
		data, info, err := file.ZeroCopyReadPacketData()
		if err != nil {
			return unlessEnd(err)
		}
		if d.begin(info.Timestamp.Unix()) {
			p.decode(info.AncillaryData[0].(layers.LinkType), data)
		}
	}
}

// firstLayer returns LayerTypeZero for a link that no name server has.
func firstLayer(link layers.LinkType, data []byte) gopacket.LayerType {
	const rawOnLinux, rawOnOpenBSD = 12, 14
	switch link {
	case layers.LinkTypeEthernet:
		return layers.LayerTypeEthernet
	case layers.LinkTypeLinuxSLL:
		return layers.LayerTypeLinuxSLL
	case layers.LinkTypeLinuxSLL2:
		return layers.LayerTypeLinuxSLL2
	case layers.LinkTypeNull, layers.LinkTypeLoop:
		return layers.LayerTypeLoopback
	case layers.LinkTypeRaw, layers.LinkTypeIPv4, layers.LinkTypeIPv6, rawOnLinux, rawOnOpenBSD:
		if len(data) > 0 && data[0]>>4 == 6 {
			return layers.LayerTypeIPv6
		}
		return layers.LayerTypeIPv4
	}
	return gopacket.LayerTypeZero
}

// packets takes the headers off a file's packets. Of a tunnel's, the innermost count.
type packets struct {
	*decoder
	known gopacket.DecodingLayerContainer
	// parser is for packets that begin with first.
	parser  *gopacket.DecodingLayerParser
	first   gopacket.LayerType
	parsers map[gopacket.LayerType]*gopacket.DecodingLayerParser
	found   []gopacket.LayerType
	ip4     layers.IPv4
	ip6     layers.IPv6
	udp     layers.UDP
	tcp     layers.TCP
	streams map[connection]*stream
}

func newPackets(d *decoder) *packets {
	p := &packets{
		decoder: d, known: gopacket.DecodingLayerSparse(nil), streams: map[connection]*stream{},
		parsers: map[gopacket.LayerType]*gopacket.DecodingLayerParser{},
	}
	for _, layer := range []gopacket.DecodingLayer{
		&layers.Ethernet{}, &layers.Dot1Q{}, &layers.LinuxSLL{}, &layers.LinuxSLL2{}, &layers.Loopback{},
		&layers.GRE{}, &layers.ERSPANII{}, &layers.IPv6ExtensionSkipper{}, &fragment{},
		&p.ip4, &p.ip6, &p.udp, &p.tcp,
	} {
		p.known = p.known.Put(layer)
	}
	return p
}

// fragment ends the decoding at IPv6's fragment header, as happens for IPv4. Only whole replies are so large.
type fragment struct{ layers.IPv6Fragment }

func (*fragment) NextLayerType() gopacket.LayerType { return gopacket.LayerTypeFragment }

func (p *packets) parserFor(first gopacket.LayerType) *gopacket.DecodingLayerParser {
	if first == p.first {
		return p.parser
	}
	if p.parsers[first] == nil {
		parser := gopacket.NewDecodingLayerParser(first)
		parser.SetDecodingLayerContainer(p.known)
		parser.IgnoreUnsupported = true
		p.parsers[first] = parser
	}
	p.first, p.parser = first, p.parsers[first]
	return p.parser
}

func (p *packets) decode(link layers.LinkType, data []byte) {
	first := firstLayer(link, data)
	if first == gopacket.LayerTypeZero {
		return
	}
	if p.parserFor(first).DecodeLayers(data, &p.found) != nil {
		p.Malformed++
		return
	}
	var from, to net.IP
	for _, layer := range p.found {
		switch layer {
		case layers.LayerTypeIPv4:
			from, to = p.ip4.SrcIP, p.ip4.DstIP
		case layers.LayerTypeIPv6:
			from, to = p.ip6.SrcIP, p.ip6.DstIP
		case layers.LayerTypeUDP:
			p.datagram(from, to)
		case layers.LayerTypeTCP:
			if slices.Contains(p.ports, uint16(p.tcp.DstPort)) {
				p.segment(connection{addressOf(from), addressOf(to), uint16(p.tcp.SrcPort)})
			}
		}
	}
}

func (p *packets) datagram(from, to net.IP) {
	inbound := slices.Contains(p.ports, uint16(p.udp.DstPort))
	outbound := slices.Contains(p.ports, uint16(p.udp.SrcPort))
	switch {
	case outbound && (!inbound || isReply(p.udp.Payload)):
		p.reply(addressOf(to), p.udp.Payload)
	case inbound:
		p.query(addressOf(from), keyset.UDP, p.udp.Payload)
	}
}

func addressOf(ip []byte) Address {
	address, _ := netip.AddrFromSlice(ip)
	return address.As16()
}
