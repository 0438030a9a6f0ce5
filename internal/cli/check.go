package cli

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

func (a *app) checkCommand() *cobra.Command {
	var file against
	return file.addTo(&cobra.Command{
		Use:   "check PLAN",
		Short: "Check a plan's timing and response sizes against the RFCs",
		Long: `Check a plan's timing and response sizes. This needs no population or cluster.

A broken RFC rule is an error, and gives exit code 3. Advice is a warning.
A plan with errors can still be rehearsed.

With --against it compares a signed key set with the plan instead, before you publish it.
The exit code is 3 unless its keys, signers, TTL, size and expiry are what the plan has at that time.`,
		Example: `  rollcall check plan.yaml
  rollcall check plan.yaml --against root.zone --at 2028-07-11T16:00:00Z`,
		Args: arguments("PLAN"),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := plan.Read(args[0])
			if err != nil {
				return err
			}
			if file.wanted(cmd) {
				return a.checkAgainst(p, &file)
			}
			result, err := check.Plan(p)
			if err != nil {
				return err
			}
			if err := a.print(result, func(s *screen) { showCheck(s, p, result) }); err != nil || result.OK {
				return err
			}
			return fault.Refusedf("the check found %s", display.Plural(result.Count(check.Error), "error"))
		},
	})
}

func showCheck(s *screen, p *plan.Plan, result *check.Result) {
	verdict := good("keeps every RFC rule")
	if !result.OK {
		verdict = bad(display.Plural(result.Count(check.Error), "error"))
	}
	s.line(strong(p.Name), ": ", verdict, ", ", display.Plural(result.Count(check.Warning), "warning"))
	s.line(faint(display.Time(p.Start) + " to " + display.Time(p.Time(p.End)) + ", " +
		display.Plural(len(p.Steps), "step")))
	showWaits(s, result.Waits)
	showResponses(s, result.Responses)
	showFindings(s, result.Findings)
}

// showWaits lists every wait of a key-signing key, and the tightest of each rule for zone-signing keys.
func showWaits(s *screen, waits []check.Wait) {
	var shown []check.Wait
	for _, wait := range waits {
		i := slices.IndexFunc(shown, func(w check.Wait) bool { return w.Rule == wait.Rule })
		switch {
		case i < 0 || !strings.HasPrefix(wait.Rule, "zsk"):
			shown = append(shown, wait)
		case wait.PlannedSeconds-wait.NeededSeconds < shown[i].PlannedSeconds-shown[i].NeededSeconds:
			shown[i] = wait
		}
	}
	var rows [][]any
	for _, w := range shown {
		margin := good("ok")
		if short := w.NeededSeconds - w.PlannedSeconds; short > 0 {
			margin = bySeverity(w.Severity, input.FormatDuration(short)+" short")
		}
		rows = append(rows, []any{
			w.Step, w.Key, w.Rule, input.FormatDuration(w.NeededSeconds),
			input.FormatDuration(w.PlannedSeconds), margin,
		})
	}
	if len(rows) > 0 {
		s.heading("Waits")
		s.table([]string{"step", "key", "rule", ">needs", ">has", ""}, rows)
	}
}

func showResponses(s *screen, responses []check.Response) {
	bySize := map[int][]check.Response{}
	for _, response := range responses {
		bySize[response.Bytes] = append(bySize[response.Bytes], response)
	}
	var rows [][]any
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		var seconds int64
		for _, period := range bySize[size] {
			seconds += period.To.Unix() - period.From.Unix()
		}
		fit := good("fits in UDP")
		if size > keyset.UnfragmentedBytes {
			fit = warning("needs TCP or fragments")
		} else if size > check.CommonBuffer {
			fit = warning("needs TCP or a large buffer")
		}
		rows = append(rows, []any{
			size, display.Time(bySize[size][0].From), len(bySize[size]), display.Duration(seconds), fit,
		})
	}
	s.heading("Response sizes")
	s.table([]string{">bytes", "first", ">periods", ">in all", ""}, rows)
}

// showFindings groups the findings by rule, since one setting can break a rule at every roll.
func showFindings(s *screen, findings []check.Finding) {
	const mostPerRule = 8
	var rules []string
	byRule := map[string][]check.Finding{}
	for _, finding := range findings {
		rule := finding.Rule + finding.Source
		if byRule[rule] == nil {
			rules = append(rules, rule)
		}
		byRule[rule] = append(byRule[rule], finding)
	}
	for _, rule := range rules {
		group := byRule[rule]
		s.line()
		s.line(bySeverity(group[0].Severity, string(group[0].Severity)), " ", strong(group[0].Rule),
			" ", faint("("+group[0].Source+")"))
		for _, finding := range display.First(group, mostPerRule) {
			s.textf("  %s: %s", finding.Step, finding.Message)
			if finding.Earliest != nil {
				s.line("    earliest ", strong(display.Time(*finding.Earliest)), ", planned ", display.Time(finding.At))
			}
		}
		if len(group) > mostPerRule {
			s.line("  and ", len(group)-mostPerRule, " more, which --json lists")
		}
	}
}

func bySeverity(severity check.Severity, text string) tinted {
	if severity == check.Error {
		return bad(text)
	}
	return warning(text)
}
