package importer_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// afterCopies returns a host's population after each copy has updated the one before.
func afterCopies(t *testing.T, p *plan.Plan, copies ...hostCopy) *population.Population {
	t.Helper()
	timeline := must.Have(keyset.Build(p))
	pop := must.Have(population.Parse("copy.csv", copies[0].source(t, p).Data))
	for _, c := range copies[1:] {
		roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, timeline, 1))
		updated, _, err := roster.Revise(t.Context(), updateBy(c.source(t, p)))
		pop = must.Have(updated, err)
	}
	return pop
}

func TestNoCopyErasesALookOrPassesForOne(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// The switch is on day 60, and the second plan has a last phase from day 90.
	whole, late := rolloverPlan(t), rolloverPlan(t)
	late.Steps = append(late.Steps, plan.Step{ID: "later", At: late.Steps[0].At * 3 / 2})
	fixed := func(day int, image string) hostCopy { return hostCopy{day: day, image: image, kind: "fixed"} }
	knot := func(day int, keys string) hostCopy { return hostCopy{day: day, image: keys, kind: "knot"} }
	stock := func(day int) hostCopy { return hostCopy{day: day, image: "OLD"} }
	vouched := func(day int) hostCopy { return hostCopy{day: day, image: "OLD", set: "automatic"} }
	answer := func(updates string) hostCopy { return hostCopy{kind: "answer", set: updates} }
	log := func(day int, before, keys string) hostCopy {
		return hostCopy{day: day, state: before, image: keys, kind: "log"}
	}
	odd := func(oddity string) hostCopy { return hostCopy{day: 65, image: "OLD", kind: "fixed", oddity: oddity} }
	unread := func(image string) hostCopy { return hostCopy{day: 70, image: image, kind: "fixed", oddity: "unknown"} }
	missing := hostCopy{day: 72, kind: "fixed", oddity: "unreadable"}
	bothVouched := hostCopy{day: 75, image: "OLD NEW", set: "automatic"}
	undated := func(c hostCopy) hostCopy {
		c.undated = true
		return c
	}
	for name, c := range map[string]struct {
		copies []hostCopy
		// The first is its standing from the switch on, and the second that in the last phase.
		want [2]standing
	}{
		"an undated mend":  {[]hostCopy{fixed(65, "OLD"), undated(fixed(70, "OLD NEW"))}, [2]standing{failing, inDoubt}},
		"one of a state":   {[]hostCopy{fixed(65, "OLD"), undated(knot(70, "OLD NEW"))}, [2]standing{failing, inDoubt}},
		"one before":       {[]hostCopy{fixed(20, "OLD"), undated(fixed(70, "NEW"))}, [2]standing{inDoubt, inDoubt}},
		"a key learned":    {[]hostCopy{knot(-21, "OLD"), undated(knot(70, "OLD NEW"))}, [2]standing{well, well}},
		"one overdue":      {[]hostCopy{knot(0, "OLD"), undated(knot(70, "OLD NEW"))}, [2]standing{inDoubt, inDoubt}},
		"the same keys":    {[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "OLD NEW"))}, [2]standing{well, well}},
		"an old key taken": {[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW"))}, [2]standing{inDoubt, well}},
		"then dated": {
			[]hostCopy{fixed(65, "OLD"), undated(fixed(70, "OLD NEW")), fixed(70, "OLD NEW")}, [2]standing{failing, well}},
		"behind an image": {
			[]hostCopy{fixed(65, "OLD"), stock(68), undated(fixed(70, "OLD NEW"))}, [2]standing{failing, inDoubt}},
		"an image after a mend": {
			[]hostCopy{fixed(65, "OLD"), fixed(68, "OLD NEW"), vouched(70)}, [2]standing{failing, inDoubt}},
		"one after an early mend": {
			[]hostCopy{fixed(5, "OLD"), fixed(50, "OLD NEW"), vouched(70)}, [2]standing{inDoubt, inDoubt}},
		"images after an early look": {[]hostCopy{fixed(5, "OLD"), stock(50), vouched(70)}, [2]standing{well, well}},
		"images after a failure":     {[]hostCopy{fixed(65, "OLD"), stock(68), vouched(70)}, [2]standing{failing, failing}},
		"images alone":               {[]hostCopy{stock(50), stock(65), vouched(70)}, [2]standing{well, well}},
		"an image, then a state": {
			[]hostCopy{stock(15), {day: 20, image: "OLD", state: "healthy"}}, [2]standing{well, well}},
		"then another program's": {[]hostCopy{stock(65), knot(70, "OLD NEW")}, [2]standing{inDoubt, well}},

		"the new key taken": {[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "OLD"))}, [2]standing{failing, failing}},
		"and an answer": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "OLD")), answer("manual")}, [2]standing{failing, failing}},
		"an old key taken, and an answer": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), answer("manual")}, [2]standing{inDoubt, well}},
		"an old key taken, and an answer after opaque": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), answer("opaque"), answer("opaque"), answer("manual")},
			[2]standing{inDoubt, well}},
		"one taken, then an unknown setting": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), undated(unread("OLD NEW")), answer("manual")},
			[2]standing{inDoubt, well}},
		"one put back after opaque": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), answer("opaque"), fixed(75, "OLD NEW")},
			[2]standing{inDoubt, well}},
		"opaque last": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), answer("opaque")}, [2]standing{inDoubt, inDoubt}},
		"none taken, and an answer after opaque": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(unread("OLD NEW")), answer("opaque"), answer("manual")},
			[2]standing{well, well}},
		"an undated mend, and an answer after opaque": {
			[]hostCopy{fixed(65, "OLD"), undated(fixed(70, "OLD NEW")), answer("opaque"), answer("manual")},
			[2]standing{failing, inDoubt}},
		"an old key put back": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), fixed(75, "OLD NEW")}, [2]standing{inDoubt, well}},
		"one put back undated": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), undated(fixed(75, "OLD NEW"))},
			[2]standing{inDoubt, well}},
		"one taken, a file that is missing, and an answer": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), missing, answer("manual")},
			[2]standing{inDoubt, well}},
		"one taken, a file that is missing, and a look": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), missing, fixed(80, "OLD NEW")},
			[2]standing{inDoubt, well}},
		"one taken, and an image": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), bothVouched}, [2]standing{inDoubt, well}},
		"one taken, and an undated image": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), undated(bothVouched)},
			[2]standing{inDoubt, well}},
		"one taken, and an undated old image": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "NEW")), undated(vouched(75))},
			[2]standing{inDoubt, inDoubt}},
		"none taken, and an image": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "OLD NEW")), bothVouched}, [2]standing{well, well}},
		"none taken, a file that is missing, and an image": {
			[]hostCopy{fixed(20, "OLD NEW"), undated(fixed(70, "OLD NEW")), missing, bothVouched}, [2]standing{inDoubt, well}},
		"an undated mend undone": {
			[]hostCopy{fixed(20, "OLD"), undated(fixed(70, "NEW")), undated(fixed(75, "OLD"))},
			[2]standing{failing, failing}},
		"an undated mend, and an answer": {
			[]hostCopy{knot(65, "OLD"), undated(knot(70, "OLD NEW")), answer("automatic")}, [2]standing{failing, inDoubt}},
		"a hold-down, and an answer": {[]hostCopy{log(50, "", "OLD"), answer("automatic")}, [2]standing{inDoubt, inDoubt}},
		"one that ends in time":      {[]hostCopy{log(9, "", "OLD"), answer("automatic")}, [2]standing{well, well}},
		"one that should have ended": {[]hostCopy{log(20, "", "OLD"), answer("automatic")}, [2]standing{inDoubt, inDoubt}},
		"one that is ruled out": {
			[]hostCopy{log(50, "", "OLD"), answer("automatic"), answer("manual")}, [2]standing{failing, failing}},
		"a log with a change":    {[]hostCopy{log(65, "", "OLD"), log(75, "OLD NEW", "NEW")}, [2]standing{failing, well}},
		"healthy logs":           {[]hostCopy{log(20, "", "OLD NEW"), log(75, "OLD NEW", "NEW")}, [2]standing{well, well}},
		"an unknown setting":     {[]hostCopy{odd("unknown"), fixed(70, "OLD NEW")}, [2]standing{failing, well}},
		"a file that is missing": {[]hostCopy{odd("include"), fixed(70, "OLD NEW")}, [2]standing{inDoubt, well}},
	} {
		got := [2]standing{
			standingOf(t, whole, afterCopies(t, whole, c.copies...)), standingOf(t, late, afterCopies(t, late, c.copies...)),
		}
		if got != c.want {
			t.Errorf("%s: it stands at %v, not %v", name, got, c.want)
		}
	}
}

