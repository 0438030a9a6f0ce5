package examples_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var drawCharts = flag.Bool("draw-charts", false, "write the charts and figures of root-2018/README.md again")

const (
	rootPlan       = "root-2018/plan.yaml"
	rootPopulation = "root-2018/population.yaml"
	rootPage       = "root-2018/README.md"
	day            = 24 * time.Hour
)

func TestRoot2018HasTheRealResponseSizes(t *testing.T) {
	phases := rehearse(t, rootPlan, rootPopulation)
	for step, bytes := range map[string]int64{"baseline": 1139, "publish": 1414, "switch": 1414,
		"revoke": 1425, "remove": 1139} {
		expect(t, "the largest response in "+step, int64(phases[step].ResponseBytes), bytes, bytes)
	}
}

// The page says that the go comes from the users' weights, and not from the repairs.
func TestRoot2018Decision(t *testing.T) {
	people := string(must.Have(os.ReadFile(rootPopulation)))
	for _, c := range []struct {
		users, repair string
		want          report.Decision
	}{
		{"7000", "1d", report.Go}, {"7000", "1000d", report.Go},
		{"100000", "1d", report.Go}, {"100000", "7d", report.NoGo}, {"405000", "1d", report.NoGo},
	} {
		varied := filepath.Join(t.TempDir(), "population.yaml")
		text := strings.NewReplacer("total: 7000,", "total: "+c.users+",", "median: 1d", "median: "+c.repair).Replace(people)
		if err := os.WriteFile(varied, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		got := report.Go
		for _, phase := range rehearse(t, rootPlan, varied) {
			got = got.Worse(phase.Decision)
		}
		if got != c.want {
			t.Errorf("with %s stranded users, and repairs after %s, it is %s", c.users, c.repair, got)
		}
	}
}

// phasesEndingAt adds a checkpoint at each moment, and returns the phases by the Unix time of their end.
func phasesEndingAt(t *testing.T, moments []time.Time) map[int64]report.Phase {
	t.Helper()
	p, err := plan.Read(rootPlan)
	if err != nil {
		t.Fatal(err)
	}
	for _, moment := range moments {
		p.Steps = append(p.Steps, plan.Step{ID: fmt.Sprint("at-", moment.Unix()), At: moment.Unix() - p.Start.Unix()})
	}
	slices.SortStableFunc(p.Steps, func(a, b plan.Step) int { return cmp.Compare(a.At, b.At) })
	p.Steps = slices.CompactFunc(p.Steps, func(a, b plan.Step) bool { return a.At == b.At })
	byEnd := map[int64]report.Phase{}
	for _, phase := range rehearsePlan(t, p, rootPopulation) {
		byEnd[phase.To.Unix()] = phase
	}
	return byEnd
}

func TestRoot2018Uptake(t *testing.T) {
	first := dateOf(t, "2017-08-07")
	c := chart{
		name: "uptake", title: "Without KSK-2017, in % (August 2017)", top: 100, rows: tableAfter(t, "## Uptake"),
		width: 9, ticks: map[int]string{0: "7th", 3: "10th", 6: "13th", 9: "16th"},
		place: func(label string) int { return int(dateOf(t, label).Sub(first) / day) },
	}
	endOfDay := func(x int) time.Time { return first.AddDate(0, 0, x+1) }
	phases := phasesEndingAt(t, c.moments(endOfDay))
	c.model = func(x int) float64 {
		phase := phases[endOfDay(x).Unix()]
		return 100 - 100*float64(phase.Trusting["KSK-2017"])/float64(phase.Validates+phase.Fails)
	}
	c.check(t)
}

// A stranded resolver fails at the moment when its cache turns over.
func TestRoot2018CacheTurnover(t *testing.T) {
	c := chart{
		name: "turnover", title: "Caches holding the new signature, in %", top: 100,
		rows:  tableAfter(t, "## Cache turnover"),
		width: 54, ticks: map[int]string{0: "switch", 12: "12 h", 24: "24 h", 36: "36 h", 48: "48 h"},
		place: func(label string) int { return int(number(t, label)) },
	}
	hour := func(x int) time.Time { return dateOf(t, "2018-10-11").Add(time.Duration(16+x) * time.Hour) }
	phases := phasesEndingAt(t, c.moments(hour))
	failedBy := func(x int) (resolvers float64) {
		for end, phase := range phases {
			if end <= hour(x).Unix() {
				resolvers += float64(phase.NewlyFailing)
			}
		}
		return resolvers
	}
	c.model = func(x int) float64 { return 100 * failedBy(x) / failedBy(c.width) }
	c.check(t)
}

func TestRoot2018Queries(t *testing.T) {
	phases := rehearse(t, rootPlan, rootPopulation)
	// queries counts the 24 hours of a phase that hold the date's noon. A phase's last day may be short.
	queries := func(date time.Time) float64 {
		noon := date.Add(day / 2)
		for _, phase := range phases {
			if !noon.Before(phase.From) && noon.Before(phase.To) {
				i := int(noon.Sub(phase.From) / day)
				length := min(day, phase.To.Sub(phase.From.AddDate(0, 0, i)))
				return float64(phase.Sites[0].UDP.Daily[i]) * day.Seconds() / length.Seconds()
			}
		}
		return 0
	}
	first, usual := dateOf(t, "2018-10-01"), queries(dateOf(t, "2018-10-10"))
	chart{
		name: "queries", title: "Daily DNSKEY queries, in multiples of 2018-10-10", top: 240,
		rows:  tableAfter(t, "## Queries"),
		width: 181, ticks: map[int]string{10: "switch", 102: "revoke", 172: "remove"},
		model: func(x int) float64 { return queries(first.AddDate(0, 0, x)) / usual },
		place: func(label string) int { return int(dateOf(t, label).Sub(first) / day) },
	}.check(t)
}

// row is one line of a table on the page.
type row struct {
	label           string
	measured, model float64
}

func tableAfter(t *testing.T, heading string) (rows []row) {
	t.Helper()
	page, err := os.ReadFile(rootPage)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), heading)
	_, table, _ := strings.Cut(section, "---|\n")
	table, _, found := strings.Cut(table, "\n\n")
	if !found {
		t.Fatalf("no table under %s", heading)
	}
	for line := range strings.Lines(table) {
		cells := strings.Split(line, "|")
		rows = append(rows, row{strings.TrimSpace(cells[1]), number(t, cells[2]), number(t, cells[3])})
	}
	return rows
}

