package device

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
)

// TimeServer gives a device the trial's time by SNTP (RFC 4330). It answers no other host, whose clock it would ruin.
type TimeServer struct {
	socket *net.UDPConn
	device netip.Addr
	// wait bounds the time until the device asks, and pause is the time that it then has to set its clock.
	wait, pause time.Duration

	mu    sync.Mutex
	ahead time.Duration
	// told is closed once the device has been given a time that is so far ahead.
	told chan struct{}
}

// ServeTime begins with the real time.
func ServeTime(listen netip.AddrPort, o Options) (*TimeServer, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listen))
	if err != nil {
		return nil, fault.BadInputf("cannot serve the time on %s: %w", listen, err).
			WithFix("give --set-clock, or a free --ntp-port; ports below 1024 need privileges")
	}
	s := &TimeServer{socket: socket, device: o.Device.Addr().Unmap(), wait: o.Wait, pause: o.Pause}
	go s.serve()
	return s, nil
}

// Close stops it.
func (s *TimeServer) Close() error { return s.socket.Close() }

// SetClock serves a new time, and waits for the device to ask for it.
func (s *TimeServer) SetClock(ctx context.Context, to time.Time) error {
	told := make(chan struct{})
	s.mu.Lock()
	s.ahead, s.told = time.Until(to), told
	s.mu.Unlock()
	select {
	case <-told:
		parallel.Sleep(ctx, s.pause)
	case <-time.After(s.wait):
		return inconclusivef("It did not ask %s for the time within %s, so it ignores the clock.",
			s.socket.LocalAddr(), s.wait)
	case <-ctx.Done():
	}
	return ctx.Err()
}

// packet is the message of RFC 4330 section 4.
type packet struct {
	VersionAndMode, Stratum                 uint8
	Poll, Precision                         int8
	Delay, Dispersion                       uint32
	Source                                  [4]byte
	Reference, Originate, Receive, Transmit uint64
}

const (
	versionBits, modeBits  = 0x38, 0x07
	clientMode, serverMode = 3, 4
)

func (s *TimeServer) serve() {
	for buffer := make([]byte, 512); ; {
		size, client, err := s.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		var request packet
		_, err = binary.Decode(buffer[:size], binary.BigEndian, &request)
		if err == nil && request.VersionAndMode&modeBits == clientMode && client.Addr().Unmap() == s.device {
			s.answer(&request, client)
		}
	}
}

func (s *TimeServer) answer(request *packet, client netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := timestamp(time.Now().Add(s.ahead))
	reply, _ := binary.Append(nil, binary.BigEndian, packet{ // Every field has a fixed size.
		VersionAndMode: request.VersionAndMode&versionBits | serverMode, Stratum: 1, Poll: request.Poll, Precision: -20,
		Source:    [4]byte{'L', 'O', 'C', 'L'},
		Reference: now, Originate: request.Transmit, Receive: now, Transmit: now,
	})
	if _, err := s.socket.WriteToUDPAddrPort(reply, client); err == nil && s.told != nil {
		close(s.told)
		s.told = nil
	}
}

// timestamp wraps around in 2036, as RFC 4330 section 3 intends.
func timestamp(t time.Time) uint64 {
	const before1970 = 2_208_988_800
	return uint64(t.Unix()+before1970)<<32 | uint64(t.Nanosecond())<<32/1e9
}
