package console

import (
	"context"
	"math"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/remedy"
	"halvard.example/rollcall/internal/service/sensitivity"
)

// studies holds what `remedy` and `sensitivity` have found for a run as it stands. Either may be nil.
type studies struct {
	Name        string
	Remedies    *remedy.Result
	Sensitivity *tornado
}

func loadStudies(ctx context.Context, svc service.Service, run journal.Run) (s studies, err error) {
	s.Name = run.Name
	if s.Remedies, err = service.KeptResult[remedy.Result](ctx, svc, run, remedy.Study); err != nil {
		return s, err
	}
	result, err := service.KeptResult[sensitivity.Result](ctx, svc, run, sensitivity.Study)
	if result != nil {
		s.Sensitivity = newTornado(result)
	}
	return s, err
}

// A tornado draws each assumption as two bars from the run's own worst minute, on one scale.
type tornado struct {
	*sensitivity.Result
	Rows []tornadoRow
	// Middle is the place of the run's own worst minute, and Band what chance can explain.
	Middle chart.Percent
	Band   chart.Box
	// Lowest and Highest are the ends of the scale.
	Lowest, Highest int64
}

type tornadoRow struct {
	*sensitivity.Effect
	Bars []chart.Box
}

// Parts cuts the label where a line may break.
func (r tornadoRow) Parts() []string { return strings.SplitAfter(r.Label(), ".") }

func newTornado(result *sensitivity.Result) *tornado {
	t := &tornado{Result: result}
	t.Lowest, t.Highest = result.Span()
	t.Middle, t.Band = t.x(t.WorstUsers), t.box(t.WorstUsers-t.Chance, t.WorstUsers+t.Chance)
	for _, e := range result.Effects {
		row := tornadoRow{Effect: e}
		for i, p := range []sensitivity.Point{e.Down, e.Up} {
			bar := t.box(t.WorstUsers, p.WorstUsers)
			bar.Class, bar.Y = []string{"down", "up"}[i], chart.Percent(18+32*i)
			bar.Tip = tip("At "+p.Value, display.Plural(p.WorstUsers, "user")+" in the worst minute", string(p.Decision))
			row.Bars = append(row.Bars, bar)
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}

func (t *tornado) x(users int64) chart.Percent {
	if t.Highest == t.Lowest {
		return 50
	}
	return chart.Percent(100 * float64(max(users, t.Lowest)-t.Lowest) / float64(t.Highest-t.Lowest))
}

func (t *tornado) box(from, to int64) chart.Box {
	a, b := t.x(from), t.x(to)
	return chart.Box{X: min(a, b), Width: chart.Percent(math.Abs(float64(a - b)))}
}
