// Package gate_test holds the gate against the manual, on records whose amendments are drawn from the schemas.
package gate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/plan"
)

// K0 is a spare key, and K3 one that no step uses yet.
const firstPlan = `{"name": "p", "start": "2025-01-01", "end": "125d",
"zone": {"dnskey_ttl": "48h", "signature_validity": "21d", "resign_every": "10d",
  "zsk": [{"algorithm": "ECDSAP256SHA256", "until": "110d"}, {"algorithm": "ED25519", "from": "105d"}]},
"keys": {"K0": {"algorithm": "ECDSAP256SHA256"}, "K1": {"algorithm": "ECDSAP256SHA256"},
  "K2": {"algorithm": "ECDSAP256SHA256"}, "K3": {"algorithm": "RSASHA256", "bits": 2048}},
"initial": {"publish": ["K1"], "sign": ["K1"]},
"sites": [{"name": "north"}, {"name": "south"}],
"steps": [{"id": "publish", "at": "10d", "publish": ["K0", "K2"]}, {"id": "switch", "at": "60d", "sign": ["K2"]},
  {"id": "revoke", "at": "80d", "revoke": ["K1"]}, {"id": "look", "at": "100d"}],
"limits": {"users_failing": "20%", "after": "72h", "for": "2h", "peak": "50%", "users_exposed": "20%"}}`

// There are so many hosts that no two amendments of a record need change the same.
const hosts = 40

// inputs are the files of a record, as its operator keeps them.
type inputs struct {
	plan, groups object
	rows         []object
}

func firstInputs(resolvers int) inputs {
	in := inputs{plan: decoded[object]([]byte(firstPlan)), groups: decoded[object](fmt.Appendf(nil, `{
		"profiles": {"own": {"base": "unbound"}},
		"groups": [{"name": "home", "count": %d, "users": 10, "software": "own"}, {"name": "relay", "count": 2},
			{"name": "shop", "count": 3, "upstream": "pool"}, {"name": "kiosk", "count": 2, "upstream": "relay"}]}`,
		resolvers/2-11))}
	for i := range 4 {
		group := object{"name": fmt.Sprint("fleet", i), "count": 1, "owner": "bank", "software": "unbound"}
		in.groups["groups"] = append(listIn(in.groups, "groups"), group)
	}
	for i := range hosts {
		in.rows = append(in.rows, object{"id": fmt.Sprint("host", i)})
	}
	// The client has more users than the limit allows to fail.
	in.rows = append(in.rows, object{"id": "cache"}, object{"id": "client", "upstream": "cache", "users": 4 * resolvers},
		object{"id": "pooled0", "group": "pool"}, object{"id": "pooled1", "group": "pool"})
	for _, row := range in.rows {
		row["software"] = "unbound"
	}
	return in
}

func (in inputs) clone() inputs {
	return inputs{copyOf(in.plan), copyOf(in.groups), decoded[[]object](encoded(in.rows))}
}

func lines(rows ...object) (text []byte) {
	for _, row := range rows {
		text = append(append(text, encoded(row)...), '\n')
	}
	return text
}

// A write is one amendment. It has a plan, a whole population, or rows.
type write struct {
	plan, whole     *inputs
	update, retract []object
}

// A record is a real rollover in this release. Its script can repeat it in another.
type record struct {
	*testing.T
	*servicetest.Cluster
	inputs
	random *rand.Rand
	// crowd is the rows that no amendment changes.
	crowd []byte
	// updates holds the rows that have been added, and made counts the amendments.
	updates []object
	made    int
	saved   int
	// joined is set if an update has brought a resolver since the last whole population.
	joined bool
	script []command
	// send, unless nil, stands in for Amend.
	send func(service.AmendRequest) error
}

// A command is a command line, with the files that it names.
type command struct {
	line  string
	files []population.Source
}

func newRecord(t *testing.T, seed uint64, resolvers int) *record {
	return newRun(t, seed, resolvers, service.RehearseRequest{Actual: true, Seed: 1})
}

func newRun(t *testing.T, seed uint64, resolvers int, request service.RehearseRequest) *record {
	r := &record{T: t, Cluster: servicetest.New(), inputs: firstInputs(resolvers), random: rand.New(rand.NewPCG(seed, 67))}
	r.crowd = []byte("id,users,software\n")
	for i := range resolvers/2 - len(r.rows) {
		r.crowd = fmt.Appendf(r.crowd, "isp%d,10,bind\n", i)
	}
	files := r.files(&r.inputs)
	request.Run, request.Plan = "real", planOf(&r.inputs)
	request.Population = must.Have(r.upload(files))
	must.Have(r.Rehearse(t.Context(), request))
	r.note("rehearse plan.json --actual --name real --seed 1"+populationFlags, append(files, planFile(&r.inputs))...)
	r.Compute(t, "real")
	return r
}

