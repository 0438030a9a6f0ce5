// Package display words numbers, times and users' text for people to read.
package display

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"halvard.example/rollcall/internal/base/input"
)

var english = message.NewPrinter(language.English)

// Count writes n with thousands separators.
func Count[N int | int64](n N) string { return english.Sprintf("%d", n) }

// Whole is Count for a number that may be too large for an integer.
func Whole(n float64) string { return english.Sprintf("%.0f", n) }

// Plural writes a count and its noun: "1 resolver", "2,000 resolvers".
func Plural[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Count(n) + " " + noun
}

// Percent writes part as a share of whole. It never rounds some to none or most to all.
func Percent(part, whole int64) string {
	if part == 0 || whole == 0 {
		return "0%"
	}
	share := 100 * float64(part) / float64(whole)
	switch {
	case part == whole:
		return "100%"
	case share < 0.01:
		return "<0.01%"
	case share < 10:
		return fmt.Sprintf("%.2f%%", share)
	case share > 99.9 && part < whole:
		return ">99.9%"
	}
	return fmt.Sprintf("%.1f%%", share)
}

// Duration writes the two largest units of a span of seconds, rounding down: "45d 12h", "3m 20s".
func Duration(seconds int64) string {
	if seconds < 0 {
		return "-" + Duration(-seconds)
	}
	units := []struct {
		name string
		size int64
	}{{"d", input.Day}, {"h", input.Hour}, {"m", input.Minute}, {"s", 1}}
	for i, unit := range units[:3] {
		if seconds < unit.size {
			continue
		}
		text := fmt.Sprint(seconds/unit.size, unit.name)
		if next := units[i+1]; seconds%unit.size >= next.size {
			text += fmt.Sprint(" ", seconds%unit.size/next.size, next.name)
		}
		return text
	}
	return fmt.Sprint(seconds, "s")
}

// Time writes t in UTC, leaving out zero seconds and a time of midnight.
func Time(t time.Time) string {
	text := strings.TrimSuffix(t.UTC().Format(time.DateTime), ":00")
	return strings.TrimSuffix(text, " 00:00")
}

// First returns as many of the items as there is room for.
func First[T any](items []T, room int) []T { return items[:min(len(items), room)] }

// Safe makes users' text fit for one line of a terminal: it spells out
// control characters, line breaks and direction overrides as escapes.
func Safe(text string) string {
	var b strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

// HasCommand reports whether text has a character that a terminal would obey. Tabs and line feeds do no harm.
func HasCommand(text string) bool {
	for i := range len(text) {
		// Every cell of an export passes here, and nearly all are printable ASCII.
		if c := text[i]; c < ' ' || c > '~' {
			return strings.ContainsFunc(text[i:], func(r rune) bool {
				return unicode.IsControl(r) && r != '\t' && r != '\n'
			})
		}
	}
	return false
}

// SafeLines is Safe for a message whose line breaks are meant.
func SafeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Safe(line)
	}
	return strings.Join(lines, "\n")
}

// Argument quotes users' text, if needed, so that a shell reads it as one word.
func Argument(text string) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_./:=@%+,", r)
	}
	if text != "" && !strings.ContainsFunc(text, special) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// Command writes arguments as a line that a shell takes as it is.
func Command(arguments []string) string {
	words := []string{"rollcall"}
	for _, argument := range arguments {
		words = append(words, Argument(argument))
	}
	return strings.Join(words, " ")
}

// Seeds writes seeds as --seeds takes them.
func Seeds(seeds []uint64) string {
	last := len(seeds) - 1
	if last > 1 && slices.IsSorted(seeds) && seeds[last]-seeds[0] == uint64(last) {
		return fmt.Sprintf("%d..%d", seeds[0], seeds[last])
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(seeds), "[]"), " ", ",")
}