// drawSeries returns two to four copies of any kind, from one day on and some days apart.
func drawSeries(r *rand.Rand, day, apart int) (copies []hostCopy) {
	for i := range 2 + r.IntN(3) {
		c := drawCopy(r, day+apart*i, "", "", "", "healthy", "stuck", "pending")
		c.kind, c.undated = []string{"", "", "", "fixed", "fixed", "knot"}[r.IntN(6)], r.IntN(3) == 0
		keys := []string{"OLD", "OLD NEW", "NEW"}
		switch r.IntN(6) {
		case 0:
			c = hostCopy{day: c.day, kind: "log", state: keys[r.IntN(3)], image: keys[r.IntN(3)]}
		case 1:
			if i > 0 {
				c = hostCopy{kind: "answer", set: []string{"automatic", "manual"}[r.IntN(2)]}
			}
		}
		copies = append(copies, c)
	}
	return copies
}

func TestNoCopiesClearAHostThatWasSeenFailing(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	p.Limits = &plan.Limits{}
	for seed := range *copySeries / 3 {
		copies := drawSeries(rand.New(rand.NewPCG(seed, 2)), 70, 5)
		for i := range copies {
			if copies[i].oddity == "off" { // That has no date, and so holds for the past too.
				copies[i].oddity = ""
			}
			copies[i].undated = copies[i].undated && copies[i].state == "" // An older state would correct the look.
		}
		copies = append([]hostCopy{{day: 65, image: "OLD", kind: "fixed"}}, copies...)
		if got := lastPhase(t, p, afterCopies(t, p, copies...)).Decision; got != report.NoGo && got != report.Undecided {
			t.Errorf("series %d is %q: %+v", seed, got, copies)
		}
	}
}

