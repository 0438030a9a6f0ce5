package input

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"halvard.example/rollcall/internal/fault"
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

var (
	durationTerm = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?)\s*([a-z]+)[\s,]*`)
	unitSeconds  = map[string]int64{
		"s": 1, "sec": 1, "secs": 1, "second": 1, "seconds": 1,
		"m": Minute, "min": Minute, "mins": Minute, "minute": Minute, "minutes": Minute,
		"h": Hour, "hr": Hour, "hrs": Hour, "hour": Hour, "hours": Hour,
		"d": Day, "day": Day, "days": Day,
		"w": 7 * Day, "week": 7 * Day, "weeks": 7 * Day,
		"y": Year, "year": Year, "years": Year,
	}
)

// ParseDuration reads "90s", "45d12h", "-4d", "1.5h" or "30 days" as whole seconds.
func ParseDuration(text string) (int64, error) {
	rest, negative := cutSign(strings.ToLower(strings.TrimSpace(text)))
	if rest == "0" {
		return 0, nil
	}
	if isDigits(rest) {
		return 0, fault.BadInputf("the duration %s has no unit", Quote(text)).WithFix("add s, m, h or d")
	}
	var total int64
	for first := true; first || rest != ""; first = false {
		term := durationTerm.FindStringSubmatch(rest)
		if term == nil || unitSeconds[term[2]] == 0 {
			return 0, fault.BadInputf("%s is not a duration", Quote(text)).WithFix("write it like 90s, 48h or 45d12h")
		}
		seconds, exact, ok := scaleDecimal(term[1], unitSeconds[term[2]])
		if !ok || seconds > MaxDuration-total {
			return 0, fault.BadInputf("the duration %s is over the limit of %d years", Quote(text), MaxDuration/Year)
		}
		if !exact {
			return 0, fault.BadInputf("the duration %s is not a whole number of seconds", Quote(text)).WithFix("round it")
		}
		total += seconds
		rest = rest[len(term[0]):]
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
		if count := seconds / unitSeconds[unit]; count > 0 {
			text = fmt.Appendf(text, "%d%s", count, unit)
		}
		seconds %= unitSeconds[unit]
	}
	return string(text)
}

// dateLayouts holds the spellings that cannot be misread, the usual ones first.
var dateLayouts = func() (layouts []string) {
	days := []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102",
		"2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006", "Jan 2 2006", "January 2 2006",
	}
	for _, day := range days {
		layouts = append(layouts, day)
		for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", " 3:04:05 PM", " 3:04 PM"} {
			for _, zone := range []string{"Z07:00", "", " Z07:00", "Z0700", " Z0700", "Z07", " UTC", " GMT"} {
				layouts = append(layouts, day+clock+zone)
			}
		}
	}
	return layouts
}()

var yearLast = regexp.MustCompile(`^[0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{2,4}\b`)

// ParseDate reads a date or a timestamp, to the second. One without a zone is in UTC.
func ParseDate(text string) (time.Time, error) {
	upper := strings.ToUpper(strings.TrimSpace(text))
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, upper); err == nil {
			return date.UTC().Truncate(time.Second), nil
		}
	}
	if yearLast.MatchString(upper) {
		return time.Time{}, fault.BadInputf("the date %s has its day and month in an order that varies by country", Quote(text)).
			WithFix("write it as YYYY-MM-DD")
	}
	return time.Time{}, fault.BadInputf("%s is not a date", Quote(text)).WithFix("write it like 2027-07-12 or 2027-07-12T16:00:00Z")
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
	case isDigits(text):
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
