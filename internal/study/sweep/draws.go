package sweep

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// Guesses may be wrong together, and a grid over a few of them outgrows any cluster. So a sweep can draw all its axes
// at once instead. Each axis is cut into as many equal parts as there are draws, and each draw takes one part of each,
// in an order that follows from the seed: a Latin hypercube.

var purposeOrder, purposeWithin = draw.NewPurpose("sweep.order"), draw.NewPurpose("sweep.within")

// placeSteps is that of a range's high end, in a journal.Variant's Places.
const placeSteps = 1000

// Draw makes and checks the distinct variants among so many draws of a grid's axes.
func (b *Base) Draw(grid Grid, count int, seeds []uint64) ([]*Variant, error) {
	axes := slices.Concat(grid.Dates, grid.Fields)
	switch {
	case count < 1:
		return nil, fault.BadInputf("there must be at least one draw").WithFix("try 100")
	case count > MaxRehearsals/len(seeds):
		return nil, fault.BadInputf("a sweep has at most %d rehearsals", MaxRehearsals).
			WithFix("use fewer draws or seeds")
	case !slices.ContainsFunc(axes, func(a Axis) bool { return a.choices() > 1 }):
		return nil, fault.BadInputf("there is no range to draw from").WithFix("vary something as PATH=LOW..HIGH")
	}
	combinations, places := make([][]Setting, count), make([][]string, count)
	var ranges []string
	for _, axis := range axes {
		// A grid shows each value that it has tried. Draws would hide that 1..5,500 is a list: 1 to 5, and 500.
		if axis.span == nil && strings.Contains(axis.text, "..") {
			return nil, fault.BadInputf("%s has both a range and a comma, which separates values", axis.Name).
				WithFix("draw from one range or from a list, and write numbers like 1000 or 0.5")
		}
		ranges = append(ranges, axis.Name+"="+axis.text)
		for n, choice := range axis.draw(count, seeds[0]) {
			combinations[n] = append(combinations[n], Setting{axis.Name, axis.choice(choice)})
			places[n] = append(places[n], fmt.Sprint(placeSteps*choice/max(axis.choices()-1, 1)))
		}
	}
	var variants []*Variant
	known := map[string]*Variant{} // It has each by its settings, and by its inputs, which other settings may give too.
	for n, settings := range combinations {
		if v := known[describe(settings)]; v != nil {
			v.drawn++
			continue
		}
		v, err := b.variantOf(grid, settings)
		if err != nil {
			return nil, err
		}
		if v.Plan.Limits == nil {
			return nil, fault.BadInputf("the plan has no limits, so no draw can be a go").WithFix("give it `limits`")
		}
		inputs := fmt.Sprint(v.Plan.Hash(), v.Population.Manifest.Hash())
		if known[inputs] == nil {
			v.ranges, v.places = strings.Join(ranges, "\n"), strings.Join(places[n], " ")
			known[inputs] = v
			variants = append(variants, v)
		}
		known[describe(settings)] = known[inputs]
		known[inputs].drawn++
	}
	return variants, nil
}

// draw returns so many of an axis's choices. They do not depend on the other axes.
func (a Axis) draw(count int, seed uint64) []int64 {
	key, values := draw.NewKey(seed, []byte(a.Name)), make([]int64, count)
	for part := range values {
		// That cannot overflow, with at most MaxRehearsals parts and 2^53 choices.
		choice := (int64(part)*a.choices() + key.For(purposeWithin).Below(int64(part), a.choices())) / int64(count)
		other := key.For(purposeOrder).Below(int64(part), int64(part)+1)
		values[part] = choice
		values[part], values[other] = values[other], values[part]
	}
	return values
}

// DrawsPrefix begins the name of each sweep that draws from a plan and a population, given their hashes.
func DrawsPrefix(plan, population string) string {
	inputs := sha256.Sum256([]byte(plan + population))
	return fmt.Sprintf("draws-%x-", inputs[:6])
}

// DrawsName names the sweep of some draws. Unlike a grid's, it has no other variants, which would spoil its share.
func (b *Base) DrawsName(variants []*Variant, seeds []uint64) string {
	asked := sha256.New()
	for _, v := range variants {
		fmt.Fprintln(asked, v.ranges, v.places, v.Settings, v.drawn, v.along, seeds)
	}
	people := b.populations[describe(nil)].Manifest.Hash()
	return fmt.Sprintf("%s%x", DrawsPrefix(b.Hash, hex.EncodeToString(people[:])), asked.Sum(nil)[:3])
}

