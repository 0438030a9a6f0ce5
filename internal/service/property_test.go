package service_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

var rollovers = flag.Uint64("rollovers", 40, "the number of random real rollovers")

// The words by which a refusal names each case of docs/concepts/gate.md.
const (
	causeNoGo     = " for "
	causeTurn     = "an amendment turned"
	causeUnusual  = "not routine"
	causeLoosened = "loosened"
	causeLag      = "lag the forecast"
	causeOutdated = "saved again"
	causePromise  = "rests on promises"
	causeLate     = "which is after the step"
	causeEarly    = "was entered before"
)

// A keeper keeps the record of a real rollover at random, and its own plain list of what it has entered.
// All its dates are days of the plan.
type keeper struct {
	*testing.T
	*servicetest.Cluster
	random *rand.Rand
	diary  []string

	today, saved int
	dates        []int
	limit        int
	looks        []look
	rows         map[look]string
	findings     []report.Signals
	// outdated has the findings that a correction has outdated, each with the keys that are not compared again.
	outdated []report.Signals
	// doubted has the phases that were no go when an amendment came that is not exempt.
	doubted map[string]bool
	// The rest hold since the last irreversible step.
	turned, promised, notRoutine bool
	// limits holds those that the plan has had, since a reason last answered for raising one.
	limits []int
}

// A look is one row of evidence, and the day on which it was entered.
type look struct {
	id            string
	date, entered int
}

var stepsOfKeeper = []string{"publish: [K2]", "sign: [K2]", "revoke: [K1]", "remove: [K1], destroy: [K1]"}

const firstIrreversible = 2

func planDay(day int) time.Time { return time.Date(2027, 4, 1+day, 0, 0, 0, 0, time.UTC) }

func (k *keeper) plan() service.Document {
	head, _, _ := strings.Cut(strings.Replace(servicetest.Plan, "120d", "240d", 1), "  - {id")
	for i, action := range stepsOfKeeper {
		head += fmt.Sprintf("  - {id: s%d, at: %dd, %s}\n", i, k.dates[i], action)
	}
	return text(head + fmt.Sprintf("limits: {users_failing: %d%%, after: 72h}\n", k.limit))
}

func (k *keeper) note(format string, args ...any) {
	k.diary = append(k.diary, fmt.Sprintf("day %d: ", k.today)+fmt.Sprintf(format, args...))
}

func (k *keeper) run() journal.Run { return must.Have(k.Cluster.Run(k.Context(), "real")) }

// lastDate returns the date of a resolver's evidence, or of anybody's latest if the id is empty.
func (k *keeper) lastDate(id string) (last int) {
	dates := map[string]int{}
	for _, l := range k.looks {
		dates[l.id] = l.date
	}
	for other, date := range dates {
		if id == "" || id == other {
			last = max(last, date)
		}
	}
	return last
}

// change makes an amendment or a correction. One that counts puts the phases at stake that it changes.
func (k *keeper) change(counts bool, write func() (journal.Run, error)) {
	before := k.run()
	k.limits = append(k.limits, int(must.Have(jobs.Plan(k.Context(), k.Store, before.Plan)).Limits.UsersFailingPPB/1e7))
	after, err := write()
	if err != nil {
		k.Fatalf("%v\n%s", err, strings.Join(k.diary, "\n"))
	}
	for i, phase := range before.Phases {
		if counts && after.Phases[i].Key != phase.Key && before.DecisionOf(i) != report.Go {
			k.doubted[phase.Step] = true
		}
	}
}

func (k *keeper) amend(counts bool, request service.AmendRequest) {
	request.Run = "real"
	k.change(counts, func() (journal.Run, error) { return k.Amend(k.Context(), request) })
}

func (k *keeper) update() {
	l := look{fmt.Sprint("host-", k.random.IntN(3)), max(k.today-8+k.random.IntN(14), 1), k.today}
	learned := "K1"
	if l.date > 50 && k.random.IntN(12) > 0 {
		learned = "K1 K2"
	}
	k.note("%s is seen with %s on day %d", l.id, learned, l.date)
	const headings = "id,learned,observed_at\n"
	row, wrong := fmt.Sprintf("%s,%s,%dd\n", l.id, learned, l.date), ""
	for _, other := range k.looks { // The keeper takes any look that is no earlier for a mistake.
		if other.id == l.id && other.date >= l.date {
			wrong += k.rows[other]
			delete(k.rows, other)
		}
	}
	request := service.AmendRequest{Update: text(headings + row)}
	if wrong != "" {
		request.Retract, request.Reason = text(headings+wrong), "mistyped"
		k.notRoutine = k.notRoutine || wrong != row
	}
	k.amend(wrong != "", request)
	if k.rows == nil {
		k.rows = map[look]string{}
	}
	k.rows[l] = row
	k.looks = append(k.looks, l)
}

