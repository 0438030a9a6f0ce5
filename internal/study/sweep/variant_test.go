package sweep

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
)

func TestValues(t *testing.T) {
	for list, want := range map[string]string{
		"1..3,7,2":                       "1 2 3 7",
		"10,400,600,1200":                "10 400 600 1200",
		"100, 200, 50":                   "100 200 50",
		"0%,5%,0.25,1%":                  "0% 5% 0.25 1%",
		"1%..2%/0.5%":                    "1% 1.5% 2%",
		"0.5..1.5/0.5":                   "0.5 1 1.5",
		"1..2/0.5":                       "1 1.5 2",
		"0.2..0.22":                      "0.2 0.21 0.22",
		"0..0.01/0.5%":                   "0% 0.5% 1%",
		"-7d..+7d/7d":                    "-7d +0s +7d",
		"0d..+2d":                        "+0s +1d +2d",
		"24h..72h/24h":                   "1d 2d 3d",
		"2028-07-01..2028-07-20/14d":     "2028-07-01 2028-07-15",
		"2028-07-01T16:00:00Z, bind , 3": "2028-07-01T16:00:00Z bind 3",
	} {
		values, err := expandList(list, commaInNumber)
		if got := strings.Join(values, " "); err != nil || got != want {
			t.Errorf("%s gives %q with the error %v, want %q", list, got, err, want)
		}
	}
	for _, list := range []string{"", "1,,2", "5..1", "1..5/0", "1d..5%", "1..1001", "0s..200d/1s", "-9e18..9e18"} {
		if _, err := expandList(list, commaInNumber); fault.KindOf(err) != fault.BadInput {
			t.Errorf("%q gives the error %v", list, err)
		}
	}
}

func TestACommaWithinANumberIsRefused(t *testing.T) {
	for _, list := range []string{
		"1,000", "1,000,10,000", "2,050", "1,500,2,500", "1,500, 2000", "900, 1,500", "1,000..5,000", "1,200..300,500",
		"900,1,500", "1..9000/1,000", "1,000d", "0,5%", "1%,1,5%", "1%..2%/0,5%", "0,05",
	} {
		_, err := ParseAxis("users=" + list)
		if err == nil || !strings.Contains(err.Error(), "comma within a number") {
			t.Errorf("%q gives the error %v", list, err)
		}
	}
	for list, want := range map[string]int{"1,000": 0, "1..1,000": 0, "2,050": 0, "42,123,7,999": 4, "900,1,500": 3} {
		if seeds, err := ParseSeeds(list); len(seeds) != want {
			t.Errorf("%q gives the seeds %v, and the error %v", list, seeds, err)
		}
	}
}

// Whatever part of a range is a go, and whatever its scale, the interval holds that part.
func TestTheIntervalOfDrawsHoldsTheShareOfTheRange(t *testing.T) {
	for _, text := range []string{"49d..69d", "-10d..+10d", "2028-07-01..2028-07-21", "0%..20%", "0.2..0.4"} {
		axis := must.Have(ParseAxis("guess=" + text))
		s := axis.span
		for seed, share := range []float64{0.002, 0.05, 0.5, 0.95, 0.998} {
			var chances Chances
			for _, choice := range axis.draw(MaxRehearsals, uint64(seed)) {
				chances.Add(1, float64(must.Have(s.parse(axis.choice(choice)))-s.low) <= share*float64(s.high-s.low))
			}
			if share < chances.Low || chances.High < share {
				t.Errorf("%s is a go for %v of it, but %s", text, share, chances)
			}
		}
	}
}

const fleet = `---
---
groups:
  - name: a.example
    count: 100
    state: &mixed {mix: [{share: 60%, value: kept}, {share: 20%, value: lost}, {share: 20%, value: read-only}]}
    installs: [{at: 20d, anchors: [K1, K2], share: 90%}]
  - {name: b, <<: {count: 5, state: *mixed}}
`

func variants(t *testing.T, dates, fields []string, moveLater bool) ([]*Variant, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "population.yaml")
	if err := os.WriteFile(file, []byte(fleet), 0o600); err != nil {
		t.Fatal(err)
	}
	base, err := ReadBase("../../../examples/textbook/plan.yaml", []string{file})
	if err != nil {
		t.Fatal(err)
	}
	axes := func(texts []string) (axes []Axis) {
		for _, text := range texts {
			axis, err := ParseAxis(text)
			if err != nil {
				t.Fatal(err)
			}
			axes = append(axes, axis)
		}
		return axes
	}
	return base.Variants(Grid{axes(dates), axes(fields), moveLater}, 1)
}

