package value

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
)

// MaxItems bounds any list.
const MaxItems = 10_000

func listOf(item *Kind, example string) *Kind {
	return mixable(&Kind{Item: item, Max: MaxItems, example: example})
}

func recordOf(example string, fields ...Field) *Kind {
	return mixable(&Kind{Fields: fields, example: example})
}

// choice is one of a few words, numbered from zero.
func choice(words ...string) *Kind {
	format := func(i int64) string { return words[min(max(i, 0), int64(len(words)-1))] }
	return mixable(&Kind{Max: int64(len(words) - 1), format: format, Parse: func(text string) (int64, error) {
		i := IndexOf(text, words)
		if i < 0 {
			return 0, input.Unknown("value", text, words)
		}
		return int64(i), nil
	}})
}

// IndexOf finds a word as people spell it, or returns -1.
func IndexOf(word string, known []string) int {
	if i := slices.Index(known, word); i >= 0 {
		return i
	}
	if match, ok := input.Match(word, known); ok {
		return slices.Index(known, match)
	}
	return -1
}

// mixable lets a mix stand in for a value of k.
func mixable(k *Kind) *Kind {
	branch := &Kind{
		example: "{share: 5%, value: ...}", Fields: []Field{{"share", plainShare, required}, {"value", k, optional}},
	}
	k.Draws[OpMix] = &Kind{
		Item: branch, Min: 1, Max: MaxItems, example: "[{share: 95%, value: ...}, {share: 5%, value: ...}]",
	}
	return k
}

// skewable lets a zipf draw stand in for a value of k.
func skewable(k *Kind, among, total Field) *Kind {
	exponent := &Kind{Parse: parseDecimal(draw.Billion), format: formatDecimal(draw.Billion), Max: 10 * draw.Billion}
	k.Draws[OpZipf] = &Kind{
		example: "{among: ..., exponent: 1.1}", Fields: []Field{among, total, {"exponent", exponent, required}},
	}
	return k
}

// scale is the numbers of one unit: those that are not negative, and those of either sign.
type scale struct{ size, shift *Kind }

func newScale(parse func(string) (int64, error), format func(int64) string, limit int64) scale {
	s := scale{
		&Kind{Parse: parse, format: format, Max: limit}, &Kind{Parse: parse, format: format, Min: -limit, Max: limit},
	}
	drawable(s.size, s.size, sigma, s.shift)
	drawable(s.shift, s.size, sigma, s.shift)
	return s
}

func (s scale) between(low, high int64) *Kind {
	return drawable(&Kind{Parse: s.size.Parse, format: s.size.format, Min: low, Max: high}, s.size, sigma, s.shift)
}

func newTime() *Kind {
	k := &Kind{Dated: true, format: input.FormatDuration, Min: -input.MaxDuration, Max: input.MaxDuration}
	return drawable(k, durations.size, sigma, k)
}

func newSigma() *Kind {
	k := &Kind{Parse: parseDecimal(draw.Billion), format: formatDecimal(draw.Billion), Max: 10 * draw.Billion}
	return drawable(k, k, k, k)
}

// drawable lets every numeric draw stand in for a value of k. The other kinds are a lognormal's arguments.
func drawable(k, median, sigma, plus *Kind) *Kind {
	k.Draws[OpUniform] = &Kind{Item: k, Min: 2, Max: 2, example: "[LOW, HIGH]"}
	k.Draws[OpLognormal] = &Kind{example: "{median: 30m, sigma: 1}",
		Fields: []Field{{"median", median, required}, {"sigma", sigma, required}, {"plus", plus, optional}}}
	return mixable(k)
}

func parseFlag(text string) (int64, error) {
	set, err := input.ParseBool(text)
	if set {
		return 1, nil
	}
	return 0, err
}

func formatFlag(set int64) string { return strconv.FormatBool(set == 1) }

// TCPDisabled is how a population says that a program has TCP switched off, for its clients too.
const TCPDisabled = "disabled"

func parseTCP(text string) (int64, error) {
	if strings.EqualFold(strings.TrimSpace(text), TCPDisabled) {
		return TCPRefused, nil
	}
	return parseFlag(text)
}

func formatTCP(value int64) string {
	if value == TCPRefused {
		return TCPDisabled
	}
	return formatFlag(value)
}

func parseDecimal(unit int64) func(string) (int64, error) {
	return func(text string) (int64, error) {
		// A comma is a decimal mark unless it could be marking thousands.
		if whole, fraction, ok := strings.Cut(text, ","); ok && len(fraction) != 3 {
			text = whole + "." + fraction
		}
		return input.ParseDecimal(text, unit)
	}
}

func formatDecimal(unit int64) func(int64) string {
	return func(n int64) string {
		sign := ""
		if n < 0 {
			sign, n = "-", -n
		}
		text := fmt.Sprintf("%s%d.%09d", sign, n/unit, n%unit*(draw.Billion/unit))
		return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
}
