package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/service/servicetest"
)

// largeInputs has the arguments with which each command has most to do. Files in IN are those of writeLargeInputs,
// and a command that takes nothing large reads a pipe that stays empty, if it reads anything.
var largeInputs = map[string][]string{
	"init":            {"new"},
	"import":          {"IN/pipe", "IN/keys.zone"},
	"import state":    {"IN/unbound.conf --owners IN/hosts.csv"},
	"import signals":  {"IN/signals.dat --plan IN/plan.yaml" + tags},
	"import traffic":  {"--site only=IN/captures --plan IN/plan.yaml"},
	"check":           {"IN/pipe", "IN/plan.yaml --against IN/root.zone --at 20d"},
	"rehearse":        {"IN/plan.yaml --population IN/hosts.csv", "IN/plan.yaml --population IN/groups.yaml"},
	"step":            {"large revoke", "large revoke --dry-run"},
	"approve":         {"large revoke --seal " + strings.Repeat("0", 64)},
	"amend":           {"large --update IN/hosts.csv", "large --population IN/groups.yaml --dry-run"},
	"branch":          {"large --at switch --name other"},
	"sweep":           {"IN/plan.yaml --population IN/some.csv --population IN/many.yaml" + draws},
	"runs":            {""},
	"cancel":          {"large"},
	"delete":          {"large"},
	"report":          {"large --html large.html"},
	"verdicts":        {"large --output all.parquet"},
	"owners":          {"large --letters letters"},
	"explain":         {"large m-7"},
	"remedy":          {"large --output options"},
	"size":            {"large"},
	"sensitivity":     {"large"},
	"diff":            {"large large --output changes.csv"},
	"backout":         {"large --at 61d"},
	"observe":         {"large IN/signals.dat" + tags, "large --totals IN/totals.csv"},
	"watch":           {"large --traffic IN/captures --once"},
	"console":         {"--signals IN/pipe"},
	"journal":         {"large --inputs inputs", "--verify IN/large.json --rehearse"},
	"backup":          {"new.backup", "IN/pipe --verify"},
	"restore":         {"IN/large.backup --data restored", "IN/pipe --data restored"},
	"lab":             {"IN/plan.yaml --population IN/pipe --programs IN/captures"},
	"lab device":      {"IN/pipe --anchor"},
	"lab storm":       {"IN/plan.yaml --population IN/pipe --programs IN/programs"},
	"status":          {""},
	"cluster init":    {"site --replica DOOR1 --coordinator DOOR2"},
	"cluster issue":   {".rollcall ann"},
	"cluster add":     {".rollcall coordinator"},
	"cluster remove":  {".rollcall replica-1"},
	"cluster move":    {"IN/site replica-1 DOOR3"},
	"cluster revoke":  {".rollcall bob"},
	"cluster rotate":  {".rollcall"},
	"cluster recover": {".rollcall"},
	// These only serve. The test of the routes covers a node's requests.
	"up": nil, "lab serve": nil,
	"serve journal": nil, "serve coordinator": nil, "serve worker": nil, "serve together": nil,
}

const tags, draws = " --key 1000=K1 --key 2000=K2", " --vary groups.m.users=1..1000 --draws 1000"

func writeLargeInputs(t *testing.T, in string) {
	t.Helper()
	lines := func(head string, n int, line func(i int) string) []byte {
		text := []byte(head)
		for i := range n {
			text = append(text, line(i)...)
		}
		return text
	}
	start := time.Date(2027, time.April, 1, 0, 0, 0, 0, time.UTC)
	address := func(i int) string { return netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}).String() }
	host := func(i int) string { return fmt.Sprintf("ns%d.example,Owner %d,%d\n", i, i, i%997) }
	packets := make([]capturetest.Packet, 800_000)
	for i := range packets {
		packets[i] = capturetest.Fetch(start.Add(time.Duration(i)*time.Second), address(i))
	}
	const key = ". 172800 IN DNSKEY 257 3 15 l02Woi0iS8Aa25FQkUd9RMzZHJpBoRQwAQEX1SxZJA4=\n"
	for name, content := range map[string][]byte{
		"plan.yaml": []byte(servicetest.Plan + "limits: {users_failing: 1%}\n"),
		"many.yaml": []byte("groups: [{name: m, count: 300000, users: 1, updates: manual, " +
			"owner: {zipf: {among: 300000, exponent: 0.1}}}]"),
		"groups.yaml": lines("groups:\n", 100_000, func(i int) string {
			return fmt.Sprintf("- {name: as%d, count: 2, users: %d}\n", i, i)
		}),
		"some.csv": lines("id,owner,users\n", 50_000, host), "hosts.csv": lines("id,owner,users\n", 1_500_000, host),
		"signals.dat": lines("", 1_500_000, func(i int) string { return "2027-04-20 " + address(i) + " 1000\n" }),
		"totals.csv": lines("date,key,unit,with,of\n", 70, func(i int) string {
			return start.AddDate(0, 0, i).Format(time.DateOnly) + ",K2,users,99%,\n"
		}),
		"root.zone": lines(". 86400 IN SOA a. b. 1 2 3 4 5\n"+key, 2_400_000, func(i int) string {
			return fmt.Sprintf("tld%d. 172800 IN NS ns1.example%d.\n", i, i)
		}),
		"keys.zone": []byte(key), "unbound.conf": []byte("server:\n"),
		"captures/a.pcap": capturetest.As("pcap", packets...), "programs/usr/sbin/nsd": nil,
	} {
		path := filepath.Join(in, name)
		must.Have(0, cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o700)))
	}
	must.Have(0, syscall.Mkfifo(in+"/pipe", 0o600))
	data := "--data=" + in + "/data"
	var stderr bytes.Buffer
	if Main([]string{
		"rehearse", in + "/plan.yaml", "--population", in + "/many.yaml", "--population", in + "/some.csv",
		"--name", "large", "--through", "switch", data,
	}, &stderr, &stderr) != 3 {
		t.Fatalf("the rehearsal should be no go: %s", &stderr)
	}
	rollcall(t, "journal", "large", "--export", in+"/large.json", data)
	rollcall(t, "cluster", "issue", in+"/data", "bob")
	rollcall(t, "backup", in+"/large.backup", data)
}

