package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/test/faults/clients"
)

// The command, HTTP, the console and the exported record answer alike about drawn records. The first half are kept and
// read without a cluster, and then served from the same folder. The others are kept on that cluster, and read by a
// viewer.
func TestAllFourInterfacesAgree(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const each = 5
	data, met := t.TempDir(), map[string]bool{}
	local := views{seeded: seeded{t: t}, where: "--data=" + data, met: met}
	var answers []served
	for n := range uint64(each) {
		local.keep(n)
	}
	var console struct{ URL string }
	stop := local.background(&console, "console")
	local.address = console.URL
	for n := range uint64(each) {
		answers = append(answers, local.compare(n)...)
	}
	stop()

	var files struct{ Cluster, Viewer string }
	defer local.background(&files, "up", "--replicas=1", "--coordinators=1", "--workers=1")()
	operator, viewer := local, local
	operator.where, viewer.where = "--cluster="+files.Cluster, "--cluster="+files.Viewer
	defer viewer.background(&console, "console")()
	viewer.address = console.URL
	for n := uint64(each); n < 2*each; n++ {
		operator.keep(n)
		answers = append(answers, viewer.compare(n)...)
	}

	member := must.Have(clients.LoadMember(files.Viewer))
	for _, want := range answers {
		status, body, err := member.Get(t.Context(), member.Replicas[0], "/v1/runs/"+want.path)
		if err != nil || status != http.StatusOK {
			t.Fatalf("%s: status %d, %v: %s", want.path, status, err, body)
		}
		if diff := gocmp.Diff(decoded[any](t, want.printed), decoded[any](t, string(body))); diff != "" {
			t.Errorf("%s differs from the command: %s", want.path, diff)
		}
	}
	for _, kind := range []string{
		"contradicted", "overdue", "a lack", "a theft that decides", "a past", "a later seed", "a phase's own seed",
	} {
		if !met[kind] {
			t.Errorf("no record has %s", kind)
		}
	}
}

// views is the interfaces of one holder of a folder or a certificate.
type views struct {
	seeded
	where string
	// met holds what the records have shown, so that the test cannot pass for want of hard cases.
	met map[string]bool
}

// served is what the command printed, and the route that must give the same.
type served struct{ path, printed string }

func decoded[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return value
}

// command may end in any decision.
func (v views) command(args ...string) string {
	v.t.Helper()
	var notes strings.Builder
	cmd := exec.CommandContext(v.t.Context(), "rollcall", append(args, v.where)...)
	cmd.Stderr = &notes
	out, err := cmd.Output()
	if err != nil && (cmd.ProcessState.ExitCode() != 3 || len(out) == 0) {
		v.t.Fatalf("%v: %v: %s", args, err, &notes)
	}
	return string(out)
}

// background starts a command, and reads the document that it prints once it is ready.
func (v views) background(ready any, args ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, "rollcall", append(args, "--json", v.where)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	output := must.Have(cmd.StdoutPipe())
	must.Have(0, cmd.Start())
	stop = func() { cancel(); _ = cmd.Wait() } // It says that it was interrupted.
	v.t.Cleanup(stop)
	if err := json.NewDecoder(output).Decode(ready); err != nil {
		v.t.Fatalf("%v: %v", args, err)
	}
	return stop
}