func number(t *testing.T, cell string) float64 {
	t.Helper()
	value, err := strconv.ParseFloat(strings.Trim(cell, " %"), 64)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func dateOf(t *testing.T, text string) time.Time {
	t.Helper()
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		t.Fatal(err)
	}
	return date
}

// chart is the model's curve over the steps 0 to width, and the table that samples it.
type chart struct {
	name, title string
	width       int
	top         float64
	ticks       map[int]string
	model       func(x int) float64
	rows        []row
	// place returns the x of a row.
	place func(label string) int
}

// moments returns the time of every step of the curve, and of every row.
func (c chart) moments(timeOf func(x int) time.Time) (moments []time.Time) {
	for x := range c.width + 1 {
		moments = append(moments, timeOf(x))
	}
	for _, row := range c.rows {
		moments = append(moments, timeOf(c.place(row.label)))
	}
	return moments
}

func (c chart) check(t *testing.T) {
	t.Helper()
	if *drawCharts {
		c.rewrite(t)
		return
	}
	for _, row := range c.rows {
		if got := c.model(c.place(row.label)); math.Abs(got-row.model) > 0.1+row.model/50 {
			t.Errorf("%s at %s: the page says %.1f, and the model %.1f", c.name, row.label, row.model, got)
		}
	}
}

// rewrite brings the chart, and the model's column of its table, up to date.
func (c chart) rewrite(t *testing.T) {
	t.Helper()
	page := string(must.Have(os.ReadFile(rootPage)))
	for _, row := range c.rows {
		cell := regexp.MustCompile(fmt.Sprintf(`(?m)^(\| %s \| %.1f%%? \| )[\d.]+`, row.label, row.measured))
		page = cell.ReplaceAllString(page, fmt.Sprintf("${1}%.1f", c.model(c.place(row.label))))
	}
	err := cmp.Or(os.WriteFile(rootPage, []byte(page), 0o644),
		os.WriteFile("root-2018/"+c.name+".svg", c.draw(), 0o644))
	if err != nil {
		t.Fatal(err)
	}
}

func (c chart) draw() (svg []byte) {
	const left, right, top, bottom, blue, orange = 40.0, 540.0, 40.0, 200.0, "#1f5fbf", "#c2570c"
	x := func(step int) float64 { return left + (right-left)*float64(step)/float64(c.width) }
	y := func(value float64) float64 { return bottom - (bottom-top)*value/c.top }
	add := func(format string, args ...any) { svg = fmt.Appendf(svg, format+"\n", args...) }

	add(`<svg xmlns="http://www.w3.org/2000/svg" width="560" height="230" font-family="sans-serif" font-size="12" fill="#333">`)
	add(`<rect width="560" height="230" fill="#fff"/><text x="10" y="20" font-weight="bold">%s</text>`, c.title)
	add(`<text x="400" y="20" fill="%s">— model</text><text x="466" y="20" fill="%s">● measured</text>`, blue, orange)
	for value := 0.0; value <= c.top; value += c.top / 4 {
		add(`<path d="M%.0f %.0fH%.0f" stroke="#ddd"/><text x="34" y="%.0f" text-anchor="end">%.0f</text>`,
			left, y(value), right, y(value)+4, value)
	}
	var line []string
	for step := range c.width + 1 {
		line = append(line, fmt.Sprintf("%.0f,%.0f", x(step), y(c.model(step))))
		if tick, ok := c.ticks[step]; ok {
			add(`<path d="M%.0f %.0fv5" stroke="#333"/><text x="%.0[1]f" y="219" text-anchor="middle">%[3]s</text>`,
				x(step), bottom, tick)
		}
	}
	add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(line, " "), blue)
	for _, row := range c.rows {
		if step := c.place(row.label); step <= c.width {
			add(`<circle cx="%.0f" cy="%.0f" r="3.5" fill="%s"/>`, x(step), y(row.measured), orange)
		}
	}
	add(`</svg>`)
	return svg
}
