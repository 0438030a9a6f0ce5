package remedy

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A fix is one thing that an owner can be asked to do. Owners are asked only for those whose causes the run has.
type fix struct {
	causes []string
	// after is the fix to try first, if there is one that asks less.
	after *fix
	// fields are those of a mend, and ask says them in words. Both depend on the plan for installKeys and startKeys.
	fields map[string]string
	ask    string
}

func named(causes ...verdict.Cause) (names []string) {
	for _, cause := range causes {
		names = append(names, cause.String())
	}
	return names
}

var (
	wantOfKey = named(verdict.LostState, verdict.MissedSightings, verdict.ShortOverlap, verdict.StaleAnchor, verdict.LateStart,
		verdict.ReadOnlyState, verdict.ValidationOff, verdict.Opaque)
	installKeys = &fix{causes: wantOfKey}
	startKeys   = &fix{causes: named(verdict.StaleAnchor), after: installKeys}

	allFixes = []*fix{
		installKeys, startKeys,
		{wantOfKey, installKeys, map[string]string{"repair_after": "1d"}, "Replace the stored keys of any resolver that fails for want of one, within a day"},
		{named(verdict.ValidationOff), installKeys, map[string]string{"validation": "enforcing"}, "Enforce validation"},
		{named(verdict.ReadOnlyState), nil, map[string]string{"state": "kept"}, "Keep the anchor state on writable storage"},
		{named(verdict.ResponseTooLarge, verdict.FragmentsLost), nil, map[string]string{"tcp": "true"}, "Allow TCP to port 53"},
		{named(verdict.FragmentsLost), nil, map[string]string{"fragments": "true"}, "Let UDP fragments through"},
		{named(verdict.ClockError), nil, map[string]string{"clock_offset": "0s", "clock_drift_ppm": "0"}, "Set the clocks"},
		{named(verdict.PacketLoss), nil, map[string]string{"loss": "0%"}, "Repair paths that lose packets"},
	}
)

// moreFixes returns a trial's fixes, and those that its remaining troubles call for.
func moreFixes(t *trial) []*fix {
	return slices.DeleteFunc(slices.Clone(allFixes), func(f *fix) bool {
		due := t.suffers(f.causes...) && (f.after == nil || slices.Contains(t.fixes, f.after))
		if f == startKeys {
			due = t.blocked() == 0 && hasCause(t.Phases[0], f.causes)
		}
		return !due && !slices.Contains(t.fixes, f)
	})
}

// An install is keys that an owner puts into its resolvers at some time from one moment to another.
type install struct {
	keys     []string
	from, to int64
}

// installs returns one for each step that drops a signer. It is spread over the week before
// that step, since each resolver restarts, and holds every key that is then in use.
func (s *search) installs(p *plan.Plan) (installs []install) {
	const week = 7 * input.Day
	states, earliest := p.States(), int64(0)
	if s.run.Actual {
		earliest = s.present()
	}
	for i, step := range p.Steps {
		before, after := states[i], states[i+1]
		if slices.ContainsFunc(before.Signers, func(key string) bool { return !slices.Contains(after.Signers, key) }) {
			keys := slices.Compact(slices.Sorted(slices.Values(slices.Concat(before.Signers, after.Signers))))
			from := max(step.At-week, earliest)
			if i > 0 && len(p.Steps[i-1].Publish) > 0 {
				from = max(from, p.Steps[i-1].At)
			}
			if step.At <= earliest {
				installs = append(installs[:0], install{after.Signers, from, from + input.Day})
			} else {
				installs = append(installs, install{keys, from, step.At})
			}
		}
	}
	return installs
}

// fieldsOf returns the fields of a change's mend.
func (s *search) fieldsOf(c change) map[string]string {
	list := func(keys []string) string {
		quoted := make([]string, len(keys))
		for i, key := range keys {
			quoted[i] = strconv.Quote(key)
		}
		return "[" + strings.Join(quoted, ", ") + "]"
	}
	fields := map[string]string{}
	for _, f := range c.fixes {
		maps.Copy(fields, f.fields)
	}
	if slices.Contains(c.fixes, startKeys) {
		fields["anchors"] = list(c.plan.Initial.Sign)
	}
	var items []string
	for _, in := range s.installs(c.plan) {
		items = append(items, fmt.Sprintf("{at: {uniform: [%s, %s]}, anchors: %s}", c.plan.Date(in.from), c.plan.Date(in.to-1), list(in.keys)))
	}
	if slices.Contains(c.fixes, installKeys) && len(items) > 0 {
		fields["installs"] = "[" + strings.Join(items, ", ") + "]"
	}
	return fields
}

// asks says what a change's owners must do, and by when. A fix without a date of its own
// is due at the start of the first phase that has its cause and would not be a go.
func (s *search) asks(c change) (asks []Ask) {
	for _, f := range c.fixes {
		switch f {
		case installKeys:
			for _, in := range s.installs(c.plan) {
				asks = append(asks, Ask{"Install " + strings.Join(in.keys, " and "), c.plan.Time(in.to)})
			}
		case startKeys:
			asks = append(asks, Ask{"Install " + strings.Join(c.plan.Initial.Sign, " and "), c.plan.Start})
		default:
			due := slices.IndexFunc(s.base.Phases, func(p report.Phase) bool { return p.Decision != report.Go && hasCause(p, f.causes) })
			if due < 0 {
				due = s.base.blocked()
			}
			asks = append(asks, Ask{f.ask, c.plan.Time(phaseStart(c.plan, due))})
		}
	}
	slices.SortStableFunc(asks, func(a, b Ask) int { return a.By.Compare(b.By) })
	return asks
}

func phaseStart(p *plan.Plan, phase int) int64 {
	if phase == 0 {
		return 0
	}
	return p.Steps[phase-1].At
}

func (a Ask) String() string { return fmt.Sprintf("By %s: %s.", display.Time(a.By), a.What) }