func (k *keeper) add() {
	l := look{fmt.Sprint("new-", len(k.looks)), max(k.today, 1), k.today}
	install, present := l.date+1+k.random.IntN(3), k.lastDate("")
	if k.saved > 0 {
		present = max(present, k.dates[k.saved-1])
	}
	row := fmt.Sprintf("id,users,updates,anchors,observed_at,installs\n%s,0,manual,K1 K2,%dd,", l.id, l.date)
	if k.random.IntN(2) == 0 {
		row += fmt.Sprintf("at %dd anchors K1 K2", install)
		k.promised = k.promised || install > present || k.hasEarlyEvidence()
	}
	k.note("%q is added", row)
	k.amend(false, service.AmendRequest{Update: text(row)}) // It has no users, and so can turn nothing.
	k.looks = append(k.looks, l)
}

func (k *keeper) replan() {
	counts := k.random.IntN(2) == 0
	if counts {
		k.limit = 70 - k.limit
		k.notRoutine = k.notRoutine || k.limit == 60
	} else {
		k.dates[k.saved]++
	}
	k.note("the plan has the dates %v and the limit %d%%", k.dates, k.limit)
	k.amend(counts && k.limit == 60, service.AmendRequest{Plan: k.plan()})
}

func (k *keeper) correct() {
	if k.saved == 0 {
		return
	}
	i := k.random.IntN(k.saved)
	k.dates[i]--
	k.note("step %d is corrected to day %d", i, k.dates[i])
	request := k.stepRequest(i)
	request.Correct, request.Reason = true, "see the minutes"
	k.change(true, func() (journal.Run, error) { return k.Step(k.Context(), request) })
	for _, found := range k.findings {
		if found.Day.After(request.PerformedAt) {
			found.Keys = slices.Clone(found.Keys)
			k.outdated = append(k.outdated, found)
		}
	}
}

func (k *keeper) observe() {
	found := report.Signals{
		Day: planDay(max(k.today-k.random.IntN(8), 0)), Sources: 25 << k.random.IntN(3),
		Keys: [][]string{{"K1"}, {"K2"}, {"K1", "K2"}}[k.random.IntN(3)],
	}
	if k.random.IntN(4) == 0 {
		found.Lagging = found.Keys[k.random.IntN(len(found.Keys)):]
	}
	k.note("it is saved that %s, for %v", found, found.Keys)
	request := service.SignalsRequest{Run: "real", Inputs: k.run().Inputs, Signals: found, Note: fmt.Sprint(len(k.diary))}
	must.Have(k.SaveSignals(k.Context(), request))
	k.findings = append(k.findings, found)
	for i, old := range k.outdated {
		if !found.Day.Before(old.Day) && 2*found.Sources >= old.Sources {
			k.outdated[i].Keys = slices.DeleteFunc(old.Keys, func(key string) bool { return slices.Contains(found.Keys, key) })
		}
	}
	k.outdated = slices.DeleteFunc(k.outdated, func(old report.Signals) bool { return len(old.Keys) == 0 })
}

func (k *keeper) wait() { k.today = min(k.today+k.random.IntN(40), k.dates[k.saved]) }

// compute brings the reports, and sees which phases have turned.
func (k *keeper) compute() journal.Run {
	run := k.run()
	if run.Pending() {
		run = k.Compute(k.T, "real")
	}
	for i, phase := range run.Phases {
		k.turned = k.turned || k.doubted[phase.Step] && run.DecisionOf(i) == report.Go
	}
	clear(k.doubted)
	return run
}

func (k *keeper) lags() bool {
	for i, lag := range k.findings {
		for _, key := range lag.Lagging {
			lifted := false
			for j, news := range k.findings {
				recent := news.Day.After(lag.Day) || news.Day.Equal(lag.Day) && j > i
				good := slices.Contains(news.Keys, key) && !slices.Contains(news.Lagging, key)
				lifted = lifted || recent && good && 2*news.Sources >= lag.Sources
			}
			if !lifted {
				return true
			}
		}
	}
	return false
}

func (k *keeper) hasEarlyEvidence() bool {
	for i, l := range k.looks {
		takesBack := func(later look) bool { return later.id == l.id && later.date < l.date }
		if l.date > l.entered+1 && !slices.ContainsFunc(k.looks[i:], takesBack) {
			return true
		}
	}
	return false
}

func (k *keeper) stepRequest(i int) service.StepRequest {
	return service.StepRequest{Run: "real", Step: fmt.Sprint("s", i), Note: "done", PerformedAt: planDay(k.dates[i])}
}

