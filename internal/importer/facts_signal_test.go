package importer_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// rowOrLog makes an inventory for the resolver a. The text is a row's fields in JSON, or a log's lines, which
// " with " and pairs of a field and its value for the table may follow.
func rowOrLog(t *testing.T, p *plan.Plan, text string) population.Source {
	t.Helper()
	if strings.HasPrefix(text, `"`) {
		return population.Source{Name: "row.jsonl", Data: []byte(`{"id": "a", ` + text + "}\n")}
	}
	log, pairs, _ := strings.Cut(text, " with ")
	options, listed := optionsFor(p), given{}
	for pair := range strings.FieldsSeq(pairs) {
		field, value, _ := strings.Cut(pair, "=")
		listed[field] = strings.ReplaceAll(value, "+", " ")
	}
	options.Table = map[string]given{"a": listed}
	log = strings.NewReplacer("both", "a $OLDTAG,$NEWTAG", "old", "a $OLDTAG", "none", "a $OTHERTAG").Replace(log)
	path := saveWithKeys(t, "log", log+"\n2027-01-01 b $OLDTAG\n")
	inventory := must.Have(importer.ReadSignals([]string{path}, options))
	inventory.Rows = inventory.Rows[:1]
	return population.Source{Name: "signals.csv", Data: inventory.CSV()}
}

func updatedWith(t *testing.T, p *plan.Plan, pop *population.Population, texts ...string) *population.Population {
	t.Helper()
	for _, text := range texts {
		roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
		updated, _, err := roster.Revise(t.Context(), updateBy(rowOrLog(t, p, text)))
		pop = must.Have(updated, err)
	}
	return pop
}

func TestASignalSaysOnlyWhichKeysAnAddressTrustedThatDay(t *testing.T) {
	t.Parallel()
	const ( // The switch is on 2 March.
		good, older = "2027-02-20 both", "2027-02-10 both"
		unbound     = `"software": "unbound"`
		state       = unbound + `, "anchors": "old", "learned": "old new", "observed_at": "2027-02-01"`
		lacking     = `"updates": "manual", "anchors": "old", "observed_at": `
		stuck       = unbound + `, ` + lacking + `"2027-02-15"`
		powerDNS    = `"software": "powerdns", ` + lacking + `"2027-02-15"`
		opaque      = `"updates": "opaque", "candidates": `
		forwarder   = state + `, ` + opaque + `"[{updates: automatic}, {updates: manual, anchors: [old], assumed: [upstream]}]"`
	)
	checkSignalSeries(t, rolloverPlan(t), map[string]signalSeries{
		"a sound Unbound":          {[]string{state, good}, well},
		"one that was mended":      {[]string{stuck, good}, well},
		"one that relapsed":        {[]string{state, "2027-03-10 old"}, failing},
		"one without an answer":    {[]string{`"software": null`, good}, well},
		"one that is opaque":       {[]string{unbound + `, "updates": "opaque"`, good}, well},
		"an assumed upstream":      {[]string{state + `, "assumed": "upstream"`, good}, guessedWell},
		"one that the table gives": {[]string{state + `, "assumed": "upstream"`, good + " with upstream=none"}, well},
		"assumed updates":          {[]string{unbound + `, "assumed": "updates"`, good}, well},
		"unread files":             {[]string{state + `, "updates": "opaque"`, good}, inDoubt},
		"those, and an answer":     {[]string{state + `, "updates": "opaque"`, good, `"updates": "automatic"`}, well},
		"those, and a lost state": {[]string{state + `, "updates": "opaque"`, good,
			`"updates": "automatic", "state": "lost", "restarts": "2027-02-25"`}, failing},
		"an unknown forwarder":      {[]string{forwarder, good}, inDoubt},
		"one beside an answer":      {[]string{forwarder, good + " with updates=automatic"}, inDoubt},
		"one that is ruled out":     {[]string{forwarder, good + " with upstream=none"}, well},
		"a doubt about a setting":   {[]string{opaque + `"[{software: bind}, {validation: off}]"`, good}, inDoubt},
		"one about updates":         {[]string{opaque + `"[{software: bind}, {updates: manual}]"`, good}, well},
		"one about the program":     {[]string{opaque + `"[{software: bind}, {software: dnsmasq}]"`, good}, inDoubt},
		"no key of the plan":        {[]string{state, "2027-02-15 none"}, inDoubt},
		"none, and then both":       {[]string{state, "2027-02-15 none", good}, well},
		"a program without signals": {[]string{powerDNS, good}, failing},
		"one that is sound":         {[]string{`"software": "dnsmasq", "anchors": "old new"`, "2027-03-10 old"}, well},
		"one in the table":          {[]string{good + " with software=powerdns updates=manual anchors=old"}, failing},
		"a sound one there":         {[]string{"2027-02-20 old with software=powerdns anchors=old+new"}, well},
		"one without anchors":       {[]string{good + " with software=powerdns updates=manual"}, inDoubt},
		"one named later":           {[]string{older, good + " with software=powerdns"}, inDoubt},
		"one named in an answer":    {[]string{good, `"software": "powerdns", "updates": "manual"`}, inDoubt},
		"and then its anchors":      {[]string{good, `"software": "powerdns"`, `"anchors": "old new"`}, well},
		"and then its program again": {[]string{good, `"software": "powerdns", "updates": "manual"`,
			`"anchors": "old new"`, `"software": "powerdns"`}, well},
		"one that was replaced":    {[]string{powerDNS, good + " with software=unbound"}, well},
		"an older signal":          {[]string{stuck, older}, failing},
		"one of the same day":      {[]string{stuck, "2027-02-15 both"}, failing},
		"an older one that is bad": {[]string{good, "2027-01-03 old"}, well},
		"an older outage":          {[]string{"2027-03-20 both", "2027-03-08 old\n2027-03-10 old"}, failing},
		"two logs of one day":      {[]string{"2027-02-20 old", good}, inDoubt},
		"the operator's older row": {[]string{good, lacking + `"2027-02-15"`}, well},
		"the table's older look":   {[]string{stuck, older + " with learned=old+new"}, failing},
		"a read-only disk":         {[]string{good + " with state=read-only restarts=65d"}, inDoubt},
		"one that comes later":     {[]string{good + " with read_only_from=55d restarts=65d"}, well},
		"an image without a state": {[]string{unbound + `, "anchors": "old", "observed_at": "2027-02-25", ` + opaque +
			`"[{updates: automatic, observed_at: null}, {updates: manual}]", "assumed": "learned"`, good}, well},
	})
}

