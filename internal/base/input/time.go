package input

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

// Lengths of time, in seconds.
const (
	Minute int64 = 60
	Hour         = 60 * Minute
	Day          = 24 * Hour
	Year         = 365 * Day

	// MaxDuration bounds every duration and time, which keeps their sums far from overflow.
	MaxDuration = 200 * Year
)

// unitSeconds returns the length of a unit, or 0. There are no months, which vary.
func unitSeconds(unit string) int64 {
	switch unit {
	case "s", "sec", "secs", "second", "seconds":
		return 1
	case "m", "min", "mins", "minute", "minutes":
		return Minute
	case "h", "hr", "hrs", "hour", "hours":
		return Hour
	case "d", "day", "days":
		return Day
	case "w", "week", "weeks":
		return 7 * Day
	case "y", "year", "years":
		return Year
	}
	return 0
}

// mayBeMonths reports whether a unit, after a term in the previous one, could stand
// for months: M does in ISO 8601 and many tools, and so does the m of "1y6m".
func mayBeMonths(unit string, previous int64) bool {
	switch strings.ToLower(unit) {
	case "m":
		return previous == Year || unit == "M" && previous == 0
	case "mo", "mon", "month", "months":
		return true
	}
	return false
}

var (
	errMonths  = errors.New("there are no months, since they vary")
	errSeveral = errors.New("looks like several durations")
)

// cutTerm splits the first number and its unit from a duration.
func cutTerm(text string) (number, unit, rest string) {
	number, rest = cutNumber(text)
	rest = strings.TrimLeft(rest, " ")
	i := 0
	for i < len(rest) && 'a' <= rest[i]|' ' && rest[i]|' ' <= 'z' {
		i++
	}
	return number, rest[:i], strings.TrimLeft(strings.TrimPrefix(rest[i:], ","), " ")
}

// ParseDuration reads "90s", "45d12h", "-4d", "1.5h" or "30 days" as whole seconds.
// The units must fall, since "70d, 100d" is a list that has lost its brackets.
func ParseDuration(text string) (int64, error) { return parseDuration(text, true) }

// SumDuration is ParseDuration with the units in any order, for text that is stored as it was written.
func SumDuration(text string) (int64, error) { return parseDuration(text, false) }

func parseDuration(text string, falling bool) (int64, error) {
	rest, negative := cutSign(strings.TrimSpace(text))
	if rest == "0" {
		return 0, nil
	}
	if isDigits(rest) {
		return 0, fault.BadInputf("the duration %s has no unit", Quote(text)).WithFix("add s, m, h or d")
	}
	var total, unit int64
	for first := true; first || rest != ""; first = false {
		var number, name string
		number, name, rest = cutTerm(rest)
		if number != "" && mayBeMonths(name, unit) {
			return 0, fault.BadInputf("the duration %s may mean months, and %w", Quote(text), errMonths).
				WithFix("write days like 90d, or minutes like 3m")
		}
		before := unit
		unit = unitSeconds(strings.ToLower(name))
		seconds, exact, ok := scaleDecimal(number, unit)
		if falling && !first && (unit >= before || seconds >= before && strings.ContainsAny(text, ", ")) {
			return 0, fault.BadInputf("%s %w", Quote(text), errSeveral).
				WithFix("write one like 45d12h, with the largest unit first, or several like [30d, 45d]")
		}
		if !ok || unit == 0 {
			return 0, fault.BadInputf("%s is not a duration", Quote(text)).WithFix("write it like 90s, 48h or 45d12h")
		}
		if seconds > MaxDuration-total {
			return 0, fault.BadInputf("the duration %s is over the limit of %d years", Quote(text), MaxDuration/Year)
		}
		if !exact {
			return 0, fault.BadInputf("the duration %s is not a whole number of seconds", Quote(text)).
				WithFix("round it")
		}
		total += seconds
	}
	if negative {
		return -total, nil
	}
	return total, nil
}

// FormatDuration writes seconds the way ParseDuration reads them, such as "45d12h".
func FormatDuration(seconds int64) string {
	if seconds == 0 {
		return "0s"
	}
	if seconds < 0 {
		return "-" + FormatDuration(-seconds)
	}
	var text []byte
	for _, unit := range []string{"d", "h", "m", "s"} {
		if count := seconds / unitSeconds(unit); count > 0 {
			text = fmt.Appendf(text, "%d%s", count, unit)
		}
		seconds %= unitSeconds(unit)
	}
	return string(text)
}

