package population

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
)

// maxItems bounds any list.
const maxItems = 10_000

func listOf(item *kind, example string) *kind {
	return mixable(&kind{item: item, max: maxItems, example: example})
}

func recordOf(example string, fields ...field) *kind {
	return mixable(&kind{fields: fields, example: example})
}

// choice is one of a few words, numbered from zero.
func choice(words ...string) *kind {
	format := func(i int64) string { return words[min(max(i, 0), int64(len(words)-1))] }
	return mixable(&kind{max: int64(len(words) - 1), format: format, parse: func(text string) (int64, error) {
		i := indexOf(text, words)
		if i < 0 {
			return 0, input.Unknown("value", text, words)
		}
		return int64(i), nil
	}})
}

// indexOf finds a word as people spell it, or returns -1.
func indexOf(word string, known []string) int {
	if i := slices.Index(known, word); i >= 0 {
		return i
	}
	if match, ok := input.Match(word, known); ok {
		return slices.Index(known, match)
	}
	return -1
}

// mixable lets a mix stand in for a value of k.
func mixable(k *kind) *kind {
	branch := &kind{
		example: "{share: 5%, value: ...}", fields: []field{{"share", plainShare, required}, {"value", k, optional}},
	}
	k.draws[opMix] = &kind{
		item: branch, min: 1, max: maxItems, example: "[{share: 95%, value: ...}, {share: 5%, value: ...}]",
	}
	return k
}

// skewable lets a zipf draw stand in for a value of k.
func skewable(k *kind, among, total field) *kind {
	exponent := &kind{parse: parseDecimal(draw.Billion), format: formatDecimal(draw.Billion), max: 10 * draw.Billion}
	k.draws[opZipf] = &kind{
		example: "{among: ..., exponent: 1.1}", fields: []field{among, total, {"exponent", exponent, required}},
	}
	return k
}

// scale is the numbers of one unit: those that are not negative, and those of either sign.
type scale struct{ size, shift *kind }

func newScale(parse func(string) (int64, error), format func(int64) string, limit int64) scale {
	s := scale{
		&kind{parse: parse, format: format, max: limit}, &kind{parse: parse, format: format, min: -limit, max: limit},
	}
	drawable(s.size, s.size, sigma, s.shift)
	drawable(s.shift, s.size, sigma, s.shift)
	return s
}

func (s scale) between(low, high int64) *kind {
	return drawable(&kind{parse: s.size.parse, format: s.size.format, min: low, max: high}, s.size, sigma, s.shift)
}

func newTime() *kind {
	k := &kind{dated: true, format: input.FormatDuration, min: -input.MaxDuration, max: input.MaxDuration}
	return drawable(k, durations.size, sigma, k)
}

func newSigma() *kind {
	k := &kind{parse: parseDecimal(draw.Billion), format: formatDecimal(draw.Billion), max: 10 * draw.Billion}
	return drawable(k, k, k, k)
}

// drawable lets every numeric draw stand in for a value of k. The other kinds are a lognormal's arguments.
func drawable(k, median, sigma, plus *kind) *kind {
	k.draws[opUniform] = &kind{item: k, min: 2, max: 2, example: "[LOW, HIGH]"}
	k.draws[opLognormal] = &kind{example: "{median: 30m, sigma: 1}",
		fields: []field{{"median", median, required}, {"sigma", sigma, required}, {"plus", plus, optional}}}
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
		return tcpDisabled, nil
	}
	return parseFlag(text)
}

func formatTCP(value int64) string {
	if value == tcpDisabled {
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