// A signalSeries is some texts for rowOrLog, and how the resolver stands after them.
type signalSeries struct {
	rows []string
	want standing
}

func afterRows(t *testing.T, p *plan.Plan, rows ...string) *population.Population {
	t.Helper()
	first := rowOrLog(t, p, rows[0])
	return updatedWith(t, p, must.Have(population.Parse(first.Name, first.Data)), rows[1:]...)
}

func checkSignalSeries(t *testing.T, p *plan.Plan, cases map[string]signalSeries) {
	t.Helper()
	for name, c := range cases {
		pop := afterRows(t, p, c.rows...)
		if got := standingOf(t, p, pop); got != c.want {
			t.Errorf("%s: it stands at %d, not %d", name, got, c.want)
		}
		if again := updatedWith(t, p, pop, c.rows[len(c.rows)-1]); again.Manifest.Hash() != pop.Manifest.Hash() {
			t.Errorf("%s: the last row changes it again", name)
		}
	}
}

func TestTheWorseOfACopyAndASignalOfOneDayStands(t *testing.T) {
	t.Parallel()
	const (
		at    = `"software": "unbound", "observed_at": "2027-02-20T08:00:00Z", "anchors": "old", `
		sound = at + `"learned": "old new"`
	)
	checkSignalSeries(t, rolloverPlan(t), map[string]signalSeries{
		"a worse signal":        {[]string{sound, "2027-02-20 old"}, inDoubt},
		"one of the day before": {[]string{sound, "2027-02-19 old"}, well},
		"one that agrees":       {[]string{sound, "2027-02-20 both"}, well},
		"a worse copy":          {[]string{at + `"updates": "manual"`, "2027-02-20 both"}, failing},
	})
}

func TestASignalSettlesARowThatGivesOnlyItsValidation(t *testing.T) {
	t.Parallel()
	const (
		good, blank = "2027-02-20 both", `"software": null, "validation": "enforcing"`
		opaque      = `"software": "unbound", "updates": "opaque", "validation": "enforcing"`
		unread      = opaque + `, "assumed": "updates"`
	)
	checkSignalSeries(t, rolloverPlan(t), map[string]signalSeries{
		"a good signal":        {[]string{blank, good}, well},
		"a bad one":            {[]string{blank, "2027-03-08 old\n2027-03-10 old"}, failing},
		"an opaque row":        {[]string{opaque, good}, well},
		"no key at first":      {[]string{"2027-02-15 none with validation=enforcing", good}, well},
		"unread files":         {[]string{unread, good}, inDoubt},
		"those in an update":   {[]string{blank, unread, good}, inDoubt},
		"those, with some key": {[]string{blank, unread + `, "anchors": "old"`, good}, inDoubt},
	})
}

