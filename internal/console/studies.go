package console

import (
	"context"
	"math"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/remedy"
	"halvard.example/rollcall/internal/study/sensitivity"
)

// studies holds what `remedy`, `size` and `sensitivity` have found for a run as it stands. Each may be nil.
type studies struct {
	Name        string
	Remedies    *remedy.Kept
	Sizing      *remedy.Sizing
	Sensitivity *tornado

	effects *sensitivity.Result
}

func keptStudies(ctx context.Context, svc service.Service, run journal.Run) (s studies, err error) {
	s.Name = run.Name
	s.Remedies, err = service.KeptResult[remedy.Kept](ctx, svc, run, remedy.Study)
	if err == nil {
		s.Sizing, err = service.KeptResult[remedy.Sizing](ctx, svc, run, remedy.SizeStudy)
	}
	if err == nil {
		s.effects, err = service.KeptResult[sensitivity.Result](ctx, svc, run, sensitivity.Study)
	}
	return s, err
}

// draw lays out the charts.
func (s *studies) draw(v *view) {
	if s.effects != nil {
		s.effects = new(*s.effects)
		s.effects.NotePast(v.Run) // An earlier release did not.
		s.Sensitivity = newTornado(s.effects, v.limits())
	}
}

func loadStudies(ctx context.Context, svc service.Service, v *view) (studies, error) {
	s, err := keptStudies(ctx, svc, v.Run)
	s.draw(v)
	return s, err
}

// An askedOwner is an owner, and what an option asks of them.
type askedOwner struct {
	remedy.Owner
	Asks []remedy.Ask
}

// ownersAsked gives no asks if the option is nil.
func ownersAsked(owners []remedy.Owner, option *remedy.Option) []askedOwner {
	asked := make([]askedOwner, len(owners))
	for i, owner := range owners {
		asked[i].Owner = owner
		if option != nil {
			asked[i].Asks = option.AsksOf(owner.Name)
		}
	}
	return asked
}

// A tornado draws each assumption as two bars from the run's own worst minute, on one scale.
type tornado struct {
	*sensitivity.Result
	// Rows has the assumptions that move the worst minute by more than chance, or turn the decision.
	// Idle has the others.
	Rows, Idle []tornadoRow
	Limits     []limit
	// Middle is the place of the run's own worst minute, and Band what chance can explain.
	Middle chart.Percent
	Band   chart.Box
	// Lowest and Highest are the ends of the scale.
	Lowest, Highest int64
}

// A limit is the users that one of the plan's limits allows to fail at once.
type limit struct {
	Name  string
	Users int64
	// X is its place in a tornado, or nil if it is off the scale.
	X *chart.Percent
}

// limits returns none for a plan that has none.
func (v *view) limits() []limit {
	for _, s := range v.Computed() {
		if s.Limit != nil {
			return []limit{
				{Name: "users_failing", Users: s.Limit.UsersAllowed},
				{Name: "peak", Users: s.Limit.PeakAllowed},
			}
		}
	}
	return nil
}

type tornadoRow struct {
	*sensitivity.Effect
	// Of is the tornado, for what all its rows draw alike.
	Of   *tornado
	Bars []chart.Box
}

// Parts cuts the label where a line may break.
func (r tornadoRow) Parts() []string { return strings.SplitAfter(r.Label(), ".") }

func newTornado(result *sensitivity.Result, limits []limit) *tornado {
	t := &tornado{Result: result, Limits: limits}
	t.Lowest, t.Highest = result.Span()
	t.placeLimits()
	t.Middle, t.Band = t.x(t.WorstUsers), t.box(t.WorstUsers-t.Chance, t.WorstUsers+t.Chance)
	for _, e := range result.Effects {
		row := tornadoRow{Effect: e, Of: t}
		for i, p := range []sensitivity.Point{e.Down, e.Up} {
			bar := t.box(t.WorstUsers, p.WorstUsers)
			bar.Class, bar.Y = []string{"down", "up"}[i], chart.Percent(18+32*i)
			bar.Tip = tip("At "+p.Value, display.Plural(p.WorstUsers, "user")+" in the worst minute",
				string(p.Decision))
			row.Bars = append(row.Bars, bar)
		}
		if e.BeyondChance || e.Turn != nil {
			t.Rows = append(t.Rows, row)
		} else {
			t.Idle = append(t.Idle, row)
		}
	}
	return t
}

// placeLimits widens the scale to hold each limit, unless that would leave the bars too short to read.
func (t *tornado) placeLimits() {
	const widest = 3
	room := widest * (t.Highest - t.Lowest)
	for _, l := range t.Limits {
		lowest, highest := min(t.Lowest, l.Users), max(t.Highest, l.Users)
		if highest-lowest <= room {
			t.Lowest, t.Highest = lowest, highest
		}
	}
	for i, l := range t.Limits {
		if t.Lowest <= l.Users && l.Users <= t.Highest {
			t.Limits[i].X = new(t.x(l.Users))
		}
	}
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

// A sizedLane is one transport of one site. A capacity is nil for no limit.
type sizedLane struct {
	Site, Transport        string
	Planned, Least, Needed *int64
}

func sizedLanes(z *remedy.Sizing) (lanes []sizedLane) {
	for i, least := range z.Sites {
		planned, needed := z.Planned.Sites[i], z.Needed[i]
		lanes = append(lanes, sizedLane{least.Name, "UDP", planned.UDP, least.UDP, needed.UDP},
			sizedLane{least.Name, "TCP", planned.TCP, least.TCP, needed.TCP})
	}
	return lanes
}
