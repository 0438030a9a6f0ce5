// Package chart lays out the console's pictures, which a template then draws as SVG.
//
// Every position is a percentage of the plot. So one drawing fits any width, on
// screen or on paper, while its text keeps its size and no script is needed.
package chart

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Percent is a distance from the plot's left or top edge.
type Percent float64

func (p Percent) String() string { return fmt.Sprint(p.rounded(), "%") }

func (p Percent) rounded() float64 { return math.Round(float64(p)*1000) / 1000 }

// A Chart is one plot of values over time. The classes of its parts are those of the style sheet.
type Chart struct {
	// Title describes the picture to those who cannot see it.
	Title string
	// Height is in pixels.
	Height int
	Window Window
	Scale  Scale

	Times  []Tick
	Boxes  []Box
	Curves []Curve
	Rules  []Rule
	Marks  []Mark
	Dots   []Dot
	probes []probe
}

// A Box is a rectangle. Its Tip appears under the pointer.
type Box struct {
	Class, Label, Tip   string
	X, Y, Width, Height Percent
}

// A Curve is a line and the area below it, as SVG paths in a square of 100 by 100.
type Curve struct{ Class, Line, Area string }

// A Rule is a horizontal line, such as a limit.
type Rule struct {
	Class, Label string
	From, To, Y  Percent
}

// A Mark is a vertical line from Y down to the axis.
type Mark struct {
	Class string
	X, Y  Percent
}

// A Dot is one value at one moment.
type Dot struct {
	Class, Tip string
	X, Y       Percent
}

// A Point is one sample of a curve. The pointer shows the Tip of the nearest one.
type Point struct {
	At    time.Time
	Value float64
	Tip   string
}

type probe struct {
	X   float64 `json:"x"`
	Y   float64 `json:"y"`
	Tip string  `json:"tip"`
}

// New returns an empty chart with at most the given number of ticks on its time axis.
func New(title string, height int, window Window, scale Scale, ticks int) *Chart {
	return &Chart{Title: title, Height: height, Window: window, Scale: scale, Times: window.ticks(ticks)}
}

// Curve joins points, which are in order of time.
func (c *Chart) Curve(class string, points []Point) {
	if len(points) == 0 {
		return
	}
	var path strings.Builder
	for _, point := range points {
		x, y := c.Window.X(point.At).rounded(), c.Scale.Y(point.Value).rounded()
		fmt.Fprintf(&path, " %g,%.1f", x, y)
		c.probes = append(c.probes, probe{x, y, point.Tip})
	}
	left, right := c.Window.X(points[0].At).rounded(), c.Window.X(points[len(points)-1].At).rounded()
	c.Curves = append(c.Curves, Curve{
		class, "M" + path.String(), fmt.Sprintf("M %g,100%s %g,100 Z", left, path.String(), right),
	})
}

// Bar fills the part of a period that is in view, from one value up to another.
func (c *Chart) Bar(class string, period Window, low, high float64, tip string) {
	top := c.Scale.Y(high)
	c.box(period, Box{Class: class, Tip: tip, Y: top, Height: c.Scale.Y(low) - top})
}

// Stretch draws a value that was reached at some time in a period.
func (c *Chart) Stretch(class string, period Window, value float64, tip string) {
	const pixels = 4
	height := 100 * pixels / Percent(c.Height)
	c.box(period, Box{Class: class, Tip: tip, Y: c.Scale.Y(value) - height/2, Height: height})
}

// Shade covers a period from top to bottom.
func (c *Chart) Shade(class string, period Window, label string) {
	c.box(period, Box{Class: class, Label: label, Height: 100})
}

// Band is a Shade that has a tip for its label, and so can be narrow.
func (c *Chart) Band(class string, period Window, tip string) {
	c.box(period, Box{Class: class, Tip: tip, Height: 100})
}

