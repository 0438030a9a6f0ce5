package labtest

import (
	"bytes"
	"embed"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"text/template"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/zone"
)

//go:embed config
var configFiles embed.FS

var foreground = map[string][]string{"nsd": {"-d"}, "knotd": nil, "named": {"-g", "-4", "-n", "1"}, "unbound": {"-d"}}

const mostAddresses = 16

// Address returns one of those that an Isolated test has, from 127.0.2.1 on.
func Address(number byte) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 2, number}) }

// A Server is a real program on port 53, and on the real clock.
type Server struct {
	Address netip.Addr
	// Folder has its files, among which BIND leaves root.dnstap.
	Folder string
	Stop   func()
}

func startServer(t *testing.T, program string, address netip.Addr, files map[string][]byte) *Server {
	t.Helper()
	s := &Server{Address: address, Folder: t.TempDir()}
	var config bytes.Buffer
	must.Have(s, template.Must(template.ParseFS(configFiles, "config/"+program+".conf")).Execute(&config, s))
	files["config"] = config.Bytes()
	for name, content := range files {
		must.Have(s, os.WriteFile(filepath.Join(s.Folder, name), content, 0o600))
	}
	Await(t, "the last server to leave", func() bool {
		listener, err := zone.Listen(s.Place())
		return err == nil && listener.Close() == nil
	})
	s.Stop = start(t, s.Folder, "sbin/"+program, slices.Concat(foreground[program], []string{"-c", "config"})...)
	return s
}

// Place returns where it listens.
func (s *Server) Place() netip.AddrPort { return netip.AddrPortFrom(s.Address, 53) }

// Ask returns its reply, or nil.
func (s *Server) Ask(name string, rrtype uint16) *dns.Msg {
	query := new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(1232, true)
	reply, _, _ := (&dns.Client{Net: "tcp", Timeout: 20 * time.Second}).Exchange(query, s.Place().String())
	return reply
}

// ServeRoot starts nsd, knotd or named with a zone file.
func ServeRoot(t *testing.T, program string, address netip.Addr, zoneFile []byte) *Server {
	t.Helper()
	s := startServer(t, program, address, map[string][]byte{"root.zone": zoneFile})
	Await(t, program, func() bool {
		reply := s.Ask(".", dns.TypeSOA)
		return reply != nil && len(reply.Answer) > 0
	})
	return s
}

// Unbound starts one with fixed anchors, and has it resolve a name.
func Unbound(t *testing.T, address netip.Addr, root []netip.Addr, anchors []*dns.DNSKEY) *Server {
	t.Helper()
	files := map[string][]byte{}
	for i, server := range root {
		files["hints"] = fmt.Appendf(files["hints"], ". NS %s\n%[1]s A %s\n", zone.Server(i), server)
	}
	for _, anchor := range anchors {
		files["anchors"] = fmt.Appendln(files["anchors"], anchor)
	}
	s := startServer(t, "unbound", address, files)
	Await(t, "Unbound", func() bool { return s.Ask(".", dns.TypeSOA) != nil })
	return s
}

// Tcpdump captures the DNS traffic of a server, on the interface lo or any, until it is stopped.
func Tcpdump(t *testing.T, on string, server netip.Addr, path string) (stop func()) {
	t.Helper()
	end := start(t, t.TempDir(), "bin/tcpdump", "-i", on, "-s", "4096", "--immediate-mode", "-U", "-w", path,
		"port 53 and host "+server.String())
	// Once a mark is in the file, all earlier packets are. It is a NOTIFY, and so no resolver's query.
	mark := func(text string) {
		Await(t, "tcpdump", func() bool {
			socket := must.Have(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(server, 53))))
			defer socket.Close()
			must.Have(socket.Write(must.Have(new(dns.Msg).SetNotify(text + ".").Pack())))
			content, _ := os.ReadFile(path) // It may not be there yet.
			return bytes.Contains(content, []byte(text))
		})
	}
	mark("capture-begins")
	return func() {
		mark("capture-ends")
		end()
	}
}
