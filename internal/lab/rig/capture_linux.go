package rig

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"golang.org/x/sys/unix"
)

// capture writes the packets to and from the root into a pcap file. Unlike tcpdump, it dates them by the trial's clock.
func (b *bench) capture(root []netip.Addr) error {
	ipv4 := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	fd, socketErr := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, int(ipv4))
	file, fileErr := os.Create(b.Capture) // It has no buffer, and closes with the sandbox.
	if err := errors.Join(socketErr, fileErr); err != nil {
		return err
	}
	w := pcapgo.NewWriter(file)
	isRoot := func(ip []byte) bool { return slices.Contains(root, netip.AddrFrom4([4]byte(ip))) }
	b.watch(fd, func() {
		size, _ := unix.Read(fd, b.buffer[:])
		packet, header := b.buffer[:max(size, 0)], layers.IPv4{}
		if header.DecodeFromBytes(packet, gopacket.NilDecodeFeedback) != nil ||
			!isRoot(header.SrcIP) && !isRoot(header.DstIP) {
			return
		}
		info := gopacket.CaptureInfo{Timestamp: b.Timeline.Start.Add(b.now), CaptureLength: size, Length: size}
		if err := w.WritePacket(info, packet); err != nil {
			b.logf("capture: %v", err)
		}
	})
	return w.WriteFileHeader(uint32(len(b.buffer)), layers.LinkTypeRaw)
}
