package device

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const standby = `
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -300d}}
steps: [{id: look, at: 0s}, {id: switch, at: 1m, sign: [K2]}]`

func TestTheWalkMeetsAStandbyKeyAndEveryPhase(t *testing.T) {
	moments := stops(must.Have(keyset.Build(must.Have(plan.Parse("plan", []byte(standby))))))
	if !slices.IsSorted(moments) || moments[0] != -learningTime || !slices.Contains(moments, 0) ||
		!slices.Contains(moments, minute) || moments[len(moments)-1] < 100*day-hour {
		t.Errorf("it stops at %v", moments)
	}
}

func TestAWalkThatContradictsTheExamIsInconclusive(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(standby)))
	for _, c := range []struct {
		learns Fact
		status rig.Status
		stands bool
	}{{Yes, rig.Secure, true}, {Yes, rig.Error, false}, {No, rig.Error, true}, {No, rig.Secure, false}} {
		r := Result{Enforces: Yes, Learns: c.learns, KeepsState: Open, TCP: Open, EDNS: 1232, Phases: []Phase{
			{Status: rig.Secure}, {Status: rig.Secure}, {Step: "switch", Status: c.status},
		}}
		if err := r.confirm(p); (err == nil) != c.stands || err != nil && !strings.Contains(err.Error(), "in switch") {
			t.Errorf("%+v: %v", c, err)
		}
		if _, err := population.Parse("box.yaml", r.Population()); err != nil {
			t.Errorf("%v in\n%s", err, r.Population())
		}
	}
}

// askTime returns the time that the server gives, or zero if it gives none.
func askTime(t *testing.T, s *TimeServer, patience time.Duration) uint64 {
	t.Helper()
	client := must.Have(net.DialUDP("udp", nil, s.socket.LocalAddr().(*net.UDPAddr)))
	defer client.Close()
	_ = client.SetDeadline(time.Now().Add(patience))
	message := packet{VersionAndMode: 4<<3 | clientMode, Transmit: 7}
	if binary.Write(client, binary.BigEndian, message) != nil || binary.Read(client, binary.BigEndian, &message) != nil {
		return 0
	}
	if message.VersionAndMode != 4<<3|serverMode || message.Originate != 7 {
		t.Errorf("a client would discard %+v", message)
	}
	return message.Transmit
}

func timeServerFor(t *testing.T, device string, wait time.Duration) *TimeServer {
	t.Helper()
	s := must.Have(ServeTime(netip.MustParseAddrPort("127.0.0.1:0"),
		Options{Device: netip.MustParseAddrPort(device), Wait: wait}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestTheClockIsSetOnceTheDeviceHasAskedForTheTime(t *testing.T) {
	s := timeServerFor(t, "127.0.0.1:53", time.Minute)
	set := make(chan error, 1)
	go func() { set <- s.SetClock(t.Context(), time.Date(2036, 2, 7, 6, 28, 16, 0, time.UTC)) }() // NTP's second era
	for len(set) == 0 {
		askTime(t, s, time.Minute)
	}
	if seconds, err := askTime(t, s, time.Minute)>>32, <-set; err != nil || seconds > 60 {
		t.Errorf("it gives second %d of the era: %v", seconds, err)
	}
}

func TestNoOtherHostGetsTheTime(t *testing.T) {
	s := timeServerFor(t, "127.0.0.2:53", time.Millisecond)
	if askTime(t, s, 100*time.Millisecond) != 0 {
		t.Error("it answered")
	}
	if err := s.SetClock(t.Context(), time.Now()); err == nil || !strings.Contains(err.Error(), "ignores the clock") {
		t.Errorf("a device that never asks gives %v", err)
	}
}