// Chances says how many draws are a go on every seed.
type Chances struct {
	Count int `json:"count"`
	Go    int `json:"go"`
	// Share is their ratio. Of all that could have been drawn, the share lies from Low to High with 95% confidence.
	Share float64 `json:"share"`
	Low   float64 `json:"share_low"`
	High  float64 `json:"share_high"`
}

// Add counts a variant that was drawn some times. The bounds are Wilson's, for independent draws. Even ones err less.
func (c *Chances) Add(times int, isGo bool) {
	const z = 1.96
	c.Count += times
	if isGo {
		c.Go += times
	}
	n, k := float64(c.Count), float64(c.Go)
	middle, room := (k+z*z/2)/(n+z*z), z*math.Sqrt(k*(n-k)/n+z*z/4)/(n+z*z)
	c.Share = k / n
	c.Low, c.High = max(math.Floor(1000*(middle-room)), 0)/1000, min(math.Ceil(1000*(middle+room)), 1000)/1000
}

func (c Chances) String() string {
	return fmt.Sprintf("%s of %s would be a go, so the true share is between %.0f%% and %.0f%% (95%% confidence)",
		display.Count(c.Go), display.Plural(c.Count, "draw"), math.Floor(100*c.Low), math.Ceil(100*c.High))
}

// Draws sums up the outcomes of Draw's variants.
type Draws struct {
	Chances
	// MedianUsers and HighUsers are the median and the 95th percentile of UsersAtLimit, each on its worst seed.
	MedianUsers int64 `json:"users_at_limit_median"`
	HighUsers   int64 `json:"users_at_limit_p95"`
	// Mildest is the draw that is no go, but least over its limit. It is nil if all are a go.
	Mildest *Outcome `json:"mildest_without_go,omitempty"`
}

// sumDraws takes an outcome for each variant.
func sumDraws(outcomes []*Outcome) (d Draws) {
	var users []int64
	excess := func(o *Outcome) int64 { return o.UsersAtLimit.Max - *o.UsersAllowed }
	for _, o := range outcomes {
		d.Add(o.Drawn, o.Decision == report.Go)
		users = append(users, slices.Repeat([]int64{o.UsersAtLimit.Max}, o.Drawn)...)
		if o.Decision != report.Go && (d.Mildest == nil || excess(o) < excess(d.Mildest)) {
			d.Mildest = o
		}
	}
	slices.Sort(users)
	d.MedianUsers, d.HighUsers = users[len(users)/2], users[(95*len(users)-1)/100]
	return d
}

// axesOf reads the Ranges of a journal.Variant. Anybody may have registered those, so it keeps what it can read.
func axesOf(ranges string) (axes []Axis) {
	for line := range strings.SplitSeq(ranges, "\n") {
		axis, err := ParseAxis(line)
		if err != nil {
			break
		}
		axes = append(axes, axis)
	}
	return axes
}

// Premise says in words how the variants with some Ranges were made.
func Premise(ranges string) string {
	var drawn, set []string
	for _, a := range axesOf(ranges) {
		switch last := a.choices() - 1; {
		case last == 0:
			set = append(set, fmt.Sprintf(", and %s set to %s", a.Name, a.choice(0)))
		case a.span == nil:
			drawn = append(drawn, a.Name+" as "+strings.Join(a.Values, " or "))
		default:
			drawn = append(drawn, fmt.Sprintf("%s from %s to %s", a.Name, a.choice(0), a.choice(last)))
		}
	}
	return "With each drawn at random (" + strings.Join(drawn, ", ") + ")" + strings.Join(set, "")
}

// Premise is that of a variant that was drawn.
func (v *Variant) Premise() string { return Premise(v.ranges) }

// A Place is where a draw lies on one of its axes, from 0 to 1.
type Place struct {
	// Low and High are the axis's ends.
	Name, Low, High string
	At              float64
}

// Places returns a draw's on each axis that has several values.
func Places(v journal.Variant) (places []Place) {
	axes, steps := axesOf(v.Ranges), strings.Fields(v.Places)
	for i, axis := range display.First(axes, len(steps)) {
		at, err := strconv.ParseFloat(steps[i], 64)
		if last := axis.choices() - 1; err == nil && last > 0 {
			places = append(places, Place{axis.Name, axis.choice(0), axis.choice(last), at / placeSteps})
		}
	}
	return places
}
