package remedy

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// A fix is one thing that an owner can be asked to do.
type fix uint8

const (
	addKeys fix = iota
	repairSoon
	enforce
	keepState
	allowTCP
	allowFragments
	setClocks
	repairPaths
	spreadRestarts
)

var wantOfKey = []verdict.Cause{
	verdict.LostState, verdict.MissedSightings, verdict.ShortOverlap, verdict.StaleAnchor, verdict.LateStart,
	verdict.ValidationOff, verdict.Opaque, verdict.Timing,
}

// fixes says which causes call for each, and gives it as the fields of a mend and in words.
var fixes = [...]struct {
	causes []verdict.Cause
	// afterKeys is set for one that is asked only of owners whom the keys did not help.
	afterKeys bool
	fields    map[string]string
	ask       string
}{
	addKeys: {
		causes: wantOfKey,
		ask: "Add %s to the trust anchors by hand, in the image or configuration and in any stored state, " +
			"and restart",
	},
	repairSoon: {
		causes: wantOfKey, afterKeys: true, fields: map[string]string{"repair_after": "1d"},
		ask: "From then on, replace the stored keys of any resolver that fails for want of one, within a day",
	},
	enforce: {
		causes: []verdict.Cause{verdict.ValidationOff}, afterKeys: true,
		fields: map[string]string{"validation": "enforcing"}, ask: "Enforce validation, and restart",
	},
	keepState: {
		causes: []verdict.Cause{verdict.ReadOnlyState},
		fields: map[string]string{"state": "kept"}, ask: "Keep the anchor state on writable storage, and restart",
	},
	allowTCP: {
		causes: []verdict.Cause{verdict.ResponseTooLarge, verdict.FragmentsLost},
		fields: map[string]string{"tcp": "true"}, ask: "Allow TCP to port 53, and restart",
	},
	allowFragments: {
		causes: []verdict.Cause{verdict.FragmentsLost},
		fields: map[string]string{"fragments": "true"}, ask: "Let UDP fragments through, and restart",
	},
	setClocks: {
		causes: []verdict.Cause{verdict.ClockError},
		fields: map[string]string{"clock_offset": "0s", "clock_drift_ppm": "0"},
		ask:    "Set the clocks, keep them right, and restart",
	},
	repairPaths: {
		causes: []verdict.Cause{verdict.PacketLoss},
		fields: map[string]string{"loss": "0%"}, ask: "Repair paths that lose packets, and restart",
	},
	spreadRestarts: {ask: "From then on, spread each planned restart or update of the fleet over %s"},
}

// A task is a fix that is due before a phase begins. The keys to add are those that sign in that phase.
type task struct {
	fix   fix
	phase int
	// over is the seconds of spreadRestarts.
	over int64
}

// keysFor returns the task of adding the keys that sign in a phase, which is due when they begin to.
func keysFor(states []plan.State, phase int) task {
	for phase > 0 && slices.Equal(states[phase-1].Signers, states[phase].Signers) {
		phase--
	}
	return task{fix: addKeys, phase: phase}
}

const day = 24 * time.Hour

// lastDay returns the start of the last whole day in UTC on which a task is still in time.
// If that day has begun or is over, it is the first whole day to come.
func (s *search) lastDay(p *plan.Plan, t task) time.Time {
	var due int64
	if t.phase > 0 {
		due = p.Steps[t.phase-1].At
	} else if t.fix == keepState {
		// A resolver that starts with its state has also learned the keys that were published before.
		for _, since := range p.Initial.PublishedSince {
			due = min(due, since)
		}
	}
	last := p.Time(due).Truncate(day).Add(-day)
	if first := s.firstDay(); first.After(last) {
		return first
	}
	return last
}

// firstDay returns the start of the first whole day that the run does not know to have begun.
func (s *search) firstDay() time.Time {
	return s.plan.Time(max(s.now, -input.MaxDuration)).Add(day - time.Second).Truncate(day)
}

// An assignment is a task, and the owners who are asked for it.
type assignment struct {
	task
	owners []string
}

// assignments returns those of a change, in the order in which they are due.
func (c change) assignments() (all []assignment) {
	owners := map[task][]string{}
	for _, owner := range slices.Sorted(slices.Values(c.owners)) {
		for _, t := range c.tasks[owner] {
			owners[t] = append(owners[t], owner)
		}
	}
	for _, t := range slices.SortedFunc(maps.Keys(owners), soonestFirst) {
		all = append(all, assignment{t, owners[t]})
	}
	return all
}

// mended returns the run's population with a mend for each of a change's tasks, or nil if they are too many.
// Each is done at some time of its last day, since every resolver restarts.
func (s *search) mended(c change) (m *population.Manifest, err error) {
	m, assignments := s.manifest, c.assignments()
	if len(m.Promises)+len(assignments) > population.MaxPromises {
		return nil, nil
	}
	for _, a := range assignments {
		fields := map[string]string{}
		maps.Copy(fields, fixes[a.fix].fields)
		if a.fix == addKeys {
			var quoted []string
			for _, key := range c.plan.States()[a.phase].Signers {
				quoted = append(quoted, strconv.Quote(key))
			}
			fields["add_keys"] = "[" + strings.Join(quoted, ", ") + "]"
		}
		if a.fix == spreadRestarts {
			fields["spread_restarts"] = input.FormatDuration(a.over)
		}
		m, err = withOwnPromise(m, a, fields, s.lastDay(c.plan, a.task))
		if err != nil {
			return nil, err
		}
	}
	return m, nil
}

// withOwnPromise adds a promise for some time of a day. A copy of one that an owner has made before would not count,
// even if they have since put that off. So it begins a second later for as long as it would be one.
func withOwnPromise(
	m *population.Manifest, a assignment, fields map[string]string, from time.Time,
) (*population.Manifest, error) {
	for to := from.Add(day - time.Second); ; from = from.Add(time.Second) {
		fields["from"] = fmt.Sprintf("{uniform: [%s, %s]}", input.FormatDate(from), input.FormatDate(to))
		next, err := m.WithPromise(a.owners, fields)
		if err != nil || len(next.NewlyPromising(m)) == len(a.owners) {
			return next, err
		}
		if a.fix == spreadRestarts { // Only a later one replaces the earlier spread, and does not add to it.
			to = to.Add(time.Second)
		}
	}
}

// asks says in words what mended says to the model.
func (s *search) asks(c change) []Ask {
	asks := []Ask{}
	for _, a := range c.assignments() {
		what := fixes[a.fix].ask
		if a.fix == addKeys {
			what = fmt.Sprintf(what, keyNames(c.plan, c.plan.States()[a.phase].Signers))
		}
		if a.fix == spreadRestarts {
			what = fmt.Sprintf(what, display.Duration(a.over))
		}
		asks = append(asks, Ask{what, s.lastDay(c.plan, a.task), a.owners})
	}
	slices.SortStableFunc(asks, func(a, b Ask) int { return a.By.Compare(b.By) })
	return asks
}

// keyNames gives a real key its tag too, since its name exists only in the plan.
func keyNames(p *plan.Plan, keys []string) string {
	names := slices.Clone(keys)
	for i, name := range keys {
		if key := p.Keys[name]; key.Real() {
			names[i] += fmt.Sprintf(" (key tag %d)", key.Tag())
		}
	}
	return strings.Join(names, " and ")
}

func (a Ask) String() string { return fmt.Sprintf("By %s: %s.", display.Time(a.By), a.What) }