func TestNoOrderOfAnswersGivesASilentProgramASignalsKeys(t *testing.T) {
	t.Parallel()
	const (
		good, blank      = "2027-02-20 both", `"software": null`
		manual, powerDNS = `"updates": "manual"`, `"software": "powerdns"`
		both             = powerDNS + ", " + manual
	)
	checkSignalSeries(t, rolloverPlan(t), map[string]signalSeries{
		"updates first":        {[]string{good, manual, powerDNS}, inDoubt},
		"the program first":    {[]string{good, powerDNS, manual}, inDoubt},
		"after an inventory":   {[]string{blank, good, manual, powerDNS}, failing},
		"updates in the table": {[]string{good + " with updates=manual", both}, inDoubt},
		"anchors in the table": {[]string{good + " with anchors=old", both}, failing},
		"its own anchors":      {[]string{blank, good, manual, powerDNS, `"anchors": "old new"`, manual}, well},
		"one that signals":     {[]string{blank, good, manual, `"software": "unbound"`}, well},
	})
}

func TestASignalWithoutAKeyOfThePlanKeepsItsDateAndItsLog(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	const unbound, outage = `"software": "unbound"`, "2027-03-08 old\n2027-03-10 old"
	if standingOf(t, p, afterRows(t, p, unbound, "2027-02-25 none", "2027-02-20 both")) == well {
		t.Error("an older signal clears the doubt")
	}
	if standingOf(t, p, afterRows(t, p, unbound, outage+"\n2027-03-12 none", "2027-03-20 both")) != failing {
		t.Error("the log's outage is lost")
	}
}

func TestASignalTakesNoCacheOutOfItsGroup(t *testing.T) {
	p := rolloverPlan(t)
	pop := must.Have(population.Parse("rows.csv", []byte("id,group,upstream\na,core,\nclient,,core\n")))
	if last := lastPhase(t, p, updatedWith(t, p, pop, "2027-03-10 old")); last.Fails == 0 {
		t.Errorf("got %+v", last)
	}
	pop = must.Have(population.Parse("rows.csv", []byte("id,group\na,core\n")))
	pop = updatedWith(t, p, pop, "2027-02-20 both with group=edge", `"upstream": "none"`)
	if got := pop.Manifest.Groups; len(got) != 1 || got[0].Name != "edge" {
		t.Errorf("a group that was given left %+v", got)
	}
}

func TestNoOlderSignalClearsAHostThatWasSeenFailing(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	p.Limits = &plan.Limits{}
	for seed := range *copySeries / 3 {
		r := rand.New(rand.NewPCG(seed, 4))
		copies := slices.DeleteFunc(drawSeries(r, 70, 5), func(c hostCopy) bool {
			return c.oddity == "off" || c.undated && c.state != "" // Either would correct the look.
		})
		older := hostCopy{day: 65 - r.IntN(3)*r.IntN(30), kind: "log", image: "OLD NEW", state: "OLD"}
		copies = slices.Insert(copies, r.IntN(len(copies)+1), older)
		copies = slices.Insert(copies, 0, hostCopy{day: 65, image: "OLD", kind: "fixed"})
		if got := lastPhase(t, p, afterCopies(t, p, copies...)).Decision; got != report.NoGo && got != report.Undecided {
			t.Errorf("series %d is %q: %+v", seed, got, copies)
		}
	}
}

func TestALackThatIsRepeatedStaysInDoubt(t *testing.T) {
	t.Parallel()
	p := rolloverPlan(t)
	for _, repeat := range []string{`"observed_at": "2027-02-26"`, `"observed_at": "2027-02-26", "anchors": "old"`} {
		pop := must.Have(population.Parse("i.csv", []byte("id,software\na,unbound\n")))
		pop = updatedWith(t, p, pop, "2027-02-25 old", repeat)
		got := judged(must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1)))["a"]
		if got.Behaviours[len(got.Behaviours)-1].Updates != population.Manual {
			t.Errorf("after %s it surely follows RFC 5011", repeat)
		}
	}
}

func TestSoftwareForEverySourceIsMarkedAsAssumed(t *testing.T) {
	options := optionsFor(rolloverPlan(t))
	options.Fields, options.Table = given{"software": "bind"}, map[string]given{"b": {"software": "knot"}}
	log := saveWithKeys(t, "log", "2027-01-01 a $OLDTAG\n2027-01-01 b $OLDTAG\n")
	for _, row := range must.Have(importer.ReadSignals([]string{log}, options)).Rows {
		if strings.Contains(row.Cells["assumed"], "software") != (row.ID == "a") {
			t.Errorf("got %v", row)
		}
	}
}
