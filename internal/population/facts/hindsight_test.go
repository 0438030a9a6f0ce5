package facts_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

var (
	hindsightFirst = flag.Uint64("hindsight-from", 1, "the first seed of TestLaterEvidenceClearsNoEarlierPhase")
	hindsightPlans = flag.Uint64("hindsight-cases", 12, "how many plans that test draws")
)

// Each plan, often a hasty one, has some true lives. A record knows only a part of each, and gets true evidence on
// four dates. No phase that is over by then may come to validate, and the written files must give the same verdicts.
func TestLaterEvidenceClearsNoEarlierPhase(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := *hindsightFirst; seed < *hindsightFirst+*hindsightPlans; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHindsight(t, seed)
			whole := func(l *trueLife) cells { return l.whole }
			truth := h.verdicts(h.register(whole))
			record := h.register(func(l *trueLife) cells { return l.registered })
			was := h.verdicts(record)
			for k := range h.dates {
				record = h.update(record, k, truth)
				is := h.verdicts(record)
				h.demandNoneCleared(was, is, func(*trueLife) int { return h.overBy(k) })
				was = is
			}
			h.demandTruth(truth, was, func(l *trueLife) bool { return !l.untold && (l.cache == nil || !l.cache.untold) })
			files := must.Have(h.job(record).Roster().Files(t.Context()))
			defer func() {
				if t.Failed() {
					t.Logf("%s\n%s\n%s", must.Have(h.plan.YAML()), jsonLines(h.rows(whole)).Data, files[0].Data)
				}
			}()
			for id, fresh := range h.verdicts(must.Have(population.Combine(files...))) {
				if !slices.Equal(fresh, was[id]) {
					t.Errorf("%s has\n%+v\nand from the written files\n%+v", id, was[id], fresh)
				}
			}

			looked := h.verdicts(h.register((*trueLife).withLooks))
			h.demandNoneCleared(truth, looked, func(l *trueLife) int { return l.unseen })
			h.demandTruth(truth, looked, func(l *trueLife) bool { return l.looks != nil })
		})
	}
}

type cells = map[string]any

func merged(all ...cells) cells {
	sum := cells{}
	for _, c := range all {
		maps.Copy(sum, c)
	}
	return sum
}

type hindsight struct {
	*testing.T
	*rand.Rand
	plan *plan.Plan
	// dates are those of the evidence, at each of which a phase begins.
	dates     []int64
	published int64
	lives     []*trueLife
}

type trueLife struct {
	id, kind          string
	whole, registered cells
	cache             *trueLife
	// A setting is bad up to the second changed, and then good. untold is set until some evidence has the good one.
	bad, good cells
	changed   int64
	untold    bool
	// unseen counts the phases before the first of its looks.
	looks  []cells
	unseen int
}

func oneOf[T any](h *hindsight, options ...T) T { return options[h.IntN(len(options))] }

func (h *hindsight) chance(p float64) bool { return h.Float64() < p }

func secondText(at int64) string { return fmt.Sprint(at, "s") }

func newHindsight(t *testing.T, seed uint64) *hindsight {
	t.Helper()
	h := &hindsight{T: t, Rand: rand.New(rand.NewPCG(seed, 5011))}
	h.drawPlan()
	const lives, caches = 200, 6
	for i := range lives {
		h.lives = append(h.lives, h.drawLife(i, h.lives[:min(i/caches, 1)*caches]))
	}
	return h
}

