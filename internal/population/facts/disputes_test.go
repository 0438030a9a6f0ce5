package facts_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
)

func TestTwoValuesOfOneDateValidateOnlyIfEachDoes(t *testing.T) {
	t.Parallel()
	settings := [][]string{
		{"software", "unbound", "bind", "knot"}, {"state", "kept", "lost"}, {"tcp", "true", "false"},
		{"validation", "enforcing", "off"}, {"updates", "automatic", "manual"}, {"clock_offset", "0s", "40d"},
	}
	r, differing := rand.New(rand.NewPCG(1, 82)), 0
	for n := range 120 {
		field, values := settings[n%len(settings)][0], settings[n%len(settings)][1:]
		row := func(value, day int) string {
			return fmt.Sprintf("id,%s,observed_at\na,%s,%dd", field, values[value%len(values)], day)
		}
		first := row(r.IntN(6), 2+r.IntN(20))
		day, one := 25+r.IntN(50), r.IntN(6)
		later := []string{row(r.IntN(6), 80+r.IntN(40))}[:r.IntN(2)]
		with := func(rows ...string) []string {
			return strings.Fields(verdicts(t, after(t, first, append(rows, later...)...)))
		}
		a, b := with(row(one, day)), with(row(one+1, day))
		both := with(row(one, day), row(one+1, day))
		for phase := range both {
			if a[phase] != b[phase] {
				differing++
			}
			if (both[phase] == "validates") != (a[phase] == "validates" && b[phase] == "validates") {
				t.Errorf("%q, %q or the next value, and %q give %v or %v, but together %v", first, row(one, day), later, a, b, both)
			}
		}
	}
	if differing < 20 {
		t.Errorf("the value mattered in only %d phases", differing)
	}
}

func TestTwoValuesOfOneDateFailOnlyIfEachDoes(t *testing.T) {
	t.Parallel()
	const row = "id,updates,observed_at\na,"
	with := func(rows ...string) string {
		return verdicts(t, after(t, row+"manual,9d", append(rows, row+"manual,88d")...))
	}
	if got := with(row + "automatic,38d"); got != "unknown unknown" {
		t.Fatalf("with one value it is %s", got)
	}
	tooSure := errors.New("it fails, although one of the values leaves that open")
	var wrong error
	if strings.Contains(with(row+"automatic,38d", row+"manual,38d"), "fails") {
		wrong = tooSure
	}
	known.Issue(t, wrong, tooSure)
}
