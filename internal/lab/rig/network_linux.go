package rig

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// network runs sockets without goroutines, so that "nothing is in flight" is
// simply "no socket is readable". Over loopback a send is also the delivery.
type network struct {
	polled   []unix.PollFd
	handlers map[int]func()
	buffer   [1 << 16]byte
}

// watch calls a function whenever the socket is readable. It returns the way
// to close the socket, which may be used more than once.
func (n *network) watch(fd int, onReadable func()) (closeSocket func()) {
	n.polled = append(n.polled, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	n.handlers[fd] = onReadable
	return sync.OnceFunc(func() {
		n.polled = slices.DeleteFunc(n.polled, func(p unix.PollFd) bool { return int(p.Fd) == fd })
		delete(n.handlers, fd)
		_ = unix.Close(fd)
	})
}

// serve handles one readable socket, and reports whether it found one in time.
func (n *network) serve(wait time.Duration) bool {
	timeout := unix.NsecToTimespec(int64(wait))
	// A raw call, because for waits this short the Go scheduler's handover costs more than the resolver does.
	//nolint:gosec // Both pointers are to the structures that ppoll(2) expects.
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
		uintptr(unsafe.Pointer(unsafe.SliceData(n.polled))), uintptr(len(n.polled)),
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 {
		return true // A signal cut the wait short, so we cannot say that all is quiet.
	}
	i := slices.IndexFunc(n.polled, func(p unix.PollFd) bool { return p.Revents != 0 })
	if i >= 0 {
		n.handlers[int(n.polled[i].Fd)]()
	}
	return i >= 0
}

func socketAddress(address netip.Addr) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: address.As4(), Port: dnsPort}
}

// open makes a socket of one kind and applies attach to it, which is unix.Bind or unix.Connect.
func open(kind int, address netip.Addr, attach func(int, unix.Sockaddr) error) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if err := attach(fd, socketAddress(address)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// watchStream passes on each DNS message that arrives over a TCP connection, and closes it at its end.
func (n *network) watchStream(fd int, onMessage func([]byte)) (closeSocket func()) {
	// Both of TCP's ways to save packets wait on the real clock.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	var received []byte
	closeSocket = n.watch(fd, func() {
		size, _ := unix.Read(fd, n.buffer[:])
		if size <= 0 {
			closeSocket()
			return
		}
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		received = append(received, n.buffer[:size]...)
		for len(received) >= 2 {
			end := 2 + int(binary.BigEndian.Uint16(received))
			if len(received) < end {
				break
			}
			onMessage(received[2:end])
			received = received[end:]
		}
	})
	return closeSocket
}

// sendFramed sends a DNS message over TCP. If the peer has gone, the next read finds out.
func sendFramed(fd int, message []byte) {
	framed := append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...)
	_ = unix.Sendto(fd, framed, unix.MSG_NOSIGNAL, nil)
}
