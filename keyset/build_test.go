package keyset

import (
	"crypto"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/plan"
)

const day = input.Day

const rsa = "{algorithm: RSASHA256}"

func parse(zsk, rest string) *plan.Plan {
	return must.Have(plan.Parse("test", fmt.Appendf(nil, `
start: 2027-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: %s}
keys: {A: {algorithm: 8}, B: {algorithm: 8}, C: {algorithm: 13}, D: {algorithm: 15}, E: {algorithm: 14}, F: {algorithm: 10, bits: 1025}}
%s`, zsk, rest)))
}

func build(zsk, steps string) *Timeline {
	return must.Have(Build(parse(zsk, "initial: {publish: A, sign: A}\nsteps: ["+steps+"]")))
}

func (t *Timeline) on(days int64) KeySet { return t.Sets[t.SetAt(days*day)] }

func TestSizesAreThoseOfThePublicRoot(t *testing.T) {
	timeline := build("{algorithm: 8, rolls: [20d, 70d, 130d]}", `{id: publish, at: 40d, publish: B}, {id: switch, at: 90d, sign: B},
		{id: revoke, at: 100d, revoke: A}, {id: remove, at: 150d, remove: A}`)
	for days, want := range map[int64]int{0: 864, 10: 1139, 30: 864, 40: 1139, 60: 1414, 90: 1139,
		100: 1425, 120: 1700, 140: 1425, 150: 864} {
		if got := timeline.on(days).Bytes; got != want {
			t.Errorf("day %d: %d bytes, want %d", days, got, want)
		}
	}
}

// realKeys generates a key for each name.
type realKeys map[string]realKey

type realKey struct {
	public  string
	private crypto.Signer
}

func (r realKeys) PublicKey(name string, planned dnskey.Key) (string, error) {
	for r[name].private == nil {
		record := planned.Record(dnskey.KSK)
		private := must.Have(record.Generate(planned.Bits))
		key := dnskey.Key{Algorithm: planned.Algorithm, PublicKey: record.PublicKey}
		if key.Tag() != 0 && key.RevokedTags()[0] != 0 { // miekg/dns will not sign with tag 0
			r[name] = realKey{record.PublicKey, private.(crypto.Signer)}
		}
	}
	return r[name].public, nil
}

func (r realKeys) Sign(name string, _ dnskey.Key, sig *dns.RRSIG, rrset []dns.RR) error {
	return sig.Sign(r[name].private, rrset)
}

func TestRealKeysGiveThePredictedSizeAndValidSignatures(t *testing.T) {
	timeline := build("{algorithm: 13}", "{id: all, at: 10d, publish: [C, D, E, F], sign: [C, D, E, F], revoke: A}")
	set := timeline.on(10)
	wire := must.Have(must.Have(timeline.Response(set, realKeys{})).Pack())
	if len(wire) != set.Bytes {
		t.Errorf("the real response has %d bytes, the timeline says %d", len(wire), set.Bytes)
	}
	var msg dns.Msg
	if err := msg.Unpack(wire); err != nil || len(msg.Answer) != 6+5 {
		t.Fatalf("got %v, %v; want 6 keys and 5 signatures", msg, err)
	}
	rrset := msg.Answer[:6]
	for i, record := range msg.Answer[6:] {
		sig := record.(*dns.RRSIG)
		if err := sig.Verify(rrset[1+i].(*dns.DNSKEY), rrset); err != nil ||
			!sig.ValidityPeriod(timeline.Start.AddDate(0, 0, 31)) {
			t.Errorf("signature %d: %v", i, err)
		}
	}
}

func TestOnlyTheCycleAndChangesSignTheSet(t *testing.T) {
	timeline := build(rsa, `{id: first, at: 0s, publish: B}, {id: look, at: 3d}, {id: same, at: 4d, publish: B, sign: A, dnskey_ttl: 2d},
		{id: ttl, at: 5d, dnskey_ttl: 1h}, {id: lose, at: 6d, destroy: B}`)
	set := func(from int64, published Keys, ttl int64, bytes int) KeySet {
		return KeySet{
			From: from, Published: published, Signers: 1, Inception: from - input.Hour, Expiration: from + 21*day,
			TTL: ttl, Bytes: bytes, ZoneSince: Always, ZoneUntil: Never,
		}
	}
	want := []KeySet{
		set(-10*day, 1, 2*day, 864), set(0, 3, 2*day, 1139), set(5*day, 3, input.Hour, 1139),
		set(10*day, 3, input.Hour, 1139),
	}
	if diff := cmp.Diff(want, timeline.Sets[:4]); diff != "" {
		t.Error(diff)
	}
	if baseline := timeline.Phases[0]; baseline.Step != plan.Baseline || baseline.Span != (Span{}) {
		t.Errorf("got %+v, want an empty baseline", baseline)
	}
}