func (h *hindsight) drawPlan() {
	steps, at := map[int64]cells{}, input.Day+h.Int64N(9*input.Day)
	hasty := h.chance(.6)
	step := func(id, action, key string, hours ...int64) {
		steps[at] = cells{"id": id, action: []string{key}}
		at += oneOf(h, hours...)*input.Hour + h.Int64N(input.Day)
	}
	h.published = at
	if hasty {
		step("publish", "publish", "K2", 4*24, 12*24, 25*24, 31*24)
	} else {
		step("publish", "publish", "K2", 45*24, 70*24)
	}
	if h.chance(.25) {
		step("try", "sign", "K2", 2, 3*24)
		step("back", "sign", "K1", 2*24, 20*24, 40*24)
	}
	step("switch", "sign", "K2", 24, 4*24, 20*24, 45*24)
	revoked := at
	step("revoke", "revoke", "K1", 3*24, 20*24, 50*24)
	step("remove", "remove", "K1", 30*24, 60*24, 120*24)
	for k, day := range h.Perm(int(at/input.Day) - 2)[:8] {
		second := int64(day+1)*input.Day + 12*input.Hour + 7
		steps[second] = cells{"id": fmt.Sprint("cut", k)}
		if k < 4 {
			h.dates = append(h.dates, second)
		}
	}
	slices.Sort(h.dates)
	var ordered []cells
	for _, second := range slices.Sorted(maps.Keys(steps)) {
		ordered = append(ordered, merged(steps[second], cells{"at": secondText(second)}))
	}

	span := func() cells {
		return cells{"from": secondText(oneOf(h, h.Int64N(at), revoked-input.Day)), "for": oneOf(h, "5h", "2d", "9d", "25d")}
	}
	rsa := cells{"algorithm": "RSASHA256"}
	zone := cells{"dnskey_ttl": oneOf(h, "1h", "1d", "2d", "2d"), "signature_validity": "21d", "resign_every": "10d", "zsk": rsa}
	if hasty && h.chance(.3) {
		zone["faults"] = []cells{merged(span(), cells{"kind": oneOf(h, "signer-stopped", "bad-signatures")})}
	}
	sites := []cells{{"name": "s0"}, {"name": "s1"}}[:oneOf(h, 1, 2)]
	for _, site := range sites {
		for _, fault := range []string{"frozen", "outages"} {
			if hasty && h.chance(.25) {
				site[fault] = []cells{span()}
			}
		}
	}
	h.plan = must.Have(plan.Parse("plan.json", must.Have(json.Marshal(cells{
		"name": "p", "start": "2027-01-01", "end": secondText(at), "zone": zone, "keys": cells{"K1": rsa, "K2": rsa},
		"sites": sites, "initial": cells{"publish": []string{"K1"}, "sign": []string{"K1"}}, "steps": ordered,
	}))))
}

// drawLife gives it a kind of record. With "look" that knows the life and sees its keys, and "signal" has signals
// instead. "unread" has copies that were not understood, "guess" registers a wrong setting, "change" has one that
// really changes, and "traffic" has captures with other estimates each time.
func (h *hindsight) drawLife(number int, caches []*trueLife) *trueLife {
	when := func() string { return secondText(h.Int64N(h.plan.End)) }
	l := &trueLife{
		id: fmt.Sprint("10.0.0.", number+1), kind: oneOf(h, "look", "look", "signal", "unread", "guess", "change", "traffic"),
	}
	l.whole = cells{"id": l.id, "software": oneOf(h, "rfc5011", "unbound", "unbound", "bind", "knot")}
	for _, f := range []struct {
		name   string
		chance float64
		value  any
	}{
		{"software", .12, oneOf(h, "powerdns", "dnsmasq")},
		{"updates", .1, "manual"},
		{"installs", .2, []cells{{"at": when(), "anchors": []string{"K1", "K2"}}}},
		{"anchor_refresh", .15, oneOf(h, cells{"at_start": true}, cells{"every": "1d"}, cells{"every": "7d"})},
		{"repair_after", .5, oneOf(h, "2d", "20d", "60d")},
		{"state", .1, oneOf(h, "lost", "read-only")},
		{"restarts", .3, []cells{{"every": oneOf(h, "7d", "25d"), "offset": when()}}},
		{"offline", .15, []cells{{"at": when(), "for": oneOf(h, "3d", "40d")}}},
		{"clock_offset", .05, oneOf(h, "-3d", "5d")},
	} {
		if h.chance(f.chance) {
			l.whole[f.name] = f.value
		}
	}
	if len(caches) > 0 && h.chance(.2) {
		l.cache = oneOf(h, caches...)
		l.whole["upstream"] = l.cache.id
	}
	l.registered, l.changed = l.whole, -1
	switch l.kind {
	case "traffic":
		l.registered, l.untold = merged(l.whole, cells{"state": "lost", "restarts": nil}), true
	case "guess", "change":
		fault := oneOf(h, [3]string{"state", "lost", "kept"}, [3]string{"updates", "manual", "automatic"},
			[3]string{"validation", "off", "enforcing"}, [3]string{"tcp", "false", "true"},
			[3]string{"clock_offset", "-30d", "0s"})
		l.bad, l.good = cells{fault[0]: fault[1]}, cells{fault[0]: fault[2]}
		l.untold = true
		l.registered, l.whole = merged(l.whole, l.bad), merged(l.whole, l.good)
	}
	if l.kind == "change" {
		l.changed = h.Int64N(h.plan.End)
		l.whole["settings_before"] = []cells{
			merged(l.bad, cells{"at": secondText(l.changed), "changed_by": secondText(l.changed + 2)}),
		}
	}
	return l
}

