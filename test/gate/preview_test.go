package gate_test

import (
	"bytes"
	"encoding/csv"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

var previews = flag.Int("previews", 40, "how many records to draw for the dry runs of amendments")

func isBranch(run journal.Run) bool { return strings.Contains(run.Name, "forecast") }

// computeAll brings the reports of the record and its seeds, or those of its branches.
func (r *record) computeAll(branches bool) {
	for _, run := range must.Have(r.Runs(r.Context())) {
		if run.Pending() && isBranch(run) == branches {
			r.Compute(r.T, run.Name)
		}
	}
}

func (r *record) preview(request service.AmendRequest) (preview service.Preview, err error) {
	r.Undertake(isBranch)
	defer r.Undertake(func(journal.Run) bool { return false })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		preview, err = r.TryAmend(r.Context(), request)
	}()
	for {
		select {
		case <-ended:
			return preview, err
		case <-time.After(time.Millisecond):
			r.computeAll(true)
		}
	}
}

// written returns the plan and the population as `journal --inputs` writes them.
func (r *record) written() (plan []byte, files []population.Source) {
	job := must.Have(jobs.Load(r.Context(), r.Store, r.run().Inputs))
	return must.Have(job.Plan().YAML()), must.Have(job.Roster().Files(r.Context()))
}

// cells returns those of the written inventory, by id and heading.
func (r *record) cells() map[[2]string]string {
	_, files := r.written()
	rows, cells := must.Have(csv.NewReader(bytes.NewReader(files[1].Data)).ReadAll()), map[[2]string]string{}
	for _, row := range rows[1:] {
		for i, cell := range row {
			if cell != "" && (cell != "null" || rows[0][i] != "software") {
				cells[[2]string{row[0], rows[0][i]}] = cell
			}
		}
	}
	return cells
}

// checkValues holds a preview's against the files from before and after. Those also say where a row came from.
func (r *record) checkValues(preview service.Preview, before map[[2]string]string) {
	after := r.cells()
	want, got := map[[2]string]bool{}, map[[2]string]bool{}
	for _, at := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		id := [2]string{at[0], "id"}
		if before[at] != after[at] && (at == id || before[id] == after[id]) {
			want[at] = true
		}
	}
	for _, edit := range preview.Values.First {
		if edit.Resolver != "" {
			got[[2]string{edit.Resolver, edit.Path}] = true
		}
	}
	for _, list := range []map[[2]string]bool{want, got} {
		maps.DeleteFunc(list, func(at [2]string, _ bool) bool {
			return slices.Contains([]string{"source", "stated", "assumed"}, at[1])
		})
	}
	if !maps.Equal(got, want) {
		r.Errorf("the dry run changes %v, and the amendment %v", got, want)
	}
}

// amendAsPreviewed makes an amendment after its dry run, and compares all but the objections.
func (r *record) amendAsPreviewed(request service.AmendRequest) (service.Preview, error) {
	before, cells := r.run(), r.cells()
	had := len(must.Have(r.Journal(r.Context(), "real")).Entries)
	preview, foreseen := r.preview(request)
	if !reflect.DeepEqual(r.run(), before) {
		r.Fatalf("the dry run changed the run\n%s", r.story())
	}
	_, err := r.Amend(r.Context(), request)
	if fmt.Sprint(err) != fmt.Sprint(foreseen) {
		r.Fatalf("the dry run met %v, and the amendment %v\n%s", foreseen, err, r.story())
	}
	if err != nil {
		return preview, err
	}
	r.computeAll(false)
	after, entries := r.run(), []journal.Entry{}
	for _, e := range must.Have(r.Journal(r.Context(), "real")).Entries[had:] {
		if e.Kind == journal.KindAmend || e.Kind == journal.KindTurn {
			e.Seq, e.Hash = 0, ""
			e.Amendment = ""
			entries = append(entries, e)
		}
	}
	if got, want := encoded(preview.Entries), encoded(entries); !bytes.Equal(got, want) || preview.Inputs != after.Inputs {
		r.Errorf("the dry run has the entries\n%s\nand the amendment\n%s", got, want)
	}
	decisions := decisionsOf(before)
	for _, changed := range preview.Decisions {
		if decisions[changed.Step] != changed.Was {
			r.Errorf("%v, but it was %s", changed, decisions[changed.Step])
		}
		decisions[changed.Step] = changed.Is
	}
	maps.DeleteFunc(decisions, func(_ string, d report.Decision) bool { return d == "" })
	if !maps.Equal(decisions, decisionsOf(after)) {
		r.Errorf("the dry run leads to %v, and the amendment to %v", decisions, decisionsOf(after))
	}
	r.checkValues(preview, cells)
	r.checkLosses(preview, request)
	return preview, nil
}

// checkLosses knows that only a retraction or a whole population loses facts, and that a retraction loses its own.
func (r *record) checkLosses(preview service.Preview, request service.AmendRequest) {
	var row object
	if request.Retract != nil {
		row = decoded[object](decoded[service.File](request.Retract).Data)
	}
	for _, lost := range preview.Lost.First {
		if request.Population == nil && lost.Resolver != row["id"] {
			r.Errorf("%v is lost without a retraction", lost)
		}
	}
	// That a signal does not show how the anchors are updated is no fact.
	saysNothing := row["source"] == "signal" && row["updates"] == "opaque" && row["stated"] != nil && len(row) == 5
	if row["observed_at"] != nil && !saysNothing && len(preview.Entries) > 0 && preview.Lost.Count == 0 {
		r.Errorf("the retraction of %v loses nothing: %s\n%s", row, encoded(preview), r.story())
	}
}

