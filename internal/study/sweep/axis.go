package sweep

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// An Axis is one thing to vary, and the values to try.
type Axis struct {
	// Name is a step's id, or the path of a field such as zone.dnskey_ttl.
	Name string
	// Values is nil if they are one range with too many to list.
	Values []string

	// text is as they were written, and span is nil unless that is one range.
	text string
	span *span
}

// choices counts the values that can be drawn.
func (a Axis) choices() int64 {
	if a.span == nil {
		return int64(len(a.Values))
	}
	return (a.span.high-a.span.low)/a.span.fine + 1
}

func (a Axis) choice(i int64) string {
	if a.span == nil {
		return a.Values[i]
	}
	return a.span.format(a.span.low + i*a.span.fine)
}

// ParseAxis reads NAME=VALUES. The values are separated by commas, and each may be a range LOW..HIGH/STRIDE.
func ParseAxis(text string) (Axis, error) {
	name, list, ok := strings.Cut(text, "=")
	axis := Axis{Name: strings.TrimSpace(name)}
	if !ok || axis.Name == "" {
		return axis, fault.BadInputf("%s is not NAME=VALUES", input.Quote(text)).
			WithFix("write it like switch=+0d..+90d/30d or zone.dnskey_ttl=24h,48h")
	}
	for item := range strings.SplitSeq(list, ",") {
		if isHalfShift(item) && !isSigned(axis.Name) {
			return axis, fault.BadInputf("only one end of %s has a sign, and so is a shift", input.Quote(item)).
				WithFix("give both ends a sign, or write times before the start as dates")
		}
	}
	var err error
	axis.text = strings.Join(strings.Fields(list), " ")
	if strings.Contains(list, "..") && !strings.Contains(list, ",") {
		axis.span, err = parseSpan(strings.TrimSpace(list))
		if err != nil || axis.span.isTooLong() {
			return axis, err
		}
	}
	axis.Values, err = expandList(list, commaInNumber)
	return axis, err
}

// isHalfShift reports whether an item is a range between a shift and a time.
func isHalfShift(item string) bool {
	low, rest, isRange := strings.Cut(strings.TrimSpace(item), "..")
	high, _, _ := strings.Cut(rest, "/")
	_, lowErr := parseShift(low)
	_, highErr := parseShift(high)
	return isRange && (isShift(low) || isShift(high)) && (lowErr == nil) != (highErr == nil)
}

// ParseSeeds reads a list such as "1..5" or "1,7,42".
func ParseSeeds(text string) ([]uint64, error) {
	values, err := expandList(text, zeroAfterComma)
	if err != nil {
		return nil, err
	}
	seeds := make([]uint64, len(values))
	for i, value := range values {
		seeds[i], err = strconv.ParseUint(value, 10, 64)
		if err != nil {
			return nil, fault.BadInputf("%s is not a seed", input.Quote(value)).
				WithFix("write seeds like 1..5 or 1,7,42")
		}
	}
	return seeds, nil
}

// zeroAfterComma is all that gives away a comma within a seed, since seeds come in any order and size.
var zeroAfterComma = regexp.MustCompile(`\d,0\d`)

// commaInNumber finds what reads better as a mark of thousands or decimals, which files may have, than as a list.
// Something like 100,200 is a list.
var commaInNumber = regexp.MustCompile(strings.Join([]string{
	zeroAfterComma.String(),   // 1,000
	`\d,\d{3},\d\d?,\d{3}\b`,  // 1,500,2,500
	`\d{3},[1-9],\d{3}\b`,     // 900,1,500
	`\d,\d{3}\b.*, `,          // 1,500, 2000
	`, .*\d,\d{3}\b`,          // 900, 1,500
	`\d,\d{3}\.\.\d+,\d{3}\b`, // 1,200..300,500
	`(^|[^\d.])\d+,\d+ ?%`,    // 0,5%
}, "|"))

// expandList returns the distinct values of a list, in order.
func expandList(list string, strayComma *regexp.Regexp) ([]string, error) {
	if strayComma.MatchString(list) {
		return nil, fault.BadInputf("%s seems to have a comma within a number, but commas separate values",
			input.Quote(list)).WithFix("write lists like 1000,10000 or 0%%,0.5%%")
	}
	var values []string
	for item := range strings.SplitSeq(list, ",") {
		more, err := expand(strings.TrimSpace(item))
		if err != nil {
			return nil, err
		}
		for _, value := range more {
			if !slices.Contains(values, value) {
				values = append(values, value)
			}
		}
		if len(values) > MaxRehearsals {
			return nil, tooMany()
		}
	}
	return values, nil
}

