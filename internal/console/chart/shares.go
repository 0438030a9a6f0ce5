package chart

import "fmt"

// Shares returns a scale for fractions of a whole, with a little room beyond either end.
func Shares() Scale {
	const margin = 0.04
	s := Scale{share: func(value float64) float64 { return (value + margin) / (1 + 2*margin) }}
	for percent := 0; percent <= 100; percent += 25 {
		s.tick(float64(percent)/100, fmt.Sprint(percent, "%"))
	}
	return s
}