// measured is the program, and leaves in a file the most memory that it has mapped.
func measured() {
	code := Main(os.Args[1:], os.Stdout, os.Stderr)
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	must.Have(0, os.WriteFile("mapped", fmt.Append(nil, mapped[0].Value.Uint64()>>20), 0o600))
	os.Exit(code)
}

// A command has one thread, so its processor time is at most the time that it took, however busy the machine is.
func TestEveryCommandKeepsToItsTimeoutAndBudget(t *testing.T) {
	testsize.Timed(t)
	work := t.TempDir()
	writeLargeInputs(t, work+"/in")
	door := func() string { // It takes calls, and answers none.
		listener := must.Have(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		return listener.Addr().String()
	}
	names := strings.NewReplacer("IN/", work+"/in/", "DOOR1", door(), "DOOR2", door(), "DOOR3", door())
	rollcall(t, strings.Fields(names.Replace("cluster init IN/site --replica DOOR1 --coordinator DOOR2"))...)
	try := func(line string, budgetMiB int, timeout time.Duration, codes ...int) {
		t.Run(fmt.Sprint(budgetMiB, " MiB ", strings.ReplaceAll(line, "IN/", "")), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // Only one that never ends meets this.
			defer cancel()
			args := strings.Fields(names.Replace(line))
			child := exec.CommandContext(ctx, "measured", append(args, "--timeout", timeout.String())...)
			child.Dir = t.TempDir()
			must.Have(0, os.CopyFS(child.Dir+"/.rollcall", os.DirFS(work+"/in/data")))
			child.Env = append(os.Environ(), "GOMAXPROCS=1", fmt.Sprintf("GOMEMLIMIT=%dMiB", budgetMiB),
				"XDG_CACHE_HOME="+child.Dir)
			var stderr bytes.Buffer
			child.Stderr = &stderr
			stdout, err := child.Output()
			if err != nil && bytes.Contains(stdout, []byte("no departure")) && strings.Contains(line, "--once") {
				t.Errorf("a look that was stopped shows %s", stdout)
			}
			if !slices.Contains(codes, child.ProcessState.ExitCode()) {
				t.Fatalf("%v: %s", err, &stderr)
			}
			took := child.ProcessState.UserTime() + child.ProcessState.SystemTime()
			mapped := must.Have(strconv.Atoi(string(must.Have(os.ReadFile(child.Dir + "/mapped")))))
			t.Logf("%v, %d MiB, %v: %.300s", took, mapped, err, &stderr)
			if took > timeout+2*time.Second || mapped > 3*budgetMiB {
				t.Errorf("it took %v with a timeout of %v, and %d MiB", took, timeout, mapped)
			}
		})
	}
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			visit(cmd)
			name := strings.TrimPrefix(cmd.CommandPath(), "rollcall ")
			lines, known := largeInputs[name]
			_, lasts := cmd.Annotations[lastingAnnotation]
			if (!known || lines == nil && !lasts) && name != "cluster" && name != "serve" {
				t.Errorf("%s has no large input", name)
			}
			for _, line := range lines {
				try(name+" "+line, 4096, 300*time.Millisecond, 0, 3, 4)
				if !strings.Contains(line, "pipe") {
					try(name+" "+line, 64, 2*time.Second, 0, 3, 4)
				}
			}
		}
	}
	visit((&app{}).rootCommand())
	try("watch large --traffic IN/captures", 64, time.Minute, 3)
}
