package sweep

import (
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
	Name   string
	Values []string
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
	axis.Values, err = expandList(list)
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
	values, err := expandList(text)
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

// expandList returns the distinct values of a list, in order.
func expandList(list string) ([]string, error) {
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
	// stride applies when the range gives none.
	stride string
}

var scales = []scale{
	{input.ParseInt, input.ParseInt, func(n int64) string { return strconv.FormatInt(n, 10) }, "1"},
	{input.ParseShare, input.ParseShare, input.FormatShare, "1%"},
	{parseShift, input.ParseDuration, formatShift, "1d"},
	{input.ParseDuration, input.ParseDuration, input.FormatDuration, "1d"},
	{parseUnix, input.ParseDuration, func(n int64) string { return input.FormatDate(time.Unix(n, 0).UTC()) }, "1d"},
}

func expand(item string) ([]string, error) {
	if item == "" {
		return nil, fault.BadInputf("a value is missing").WithFix("separate the values by single commas")
	}
	lowText, rest, isRange := strings.Cut(item, "..")
	if !isRange {
		return []string{item}, nil
	}
	highText, strideText, hasStride := strings.Cut(rest, "/")
	for _, s := range scales {
		low, lowErr := s.parse(lowText)
		high, highErr := s.parse(highText)
		if lowErr != nil || highErr != nil {
			continue
		}
		if !hasStride {
			strideText = s.stride
		}
		stride, err := s.parseStride(strideText)
		if err != nil || stride <= 0 || high < low {
			break
		}
		return s.values(low, high, stride)
	}
	return nil, fault.BadInputf("%s is not a range", input.Quote(item)).
		WithFix("write LOW..HIGH/STRIDE, like 1%%..5%%/2%%, +0d..+90d/30d or 2028-07-01..2028-10-01/14d")
}

func (s scale) values(low, high, stride int64) ([]string, error) {
	strides := (high - low) / stride
	if strides < 0 || strides >= MaxRehearsals {
		return nil, tooMany()
	}
	values := make([]string, strides+1)
	for i := range values {
		values[i] = s.format(low + int64(i)*stride)
	}
	return values, nil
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

func parseUnix(text string) (int64, error) {
	date, err := input.ParseDate(text)
	return date.Unix(), err
}

func tooMany() error {
	return fault.BadInputf("a sweep has at most %d rehearsals", MaxRehearsals).
		WithFix("use a longer stride, or fewer values or seeds")
}
