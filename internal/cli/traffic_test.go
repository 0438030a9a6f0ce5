package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/rogpeppe/go-internal/testscript"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// TestTrafficScripts runs those that need captures and a signed zone. In the captures, each of 96 sources fetches
// the keys once in two days, and every other one is at each site.
func TestTrafficScripts(t *testing.T) {
	text := []byte(servicetest.Plan + "sites: [{name: north}, {name: south}]\n")
	p := must.Have(plan.Parse("plan.yaml", text))
	var sites [2][]capturetest.Packet
	for i := range 96 {
		at, source := p.Time(50*input.Day).Add(time.Duration(i)*30*time.Minute), fmt.Sprintf("192.0.2.%d", i)
		sites[i%2] = append(sites[i%2], capturetest.Fetch(at, source))
		if i%2 == 0 {
			sites[0] = append(sites[0], capturetest.Query(at, source, "_ta-1000-2000.", dns.TypeNULL, 1232))
		}
	}
	root := must.Have(zone.New(must.Have(keyset.Build(p)), []netip.Addr{netip.IPv6Loopback()}, zone.Keyring(t.TempDir())))
	north := capturetest.As("pcap", sites[0]...)
	files := map[string][]byte{
		"plan.yaml": text, "switch.zone": must.Have(root.File(60 * input.Day)),
		"north.pcap": north, "cut.pcap": north[:len(north)/2], "south.dnstap": capturetest.As("dnstap", sites[1]...),
	}
	params := scriptParams(t, "testdata/traffic")
	params.Setup = func(env *testscript.Env) (err error) {
		env.Setenv("KEYS", fmt.Sprintf("%d=K1,%d=K2", root.Anchors(1)[0].KeyTag(), root.Anchors(2)[0].KeyTag()))
		for name, content := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(env.WorkDir, name), content, 0o600))
		}
		return err
	}
	testscript.Run(t, params)
}