// Span draws a period in one lane of a chart whose scale is Lanes.
func (c *Chart) Span(class string, lane int, period Window, label, tip string) {
	height := 72 / Percent(len(c.Scale.Ticks))
	c.box(period, Box{Class: class, Label: label, Tip: tip, Y: c.Scale.Y(float64(lane)) - height/2, Height: height})
}

func (c *Chart) box(period Window, box Box) {
	if !period.To.After(c.Window.From) || !period.From.Before(c.Window.To) || box.Height <= 0 {
		return
	}
	const thinnest = 0.12 // A failure of seconds must still show among years.
	box.X = c.Window.X(period.From)
	box.Width = max(c.Window.X(period.To)-box.X, thinnest)
	if box.Width < strips[0].textWidth(box.Label) {
		box.Label = ""
	}
	c.Boxes = append(c.Boxes, box)
}

// Rule draws a horizontal line at a value.
func (c *Chart) Rule(class string, value float64, label string) {
	c.Rules = append(c.Rules, Rule{class, label, 0, 100, c.Scale.Y(value)})
}

// Level draws a horizontal line at a value, through a period. One that goes on from the last lengthens it.
func (c *Chart) Level(class string, period Window, value float64) {
	level := Rule{class, "", c.Window.X(period.From), c.Window.X(period.To), c.Scale.Y(value)}
	if last := len(c.Rules) - 1; last >= 0 && c.Rules[last].Y == level.Y && c.Rules[last].To == level.From {
		c.Rules[last].To = level.To
	} else {
		c.Rules = append(c.Rules, level)
	}
}

// Mark draws a vertical line at a moment, if it is in view.
func (c *Chart) Mark(class string, at time.Time) {
	if c.Window.Contains(at) {
		c.Marks = append(c.Marks, Mark{Class: class, X: c.Window.X(at)})
	}
}

// Dot draws a point, if it is in view.
func (c *Chart) Dot(class string, point Point) {
	if c.Window.Contains(point.At) {
		c.Dots = append(c.Dots, Dot{class, point.Tip, c.Window.X(point.At), c.Scale.Y(point.Value)})
	}
}

// Spike draws a point on a stem.
func (c *Chart) Spike(class string, point Point) {
	if c.Window.Contains(point.At) {
		c.Marks = append(c.Marks, Mark{class, c.Window.X(point.At), c.Scale.Y(point.Value)})
		c.Dot(class, point)
	}
}

// Probes returns the curves' points as JSON, for the script that follows the pointer.
func (c *Chart) Probes() (string, error) {
	probes := append([]probe{}, c.probes...)
	slices.SortStableFunc(probes, func(a, b probe) int { return cmp.Compare(a.X, b.X) })
	encoded, err := json.Marshal(probes)
	return string(encoded), err
}

// Thin returns at most n of the points: the highest of each run of neighbours.
func Thin(points []Point, n int) []Point {
	var kept []Point
	run := (len(points) + n - 1) / n
	for i, point := range points {
		if i%run == 0 {
			kept = append(kept, point)
		} else if last := &kept[len(kept)-1]; point.Value > last.Value {
			*last = point
		}
	}
	return kept
}

// A Meter is a horizontal bar of parts, for a table's cell.
type Meter struct {
	Parts []Box
	// Limit is the place of a tick across the bar, or nil.
	Limit *Percent
	whole float64
	used  Percent
}

// NewMeter returns an empty bar whose full length stands for whole.
func NewMeter(whole int64) *Meter { return &Meter{whole: float64(max(whole, 1))} }

// Add appends a part, and returns the meter.
func (m *Meter) Add(class string, value int64) *Meter {
	if value > 0 {
		const thinnest = 0.6
		width := Percent(100 * float64(value) / m.whole)
		m.Parts = append(m.Parts, Box{Class: class, X: min(m.used, 100-thinnest), Width: max(width, thinnest)})
		m.used += max(width, thinnest)
	}
	return m
}

// Against sets the limit, and returns the meter.
func (m *Meter) Against(limit int64) *Meter {
	m.Limit = new(Percent(100 * float64(limit) / m.whole))
	return m
}