func TestDates(t *testing.T) {
	for _, c := range []struct {
		dates     []string
		moveLater bool
		wantDays  []int64
	}{
		{[]string{"switch=+10d"}, false, []int64{10, 70, 100, 140, 180, 200}},
		{[]string{"switch=+50d"}, true, []int64{10, 110, 150, 190, 230, 250}},
		{[]string{"switch=50d"}, true, []int64{10, 50, 90, 130, 170, 190}},
		{[]string{"remove=-1d", "switch=2027-03-12"}, true, []int64{10, 70, 110, 149, 189, 209}},
	} {
		made, err := variants(t, c.dates, nil, c.moveLater)
		if err != nil {
			t.Fatal(err)
		}
		var days []int64
		for _, step := range made[0].Plan.Steps {
			days = append(days, step.At/input.Day)
		}
		if diff := cmp.Diff(c.wantDays, append(days, made[0].Plan.End/input.Day)); diff != "" {
			t.Errorf("%v: %s", c.dates, diff)
		}
	}
}

func TestAVariantEqualsTheFileEditedByHand(t *testing.T) {
	made, err := variants(t, nil, []string{"zone.dnskey_ttl=24h,12h", "groups.a.example.state.lost=60%",
		"groups.a.example.installs.share=50%", "groups.b.count=7", "limits.users_failing=1%"}, false)
	if err != nil {
		t.Fatal(err)
	}
	p := made[1].Plan
	if p.Zone.DNSKEYTTL != 12*input.Hour || p.Zone.MaxTTL != 12*input.Hour ||
		p.Limits.UsersFailingPPB != input.Whole/100 {
		t.Errorf("the second plan has %+v and %+v", p.Zone, p.Limits)
	}
	byHand, err := population.Parse("population.yaml", []byte(`
groups:
  - name: a.example
    count: 100
    state: {mix: [{share: 30%, value: kept}, {share: 60%, value: lost}, {share: 10%, value: read-only}]}
    installs: [{at: 20d, anchors: [K1, K2], share: 50%}]
  - name: b
    count: 7
    state: {mix: [{share: 60%, value: kept}, {share: 20%, value: lost}, {share: 20%, value: read-only}]}
`))
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(string(byHand.Manifest.Encode()), string(made[0].Population.Manifest.Encode())); diff != "" {
		t.Error(diff)
	}
}

func TestBadVariantsAreNamed(t *testing.T) {
	for _, c := range []struct{ date, field, want string }{
		{"switch=+0d,+50d", "name=x", "with switch=+50d name=x: switch would not come before revoke; add --move-later"},
		{"swich=+1d", "name=x", `"switch"`},
		{"switch=+1d", "zone.dnskey_tll=1h", `"dnskey_ttl"`},
		{"switch=+1d", "groups.c.count=1", `"c"`},
		{"switch=+1d", "groups.b.count.lost=1%", "has no part"},
		{"switch=+0d..+39d", "groups.b.count=1..26", "at most 1000 rehearsals"},
	} {
		_, err := variants(t, []string{c.date}, []string{c.field}, false)
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s and %s give the error %v", c.date, c.field, err)
		}
	}
}

// varied returns the file of groups that one setting makes of another.
func varied(t *testing.T, file, name, value string) (string, error) {
	t.Helper()
	root := must.Have(load([]byte(file)))
	err := newEditor().vary(root, Setting{name, value})
	return strings.TrimSpace(string(must.Have(dump(root)))), err
}

func TestASettingChangesWhatItNames(t *testing.T) {
	const numbers = "{mix: [{share: 90%, value: 2}, {share: 10%, value: 1}]}"
	for _, c := range []struct{ file, name, value, want string }{
		{"{installs: [{at: 50d}]}", "installs.at", "+30d", "{installs: [{at: 80d}]}"},
		{"{mends: [{from: 2027-03-01}]}", "mends.1.from", "-1d", "{mends: [{from: 2027-02-28}]}"},
		{"{steps: [{id: a, at: 9d}]}", "steps.a.at", "+1h", "{steps: [{id: a, at: 9d1h}]}"},
		{"{installs: [{at: 50d}]}", "installs.at", "30d", "{installs: [{at: 30d}]}"},
		{"{clock_offset: 1h}", "clock_offset", "-2h", "{clock_offset: -2h}"},
		{numbers, "1.share", "20%", "{mix: [{share: 80%, value: 2}, {share: 20%, value: 1}]}"},
		{numbers, "#1.share", "20%", "{mix: [{share: 20%, value: 2}, {share: 80%, value: 1}]}"},
		{"[{name: a}, {name: a.b}]", "a.b.count", "1", "[{name: a}, {name: a.b, count: 1}]"},
		{"{profiles: {v9.18: {}}}", "profiles.v9.18.edns", "512", "{profiles: {v9.18: {edns: 512}}}"},
		{"{keys: {K2: {}}}", "keys.k2.bits", "4096", "{keys: {K2: {bits: 4096}}}"},
	} {
		if got, err := varied(t, c.file, c.name, c.value); got != c.want || err != nil {
			t.Errorf("%s=%s gives %s with the error %v, want %s", c.name, c.value, got, err, c.want)
		}
	}
}

