package rig

import (
	"embed"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/rfc5011"
)

// program says how to find and start one resolver.
type program struct {
	// path is the executable, and debian its package.
	path, debian string
	arguments    string
	// files maps each file that it reads at every start to a template in config/.
	files map[string]string
	// stateFile is where it keeps RFC 5011 state, if it does.
	stateFile string
	// savesBehind is set if a thread of its own writes that file. A reply that overtakes the thread can end the probes,
	// as on a starved host. The lab's host is sound, so there the root answers once the thread has finished.
	savesBehind bool
	// forks is set if it serves each TCP connection from a new process.
	forks bool
	// relaysBogus is set if it may answer a client that sets the DO bit although validation has failed.
	relaysBogus bool
}

// Each program runs in a folder of its own, which holds state/ and cache/.
var programs = map[string]program{
	"unbound": {
		path: "/usr/sbin/unbound", debian: "unbound", arguments: "-d -c unbound.conf",
		files:     map[string]string{"unbound.conf": "unbound.conf", "hints": "hints", "anchors": "anchors"},
		stateFile: "unbound.state",
	},
	"bind": {
		path: "/usr/sbin/named", debian: "bind9", arguments: "-g -4 -n 1 -c named.conf",
		files:     map[string]string{"named.conf": "named.conf", "bind.keys": "bind.keys", "hints": "hints"},
		stateFile: "managed-keys.bind", savesBehind: true,
	},
	"knot": {
		path: "/usr/sbin/kresd", debian: "knot-resolver", arguments: "-n -c kresd.conf .",
		files: map[string]string{"kresd.conf": "kresd.conf", "anchors": "anchors"}, stateFile: "knot.state",
	},
	"powerdns": {
		path: "/usr/sbin/pdns_recursor", debian: "pdns-recursor", arguments: "--config-dir=.",
		files: map[string]string{"recursor.conf": "recursor.conf", "recursor.lua": "recursor.lua", "hints": "hints"},
	},
	"dnsmasq": {
		path: "/usr/sbin/dnsmasq", debian: "dnsmasq-base", arguments: "--keep-in-foreground --conf-file=dnsmasq.conf",
		files: map[string]string{"dnsmasq.conf": "dnsmasq.conf"}, forks: true,
	},
	"resolved": {
		path: "/usr/lib/systemd/systemd-resolved", debian: "systemd-resolved", relaysBogus: true,
		files: map[string]string{
			"/run/systemd/resolved.conf.d/lab.conf":    "resolved.conf",
			"/run/dnssec-trust-anchors.d/lab.positive": "resolved.positive",
		},
	},
}

// Programs lists the software that the rig can run, by the names of its profiles.
func Programs() []string { return slices.Sorted(maps.Keys(programs)) }

// CapsTTL reports whether a program can be told how long to cache a key set. dnsmasq's own cap spares keys.
func CapsTTL(program string) bool { return program != "dnsmasq" && program != "resolved" }

// holdDown is RFC 5011's add hold-down, which all the programs use.
const holdDown = rfc5011.HoldDown

// settings is what the templates in config/ draw on.
type settings struct {
	Address netip.Addr
	Root    []netip.Addr
	// Upstreams holds the caches to forward to. Servers is the same, or else one
	// address at each root site, for a program that can do nothing but forward.
	Upstreams, Servers    []netip.Addr
	ForwardFirst          bool
	EDNS                  int
	Validates, Permissive bool
	Automatic             bool
	Anchors               []*dns.DNSKEY
	AsDS                  bool
	// MaxTTL is the longest that it caches anything, or zero for the program's default.
	MaxTTL int64
	// Stored is the RFC 5011 state to start from, and Now the resolver's own time.
	Stored []storedKey
	Now    time.Time
}

// storedKey is a key in a state file.
type storedKey struct {
	*dns.DNSKEY
	Pending bool
	// Seen is the first sighting, and Due the end of the hold-down.
	Seen, Due time.Time
}

//go:embed config
var configFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"ds":     func(key *dns.DNSKEY) *dns.DS { return key.ToDS(dns.SHA256) },
	"server": zone.Server,
	"stamp":  func(t time.Time) string { return t.UTC().Format("20060102150405") },
}).ParseFS(configFiles, "config/*"))

func (s *settings) render(name string) ([]byte, error) {
	var text strings.Builder
	if err := templates.ExecuteTemplate(&text, name, s); err != nil {
		return nil, fmt.Errorf("writing %s: %w", name, err)
	}
	return []byte(text.String()), nil
}
