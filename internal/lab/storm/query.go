package storm

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/check"
)

// The queries are packed once and the answers are never parsed, because
// the generator must be much cheaper than the server that it measures.

const (
	largeBuffer = 4096
	headerBytes = 12
	// On loopback a connection is made at once, unless the server's queue is full. The
	// kernel would then try again, but the retries of a storm are already in its counts.
	connectTimeout = 100 * time.Millisecond
	answerTimeout  = time.Second
)

func keyQuery(buffer uint16) []byte {
	query := new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY).SetEdns0(buffer, true)
	query.RecursionDesired = false
	wire, _ := query.Pack() // It is the same valid message every time.
	return wire
}

var tcpQuery = func() []byte {
	query := keyQuery(largeBuffer)
	return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(query))), query)
}()

func isTruncated(answer []byte) bool { return answer[2]&0x02 != 0 }

// udpClient is a socket that asks with a buffer that the key set either fits or overflows.
type udpClient struct {
	*net.UDPConn
	roomy, tight []byte
	answer       [largeBuffer]byte
}

func (s *server) udpClients(count int) (clients []*udpClient, err error) {
	tight := uint16(check.CommonBuffer)
	if s.responseBytes <= check.CommonBuffer {
		tight = dns.MinMsgSize
	}
	for range count {
		conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(s.address))
		if err != nil {
			closeAll(clients)
			return nil, err
		}
		clients = append(clients, &udpClient{UDPConn: conn, roomy: keyQuery(largeBuffer), tight: keyQuery(tight)})
	}
	return clients, nil
}

func closeAll(clients []*udpClient) {
	for _, client := range clients {
		_ = client.Close() // Nothing is left to flush.
	}
}

// hasTCP marks the ID of a query whose sender follows a truncated answer to TCP. Above a site's max_reply
// every answer is truncated, even for those who cannot.
const hasTCP = 1 << 15

// send asks the n-th query of a second's demand, in which those that lead to TCP are evenly spread.
func (c *udpClient) send(id uint16, n int64, d attemptsInSecond) error {
	query := c.roomy
	if n*d.truncated()%d.udp < d.truncated() {
		query, id = c.tight, id|hasTCP
	}
	binary.BigEndian.PutUint16(query, id)
	_, err := c.Write(query)
	return err
}

func (c *udpClient) receive() (id uint16, truncated bool, err error) {
	size, err := c.Read(c.answer[:])
	if err == nil && size < headerBytes {
		err = io.ErrUnexpectedEOF
	}
	return binary.BigEndian.Uint16(c.answer[:]), isTruncated(c.answer[:]), err
}

// askOverTCP fetches the key set over a connection of its own, and returns the answer's size.
func (s *server) askOverTCP(toConnect, toAnswer time.Duration) (size int, err error) {
	dialer := net.Dialer{Timeout: toConnect, KeepAlive: -1}
	conn, err := dialer.DialTCP(s.alive, "tcp4", netip.AddrPort{}, s.address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	// Closing with a reset frees the port at once. One address has too few to let them linger.
	if err := errors.Join(conn.SetLinger(0), conn.SetDeadline(time.Now().Add(toAnswer))); err != nil {
		return 0, err
	}
	if _, err := conn.Write(tcpQuery); err != nil {
		return 0, err
	}
	answer := make([]byte, 2+s.responseBytes)
	got, err := io.ReadAtLeast(conn, answer, 2)
	size = int(binary.BigEndian.Uint16(answer))
	if err == nil && size == s.responseBytes {
		_, err = io.ReadFull(conn, answer[got:])
	}
	return size, err
}
