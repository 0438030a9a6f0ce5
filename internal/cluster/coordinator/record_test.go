package coordinator_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/spool"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/report"
)

var (
	recordCases = flag.Uint64("record-cases", 3, "random records of real rollovers")
	recordFrom  = flag.Uint64("record-from", 2, "the first of them")
)

const recordedPlan = `
start: 1998-01-01 # The clock of a bubble is in 2000.
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: 20%}
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 50d, sign: [K2]}, {id: revoke, at: 80d, revoke: [K1]},
  {id: again, at: 115d, publish: [K3], remove: [K1]}, {id: last, at: 160d, sign: [K3]}]
`

// A record is a real rollover to which anything may happen.
type record struct {
	*cluster
	*rand.Rand
	news    populationtest.News
	updates []string
}

func TestARecordAlwaysHasTheReportsOfAFreshRun(t *testing.T) {
	testsize.Long(t)
	for seed := *recordFrom; seed < *recordFrom+*recordCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := parsePlan(t, recordedPlan+[]string{
				"", "sites: [{name: a}, {name: b, frozen: [{from: 45d, for: 12d}]}]",
				"sites: [{name: a, changes: [{at: 52d, udp_per_second: 1}, {at: 52d6h, udp_per_second: 100000}]}]",
			}[seed%3])
			r := &record{Rand: rand.New(rand.NewPCG(seed, 55)), news: populationtest.NewsUnder(p, seed)}
			pop := r.firstPopulation(t)
			inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
				defer time.Sleep(time.Second) // The memory guard looks once more after a write.
				r.cluster = c
				must(c.service.Rehearse(c.ctx, service.RehearseRequest{
					Run: "real", Seed: seed, Actual: true, Plan: must(json.Marshal(p))(t),
					Population: must(service.Upload(c.ctx, c.service, pop))(t),
				}))(t)
				for job := r.compareWithFreshRun(); c.run("real").Saved < len(p.Steps); {
					switch err := r.change(job); fault.KindOf(err) {
					case fault.BadInput, fault.Refused:
						t.Log("refused: ", err)
					default:
						job = must(r.compareWithFreshRun(), err)(t)
					}
				}
				var exported bytes.Buffer
				replica := must(must(pki.NewAuthority())(t).Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}))(t)
				signer := service.NewLocal(service.Config{Store: c.store, Signer: replica})
				must(0, audit.Write(c.ctx, &exported, must(audit.Sign(c.ctx, signer, "real"))(t), signer))(t)
				onDisk := spool.New(0)
				defer onDisk.Reset()
				must(must(audit.Read(c.ctx, &exported, onDisk))(t).Rehearse(c.ctx))(t)
			})
		})
	}
}

// firstPopulation has enough rows for the leader to revise its results.
func (r *record) firstPopulation(t *testing.T) *population.Population {
	rows := "id,software,upstream,loss\n"
	for i := range 40 {
		rows += fmt.Sprintf("office-%d,bind,%s,%d%%\n", i+2, []string{"", "", "", "cache-1"}[i%4], i/37*50)
	}
	groups := "groups: [{name: cache, count: 1}, {name: home, count: 3, upstream: row0, updates: manual}]\n" +
		[]string{"", "mends: [{owners: [acme], add_keys: [K2], from: 45d}]"}[r.IntN(2)]
	for {
		first := r.news.Rows()
		pop, err := population.Combine(servicetest.Groups(groups),
			population.Source{Name: "offices.csv", Data: []byte(rows)}, population.Source{Name: "rows.csv", Data: []byte(first)})
		if err == nil {
			t.Log(groups + "\n" + first)
			return pop
		}
	}
}

func (r *record) change(job *engine.Job) (err error) {
	run, p := r.run("real"), must(job.Plan().Validated())(r.t)
	amendment, days := service.AmendRequest{Run: "real", Reason: "a test"}, (r.Int64N(16)-4)*input.Day
	switch kind := r.IntN(12); {
	case kind < 3:
		step := p.Steps[run.Saved]
		r.t.Log("step ", step.ID, step.At+days)
		_, err = r.service.Step(r.ctx, service.StepRequest{
			Run: "real", Step: step.ID, Note: "done", Reason: "a test", Approval: run.Approval,
			PerformedAt: p.Start.Add(time.Duration(step.At+days) * time.Second),
		})
		return err
	case kind < 4:
		p.End += 3 * days
		p.Steps[len(p.Steps)-1].At += r.Int64N(2) * days
		r.t.Log("end ", p.End, p.Steps[len(p.Steps)-1].At)
		amendment.Plan = must(json.Marshal(p))(r.t)
	case kind < 5:
		more := servicetest.Groups(r.news.Group([]string{"office", "shop", "school"}[r.IntN(3)]))
		if r.IntN(3) == 0 {
			more = population.Source{Name: "more.csv", Data: []byte(r.news.Rows())}
		}
		r.t.Logf("add\n%s", more.Data)
		pop, err := job.Roster().Extend(r.ctx, more)
		if err != nil {
			return err
		}
		amendment.Population = must(service.Upload(r.ctx, r.service, pop))(r.t)
	case kind < 7 && len(r.updates) > 0:
		rows := r.updates[r.IntN(len(r.updates))]
		r.t.Log("retract\n" + rows)
		amendment.Retract = servicetest.Text(rows)
	default:
		rows := r.news.Rows()
		r.t.Log("update\n" + rows)
		amendment.Update, r.updates = servicetest.Text(rows), append(r.updates, rows)
	}
	_, err = r.service.Amend(r.ctx, amendment)
	return err
}

// compareWithFreshRun rehearses the files that the record's inputs give, and returns the record's own job.
func (r *record) compareWithFreshRun() *engine.Job {
	r.until("the reports", func() bool { return !r.run("real").Pending() })
	t, run := r.t, r.run("real")
	job := must(jobs.Load(r.ctx, r.store, must(run.Inputs, run.Stopped())(t)))(t)
	dir, files := t.TempDir(), must(job.Roster().Files(r.ctx))(t)
	for _, file := range files {
		must(0, os.WriteFile(filepath.Join(dir, file.Name), file.Data, 0o600))(t)
	}
	pop := must(population.Read(filepath.Join(dir, files[0].Name)))(t)
	fresh := must(jobs.New(job.Plan(), pop.Manifest, pop.Chunks, run.Seed, run.Effort))(t)
	phases, _, err := fresh.Run(r.ctx, engine.Options{Threads: 1})
	for i, want := range must(phases, err)(t) {
		if sealed := run.Phases[i].Latest().Report; sealed != journal.ResultOf(want) {
			var got report.Phase
			must(0, json.Unmarshal(must(r.store.Blob(r.ctx, sealed))(t), &got))(t)
			t.Fatalf("%s differs (-fresh +sealed):\n%s\n%s", want.Step, cmp.Diff(want, got), files[len(files)-1].Data)
		}
	}
	return job
}
