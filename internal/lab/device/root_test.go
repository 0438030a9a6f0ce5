package device

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

func TestOnlyTheDevicesQueriesCount(t *testing.T) {
	inside := netip.MustParseAddr("192.0.2.1")
	outside, bystander := inside.Next(), inside.Prev()
	var r root
	r.expect(inside)
	exam := examFor(must.Have(plan.Read("../../../examples/halvard/plan.yaml")))
	r.serve(must.Have(newStage(exam, inside, zone.Keyring(t.TempDir()))), 0)
	keys := new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY).SetEdns0(1232, true)
	r.answer(keys, bystander, keyset.TCP)
	r.answer(keys, outside, keyset.UDP)
	r.answer(new(dns.Msg).SetQuestion(zone.Probe(1), dns.TypeA), outside, keyset.UDP)
	if seen := r.traffic(); seen.overTCP || seen.fetches != 1 {
		t.Errorf("the device is taken to have sent %+v", seen)
	}
	r.answer(new(dns.Msg).SetQuestion(tooLarge, dns.TypeA), outside.Next(), keyset.TCP)
	if !r.traffic().overTCP {
		t.Error("the trial's own name came over TCP from another address, and did not count")
	}
}