func TestNothingClearsAHostWhoseCopyLostTheNewKey(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	p.Limits = &plan.Limits{}
	lost := []hostCopy{{day: 20, image: "OLD NEW", kind: "fixed"}, {day: 65, image: "OLD", kind: "fixed", undated: true}}
	for seed := range *copySeries / 3 {
		copies := slices.DeleteFunc(drawSeries(rand.New(rand.NewPCG(seed, 3)), 70, 5), func(c hostCopy) bool {
			// Nothing dates the loss, so a host that follows RFC 5011 has had the time to make it good.
			return c.kind != "fixed" && c.kind != "log" && c.set != "manual" || c.oddity == "off"
		})
		copies = slices.Concat(lost, copies)
		if got := lastPhase(t, p, afterCopies(t, p, copies...)).Decision; got != report.NoGo && got != report.Undecided {
			t.Errorf("series %d is %q: %+v", seed, got, copies)
		}
	}
}

func TestSendingACopyTwiceChangesNothing(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	for seed := range *copySeries / 3 {
		copies := drawSeries(rand.New(rand.NewPCG(seed, 1)), 20, 15)
		once, twice := afterCopies(t, p, copies...), afterCopies(t, p, append(copies, copies[len(copies)-1])...)
		if once.Manifest.Hash() != twice.Manifest.Hash() {
			t.Errorf("series %d: %+v", seed, copies)
		}
	}
}

func TestAnUpdatePutsNoSignalledKeyOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	timeline := must.Have(keyset.Build(p))
	signal := hostCopy{day: 50, image: "OLD NEW", kind: "log"}.signals(t, p)
	updated := func(pop *population.Population) *population.Population {
		roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, timeline, 1))
		pop, _, err := roster.Revise(t.Context(), updateBy(signal))
		return must.Have(pop, err)
	}
	for cells, want := range map[string]standing{
		"rfc5011,kept,,,": well, "rfc5011,read-only,,,": inDoubt, "bind,read-only,,,": failing,
		"rfc5011,,5d,,": inDoubt, "rfc5011,,55d,,": well,
		`rfc5011,,,opaque,"[{state: kept}, {state: read-only}]"`: inDoubt,
	} {
		stored := "id,restarts,software,state,read_only_from,updates,candidates\na,65d," + cells + "\n"
		once := updated(must.Have(population.Parse("stored.csv", []byte(stored))))
		if got := standingOf(t, p, once); got != want {
			t.Errorf("with %s it stands at %v, not %v", cells, got, want)
		}
		if updated(once).Manifest.Hash() != once.Manifest.Hash() {
			t.Errorf("with %s the same signal changes it again", cells)
		}
	}
}

func (c hostCopy) signals(t *testing.T, p *plan.Plan) population.Source {
	t.Helper()
	line := func(day int, keys string) string {
		tags := strings.NewReplacer("OLD", "$OLDTAG", "NEW", "$NEWTAG", " ", ",").Replace(keys)
		return p.Start.AddDate(0, 0, day).Format(time.DateOnly) + " a " + tags + "\n"
	}
	log := line(c.day, c.image)
	if c.state != "" {
		log += line(c.day-2, c.state)
	}
	inventory := must.Have(importer.ReadSignals([]string{saveWithKeys(t, "log", log)}, optionsFor(p)))
	return population.Source{Name: "signals.csv", Data: inventory.CSV()}
}

// knotArchive has a state without a timer, so only --observed dates it.
func (c hostCopy) knotArchive() string {
	text := "-- a/etc/knot-resolver/kresd.conf --\ntrust_anchors.add_file('/var/lib/knot-resolver/root.keys')\n" +
		"-- a/var/lib/knot-resolver/root.keys --\n"
	for key := range strings.FieldsSeq(c.image) {
		text += ". 172800 DNSKEY $" + key + " ; Valid: ; KeyTag:1\n"
	}
	return text
}