func (l *trueLife) tracksKeys() bool {
	return l.whole["software"] != "powerdns" && l.whole["software"] != "dnsmasq"
}

// look returns the cells of a true one, or nil where a key may be pending or unsaved. A record shows neither.
func (l *trueLife) look(trusts keyset.Keys, published bool) cells {
	names := strings.Fields([]string{"", "K1", "K2", "K1 K2"}[trusts])
	switch {
	case trusts == 0:
		return nil
	case !l.tracksKeys() || l.whole["updates"] == "manual":
		return cells{"anchors": names}
	case published && !slices.Contains(names, "K2") || l.whole["state"] == "read-only":
		return nil
	}
	return cells{"learned": names}
}

// evidence returns a row without its id and date, or nothing.
func (h *hindsight) evidence(l *trueLife, seen cells, at int64) cells {
	switch {
	case l.kind == "traffic":
		restarts := oneOf(h, cells{"every": "7d"}, cells{"at": secondText(at - input.Hour)}, cells{"at": secondText(h.published)})
		return cells{"source": "traffic", "restarts": []cells{restarts}}
	case l.bad != nil && at <= l.changed:
		return merged(seen, l.bad)
	case l.bad != nil:
		l.untold = false
		return merged(seen, l.good)
	case seen == nil, l.kind == "signal" && (!l.tracksKeys() || l.whole["software"] == "rfc5011"):
		return nil
	case l.kind == "signal":
		return cells{"source": "signal", "anchors": slices.Collect(maps.Values(seen))[0]}
	case l.kind == "unread":
		way := cells{"updates": cmp.Or[any](l.whole["updates"], map[bool]string{true: "automatic", false: "package"}[l.tracksKeys()])}
		return merged(seen, cells{"source": "files"}, oneOf(h, way, way, cells{"updates": "opaque"},
			cells{"updates": "opaque", "candidates": []cells{way, merged(way, cells{"validation": "off"})}}))
	}
	return seen
}

// withLooks returns its true row, with all the looks that the record got.
func (l *trueLife) withLooks() cells {
	if l.looks == nil {
		return l.whole
	}
	last := len(l.looks) - 1
	row := merged(l.whole, l.looks[last], cells{"observed_at": l.looks[last]["at"], "seen_before": l.looks[:last]})
	delete(row, "at")
	return row
}

func jsonLines(rows []cells) population.Source {
	source := population.Source{Name: "rows.jsonl"}
	for _, row := range rows {
		source.Data = append(append(source.Data, must.Have(json.Marshal(row))...), '\n')
	}
	return source
}

func (h *hindsight) rows(rowOf func(*trueLife) cells) (rows []cells) {
	for _, l := range h.lives {
		rows = append(rows, rowOf(l))
	}
	return rows
}

func (h *hindsight) register(rowOf func(*trueLife) cells) *population.Population {
	return must.Have(population.Combine(jsonLines(h.rows(rowOf))))
}

// overBy counts the phases that are over on the k-th date.
func (h *hindsight) overBy(k int) int {
	return 1 + slices.IndexFunc(h.plan.Steps, func(s plan.Step) bool { return s.At == h.dates[k] })
}

func (h *hindsight) update(record *population.Population, k int, truth recordsByID) *population.Population {
	var rows []cells
	at := h.dates[k]
	for _, l := range h.lives {
		if !h.chance(.6) {
			continue
		}
		seen := l.look(truth[l.id][h.overBy(k)-1].Trusts, at > h.published)
		if row := h.evidence(l, seen, at); len(row) > 0 {
			rows = append(rows, merged(row, cells{"id": l.id, "observed_at": secondText(at)}))
		}
		if l.kind == "look" && seen != nil {
			l.looks, l.unseen = append(l.looks, merged(seen, cells{"at": secondText(at)})), cmp.Or(l.unseen, h.overBy(k))
		}
	}
	next, _, err := h.job(record).Roster().Revise(h.Context(), population.Revision{Update: []population.Source{jsonLines(rows)}})
	return must.Have(next, err)
}

