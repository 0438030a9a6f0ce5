package scenarios_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// usualPlan supplies each top-level field that a story's plan leaves out.
const usualPlan = `
start: "2027-01-01"
end: 80d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps:
  - {id: publish, at: 10d, publish: [B]}
  - {id: switch, at: 45d, sign: [B]}
`

// seeds is how many sets of cache ages and probe times each story must hold for.
const seeds = 8

// TestRehearsals runs each story's "plan" and "population", whose groups have one
// resolver each. Each line of "want" names some groups, some phases and a claim:
//
//	unbound,knot  *        validates
//	unbound       switch   fails lost-state from 45d..46d until 69d..70d
//	knot          switch   fails lost-state until end
//	bind          publish  trusts A B
//	bind          publish  at-risk lost-state
//	box           switch   unknown opaque
//
// A star stands for every phase, and a bar separates causes of which either will do.
// Every group must be named, and must validate in each phase for which no line says otherwise.
func TestRehearsals(t *testing.T) {
	testsize.Long(t)
	for _, folder := range []string{"suites", "departures", "incidents", "rules", "networks"} {
		t.Run(folder, func(t *testing.T) { eachArchive(t, "testdata/"+folder+"/*.txt", testRehearsal) })
	}
}

func testRehearsal(t *testing.T, archive *txtar.Archive) {
	files := map[string][]byte{}
	for _, file := range archive.Files {
		files[file.Name] = file.Data
	}
	p, err := plan.Parse("plan", withUsualFields(t, files["plan"]))
	if err != nil {
		t.Fatal(err)
	}
	people, err := population.Parse("population.yaml", files["population"])
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= seeds && !t.Failed(); seed++ {
		o := rehearse(t, must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed)))
		for _, complaint := range o.check(string(files["want"])) {
			t.Errorf("seed %d: %s", seed, complaint)
		}
	}
}

func withUsualFields(t *testing.T, own []byte) []byte {
	t.Helper()
	fields := map[string]any{}
	for _, text := range [][]byte{[]byte(usualPlan), own} {
		if err := yaml.Unmarshal(text, &fields); err != nil {
			t.Fatal(err)
		}
	}
	return must.Have(yaml.Marshal(fields))
}

// cell names one record of a rehearsal.
type cell struct{ group, phase string }

type outcome struct {
	timeline *keyset.Timeline
	records  map[cell]verdict.Record
}

func rehearse(t *testing.T, job *engine.Job) outcome {
	t.Helper()
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	o := outcome{job.Timeline(), map[cell]verdict.Record{}}
	shard := must.Have(job.Roster().Shard(0))
	for number, phase := range o.timeline.Phases {
		block := must.Have(job.Block(t.Context(), shares, number, 0))
		for i, record := range must.Have(job.Records(0, block)) {
			o.records[cell{job.Roster().Groups()[shard.Group(i)], phase.Step}] = record
		}
	}
	return o
}

func (o outcome) check(want string) (complaints []string) {
	named, excused := map[string]bool{}, map[cell]bool{}
	for line := range strings.Lines(want) {
		words := strings.Fields(line)
		claim := words[2:]
		for _, c := range o.cells(words[0], words[1]) {
			named[c.group] = true
			excused[c] = excused[c] || claim[0] == "fails" || claim[0] == "unknown"
			if record, ok := o.records[c]; !ok || !o.holds(claim, record) {
				complaints = append(complaints,
					fmt.Sprintf("%v: want %s, got %s", c, strings.Join(claim, " "), o.describe(record)))
			}
		}
	}
	for c, record := range o.records {
		if !named[c.group] || !excused[c] && record.Verdict != verdict.Validates {
			complaints = append(complaints, fmt.Sprintf("%v: nothing expects %s", c, o.describe(record)))
		}
	}
	return complaints
}

func (o outcome) cells(groups, phases string) (cells []cell) {
	steps := strings.Split(phases, ",")
	if phases == "*" {
		steps = nil
		for _, phase := range o.timeline.Phases {
			steps = append(steps, phase.Step)
		}
	}
	for group := range strings.SplitSeq(groups, ",") {
		for _, step := range steps {
			cells = append(cells, cell{group, step})
		}
	}
	return cells
}

func (o outcome) holds(claim []string, r verdict.Record) bool {
	switch claim[0] {
	case "validates":
		return r.Verdict == verdict.Validates
	case "trusts":
		return slices.Equal(o.timeline.Names(r.Trusts), claim[1:])
	case "at-risk":
		return r.Risk.String() == claim[1]
	}
	holds := r.Verdict.String() == claim[0] && slices.Contains(strings.Split(claim[1], "|"), r.Cause.String())
	for clause := range slices.Chunk(claim[2:], 2) {
		switch {
		case clause[0] == "from":
			holds = holds && within(r.FirstFailure, clause[1])
		case clause[1] == "end":
			holds = holds && r.FailingAtEnd
		default:
			holds = holds && !r.FailingAtEnd && within(r.FirstFailure+r.SecondsFailing, clause[1])
		}
	}
	return holds
}

func within(at int64, span string) bool {
	earliest, latest, _ := strings.Cut(span, "..")
	return must.Have(input.ParseDuration(earliest)) <= at && at <= must.Have(input.ParseDuration(latest))
}

func (o outcome) describe(r verdict.Record) string {
	text := fmt.Sprintf("%s %s", r.Verdict, r.Cause)
	if r.Verdict == verdict.Fails {
		until := input.FormatDuration(r.FirstFailure + r.SecondsFailing)
		if r.FailingAtEnd {
			until = "end"
		}
		text += fmt.Sprintf(" from %s until %s", input.FormatDuration(r.FirstFailure), until)
	}
	return fmt.Sprintf("%s (trusts %v, risk %q)", text, o.timeline.Names(r.Trusts), r.Risk)
}