func TestASettingThatWouldVarySomethingElseIsRefused(t *testing.T) {
	const file = "{keys: {K2: {}}, profiles: {old-box: {}}, born: {uniform: [1d, 2d]}, count: 5}"
	for name, value := range map[string]string{
		"keys.KSK2.bits": "4096", "profiles.newbox.edns": "512", "born": "+1d", "observed_at": "+1d", "count": "+1",
	} {
		if got, err := varied(t, file, name, value); fault.KindOf(err) != fault.BadInput {
			t.Errorf("%s=%s gives %s with the error %v", name, value, got, err)
		}
	}
}

func TestEachChoiceHasAPathOfItsOwn(t *testing.T) {
	list := must.Have(load([]byte("[{value: 2}, {value: 2}, {value: 4}, {value: {uniform: [1, 2]}}, {value: 1}]")))
	for want := range list.Content {
		if got, _, err := item(list, pathTo(list, want)); got != want || err != nil {
			t.Errorf("the path %s of choice %d finds %d, with the error %v", pathTo(list, want), want, got, err)
		}
	}
}

func TestAxesThatReachOneValueAreRefused(t *testing.T) {
	const state = "groups.b.state"
	for _, c := range []struct{ dates, fields []string }{
		{nil, []string{state + ".lost=50%", state + ".kept=100%"}},
		{nil, []string{state + ".lost=10%", state + ".kept=10%", state + ".read-only=10%"}},
		{nil, []string{state + ".lost=50%", state + ".2.share=10%"}},
		{nil, []string{state + ".lost=50%", state + "=kept"}},
		{nil, []string{"groups.a.example.installs.at=5d", "groups.1.installs.1.at=+1d"}},
		{nil, []string{"zone.dnskey_ttl=1h", "zone.DNSKEY_TTL=2h"}},
		{[]string{"switch=70d"}, []string{"steps.switch.at=20d"}},
	} {
		if _, err := variants(t, c.dates, c.fields, false); fault.KindOf(err) != fault.BadInput {
			t.Errorf("%v and %v give the error %v", c.dates, c.fields, err)
		}
	}
}

func TestTwoSharesOfAMixBothHold(t *testing.T) {
	const lost, readOnly, kept = "groups.b.state.lost=50%", "groups.b.state.read-only=10%", "groups.b.state.kept=40%"
	for _, fields := range [][]string{{lost, readOnly}, {readOnly, lost}, {lost, kept, readOnly}} {
		file := string(must.Have(must.Have(variants(t, nil, fields, false))[0].Population.Manifest.YAML()))
		for _, share := range []string{"40%", "50%", "10%"} {
			if !strings.Contains(file, share) {
				t.Errorf("%v give no share of %s:\n%s", fields, share, file)
			}
		}
	}
}

func TestATimeThatIsMovedAlongIsLabelledAsItCameOut(t *testing.T) {
	v := must.Have(variants(t, []string{"switch=+10d"}, []string{"end=300d", "steps.publish.at=9d"}, true))[0]
	want := "switch=2027-03-12 end=" + v.Plan.Date(310*input.Day) + " steps.publish.at=9d"
	if got := describe(v.Settings); got != want || v.Plan.End != 310*input.Day {
		t.Errorf("it ends on %s, and is labelled %s, want %s", v.Plan.Date(v.Plan.End), got, want)
	}
}

func TestAPositionCountsThroughAllFiles(t *testing.T) {
	const mend = "{owners: [a], from: 5d, tcp: true}"
	var files []string
	for _, text := range []string{
		"groups: [{name: a, count: 5}]\nmends: [" + mend + ", " + mend + "]",
		"groups: [{name: a.b, count: 5}]\nmends: [" + mend + ", " + mend + ", " + mend + "]",
	} {
		files = append(files, filepath.Join(t.TempDir(), "population.yaml"))
		if err := os.WriteFile(files[len(files)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	base := must.Have(ReadBase("../../../examples/textbook/plan.yaml", files))
	whole := base.populations[describe(nil)].Manifest
	for _, s := range []Setting{{"mends.2.share", "50%"}, {"mends.3.share", "50%"}, {"mends.5.share", "50%"},
		{"groups.a.b.count", "7"}} {
		made, err := base.Variants(Grid{Fields: []Axis{{Name: s.Name, Values: []string{s.Value}}}}, 1)
		asSensitivity := must.Have(whole.WithYAML(must.Have(Edit(must.Have(whole.YAML()), s))))
		if err != nil || made[0].Population.Manifest.Hash() != asSensitivity.Hash() {
			t.Errorf("%s edits something else, or gives the error %v", s.Name, err)
		}
	}
}