func TestBeforeTheStart(t *testing.T) {
	timeline := must.Have(Build(parse(rsa, `
initial: {publish: [A, B], sign: A, published_since: {B: -1d}}
sites: [{name: far, propagation: 9d, outages: [{from: 3d, for: 1d, transport: tcp}, {from: 1d, for: 2d}]}]`)))
	first := timeline.Sets[0]
	if first.From != -20*day || timeline.on(-2).Published != 1 || timeline.on(-1).Published != 3 {
		t.Errorf("got %+v", timeline.Sets[:4])
	}
	want := [Transports][]Span{UDP: {{day, 3 * day}}, TCP: {{day, 4 * day}}}
	if diff := cmp.Diff(want, timeline.Sites[0].Outages); diff != "" {
		t.Error(diff)
	}
}

func TestNextSigners(t *testing.T) {
	timeline := build(rsa, `{id: publish, at: 10d, publish: B}, {id: both, at: 20d, sign: [A, B]}, {id: switch, at: 30d, sign: B},
		{id: back, at: 40d, sign: [A, B]}, {id: revoke, at: 50d, revoke: A, publish: C}, {id: remove, at: 60d, remove: A},
		{id: second, at: 70d, sign: [B, C]}, {id: drop, at: 80d, remove: B}`)
	var got []string
	for _, phase := range timeline.Phases {
		got = append(got, fmt.Sprint(phase.Step, timeline.Names(phase.NextSigners)))
	}
	want := []string{
		"baseline[]", "publish[B]", "both[B]", "switch[B]", "back[B]", "revoke[C]", "remove[C]", "second[C]", "drop[]",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestZoneKeySeries(t *testing.T) {
	timeline := build(`[{algorithm: 8, bits: 1024, from: 0s, until: 50d, overlap: 3d},
		{algorithm: 8, from: 50d, until: 150d, roll_every: 60d, overlap: 5d}, {algorithm: 13, from: 120d}]`, "")
	var got [][2]Span
	for _, key := range timeline.ZoneKeys {
		got = append(got, [2]Span{key.Published, key.Signing})
	}
	want := [][2]Span{
		{{Always, 53 * day}, {Always, 50 * day}},
		{{45 * day, 115 * day}, {50 * day, 110 * day}},
		{{105 * day, 150 * day}, {110 * day, 150 * day}},
		{{120 * day, Never}, {120 * day, Never}},
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	set := timeline.on(53)
	if set.ZoneSince != 50*day || set.ZoneUntil != 110*day || len(timeline.SigningZoneKeys(130*day)) != 2 {
		t.Errorf("got %+v", set)
	}
}

// randomSteps adds whichever random steps are possible.
func randomSteps(random *rand.Rand, p *plan.Plan) {
	for at := random.Int64N(2) * day; at < p.End; at += 1 + random.Int64N(8*day) {
		step := plan.Step{ID: fmt.Sprint(at), At: at, DNSKEYTTL: random.Int64N(2) * random.Int64N(20*day)}
		for range 1 + random.IntN(2) {
			action := []*[]string{&step.Publish, &step.Publish, &step.Sign, &step.Revoke, &step.Remove}[random.IntN(5)]
			*action = []string{p.KeyNames()[random.IntN(4)]}
		}
		p.Steps = append(p.Steps, step)
		if _, err := p.Validated(); err != nil {
			p.Steps = p.Steps[:len(p.Steps)-1]
		}
	}
}

func TestThePastDoesNotDependOnLaterStepsOrTheEnd(t *testing.T) {
	testsize.Long(t)
	random := rand.New(rand.NewPCG(5, 11))
	for range 20 {
		zsk := fmt.Sprintf("{algorithm: 8, first_roll: %dd, roll_every: %dd, overlap: %dh}",
			random.IntN(60)-30, 9+random.IntN(40), random.IntN(300))
		p := parse(zsk, "initial: {publish: A, sign: A}")
		randomSteps(random, p)
		whole := must.Have(Build(p))
		for i := len(p.Steps) - 1; i > 0; i-- {
			p.Steps, p.End = p.Steps[:i], p.Steps[i].At
			if diff := cmp.Diff(whole.Sets[:whole.SetAt(p.End-1)+1], must.Have(Build(p)).Sets); diff != "" {
				t.Fatalf("%s cut before step %d: %s", zsk, i, diff)
			}
		}
	}
}

func BenchmarkBuild(b *testing.B) {
	p := must.Have(plan.Read("../examples/halvard/plan.yaml"))
	for b.Loop() {
		must.Have(Build(p))
	}
}
