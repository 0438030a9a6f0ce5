package watch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

// A Server is one address of a site.
type Server struct {
	Site    string         `json:"site"`
	Address netip.AddrPort `json:"address"`
}

// ParseServer reads SITE=HOST:PORT. The host must be an address, since looking up a name would ask another server.
func ParseServer(text string) (Server, error) {
	site, place, _ := strings.Cut(text, "=")
	if place == "localhost" || strings.HasPrefix(place, "localhost:") {
		place = "127.0.0.1" + strings.TrimPrefix(place, "localhost")
	}
	address, err := netip.ParseAddrPort(place)
	if err != nil {
		host, _ := netip.ParseAddr(place)
		address = netip.AddrPortFrom(host, capture.Port)
	}
	if site == "" || !address.IsValid() || address.Port() == 0 {
		return Server{}, errors.New("give a site and its address, like north=192.0.2.1:53 or north=[2001:db8::1]:53")
	}
	return Server{site, address}, nil
}

// A reply is a server's answer to one query for the key set.
type reply struct {
	importer.SignedSet
	bytes     int
	truncated bool
}

const tries, patience = 3, 2 * time.Second

// ask tries again after a truncated reply too, since a server that limits its rate sends some in place of whole ones.
func ask(ctx context.Context, server netip.AddrPort, over keyset.Transport) (r reply, err error) {
	truncated := false
	for range tries {
		r, err = askOnce(ctx, server, over)
		if err == nil && !r.truncated {
			return r, nil
		}
		truncated = truncated || r.truncated
	}
	if truncated {
		return reply{truncated: true}, nil
	}
	// The whole error names the local port, which differs each time.
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		err = failed.Err
	}
	return r, err
}

func askOnce(ctx context.Context, server netip.AddrPort, over keyset.Transport) (reply, error) {
	dialer := net.Dialer{Timeout: patience}
	socket, err := dialer.DialContext(ctx, over.String(), server.String())
	if err != nil {
		return reply{}, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()

	query := new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY).SetEdns0(dns.DefaultMsgSize, true)
	query.RecursionDesired = false
	query.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: capture.OwnOption, Data: []byte(capture.OwnMark)}}
	conn := &dns.Conn{Conn: socket, UDPSize: dns.MaxMsgSize}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(patience)), conn.WriteMsg(query)); err != nil {
		return reply{}, err
	}
	for {
		var header dns.Header
		wire, err := conn.ReadMsgHeader(&header)
		if err != nil {
			return reply{}, err
		}
		if header.Id == query.Id {
			return parseReply(wire)
		}
	}
}

func parseReply(wire []byte) (reply, error) {
	var message dns.Msg
	switch err := message.Unpack(wire); {
	case !message.Response:
		return reply{}, errors.New("its message is no answer")
	case message.Truncated:
		return reply{truncated: true}, nil
	case err != nil:
		return reply{}, err
	case message.Rcode != dns.RcodeSuccess:
		return reply{}, fmt.Errorf("it answers %s", dns.RcodeToString[message.Rcode])
	case !message.Authoritative: // A cache on the way shows nothing of what the site serves now.
		return reply{}, errors.New("its answer is not authoritative")
	}
	r := reply{SignedSet: importer.SignedSet{Served: true}, bytes: len(wire)}
	for _, record := range message.Answer {
		if err := r.Add(record); err != nil {
			return reply{}, err
		}
	}
	return r, nil
}