func decisionsOf(run journal.Run) map[string]report.Decision {
	decisions := map[string]report.Decision{}
	for i, phase := range run.Phases {
		if decision := run.DecisionOf(i); decision != "" {
			decisions[phase.Step] = decision
		}
	}
	return decisions
}

func TestADryRunSaysWhatTheAmendmentThenDoes(t *testing.T) {
	all, seen := makers(), map[string]int{}
	var mutex sync.Mutex
	note := func(what string, applies bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if applies {
			seen[what]++
		}
	}
	t.Cleanup(func() {
		t.Log(seen)
		for _, what := range []string{"refused", "decisions", "lost facts", "needs a reason", "needs none"} {
			if seen[what] == 0 && !testing.Short() && *previews >= 40 {
				t.Errorf("no dry run had %q", what)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*previews && (seed < 8 || !testing.Short()); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			request := service.RehearseRequest{Actual: seed%6 != 5, Seeds: []uint64{1, 2}[:1+seed%4/3]}
			if !request.Actual {
				request.Through = "switch"
			}
			r := newRun(t, uint64(seed), 100, request)
			now := time.Now()
			r.Store.Now = func() time.Time { return now }
			var last service.Preview
			r.send = func(request service.AmendRequest) (err error) {
				preview, err := r.amendAsPreviewed(request)
				note("refused", err != nil)
				if err == nil {
					last = preview
					note("saved", len(preview.Entries) > 0)
					note("turns", len(preview.Entries) > 1)
					note("decisions", len(preview.Decisions) > 0)
					note("lost facts", preview.Lost.Count > 0)
				}
				return err
			}
			r.amendAndStep(all, &last)
			if request.Actual && last.Run != "" {
				r.checkObjections(last)
				note("needs a reason", last.NeedsReason)
				note("needs none", !last.NeedsReason)
			}
			r.checkWrittenInputs()
		})
	}
}

// amendAndStep makes a few amendments, some before the last one's reports have come. No step follows the last.
func (r *record) amendAndStep(all []maker, last *service.Preview) {
	const mostMade = 4 // The makers have so many groups to change.
	takeBack := maker{"an update taken back", func(r *record) (write, class) {
		if len(r.updates) == 0 {
			return write{}, unclear
		}
		return write{retract: []object{oneOf(r.random, r.updates...)}}, needsReason
	}}
	for left := 1 + r.random.IntN(mostMade); left > 0 && r.made < mostMade-1; left-- {
		r.computeAll(false)
		for r.run().Actual && r.saved < 2 && r.random.IntN(3) == 0 {
			r.step()
		}
		if send := r.send; r.random.IntN(5) == 0 {
			r.send, *last = nil, service.Preview{}
			_, _ = r.try(oneOf(r.random, otherMakers...))
			r.send = send
		}
		_, _ = r.try(oneOf(r.random, oneOf(r.random, all[:routineMakers], otherMakers, all, all, []maker{takeBack})...))
	}
}

// checkObjections goes on to the irreversible step as planned, and asks the gate.
func (r *record) checkObjections(preview service.Preview) {
	for r.computeAll(false); r.saved < 2; {
		r.step()
	}
	shown, refusal := must.Have(r.Report(r.Context(), "real")).Objections, r.askGate()
	if !slices.Equal(shown, preview.Objections) || preview.NeedsReason != (refusal != nil) ||
		preview.Irreversible != "revoke" {
		r.Errorf("the dry run said %q, the report %q, and the gate %v\n%s", preview.Objections, shown, refusal, r.story())
	}
}

// checkWrittenInputs amends the record with the files that it writes, which must save nothing.
func (r *record) checkWrittenInputs() {
	plan, files := r.written()
	files[0].Data = bytes.TrimPrefix(files[0].Data, []byte("inventories: [inventory.csv]\n"))
	request := service.AmendRequest{Run: "real", Plan: servicetest.Text(string(plan))}
	request.Population = must.Have(r.upload(files))
	if preview, err := r.amendAsPreviewed(request); err != nil || len(preview.Entries)+preview.Values.Count > 0 {
		r.Errorf("the written files meet %v, change %v, lose %v and save %d entries\n%s",
			err, preview.Values, preview.Lost, len(preview.Entries), r.story())
	}
	// One more row changes no other.
	header, _, _ := bytes.Cut(files[1].Data, []byte("\n"))
	extra := "extra,inventory" + strings.Repeat(",", bytes.Count(header, []byte(","))-1)
	files[1].Data = append(files[1].Data, extra...)
	request.Population = must.Have(r.upload(files))
	preview, err := r.amendAsPreviewed(request)
	if err != nil || preview.Values.Count != 1 || preview.Lost.Count > 0 || len(preview.Entries[0].NotRoutine) > 0 {
		r.Errorf("one more row meets %v, and comes to %s\n%s", err, encoded(preview), r.story())
	}
}