// dateLayouts holds the spellings that cannot be misread. A failed try is slow,
// so those that start with the year are filed under the character that follows it.
var dateLayouts = map[byte][]string{
	'-': withClocks("2006-1-2"),
	'/': withClocks("2006/1/2"),
	'.': withClocks("2006.1.2"),
	0: withClocks("2 Jan 2006", "2-Jan-2006", "Jan 2, 2006", "2 January 2006",
		"January 2, 2006", "Jan 2 2006", "January 2 2006"),
}

func withClocks(days ...string) []string {
	layouts := slices.Clone(days)
	for _, zone := range []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700", "Z07", " UTC", " GMT"} {
		for _, clock := range []string{" 15:04:05", "T15:04:05", " 15:04", "T15:04", " 3:04:05 PM", " 3:04 PM"} {
			for _, day := range days {
				layouts = append(layouts, day+clock+zone)
			}
		}
	}
	return layouts
}

// afterYear returns the mark that follows a leading year, or 0.
func afterYear(text string) byte {
	if len(text) >= len("2006-1-2") && isDigits(text[:4]) &&
		(text[4] == '-' || text[4] == '/' || (text[4] == '.' && strings.Count(text, ".") > 1)) {
		return text[4]
	}
	return 0
}

var yearLast = regexp.MustCompile(`^[0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{2,4}\b`)

// ParseDate reads a date or a timestamp, to the second. One without a zone is in UTC.
func ParseDate(text string) (time.Time, error) {
	upper := strings.ToUpper(strings.TrimSpace(text))
	if len(upper) >= len("2006-01-02T15:04:05Z") && upper[10] == 'T' {
		if date, err := time.Parse(time.RFC3339, upper); err == nil {
			return time.Unix(date.Unix(), 0).UTC(), nil
		}
	}
	for _, layout := range dateLayouts[afterYear(upper)] {
		if date, err := time.Parse(layout, upper); err == nil {
			return time.Unix(date.Unix(), 0).UTC(), nil
		}
	}
	if yearLast.MatchString(upper) {
		err := fault.BadInputf("the date %s has its day and month in an order that varies by country", Quote(text))
		return time.Time{}, err.WithFix("write it as YYYY-MM-DD")
	}
	return time.Time{}, fault.BadInputf("%s is not a date", Quote(text)).
		WithFix("write it like 2027-07-12 or 2027-07-12T16:00:00Z")
}

// FormatDate writes a date alone for midnight in UTC, and an RFC 3339 timestamp otherwise.
func FormatDate(date time.Time) string {
	return strings.TrimSuffix(date.UTC().Format(time.RFC3339), "T00:00:00Z")
}

// Time is a date or a duration after a plan's start, which need not be known yet.
type Time struct {
	// Seconds counts from the Unix epoch if Absolute is set, and otherwise from the start.
	Seconds  int64
	Absolute bool
}

// ParseTime reads a date, a timestamp, or a duration after the start.
func ParseTime(text string) (Time, error) {
	if afterYear(text) != 0 {
		if date, err := ParseDate(text); err == nil {
			return Time{Seconds: date.Unix(), Absolute: true}, nil
		}
	}
	seconds, durationErr := ParseDuration(text)
	if durationErr == nil {
		return Time{Seconds: seconds}, nil
	}
	date, err := ParseDate(text)
	switch {
	case err == nil:
		return Time{Seconds: date.Unix(), Absolute: true}, nil
	case yearLast.MatchString(text):
		return Time{}, err
	case isDigits(text), errors.Is(durationErr, errMonths), errors.Is(durationErr, errSeveral):
		return Time{}, durationErr
	}
	return Time{}, fault.BadInputf("%s is not a time", Quote(text)).
		WithFix("write a date like 2027-07-12 or 2027-07-12T16:00:00Z, or a duration after the start like 45d12h")
}

// After returns the seconds from start to t.
func (t Time) After(start time.Time) int64 {
	if t.Absolute {
		return t.Seconds - start.Unix()
	}
	return t.Seconds
}

// String writes t the way ParseTime reads it.
func (t Time) String() string {
	if t.Absolute {
		return FormatDate(time.Unix(t.Seconds, 0))
	}
	return FormatDuration(t.Seconds)
}
