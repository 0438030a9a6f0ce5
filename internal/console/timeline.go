package console

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// The charts in this file stand one above the other, and share their time axis.
const (
	timeTicks  = 9
	lanePixels = 30
)

func tip(lines ...string) string { return strings.Join(lines, "\n") }

func between(w chart.Window) string { return display.Time(w.From) + " to " + display.Time(w.To) }

// Flags names the steps above the timeline.
func (v *view) Flags() []chart.Flags {
	var flags []chart.Flag
	window := v.window()
	for _, s := range v.Steps[1:] {
		if !window.Contains(s.From) {
			continue
		}
		lines := []string{s.Step, display.Time(s.From) + " UTC", s.Action}
		if s.SafePoint {
			lines = append(lines, "Irreversible. The journal holds a safe point before it.")
		} else if s.Irreversible {
			lines = append(lines, "Irreversible. It needs a safe point first.")
		}
		flag := chart.Flag{Class: s.class(), Label: s.Step, X: window.X(s.From), Tip: tip(lines...)}
		if v.minor(s) {
			flag.Class, flag.Label = flag.Class+" minor", ""
		}
		flags = append(flags, flag)
	}
	return chart.Raise(flags)
}

// Crowded reports whether the plan has too many steps to name them all at once.
func (v *view) Crowded() bool { return len(v.Steps) > roomyPhases }

// minor reports whether a step should leave the room to those that change something.
func (v *view) minor(s step) bool { return v.Crowded() && v.Focus == nil && s.Action == checkpoint }

func (s step) class() string {
	class := "step"
	if s.Irreversible {
		class += " irreversible"
	}
	if s.SafePoint {
		class += " safe"
	}
	if !s.Saved {
		class += " planned"
	}
	return class
}

// overTime returns a chart of the time in view, with a line at each step.
func (v *view) overTime(title string, height int, scale chart.Scale) *chart.Chart {
	c := chart.New(title, height, v.window(), scale, timeTicks)
	for _, s := range v.Steps[1:] {
		if !v.minor(s) {
			c.Mark(s.class(), s.From)
		}
	}
	return c
}

// shade marks the time that is only forecast, and greys out the time
// without reports, where an empty chart would promise too much.
func (v *view) shade(c *chart.Chart) {
	v.shadeUnplayed(c)
	if first := v.ForecastFrom(); first != nil {
		c.Shade("forecast", chart.Window{From: first.From, To: v.Plan.Time(v.Plan.End)}, "")
	}
	if i := slices.IndexFunc(v.Steps, func(s step) bool { return !s.Complete }); i >= 0 {
		c.Shade("uncomputed", chart.Window{From: v.Steps[i].From, To: v.Plan.Time(v.Plan.End)}, v.Missing())
	}
}

// KeyChart has a lane for each key-signing key, and one for the zone-signing keys.
func (v *view) KeyChart() *chart.Chart {
	keys := v.keysByAge()
	c := v.overTime("The keys over time", lanePixels*(len(keys)+1), chart.Lanes(append(slices.Clip(keys), "ZSK")))
	v.drawKeys(c, keys)
	for _, key := range v.timeline.ZoneKeys {
		// They are translucent, so the shade is stronger where two are published.
		published, signing := v.period(key.Published.From, key.Published.To), v.period(key.Signing.From, key.Signing.To)
		lines := []string{"Zone-signing key", describeKey(key.Key), "published " + between(published)}
		if signing.From.Before(signing.To) {
			lines = append(lines, "signs "+between(signing))
		}
		c.Span("key zone", len(keys), published, "", tip(lines...))
	}
	return c
}

