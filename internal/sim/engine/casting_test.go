package engine_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/plan"
)

// troupeForEachShard returns a company as a cluster with many workers would cast it.
func troupeForEachShard(t *testing.T, job *engine.Job, casting engine.Casting) engine.Company {
	t.Helper()
	var troupes []*troupe.Troupe
	for i := range job.Shards() {
		troupes = append(troupes, must.Have(job.Troupe(t.Context(), casting, engine.Range{From: i, To: i + 1}, 1, 1<<24)))
	}
	cast := func(ctx context.Context, cue *troupe.Cue) (answers []*troupe.Answer, _ error) {
		for _, each := range troupes {
			answers = append(answers, must.Have(each.Follow(ctx, cue)))
		}
		return answers, nil
	}
	return engine.Company{Cast: cast, Slack: func() int { return 0 }}
}

func TestATroupePlaysACacheOfAnotherTroupesRows(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(longTTL+`
start: 2030-01-01
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 2}]`)))
	rows := []byte("id,software,restarts,upstream\ncache,dnsmasq,at 1h,\n")
	for i := range population.ShardSize {
		rows = fmt.Appendf(rows, "other-%d,dnsmasq,,\n", i)
	}
	for i := range 50 {
		rows = fmt.Appendf(rows, "served-%d,unbound,at 1h,cache\n", i)
	}
	job := newJob(t, p, must.Have(population.Parse("rows.csv", rows)), 1)
	rehearsal := engine.Rehearsal{
		Job:  job,
		Cast: func(casting engine.Casting) engine.Company { return troupeForEachShard(t, job, casting) },
		Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
		},
	}
	got, _, err := rehearsal.Run(t.Context())
	if err != nil || job.Shards() < 2 || got[0].Sites[0].UDP.Dropped == 0 {
		t.Fatalf("%d shards played no overload: %v", job.Shards(), err)
	}
	if diff := cmp.Diff(run(t, job), got); diff != "" {
		t.Errorf("(-one troupe +many):\n%s", diff)
	}
}
