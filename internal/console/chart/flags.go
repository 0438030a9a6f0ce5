package chart

import (
	"slices"
	"unicode/utf8"
)

const (
	// narrowestPlot is a width in pixels. The style sheet hides the labels of a narrower plot.
	narrowestPlot = 720
	letterPixels  = 6.6
	rowPixels     = 20
	mostRows      = 4
)

// A Flag is a label on a pole, standing above a chart.
type Flag struct {
	Class, Label, Tip string
	X                 Percent
	// Y is in pixels. Leftwards turns the label away from the right edge.
	Y         int
	Leftwards bool
}

// Flags is a strip of flags whose labels do not overlap.
type Flags struct {
	Flags []Flag
	// Height is in pixels, and Foot is where the poles stand.
	Height, Foot int
}

// Raise gives each flag, in order of X, the lowest free row. A flag that finds none loses its label.
//
// It works from the right, so that a raised label passes over the shorter poles after it.
func Raise(flags []Flag) Flags {
	const longest = 24
	type extent struct{ left, right Percent }
	var rows [mostRows][]extent
	highest := 0
	for i := len(flags) - 1; i >= 0; i-- {
		flag := &flags[i]
		if flag.Label == "" {
			continue
		}
		flag.Label = shorten(flag.Label, longest)
		room := extent{flag.X, flag.X + textWidth(flag.Label)}
		if flag.Leftwards = room.right > 101; flag.Leftwards {
			room = extent{flag.X - textWidth(flag.Label), flag.X}
		}
		row := slices.IndexFunc(rows[:], func(taken []extent) bool {
			return !slices.ContainsFunc(taken, func(e extent) bool { return e.left < room.right && room.left < e.right })
		})
		if row < 0 {
			flag.Label = ""
			continue
		}
		rows[row], highest = append(rows[row], room), max(highest, row)
		flag.Y = -row * rowPixels
	}
	for i := range flags {
		flags[i].Y += highest * rowPixels
	}
	foot := (highest+1)*rowPixels + 5
	return Flags{Flags: flags, Height: foot + 8, Foot: foot}
}

// textWidth is about the most room that a label and its margins take.
func textWidth(label string) Percent {
	return Percent(100 * (letterPixels*float64(utf8.RuneCountInString(label)) + 12) / narrowestPlot)
}

func shorten(text string, longest int) string {
	if letters := []rune(text); len(letters) > longest {
		return string(letters[:longest-1]) + "…"
	}
	return text
}