type recordsByID map[string][]verdict.Record

func (h *hindsight) job(pop *population.Population) *engine.Job {
	return must.Have(engine.NewJob(h.plan, pop.Manifest, pop.AllChunks(), 1))
}

func (h *hindsight) verdicts(pop *population.Population) recordsByID {
	job, all := h.job(pop), recordsByID{}
	shard := must.Have(job.Roster().Shard(0))
	keep := func(_ engine.Key, _ int, block []byte) { // The blocks of the one shard come in order.
		for i, record := range must.Have(job.Records(0, block)) {
			id := string(shard.AppendID(nil, i))
			all[id] = append(all[id], record)
		}
	}
	task := job.NewTask(nil, 0)
	must.Have(job.Compute(h.Context(), task, task.Shards(), engine.Options{Threads: 1, Keep: keep}))
	return all
}

func (h *hindsight) demandNoneCleared(was, is recordsByID, phases func(*trueLife) int) {
	for _, l := range h.lives {
		for k := range phases(l) {
			if before := was[l.id][k].Verdict; before != verdict.Validates && is[l.id][k].Verdict == verdict.Validates {
				h.Errorf("%s, with a record of the kind %s, was %s in phase %d and now validates", l.id, l.kind, before, k)
			}
		}
	}
}

// demandTruth lets none validate whose true life fails for over two days, if the evidence can show that.
func (h *hindsight) demandTruth(truth, got recordsByID, knowable func(*trueLife) bool) {
	for _, l := range h.lives {
		for k, real := range truth[l.id] {
			if knowable(l) && real.SecondsFailing > 2*input.Day && got[l.id][k].Verdict == verdict.Validates {
				h.Errorf("%s, with a record of the kind %s, validates in phase %d and in truth fails", l.id, l.kind, k)
			}
		}
	}
}

func TestADeltaHasTheClientsOfACacheWhoseFormerRowAloneDiffers(t *testing.T) {
	t.Parallel()
	const known, capture = "id,software,upstream\na,unbound,\nb,bind,a", "id,source,observed_at,restarts\na,traffic,"
	was, is := after(t, known, capture+"120d,every 9d"), after(t, known, capture+"120d,every 9d", capture+"50d,every 5d")
	var rows atomic.Int64
	err := population.NewDelta(bind(was), bind(is)).Each(t.Context(), 100, func(_, after *population.Shard) error {
		rows.Add(int64(after.Len()))
		return nil
	})
	if err != nil || rows.Load() != 2 {
		t.Errorf("it has %d rows: %v", rows.Load(), err)
	}
}

func TestAnExceptedCauseLiftsNoVeto(t *testing.T) {
	t.Parallel()
	limits := "limits: {users_failing: 1%, except: [validation-off]}"
	p := must.Have(plan.Parse("plan.yaml", append(must.Have(rollover.YAML()), limits...)))
	for registered, isGo := range map[string]bool{
		"id,updates\na,manual": false, "id,updates\na,opaque": false, "id,updates,anchors\na,manual,K1 K2": true,
	} {
		pop := after(t, registered, "id,observed_at,updates,anchors,validation\na,140d,manual,K1 K2,off")
		job := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		if got := must.Have(phases, err)[2].Decision; (got == report.Go) != isGo {
			t.Errorf("after %q the switch is %s", registered, got)
		}
	}
}

func TestDailyEstimatesKeepTheirExtremes(t *testing.T) {
	t.Parallel()
	// Without fragments or TCP it always fails in revoke, and in switch if the key set needs more than one packet.
	const known = "id,software,edns,fragments,tcp\na,unbound,4096,false,false"
	for narrowOn, want := range map[int]string{0: "validates fails", 110: "unknown fails"} {
		rows := "id,source,observed_at,mtu"
		for day := 20; day < 199; day++ {
			mtu := 1500 + day*7919%1000
			if day == narrowOn {
				mtu = 1000
			}
			rows += fmt.Sprintf("\na,traffic,%dd,%d", day, mtu)
		}
		if got := verdicts(t, after(t, known, rows)); got != want {
			t.Errorf("with a narrow path on day %d it %s", narrowOn, got)
		}
	}
}
