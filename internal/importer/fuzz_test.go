package importer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fuzztest"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/signals"
)

// fuzzHost gives a parser its input under the name that selects it, alone and as a folder. Whatever
// comes out must be a row that a rehearsal takes. The seeds are the samples of one archive.
func fuzzHost(f *testing.F, name, samples string, hostile ...string) {
	archive, err := txtar.ParseFile(filepath.Join("testdata", samples+".txtar"))
	if err != nil {
		f.Fatal(err)
	}
	for _, file := range archive.Files {
		f.Add([]byte(withKeys(string(file.Data))))
	}
	for _, text := range hostile {
		f.Add([]byte(withKeys(text)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, path := rolloverPlan(t), filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{path, filepath.Dir(path)} {
			fuzztest.Bounded(t, func() error {
				inventory, err := importer.ReadHosts([]importer.Host{{ID: "a", Path: path}}, optionsFor(p))
				if err == nil {
					acceptedRows(t, p, inventory, nil)
				}
				return err
			})
		}
	})
}

func many(text string) string { return strings.Repeat(text, 20_000) }

func FuzzUnbound(f *testing.F) {
	fuzzHost(f, "unbound.conf", "unbound", many("include: *\n"), many("include: unbound.conf\n"),
		many("trust-anchor: '. DS $OLDDS'\n"),
		many("trust-anchor: '$GENERATE 1-65000 a$ A 192.0.2.1'\n"), "cache-max-ttl: 4294967295")
}

func FuzzBIND(f *testing.F) {
	fuzzHost(f, "named.conf", "bind", many("a {"), many(strings.Repeat("a;", 100)), many(`include "named.conf";`),
		many("view a {};"),
		strings.Repeat("view a {};", 100)+"trust-anchors {"+many(". static-ds $OLDDS;")+"};")
}

func FuzzKnotLua(f *testing.F) {
	fuzzHost(f, "kresd.conf", "knot", "a = "+many("{")+many("}"), "a = b"+many(".c"),
		"a = "+many(strings.Repeat("{", 200)), "a = {1}\n"+many("a={a,a}\n"),
		strings.Repeat("dofile('kresd.conf')\n", 5000),
		"a = todname('.')\n"+strings.Repeat("a = policy.all(a, a)\n", 5000)+"policy.add(a)")
}

func FuzzKnotYAML(f *testing.F) { fuzzHost(f, "config.yaml", "knot", "a: &a [*a]", many("[")) }

func FuzzPowerDNS(f *testing.F)     { fuzzHost(f, "recursor.conf", "powerdns", many("a \\\n")) }
func FuzzPowerDNSYAML(f *testing.F) { fuzzHost(f, "recursor.yml", "powerdns") }
func FuzzPowerDNSLua(f *testing.F)  { fuzzHost(f, "recursor.lua", "powerdns") }
func FuzzDnsmasq(f *testing.F)      { fuzzHost(f, "dnsmasq.conf", "stubs", many("conf-dir=.\n")) }
func FuzzResolved(f *testing.F)     { fuzzHost(f, "resolved.conf", "stubs") }
func FuzzPositive(f *testing.F)     { fuzzHost(f, "root.positive", "stubs") }
func FuzzUnboundState(f *testing.F) { fuzzHost(f, "root.key", "unbound") }
func FuzzKnotState(f *testing.F)    { fuzzHost(f, "root.keys", "knot") }
func FuzzBINDState(f *testing.F)    { fuzzHost(f, "managed-keys.bind", "bind") }

func FuzzKeys(f *testing.F) {
	f.Add([]byte(withKeys(". DNSKEY $OLD\n. DS $NEWDS\n. DNSKEY 385 3 ED25519 ( $OLDKEY )")))
	f.Add([]byte(withKeys(`<TrustAnchor><Zone>.</Zone><KeyDigest validFrom="2020-01-01"><KeyTag>$OLDTAG</KeyTag><Algorithm>15</Algorithm>
		<DigestType>2</DigestType><Digest>00</Digest><PublicKey>$OLDKEY</PublicKey><Flags>257</Flags></KeyDigest></TrustAnchor>`)))
	f.Add([]byte(many("$GENERATE 1-65000 a$ A 192.0.2.1\n")))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.Bounded(t, func() error {
			entries, err := dnskey.Parse("f", data)
			if err == nil && !entries[0].Real() {
				t.Errorf("got %v", entries)
			}
			return err
		})
	})
}

func FuzzSignals(f *testing.F) {
	f.Add([]byte("date source tags\r2027-01-02 a 1,2 3\r\n2027-01-01,a,\"2,1\",3\n# b\n2027-01-01;b;_ta-0001."))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.Bounded(t, func() error {
			log, err := signals.Parse("f", bytes.NewReader(data))
			if err == nil && (len(log.Sources) == 0 || len(log.Of(len(log.Sources)-1)) == 0) {
				t.Errorf("got %v", log)
			}
			return err
		})
	})
}
