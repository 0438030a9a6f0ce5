package console

import (
	"math"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

const (
	// roomyPhases is the most phases whose names and figures fit side by side.
	roomyPhases = 10
	shades      = 5
)

// A matrix counts resolvers by name and phase.
type matrix struct {
	// Class gives the colour of its shades.
	Class string
	Steps []step
	Rows  []matrixRow
}

type matrixRow struct {
	Name, Meaning, Remedy string
	// Most says where the name counts most, in words.
	Most  string
	Cells []cell
}

type cell struct {
	// Shade runs from 0, for none, up to shades.
	Shade     int
	Text, Tip string
	Notes     []string
}

// Dense reports whether there are too many phases to write in the cells.
func (m matrix) Dense() bool { return len(m.Steps) > roomyPhases }

// Failures is the causes of failure, the one that costs users the most time first.
func (v *view) Failures() matrix {
	resolvers := func(s step) map[string]int64 { return s.Causes }
	m := v.causeMatrix("bad", resolvers, step.userMinutes)
	for _, row := range m.Rows {
		for i, s := range m.Steps {
			if s.Causes[row.Name] == 0 {
				continue
			}
			users, c := s.UsersByCause[row.Name], &row.Cells[i]
			mean := display.Duration(s.meanSeconds(row.Name))
			c.Notes = []string{compactUsers(users), mean}
			c.Tip = tip(c.Tip, display.Plural(users, "user"),
				"failing for "+mean+" on average, and up to "+display.Duration(s.Durations[row.Name].Longest))
			if group := s.MainGroup(row.Name); group != "" {
				c.Tip = tip(c.Tip, "mostly in "+group)
			}
		}
	}
	return m
}

func (s step) meanSeconds(cause string) int64 {
	return s.Durations[cause].Seconds / max(s.Causes[cause], 1)
}

// userMinutes estimates the harm of each cause, as if all its resolvers failed for their mean time.
// So a storm of seconds does not come before an anchor that is missing for months.
func (s step) userMinutes() map[string]int64 {
	harm := map[string]int64{}
	for cause, users := range s.UsersByCause {
		const most = 1 << 62
		harm[cause] = int64(min(math.Ceil(float64(users)*float64(s.meanSeconds(cause))/60), most))
	}
	return harm
}

func compactUsers(users int64) string {
	if users == 1 {
		return "1 user"
	}
	return chart.Compact(float64(users)) + " users"
}

// Risks is the reasons why resolvers lack the next signing key.
func (v *view) Risks() matrix {
	risks := func(s step) map[string]int64 { return s.Risks }
	m := v.causeMatrix("warn", risks, risks)
	for i, row := range m.Rows {
		m.Rows[i].Meaning = verdict.CauseNamed(row.Name).Possibility()
	}
	return m
}

// Unknowns is the reasons why resolvers have no verdict.
func (v *view) Unknowns() matrix {
	unknowns := func(s step) map[string]int64 { return s.UnknownCauses }
	return v.causeMatrix("quiet", unknowns, unknowns)
}

// Anchors is the resolvers that trust each key at the end of each phase.
func (v *view) Anchors() matrix {
	trusting := func(s step) map[string]int64 { return s.Trusting }
	m := v.matrix("accent", v.keysByAge(), trusting, trusting)
	for r, row := range m.Rows {
		m.Rows[r].Meaning = describeKey(v.Plan.Keys[row.Name])
		for i, s := range m.Steps {
			row.Cells[i].Notes = []string{display.Percent(s.Trusting[row.Name], v.Run.Resolvers)}
		}
	}
	return m
}

// causeMatrix ranks the causes by their highest weight in any phase.
func (v *view) causeMatrix(class string, counts, weights func(step) map[string]int64) matrix {
	highest := map[string]int64{}
	for _, s := range v.Computed() {
		for cause := range counts(s) {
			highest[cause] = max(highest[cause], weights(s)[cause])
		}
	}
	m := v.matrix(class, report.Ranked(highest), counts, weights)
	for i, row := range m.Rows {
		cause := verdict.CauseNamed(row.Name)
		m.Rows[i].Meaning, m.Rows[i].Remedy = cause.Meaning(), cause.Remedy()
	}
	return m
}

// matrix writes counts in its cells, and shades them by their weights.
func (v *view) matrix(class string, names []string, counts, weights func(step) map[string]int64) matrix {
	m := matrix{Class: class, Steps: v.Computed()}
	highest := int64(1)
	for _, s := range m.Steps {
		for _, n := range weights(s) {
			highest = max(highest, n)
		}
	}
	for _, name := range names {
		row := matrixRow{Name: name, Cells: make([]cell, len(m.Steps))}
		var most int64
		for i, s := range m.Steps {
			n := counts(s)[name]
			if n == 0 {
				continue
			}
			// The root keeps small causes visible beside a large one.
			shade := max(math.Ceil(shades*math.Sqrt(float64(weights(s)[name])/float64(highest))), 1)
			row.Cells[i] = cell{
				Shade: int(shade), Text: display.Count(n),
				Tip: tip(name+" in "+s.Name(), display.Plural(n, "resolver")),
			}
			if n > most {
				most, row.Most = n, "Up to "+display.Plural(n, "resolver")+", in "+s.Name()+"."
			}
		}
		m.Rows = append(m.Rows, row)
	}
	return m
}
