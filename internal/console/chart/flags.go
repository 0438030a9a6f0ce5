package chart

import (
	"math"
	"slices"
	"strings"

	"golang.org/x/text/width"
)

const (
	letterPixels = 7.5
	rowPixels    = 20
)

// A strip is the room for flags on the plots from some width up. The style sheet shows the widest that fits.
type strip struct {
	class                 string
	pixels, rows, letters int
}

var strips = []strip{{"wide", 720, 4, 24}, {"narrow", 240, 8, 14}}

// A Flag is a label on a pole, standing above a chart.
type Flag struct {
	Class, Label, Tip string
	X                 Percent
	// Y is in pixels. Leftwards turns the label away from the right edge.
	Y         int
	Leftwards bool
}

// Pixels is the width to which the label is fitted, so that no font can make it cover another.
func (f Flag) Pixels() float64 { return math.Round(labelPixels(f.Label)) }

// Flags is a strip of flags whose labels do not overlap.
type Flags struct {
	Class string
	Flags []Flag
	// Height is in pixels, and Foot is where the poles stand.
	Height, Foot int
}

// Raise lays out some flags, in order of X, for wide plots and for narrow ones.
func Raise(flags []Flag) (all []Flags) {
	for _, s := range strips {
		all = append(all, s.raise(slices.Clone(flags)))
	}
	return all
}

// raise gives each flag the lowest free row. A flag that finds none loses its label.
//
// It works from the right, so that a raised label passes over the shorter poles after it.
func (s strip) raise(flags []Flag) Flags {
	type extent struct{ left, right Percent }
	rows := make([][]extent, s.rows)
	highest := 0
	for i := len(flags) - 1; i >= 0; i-- {
		flag := &flags[i]
		if flag.Label == "" {
			continue
		}
		flag.Label = shorten(flag.Label, s.letters)
		room := extent{flag.X, flag.X + s.textWidth(flag.Label)}
		flag.Leftwards = room.right > 101
		if flag.Leftwards {
			room = extent{flag.X - s.textWidth(flag.Label), flag.X}
		}
		row := slices.IndexFunc(rows, func(taken []extent) bool {
			return !slices.ContainsFunc(taken, func(e extent) bool {
				return e.left < room.right && room.left < e.right
			})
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
	return Flags{Class: s.class, Flags: flags, Height: foot + 8, Foot: foot}
}

// textWidth is the room that a label and its margins take.
func (s strip) textWidth(label string) Percent {
	return Percent(100 * (labelPixels(label) + 12) / float64(s.pixels))
}

func labelPixels(label string) (pixels float64) {
	for _, letter := range label {
		switch kind := width.LookupRune(letter).Kind(); {
		case kind == width.EastAsianWide || kind == width.EastAsianFullwidth:
			pixels += 1.8 * letterPixels
		case strings.ContainsRune("mwMW", letter):
			pixels += 1.5 * letterPixels
		case strings.ContainsRune("fijlrt-.: ", letter):
			pixels += 0.65 * letterPixels
		default:
			pixels += letterPixels
		}
	}
	return pixels
}

func shorten(text string, longest int) string {
	if letters := []rune(text); len(letters) > longest {
		return string(letters[:longest-1]) + "…"
	}
	return text
}