const populationFlags = " --population groups.yaml --population hosts.jsonl --population crowd.csv"

func (r *record) files(in *inputs) []population.Source {
	return []population.Source{
		{Name: "groups.yaml", Data: encoded(in.groups)}, {Name: "hosts.jsonl", Data: lines(in.rows...)},
		{Name: "crowd.csv", Data: r.crowd},
	}
}

func planFile(in *inputs) population.Source {
	return population.Source{Name: "plan.json", Data: encoded(in.plan)}
}

func planOf(in *inputs) service.Document { return servicetest.Text(string(encoded(in.plan))) }

func (r *record) upload(files []population.Source) (service.Document, error) {
	resolvers, err := population.Combine(files...)
	if err != nil {
		return nil, err
	}
	return service.Upload(r.Context(), r.Cluster, resolvers)
}

func (r *record) note(line string, files ...population.Source) {
	r.script = append(r.script, command{line, files})
}

func (r *record) run() journal.Run { return must.Have(r.Cluster.Run(r.Context(), "real")) }

func (r *record) compute() journal.Run {
	if run := r.run(); !run.Pending() {
		return run
	}
	return r.Compute(r.T, "real")
}

// amend leaves the record as it was if the write is refused.
func (r *record) amend(w write) (err error) {
	request, done := service.AmendRequest{Run: "real"}, command{line: "amend real"}
	rows := func(flag string, rows []object) service.Document {
		done.line += " --" + flag + " rows.jsonl"
		done.files = []population.Source{{Name: "rows.jsonl", Data: lines(rows...)}}
		return encoded(service.File{Name: "rows.jsonl", Data: lines(rows...)})
	}
	next := r.inputs
	switch {
	case w.plan != nil:
		next, request.Plan = *w.plan, planOf(w.plan)
		done = command{"amend real plan.json", []population.Source{planFile(w.plan)}}
	case w.whole != nil:
		next, done = *w.whole, command{"amend real" + populationFlags, r.files(w.whole)}
		request.Population, err = r.upload(done.files)
	case w.retract != nil:
		request.Retract, request.Reason = rows("reason wrong --retract", w.retract), "wrong"
	default:
		request.Update = rows("update", w.update)
	}
	if err == nil && r.send != nil {
		err = r.send(request)
	} else if err == nil {
		_, err = r.Amend(r.Context(), request)
	}
	if err == nil {
		r.inputs, r.script = next, append(r.script, done)
		r.updates = append(r.updates, w.update...)
		r.joined = r.joined && w.whole == nil || w.update != nil && strings.HasPrefix(w.update[0]["id"].(string), "new")
	}
	return err
}

func (r *record) parsed() *plan.Plan { return must.Have(plan.Parse("plan.json", encoded(r.plan))) }

// next returns the next step on its planned date, and the command for it.
func (r *record) next() (service.StepRequest, string) {
	p := r.parsed()
	step := service.StepRequest{Run: "real", Step: p.Steps[r.saved].ID, Note: "done", PerformedAt: p.Time(p.Steps[r.saved].At)}
	return step, fmt.Sprintf("step real %s --note done --performed %s", step.Step, step.PerformedAt.Format(time.RFC3339))
}

func (r *record) step() {
	step, line := r.next()
	must.Have(r.Step(r.Context(), step))
	r.note(line)
	r.saved++
	r.compute()
}

// askGate returns the refusal of the next step without a reason, or nil.
func (r *record) askGate() error {
	step, _ := r.next()
	step.Approval = r.compute().Approval
	_, err := r.TryStep(r.Context(), step)
	return err
}

func (r *record) story() string {
	var story []string
	for _, c := range r.script[1:] {
		story = append(story, c.line)
		for _, file := range c.files {
			if file.Name != "crowd.csv" {
				story = append(story, "  "+strings.ReplaceAll(string(file.Data), "\n", " "))
			}
		}
	}
	return strings.Join(story, "\n")
}

// objectionsOf repeats the record with another release's program. It fails if that does not take some write.
func (r *record) objectionsOf(program string) (_ []string, err error) {
	dir := r.TempDir()
	var out []byte
	for _, c := range append(slices.Clip(r.script), command{line: "report real --json"}) {
		for _, file := range c.files { // No earlier release has the column "stated".
			must.Have(0, os.WriteFile(filepath.Join(dir, file.Name), statedCell.ReplaceAll(file.Data, nil), 0o600))
		}
		cmd, said := exec.CommandContext(r.Context(), program, strings.Fields(c.line)...), new(bytes.Buffer)
		cmd.Dir, cmd.Stderr = dir, said
		out, err = cmd.Output()
		if err != nil && len(out) == 0 {
			return nil, fmt.Errorf("%s: %s", c.line, said)
		}
	}
	var shown struct{ Objections []string }
	err = json.Unmarshal(out, &shown)
	return shown.Objections, err
}
