package manual_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const watchedPlan = `name: watched
start: %s
end: 150d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ECDSAP256SHA256}}
keys: {K1: %s, K2: %s}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north}, {name: south}, {name: east}]
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]}, {id: revoke, at: 100d, revoke: [K1]}]
limits: {users_failing: 1%%, after: 72h}
`

const switchAt = 60 * input.Day

var rootAddresses = []netip.Addr{labtest.Address(1), labtest.Address(2), labtest.Address(3)}

// A scene is the real root and resolvers of the guide.
type scene struct {
	*testing.T
	*zone.Zone
	dir     string
	running map[byte]*labtest.Server
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, dir: t.TempDir(), running: map[byte]*labtest.Server{}}
	start, shape := input.FormatDate(time.Unix(time.Now().Unix()-switchAt, 0)), "{algorithm: ECDSAP256SHA256}"
	shapes := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, watchedPlan, start, shape, shape)))
	s.Zone = must.Have(zone.New(must.Have(keyset.Build(shapes)), rootAddresses, zone.Keyring(t.TempDir())))
	for name, content := range map[string]string{
		"plan.yaml": fmt.Sprintf(watchedPlan, start, "{file: K1.key}", "{file: K2.key}"),
		"K1.key":    s.Anchors(1)[0].String(), "K2.key": s.Anchors(2)[0].String(),
		"root.zone":    string(must.Have(s.File(switchAt))),
		"prefixes.csv": "prefix,owner\n127.0.2.0/24,Campus\n127.0.2.13/32,Bank\n",
	} {
		must.Have(s, os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600))
	}
	return must.Have(s, os.Mkdir(filepath.Join(s.dir, "captures"), 0o700))
}

func (s *scene) stop(number byte) {
	if server := s.running[number]; server != nil {
		server.Stop()
	}
}

func (s *scene) serve(second int64, numbers ...byte) {
	for _, n := range numbers {
		s.stop(n)
		s.running[n] = labtest.ServeRoot(s.T, []string{"nsd", "knotd", "named"}[n-1], labtest.Address(n), must.Have(s.File(second)))
	}
}

// capture starts an Unbound anew for each set of anchors, while tcpdump runs at every site.
func (s *scene) capture(suffix string, anchors ...keyset.Keys) {
	for i, site := range []string{"north", "south", "east"} {
		defer labtest.Tcpdump(s.T, "lo", rootAddresses[i], filepath.Join(s.dir, "captures", site+suffix))()
	}
	for i, keys := range anchors {
		n := byte(11 + i)
		s.stop(n)
		s.running[n] = labtest.Unbound(s.T, labtest.Address(n), rootAddresses, s.Anchors(keys))
	}
	// Unbound draws its servers, and a site's capture is refused if it holds no query.
	for _, site := range []string{"north", "south", "east"} {
		asked := 0
		labtest.Await(s.T, "a query at "+site, func() bool {
			captured := must.Have(os.ReadFile(filepath.Join(s.dir, "captures", site+suffix)))
			for i := range anchors {
				if bytes.Contains(captured, labtest.Address(byte(11+i)).AsSlice()) {
					return true
				}
			}
			asked++
			s.running[11].Ask(zone.Probe(asked%zone.Probes), dns.TypeA)
			return false
		})
	}
}

// shell returns the way to run commands in one bash, which keeps their variables and their jobs.
func (s *scene) shell() func(command string) (output string, status int) {
	sh := exec.Command("bash")
	sh.Dir, sh.Env = s.dir, append(os.Environ(), "ROLLCALL_CLUSTER=", "no_proxy=*")
	in, out := must.Have(sh.StdinPipe()), bufio.NewReader(must.Have(sh.StdoutPipe()))
	must.Have(sh, sh.Start())
	s.Cleanup(func() {
		fmt.Fprintln(in, "kill $(jobs -p); wait; exit 0")
		must.Have(sh, sh.Wait())
	})
	return func(command string) (string, int) {
		fmt.Fprintf(in, "{ %s\n} </dev/null 2>&1; printf '\\0%%d\\n' $?\n", command)
		output, status := must.Have(out.ReadString(0)), must.Have(out.ReadString('\n'))
		return strings.TrimSuffix(output, "\x00"), must.Have(strconv.Atoi(strings.TrimSpace(status)))
	}
}

// figures matches the dates, counts and durations that differ from run to run, with the spaces that align them.
var figures = regexp.MustCompile(`(\w+day \d+ \w+|\d[-\d:,.]*[dhms]?|\s)+`)

func TestTutorialOfWatchingPrintsWhatItShows(t *testing.T) {
	testsize.Long(t)
	_, err := exec.LookPath("curl")
	labtest.Need(t, err)
	if !labtest.Isolated(t) {
		return
	}
	s := newScene(t)
	const oldKey, bothKeys = 1, 3
	transcript{
		page: "docs/guides/watch.md", run: s.shell(),
		blur: func(text string) string { return figures.ReplaceAllString(text, "\n") },
		before: func(prose string) {
			switch {
			case strings.Contains(prose, "### Make a population"):
				s.serve(switchAt-1, 1, 2, 3)
				s.capture(".pcap", bothKeys, bothKeys, bothKeys)
			case strings.Contains(prose, "### Check the zone"):
				time.Sleep(time.Second) // The first captures must end before the second of the switch.
			case strings.Contains(prose, "### Watch"):
				s.serve(switchAt, 1, 2, 3) // The stranded Unbound could turn to a stale site, and validate.
				s.capture("-2.pcap", bothKeys, bothKeys, oldKey)
				s.serve(switchAt-1, 3)
			case strings.Contains(prose, "### Clear the departure"):
				s.serve(switchAt, 3)
			}
		},
	}.check(t)
}