// A scale is a kind of value that a range can run over.
type scale struct {
	parse, parseStride func(string) (int64, error)
	format             func(int64) string
	// usual is the stride of a grid whose range gives none.
	usual string
}

var scales = []scale{
	{input.ParseInt, input.ParseInt, func(n int64) string { return strconv.FormatInt(n, 10) }, "1"},
	{parseDecimal, parseDecimal, formatDecimal, "0.01"},
	{input.ParseShare, input.ParseShare, input.FormatShare, "1%"},
	{parseShift, input.ParseDuration, formatShift, "1d"},
	{input.ParseDuration, input.ParseDuration, input.FormatDuration, "1d"},
	{parseUnix, input.ParseDuration, formatUnix, "1d"},
}

// A span is a range of values. A grid takes them a stride apart, and draws a fine one. Unless the range gives it, that
// is the scale's unit: any rounder values would move the share of go by more than its interval allows for.
type span struct {
	scale
	low, high, stride, fine int64
}

func expand(item string) ([]string, error) {
	if item == "" {
		return nil, fault.BadInputf("a value is missing").WithFix("separate the values by single commas")
	}
	if !strings.Contains(item, "..") {
		return []string{item}, nil
	}
	s, err := parseSpan(item)
	if err != nil {
		return nil, err
	}
	if s.isTooLong() {
		return nil, tooMany()
	}
	values := make([]string, (s.high-s.low)/s.stride+1)
	for i := range values {
		values[i] = s.format(s.low + int64(i)*s.stride)
	}
	return values, nil
}

func (s *span) isTooLong() bool { return (s.high-s.low)/s.stride >= MaxRehearsals }

func parseSpan(item string) (*span, error) {
	const widest = 1 << 53
	const badStride = "its stride is not a positive value of the same kind"
	notRange := func(cause string) error {
		return fault.BadInputf("%s is not a range: %s", input.Quote(item), cause).
			WithFix("write LOW..HIGH/STRIDE, like 1%%..5%%/2%%, +0d..+90d/30d or 2028-07-01..2028-10-01/14d")
	}
	lowText, rest, _ := strings.Cut(item, "..")
	highText, strideText, hasStride := strings.Cut(rest, "/")
	var cause string
	for _, s := range scales {
		low, lowErr := s.parse(lowText)
		high, highErr := s.parse(highText)
		if err := cmp.Or(lowErr, highErr); err != nil {
			if lowErr == nil || highErr == nil { // The end that it reads says what the other should be.
				cause = cmp.Or(cause, fault.From(err).Message)
			}
			continue
		}
		if !hasStride {
			strideText = s.usual
		}
		stride, err := s.parseStride(strideText)
		if err != nil || stride <= 0 {
			cause = badStride // A later scale may read all three.
			continue
		}
		if high < low {
			return nil, notRange("it ends before it begins")
		}
		if uint64(high-low) >= widest {
			return nil, notRange("it is too wide")
		}
		found := &span{scale: s, low: low, high: high, stride: stride, fine: 1}
		if hasStride {
			found.fine = stride
		}
		return found, nil
	}
	return nil, notRange(cmp.Or(cause, "its ends are not two numbers, shares, durations or dates"))
}

func parseDecimal(text string) (int64, error) { return input.ParseDecimal(text, input.Whole) }

func formatDecimal(n int64) string {
	return strconv.FormatFloat(float64(n)/float64(input.Whole), 'f', -1, 64)
}

// parseShift reads a duration with a sign, which moves a date. Zero needs no sign.
func parseShift(text string) (int64, error) {
	seconds, err := input.ParseDuration(strings.TrimPrefix(text, "+"))
	if err == nil && seconds != 0 && !isShift(text) {
		err = fault.BadInputf("%s has no sign", input.Quote(text))
	}
	return seconds, err
}

func isShift(text string) bool { return strings.HasPrefix(text, "+") || strings.HasPrefix(text, "-") }

func formatShift(seconds int64) string {
	if seconds < 0 {
		return input.FormatDuration(seconds)
	}
	return "+" + input.FormatDuration(seconds)
}

func formatUnix(seconds int64) string { return input.FormatDate(time.Unix(seconds, 0).UTC()) }

func parseUnix(text string) (int64, error) {
	date, err := input.ParseDate(text)
	return date.Unix(), err
}

func tooMany() error {
	return fault.BadInputf("a sweep has at most %d rehearsals", MaxRehearsals).
		WithFix("use a longer stride, or fewer values or seeds")
}