// needsARaisedLimit rehearses the run's resolvers under the lowest one.
func (k *keeper) needsARaisedLimit(run journal.Run) bool {
	strict := *k
	strict.limit = slices.Min(append(k.limits, k.limit))
	if strict.limit == k.limit {
		return false
	}
	request := service.RehearseRequest{
		Run: run.Head, Plan: strict.plan(), Population: must.Have(k.Blob(k.Context(), run.Population)), Seed: run.Seed,
	}
	other := k.Compute(k.T, must.Have(k.Rehearse(k.Context(), request)).Name)
	for i := run.Saved; i < len(run.Phases); i++ {
		if run.DecisionOf(i) == report.Go && other.DecisionOf(i) != report.Go {
			return true
		}
	}
	return false
}

// askGate holds the answer to an irreversible step against the list. It reports whether the step needs a reason.
func (k *keeper) askGate(seen map[string]int, ask func(service.StepRequest) error) bool {
	run, request := k.compute(), k.stepRequest(k.saved)
	request.Approval = run.Approval
	isGo := true
	for i := run.Saved; i < len(run.Phases); i++ {
		isGo = isGo && run.DecisionOf(i) == report.Go
	}
	want := map[string]bool{
		causeNoGo: !isGo, causeLag: k.lags(), causePromise: k.promised,
		causeLate: k.lastDate("") > k.dates[k.saved], causeEarly: k.hasEarlyEvidence(),
		causeOutdated: len(k.outdated) > 0, causeTurn: k.turned, causeUnusual: k.notRoutine,
		causeLoosened: k.needsARaisedLimit(run),
	}
	err := ask(request)
	said := strings.ReplaceAll(fmt.Sprint(err), causeLag+causeNoGo, causeLag)
	for cause, applies := range want {
		if strings.Contains(said, cause) != applies {
			k.Fatalf("want %q %t, but got %v\n%s", cause, applies, err, strings.Join(k.diary, "\n"))
		}
		if applies {
			seen[cause]++
		}
	}
	if needed := slices.Contains(slices.Collect(maps.Values(want)), true); needed != (err != nil) ||
		needed && fault.KindOf(err) != fault.Refused {
		k.Fatalf("want %v, but got %v\n%s", want, err, strings.Join(k.diary, "\n"))
	}
	if err == nil {
		seen["open"]++
	}
	return err != nil
}

func (k *keeper) try(request service.StepRequest) error {
	_, err := k.TryStep(k.Context(), request)
	return err
}

func (k *keeper) save(request service.StepRequest) error {
	_, err := k.Step(k.Context(), request)
	return err
}

func (k *keeper) step(seen map[string]int) {
	k.today = k.dates[k.saved]
	k.note("step %d is taken", k.saved)
	request, irreversible := k.stepRequest(k.saved), k.saved >= firstIrreversible
	loosened := irreversible && k.needsARaisedLimit(k.compute())
	if !irreversible || k.askGate(seen, k.save) {
		request.Approval, request.Reason = k.run().Approval, "agreed"
		must.Have(k.Step(k.Context(), request))
	}
	if irreversible {
		k.turned, k.promised = false, false
		k.notRoutine = false
	}
	if loosened {
		k.limits = nil
	}
	k.saved++
}

func TestTheGateAsksForAReasonJustWhereTheManualDoes(t *testing.T) {
	testsize.Long(t)
	seen := map[string]int{}
	for seed := range *rollovers {
		k := &keeper{
			T: t, Cluster: servicetest.New(), random: rand.New(rand.NewPCG(seed, 0)),
			dates: []int{20, 70, 110, 190}, limit: 10, doubted: map[string]bool{},
		}
		k.note("seed %d", seed)
		k.Store.Now = func() time.Time { return planDay(k.today) }
		must.Have(k.Rehearse(t.Context(), service.RehearseRequest{
			Run: "real", Plan: k.plan(), Actual: true,
			Population: inventory("id,users,software\nhost-0,10,bind\nhost-1,10,unbound\nhost-2,10,unbound\n"),
		}))
		k.compute()
		actions := []func(){k.update, k.update, k.update, k.observe, k.observe, k.wait, k.wait, k.add, k.replan, k.correct}
		for k.saved < len(k.dates) {
			for range k.random.IntN(4 + 2*k.saved) {
				actions[k.random.IntN(len(actions))]()
				switch hasty := k.random.IntN(6) == 0; {
				case hasty:
				case k.saved >= firstIrreversible:
					k.askGate(seen, k.try)
				default:
					k.compute()
				}
			}
			k.step(seen)
		}
	}
	for _, cause := range []string{"open", causeNoGo, causeTurn, causeUnusual, causeLag, causePromise, causeLate, causeEarly} {
		if seen[cause] == 0 {
			t.Errorf("no step met %q, among %v", cause, seen)
		}
	}
	t.Log(seen)
}

func inventory(rows string) service.Document {
	return must.Have(json.Marshal(service.File{Name: "hosts.csv", Data: []byte(rows)}))
}