// keep draws the n-th record, whose dates are all over.
func (v views) keep(n uint64) {
	random := rand.New(rand.NewPCG(n, 86))
	dir, name := v.t.TempDir(), fmt.Sprint("r", n)
	pick := func(some ...string) string { return some[random.IntN(len(some))] }
	file := func(name string, lines ...string) string {
		must.Have(0, os.WriteFile(filepath.Join(dir, name), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
		return filepath.Join(dir, name)
	}
	plan := file("plan.yaml", `start: 2021-01-01
end: 2021-12-01
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 2021-01-11, publish: [K2]}
  - {id: switch, at: 2021-06-01, sign: [K2]}
  - {id: review, at: 2021-07-01`+pick("", ", compromise: [K1]")+`}
  - {id: revoke, at: 2021-08-01, revoke: [K1]}`,
		"limits: {users_failing: "+pick("1%", "4%", "60%")+", after: 72h, peak: 100%, users_exposed: 1%}")
	people := file("people.yaml", `groups:
  - {name: late, count: 4, owner: {zipf: {among: 3, exponent: 1}}, users: {uniform: [100, 9000]}, updates: manual,
     installs: [{at: {uniform: [2021-05-01, 2021-07-20]}, anchors: [K2], share: 80%}]}
  - {name: both, count: 3, owner: Depot, users: {uniform: [900, 3000]}, updates: manual, anchors: [K1, K2]}`)
	rows := file("rows.csv", "id,owner,users,software,updates", "ns.example,Northnet,41000,bind,",
		"wee,Wee,4,bind,", "bank,Bank,1500,unbound,manual", "clinic,Clinic,300,unbound,manual")
	promises := file("promises.yaml", "mends: [{owners: [Bank, Clinic], from: 2021-02-01, add_keys: [K2]}]")
	first := 1 + random.IntN(50)
	rehearse := []string{
		"rehearse", plan, "--population", people, "--population", rows, "--population", promises, "--name", name,
		"--seeds", fmt.Sprintf("%d..%d", first, first+1+random.IntN(3)),
	}
	if random.IntN(4) == 0 {
		v.command(rehearse...)
		return
	}
	v.command(append(rehearse, "--actual")...)
	for _, step := range []string{"publish=2021-01-11", "switch=2021-06-02", "review=2021-07-01"}[:1+random.IntN(3)] {
		id, day, _ := strings.Cut(step, "=")
		v.command("step", name, id, "--performed", day, "--note", "Done")
		v.met["a past"] = v.met["a past"] || id == "review"
	}
	if random.IntN(2) == 0 {
		v.command("amend", name, "--update", file("seen.csv", "id,anchors,observed_at", "clinic,K1,2021-03-01"))
	}
	if random.IntN(3) > 0 {
		log := file("signals", "2021-03-10 ns.example "+pick("1", "1,2"), "2021-03-10 wee 1")
		v.command("observe", name, log, "--key", "1=K1", "--key", "2=K2", "--save")
	}
}

// compare holds the pages about the n-th record to the command, and returns what HTTP must answer.
func (v views) compare(n uint64) (answers []served) {
	name, saved := fmt.Sprint("r", n), filepath.Join(v.t.TempDir(), "record.html")
	document := v.command("report", name, "--json", "--html", saved)
	whole, record := decoded[report.Report](v.t, document), string(must.Have(os.ReadFile(saved)))
	answers = append(answers, served{name + "/report", document})
	worst := whole.Ruling().Seed
	v.met["a later seed"] = v.met["a later seed"] || worst != whole.Seed
	v.sameFigures(whole, worst, v.command("report", name), record, v.html("run", name), v.html("record", name))
	v.demand("the one page of "+name, words(v.page("brief?run="+name)), fmt.Sprintf("seed %d, one of", worst))

	own := whole.AcrossSeeds[2+n%3]
	phase := "&phase=" + own.Step
	v.met["a phase's own seed"] = v.met["a phase's own seed"] || own.Seed != worst && own.Decision != report.Go
	v.samePhase(whole, own, v.command("report", name, "--phase", own.Step), v.html("run", name+phase))

	printed := v.command("owners", name, "--phase", own.Step, "--json")
	answers = append(answers, served{name + "/owners?examples=5" + phase, printed})
	page := v.html("owners", name+phase)
	ranking := v.sameOwners(printed, page)
	link := html.UnescapeString(regexp.MustCompile(`href="(resolver\?.+?)"`).FindStringSubmatch(page)[1])
	v.demand(link, words(v.page(link)), fmt.Sprintf("On seed %d:", ranking.Seed))
	if own.Decision != report.Go && ranking.Seed != own.Seed {
		v.t.Errorf("%s: the owners in %s are those of seed %d, not %d", name, own.Step, ranking.Seed, own.Seed)
	}
	printed = v.command("owners", name, "--json")
	answers = append(answers, served{name + "/owners?examples=5", printed})
	ranking = v.sameOwners(printed, v.html("owners", name), record, v.html("record", name))

	for place, id := range []string{ranking.Owners[0].Typical.Resolver, ranking.Owners[1].Typical.Resolver, "wee"} {
		printed := v.command("explain", name, id, "--json")
		answers = append(answers, served{name + "/explain?resolver=" + url.QueryEscape(id), printed})
		told := decoded[struct {
			Seed    uint64
			Summary string
			Lacked  string `json:"lacked_key_on"`
		}](v.t, printed)
		lead := fmt.Sprintf("On seed %d: %s", told.Seed, told.Summary)
		v.demand(name+"'s "+id, words(v.page("resolver?run="+name+"&id="+id)), lead)
		if place < 2 {
			v.demand(name+"'s record", words([]byte(record)), lead)
		}
		lacks := func(o rankedOwner) bool { return o.Typical.Resolver == id && o.Typical.Cause == "" && o.Users > 0 }
		if told.Seed != worst || ranking.Seed != worst || slices.ContainsFunc(ranking.Owners, lacks) != (told.Lacked != "") {
			v.t.Errorf("%s, whose worst seed is %d: the story %+v does not fit %+v", name, worst, told, ranking)
		}
		v.met["a lack"] = v.met["a lack"] || told.Lacked != ""
	}
	return answers
}

func (v views) html(page, query string) string { return string(v.page(page + "?run=" + query)) }

// phasesOn returns the sealed figures of one seed, from the run that has them.
func (v views) phasesOn(whole report.Report, seed uint64) []report.Phase {
	own := decoded[report.Report](v.t, v.command("report", whole.RunOf(seed), "--json"))
	return slices.Concat(own.Phases, own.Forecast)
}

func (v views) sameFigures(whole report.Report, seed uint64, printed string, pages ...string) {
	for _, p := range v.phasesOn(whole, seed) {
		v.demand(whole.Run+"'s report", unwrapped(printed), fmt.Sprintf("users, seed %d ", seed),
			fmt.Sprintf("%s %s %s", p.Step, display.Time(p.From), counts(p.Validates, p.Fails, p.Unknown, p.AtRisk)))
		for _, page := range pages {
			row := rowsIn(page, "steps")[slices.IndexFunc(whole.AcrossSeeds, func(r report.Ruling) bool {
				return r.Step == p.Step
			})]
			got := figuresIn(row, "Validates", "Fails", "Unknown", "At risk", "Users affected")
			v.demand(whole.Run+"'s "+p.Step, got, counts(p.Validates, p.Fails, p.Unknown, p.AtRisk, p.UsersFailing))
			v.demand(whole.Run+"'s page", words([]byte(page)), fmt.Sprintf("seed %d, one of", seed))
		}
	}
}

func (v views) samePhase(whole report.Report, own report.Ruling, printed, page string) {
	phases := v.phasesOn(whole, own.Seed)
	p := phases[slices.IndexFunc(phases, func(p report.Phase) bool { return p.Step == own.Step })]
	v.demand(whole.Run+"'s report of "+p.Step, unwrapped(printed), fmt.Sprintf("users, seed %d ", own.Seed),
		counts(p.Validates, p.Fails, p.Unknown, p.AtRisk, p.UsersFailing))
	v.demand(whole.Run+"'s page of "+p.Step, words([]byte(page)), fmt.Sprintf("seed %d, one of", own.Seed),
		"Resolvers affected "+counts(p.Fails), "Users affected "+counts(p.UsersFailing))
}

type rankedOwner struct {
	Owner, Status string
	Users         int64
	Known         int64 `json:"user_days_known"`
	Possible      int64 `json:"user_days_possible"`
	Typical       struct{ Resolver, Cause string }
}

type rankedOwners struct {
	Run        string
	Seed       uint64
	ByExposure bool `json:"by_exposure"`
	Owners     []rankedOwner
}

func (v views) sameOwners(printed string, pages ...string) rankedOwners {
	ranking := decoded[rankedOwners](v.t, printed)
	v.met["a theft that decides"] = v.met["a theft that decides"] || ranking.ByExposure
	for _, page := range pages {
		v.demand(ranking.Run+"'s owners", words([]byte(page)), fmt.Sprintf("seed %d, one of", ranking.Seed))
		rows := rowsIn(page, "owners")
		if len(rows) != len(ranking.Owners) {
			v.t.Fatalf("%s: a page has %d owners, and the command %d", ranking.Run, len(rows), len(ranking.Owners))
		}
		for i, o := range ranking.Owners {
			v.met[o.Status] = true
			lead := unwrapped(fmt.Sprint(i+1, " ", o.Owner, " ", strings.TrimPrefix(o.Status, "open")))
			v.demand(ranking.Run+"'s "+o.Owner, words([]byte(rows[i])), lead, o.Typical.Resolver)
			v.demand(ranking.Run+"'s "+o.Owner, figuresIn(rows[i], "Known user-days", "Possible user-days", "Users"),
				counts(o.Known, o.Possible, o.Users))
		}
	}
	return ranking
}

// counts ends with a space, so that no figure passes for the start of a longer one.
func counts(figures ...int64) (text string) {
	for _, n := range figures {
		text += display.Count(n) + " "
	}
	return text
}

// rowsIn returns the markup of each row in the first section with an id.
func rowsIn(page, id string) []string {
	_, section, _ := strings.Cut(page, `id="`+id+`"`)
	section, _, _ = strings.Cut(section, "</section>")
	_, body, _ := strings.Cut(section, "<tbody>")
	return strings.Split(body, "<tr>")[1:]
}

// figuresIn is counts for some of a row's cells.
func figuresIn(row string, labels ...string) (text string) {
	for _, label := range labels {
		cell := regexp.MustCompile(`data-label="` + label + `"[^>]*>(?:<span[^>]*>)?([\d,]+)`)
		text += cell.FindStringSubmatch(row)[1] + " "
	}
	return text
}