// keysByAge returns the names of the key-signing keys in the order in which they are published.
func (v *view) keysByAge() []string {
	published := slices.Concat(v.Plan.Initial.Sign, v.Plan.Initial.Publish)
	for _, s := range v.Plan.Steps {
		published = append(published, s.Publish...)
	}
	var names []string
	for _, name := range published {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// drawKeys fills the first lanes of a chart.
func (v *view) drawKeys(c *chart.Chart, keys []string) {
	for lane, name := range keys {
		roles := v.roles(name)
		for first := 0; first < len(roles); {
			role, last := roles[first], first
			for last+1 < len(roles) && roles[last+1] == role {
				last++
			}
			if period := (chart.Window{From: v.Steps[first].From, To: v.Steps[last].To}); role != "" {
				c.Span("key "+role, lane, period, role,
					tip(name+" "+role, describeKey(v.Plan.Keys[name]), between(period)))
			}
			first = last + 1
		}
	}
}

// roles returns what a key is in each phase. It is empty while the key is outside the set.
func (v *view) roles(key string) []string {
	roles := make([]string, len(v.Steps))
	for i, state := range v.Plan.States() {
		switch {
		case slices.Contains(state.Revoked, key):
			roles[i] = "revoked"
		case slices.Contains(state.Signers, key):
			roles[i] = "signing"
		case slices.Contains(state.Published, key):
			roles[i] = "published"
		case i > 0 && (roles[i-1] == "destroyed" || slices.Contains(v.Plan.Steps[i-1].Destroy, key)):
			roles[i] = "destroyed"
		}
	}
	return roles
}

func describeKey(key dnskey.Key) string {
	text := key.Kind()
	if key.Real() {
		text += fmt.Sprint(", tag ", key.Tag())
	}
	return text
}

// A measure is one way to count failures: by users or by resolvers.
type measure struct {
	noun    string
	whole   int64
	inPhase func(step) int64
	atOnce  func(report.Point) int64
}

func (m measure) words(n int64) string {
	return fmt.Sprintf("%s (%s)", display.Plural(n, m.noun), display.Percent(n, m.whole))
}

// UsersChart shows the users failing, and the times that decide each phase.
func (v *view) UsersChart() *chart.Chart {
	users := measure{
		"user", v.Shown.Users, func(s step) int64 { return s.UsersFailing },
		func(p report.Point) int64 { return p.Users },
	}
	limited := slices.DeleteFunc(v.Computed(), func(s step) bool { return s.Limit == nil })
	if len(limited) == 0 {
		return v.failuresChart(users, 0)
	}
	allowed := limited[0].Limit.UsersAllowed
	c := v.failuresChart(users, allowed)
	c.Rule("limit", float64(allowed), "limit "+display.Count(allowed))
	for _, s := range limited {
		if s.ByExposure() || !s.PlayedUntil.IsZero() && s.Limit.UsersFailing == 0 {
			continue
		}
		l := s.Limit
		when := display.Time(l.At)
		if s.Breach() {
			when = "at some time in the " + display.Duration(l.Seconds) + " from " + when
		}
		about := tip(s.Name()+": "+string(s.Decision), when+", "+s.RuleInWords(),
			users.words(l.UsersFailing)+" failing at once", users.words(l.UsersUnknown)+" unknown")
		if s.Breach() {
			period := chart.Window{From: l.At, To: l.At.Add(time.Duration(l.Seconds) * time.Second)}
			c.Stretch("breach "+s.Standing.Class, period, float64(l.UsersFailing), about)
		} else {
			c.Dot(s.Standing.Class, chart.Point{At: l.At, Value: float64(l.UsersFailing), Tip: about})
		}
	}
	return c
}

// ResolversChart shows the resolvers failing.
func (v *view) ResolversChart() *chart.Chart {
	return v.failuresChart(measure{"resolver", v.Run.Resolvers,
		func(s step) int64 { return s.Fails }, func(p report.Point) int64 { return p.Resolvers }}, 0)
}

// failuresChart draws each phase's total behind the curve, which counts only those failing at once.
func (v *view) failuresChart(m measure, least int64) *chart.Chart {
	for _, s := range v.Computed() {
		least = max(least, m.inPhase(s))
	}
	c := v.overTime("The "+m.noun+"s failing over time", 136, chart.Linear(float64(least)))
	v.shade(c)
	var points []chart.Point
	for _, s := range v.Computed() {
		c.Bar("total "+m.noun+"s", s.window(), 0, float64(m.inPhase(s)), "")
		for _, p := range s.playedCurve() {
			points = append(points,
				chart.Point{At: p.At, Value: float64(m.atOnce(p)), Tip: tip(p.At.Format(time.DateTime),
					m.words(m.atOnce(p))+" failing at once", display.Count(m.inPhase(s))+" affected in "+s.Name())})
		}
	}
	c.Curve(m.noun+"s", chart.Thin(points, 800))
	if v.Focus != nil {
		for _, point := range points {
			c.Dot("sample "+m.noun+"s", point)
		}
	}
	return c
}

// SizeChart shows the size of the answer to a DNSKEY query against the common buffer.
func (v *view) SizeChart() *chart.Chart {
	largest := check.CommonBuffer
	for _, response := range v.Check.Responses {
		largest = max(largest, response.Bytes)
	}
	c := v.overTime("The size of the DNSKEY response over time", 104, chart.Linear(float64(largest)))
	for _, response := range v.Check.Responses {
		period := chart.Window{From: response.From, To: response.To}
		fit := "fits in UDP"
		if response.Bytes > keyset.UnfragmentedBytes {
			fit = "needs TCP or fragments"
		} else if response.Bytes > check.CommonBuffer {
			fit = "needs TCP or a large buffer"
		}
		about := tip(display.Plural(response.Bytes, "byte"), fit, between(period))
		if response.Bytes > check.CommonBuffer {
			c.Bar("size too-large", period, 0, check.CommonBuffer, about)
			c.Bar("size excess", period, check.CommonBuffer, float64(response.Bytes), about)
		} else {
			c.Bar("size", period, 0, float64(response.Bytes), about)
		}
	}
	c.Rule("limit", check.CommonBuffer, display.Plural(check.CommonBuffer, "byte"))
	return c
}
