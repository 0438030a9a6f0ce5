package device

import (
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const (
	minute = input.Minute
	hour   = input.Hour
	day    = input.Day
	whole  = input.Whole
)

// A stage is a plan with its signed zone. Its Start may be moved until it is first served.
type stage struct {
	*keyset.Timeline
	zone *zone.Zone
}

func newStage(p *plan.Plan, address netip.Addr, keyring zone.Keyring) (*stage, error) {
	timeline, err := keyset.Build(p)
	if err != nil {
		return nil, err
	}
	z, err := zone.New(timeline, []netip.Addr{address}, keyring)
	return &stage{timeline, z}, err
}

func (s *stage) date(at int64) time.Time { return s.Start.Add(time.Duration(at) * time.Second) }

// tooLarge is a name whose answer is always truncated, whatever the buffer.
const tooLarge = zone.Lasting

// root serves one moment of a stage, and notes what the device asks.
type root struct {
	mu    sync.Mutex
	stage *stage
	at    int64
	seen  map[netip.Addr]traffic
	// device has the address at which it answers, and any other from which it has passed on the trial's probes.
	device map[netip.Addr]bool
}

type traffic struct {
	// fetches counts the queries for the key set, and buffer is the largest that one has offered.
	queries, fetches, buffer int
	truncated, overTCP       bool
}

func (t traffic) usesTCP() Fact {
	if !t.truncated && !t.overTCP {
		return Open
	}
	return factOf(t.overTCP)
}

func (r *root) expect(device netip.Addr) {
	r.seen, r.device = map[netip.Addr]traffic{}, map[netip.Addr]bool{device.Unmap(): true}
}

func (r *root) serve(s *stage, at int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stage, r.at = s, at
}

func (r *root) traffic() traffic {
	r.mu.Lock()
	defer r.mu.Unlock()
	var all traffic
	for address := range r.device {
		seen := r.seen[address]
		all = traffic{
			all.queries + seen.queries, all.fetches + seen.fetches, max(all.buffer, seen.buffer),
			all.truncated || seen.truncated, all.overTCP || seen.overTCP,
		}
	}
	return all
}

func (r *root) answer(query *dns.Msg, client netip.Addr, over keyset.Transport) *dns.Msg {
	r.mu.Lock()
	defer r.mu.Unlock()
	reply := r.stage.zone.Answer(query, &r.stage.Sites[0], r.at, over)
	if reply.Rcode == dns.RcodeRefused {
		return reply
	}
	question, seen := query.Question[0], r.seen[client]
	if strings.EqualFold(question.Name, tooLarge) {
		r.device[client] = true
		if over == keyset.UDP {
			reply.Truncated = true
			reply.Answer, reply.Ns = nil, nil
		}
	}
	for number := range zone.Probes {
		if strings.EqualFold(question.Name, zone.Probe(number)) {
			r.device[client] = true
		}
	}
	seen.queries++
	seen.truncated, seen.overTCP = seen.truncated || reply.Truncated, seen.overTCP || over == keyset.TCP
	if question.Qtype == dns.TypeDNSKEY && question.Name == "." {
		seen.fetches++
		if edns := query.IsEdns0(); edns != nil && over == keyset.UDP {
			seen.buffer = max(seen.buffer, min(int(edns.UDPSize()), dns.DefaultMsgSize), dns.MinMsgSize)
		}
	}
	r.seen[client] = seen
	return reply
}
