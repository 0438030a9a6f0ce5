// Package capturetest writes captures for tests, with other code than reads them.
package capturetest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	dnstap "github.com/dnstap/golang-dnstap"
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
)

const clientPort = 40000

// A Packet is one DNS message between a client and the root.
type Packet struct {
	At         time.Time
	Client     netip.Addr
	TCP, Reply bool
	Wire       []byte
	// Machine stands for the root's server, in its hardware address and in dnstap. With zero, neither names it.
	Machine byte
}

// Query returns one over UDP. A buffer of 0 leaves out EDNS.
func Query(at time.Time, client, name string, rrtype, buffer uint16, options ...dns.EDNS0) Packet {
	query := new(dns.Msg).SetQuestion(name, rrtype)
	query.Id, query.RecursionDesired = 1, false
	if buffer > 0 {
		query.SetEdns0(buffer, true).IsEdns0().Option = options
	}
	return Packet{At: at, Client: netip.MustParseAddr(client), Wire: must.Have(query.Pack())}
}

// Fetch returns a usual query for the key set.
func Fetch(at time.Time, client string) Packet { return Query(at, client, ".", dns.TypeDNSKEY, 1232) }

// OverTCP returns the same query over TCP.
func (p Packet) OverTCP() Packet {
	p.TCP = true
	return p
}

// Truncated returns the truncated reply to a query.
func (p Packet) Truncated() Packet {
	p.Reply, p.Wire = true, bytes.Clone(p.Wire)
	p.Wire[2] |= 0x82
	return p
}

// Frame returns the packet on Ethernet.
func (p Packet) Frame() []byte {
	if p.TCP {
		sequence := crc32.ChecksumIEEE(fmt.Append(nil, p.At.UnixNano(), p.Wire)) // Each has its own connection.
		return p.Segment(sequence, append(binary.BigEndian.AppendUint16(nil, uint16(len(p.Wire))), p.Wire...))
	}
	return p.Segment(0, p.Wire)
}

// Segment is Frame with any payload and, for TCP, a sequence number.
func (p Packet) Segment(sequence uint32, payload []byte) []byte {
	from, to := net.IP(p.Client.AsSlice()), net.IP{203, 0, 113, 53}
	if p.Client.Is6() {
		to = net.ParseIP("2001:db8:53::53")
	}
	var fromPort, toPort uint16 = clientPort, 53
	if p.Reply {
		from, to = to, from
		fromPort, toPort = toPort, fromPort
	}
	protocol := layers.IPProtocolUDP
	var transport, network gopacket.SerializableLayer
	transport = &layers.UDP{SrcPort: layers.UDPPort(fromPort), DstPort: layers.UDPPort(toPort)}
	if p.TCP {
		protocol = layers.IPProtocolTCP
		transport = &layers.TCP{SrcPort: layers.TCPPort(fromPort), DstPort: layers.TCPPort(toPort), Seq: sequence}
	}
	link := &layers.Ethernet{SrcMAC: make([]byte, 6), DstMAC: make([]byte, 6), EthernetType: layers.EthernetTypeIPv4}
	if !p.Reply {
		link.DstMAC[5] = p.Machine
	}
	network = &layers.IPv4{Version: 4, TTL: 64, SrcIP: from, DstIP: to, Protocol: protocol}
	if p.Client.Is6() {
		link.EthernetType = layers.EthernetTypeIPv6
		network = &layers.IPv6{Version: 6, HopLimit: 64, SrcIP: from, DstIP: to, NextHeader: protocol}
	}
	frame := gopacket.NewSerializeBuffer()
	options := gopacket.SerializeOptions{FixLengths: true}
	return must.Have(frame, gopacket.SerializeLayers(frame, options, link, network, transport,
		gopacket.Payload(payload))).Bytes()
}

func info(at time.Time, frame []byte) gopacket.CaptureInfo {
	return gopacket.CaptureInfo{Timestamp: at, CaptureLength: len(frame), Length: len(frame)}
}

// Frames returns a pcap file of any link type, whose frames all have one time.
func Frames(link layers.LinkType, at time.Time, frames ...[]byte) []byte {
	var file bytes.Buffer
	add := startPcap(&file, link)
	for _, frame := range frames {
		add(at, frame)
	}
	return file.Bytes()
}

// Formats holds a writer for each.
var Formats = map[string]func(io.Writer, iter.Seq[Packet]){
	"pcap": writePcap, "pcapng": writePcapng, "dnstap": writeDnstap,
}

// As returns a file in one of the Formats.
func As(format string, packets ...Packet) []byte {
	var file bytes.Buffer
	Formats[format](&file, slices.Values(packets))
	return file.Bytes()
}

func startPcap(file io.Writer, link layers.LinkType) (add func(at time.Time, frame []byte)) {
	w := pcapgo.NewWriter(file)
	must.Have(w, w.WriteFileHeader(65535, link))
	return func(at time.Time, frame []byte) { must.Have(w, w.WritePacket(info(at, frame), frame)) }
}

func writePcap(file io.Writer, packets iter.Seq[Packet]) {
	add := startPcap(file, layers.LinkTypeEthernet)
	for p := range packets {
		add(p.At, p.Frame())
	}
}

func writePcapng(file io.Writer, packets iter.Seq[Packet]) {
	w := must.Have(pcapgo.NewNgWriter(file, layers.LinkTypeEthernet))
	for p := range packets {
		frame := p.Frame()
		must.Have(w, w.WritePacket(info(p.At, frame), frame))
	}
	must.Have(w, w.Flush())
}

func writeDnstap(file io.Writer, packets iter.Seq[Packet]) {
	w := must.Have(dnstap.NewWriter(file, nil))
	for p := range packets {
		m := &dnstap.Message{QueryAddress: p.Client.AsSlice(), SocketProtocol: dnstap.SocketProtocol_UDP.Enum()}
		if p.TCP {
			m.SocketProtocol = dnstap.SocketProtocol_TCP.Enum()
		}
		if p.Reply {
			m.Type = dnstap.Message_AUTH_RESPONSE.Enum()
			m.ResponseTimeSec, m.ResponseMessage = new(uint64(p.At.Unix())), p.Wire
		} else {
			m.Type = dnstap.Message_AUTH_QUERY.Enum()
			m.QueryPort, m.QueryTimeNsec = new(uint32(clientPort)), new(uint32(p.At.Nanosecond()))
			m.QueryTimeSec, m.QueryMessage = new(uint64(p.At.Unix())), p.Wire
		}
		tap := &dnstap.Dnstap{Type: dnstap.Dnstap_MESSAGE.Enum(), Message: m}
		if p.Machine != 0 {
			tap.Identity = []byte{p.Machine}
		}
		must.Have(w, dnstap.NewEncoder(w).Encode(tap))
	}
	must.Have(w, w.Close())
}

// File writes a pcap file into a folder of its own, and returns its path.
func File(t testing.TB, packets ...Packet) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "capture")
	if err := os.WriteFile(path, As("pcap", packets...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
