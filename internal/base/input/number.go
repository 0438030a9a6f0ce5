package input

import (
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
)

// Whole is a share of 100%. Shares are in parts per billion, so no verdict depends on floating point.
const Whole int64 = 1_000_000_000

var (
	grouped = regexp.MustCompile(`^[1-9][0-9]{0,2}([,_' \x{a0}\x{202f}][0-9]{3})+(\.0+)?$`)
	// pointGrouped is a thousand in much of Europe and one elsewhere.
	pointGrouped = regexp.MustCompile(`^[1-9][0-9]{0,2}\.[0-9]{3}$`)
	groupMarks   = strings.NewReplacer(",", "", "_", "", "'", "", " ", "", "\u00a0", "", "\u202f", "")
)

// ParseShare reads "0.5%" or the fraction "0.005" as parts per billion, from 0 to Whole.
func ParseShare(text string) (int64, error) {
	number, percent := strings.CutSuffix(strings.TrimSpace(text), "%")
	scale := Whole
	if percent {
		scale /= 100
	}
	// A share has no thousands, so a comma can only be a decimal mark.
	share, _, ok := scaleDecimal(strings.Replace(strings.TrimSpace(number), ",", ".", 1), scale)
	switch {
	case ok && share <= Whole:
		return share, nil
	case ok && !percent && share <= 100*Whole:
		return 0, fault.BadInputf("the share %s is more than the whole", Quote(text)).
			WithFix("write %s%% for a percentage", number)
	}
	return 0, fault.BadInputf("%s is not a share from 0%% to 100%%", Quote(text)).WithFix("write it like 0.5%%")
}

// ParseChance is ParseShare for a share that no sum checks. It refuses a bare 1, which could be 1% or 100%.
func ParseChance(text string) (int64, error) { return parseBareUpTo(text, Whole-1) }

// ParseLimit is ParseShare for a limit on harm. It refuses a bare number over 0.01,
// since a forgotten % would then loosen the limit until nothing breaks it.
func ParseLimit(text string) (int64, error) { return parseBareUpTo(text, Whole/100) }

func parseBareUpTo(text string, most int64) (int64, error) {
	share, err := ParseShare(text)
	if err == nil && share > most && !strings.Contains(text, "%") {
		return 0, fault.BadInputf("the share %s could be a percentage or a fraction", Quote(text)).
			WithFix("write %s%% or %s", strings.TrimSpace(text), FormatShare(share))
	}
	return share, err
}

// FormatShare writes parts per billion the way ParseShare reads them, such as "0.5%".
func FormatShare(share int64) string {
	const percent = Whole / 100
	digits := fmt.Sprintf("%d.%07d", share/percent, share%percent)
	return strings.TrimSuffix(strings.TrimRight(digits, "0"), ".") + "%"
}

// ParseInt reads a whole number such as "150000", "150,000" or "1.5e5". A leading zero does not mean octal.
func ParseInt(text string) (int64, error) {
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return number, nil
	}
	digits, negative := cutSign(strings.TrimSpace(text))
	if pointGrouped.MatchString(digits) {
		return 0, fault.BadInputf("the point in %s could mark thousands or decimals", Quote(text)).
			WithFix("write digits only")
	}
	if grouped.MatchString(digits) {
		digits = groupMarks.Replace(digits)
	}
	number, exact, ok := scaleDecimal(digits, 1)
	if !ok || !exact {
		return 0, fault.BadInputf("%s is not a whole number", Quote(text)).WithFix("write it like 2048")
	}
	if negative {
		return -number, nil
	}
	return number, nil
}

// ParseDecimal reads a number such as "-1.25" and returns it times scale, rounded to the nearest.
func ParseDecimal(text string, scale int64) (int64, error) {
	digits, negative := cutSign(strings.TrimSpace(text))
	number, _, ok := scaleDecimal(digits, scale)
	if !ok {
		return 0, fault.BadInputf("%s is not a number", Quote(text)).WithFix("write it like 1.25")
	}
	if negative {
		return -number, nil
	}
	return number, nil
}

// ParseBool reads true or false, also as yes and no or 1 and 0, in either letter case.
func ParseBool(text string) (bool, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "true", "yes", "y", "on", "1":
		return true, nil
	case "false", "no", "n", "off", "0":
		return false, nil
	}
	return false, fault.BadInputf("%s is not a flag", Quote(text)).WithFix("write true or false")
}

// scaleDecimal returns an unsigned decimal times scale, rounded to the nearest.
// It is not ok if the text is no such number or the product is too large.
// An inventory calls it millions of times, so it stays within 128-bit integers.
func scaleDecimal(text string, scale int64) (product int64, exact, ok bool) {
	const mostDigits = 19 // in a uint64
	mantissa, exponent, ok := splitDecimal(text)
	if !ok {
		return 0, false, false
	}
	exact = true
	for ; exponent < -mostDigits; exponent++ {
		mantissa, exact = mantissa/10, exact && mantissa%10 == 0
	}
	for ; exponent > 0; exponent-- {
		if mantissa > math.MaxUint64/10 {
			return 0, false, false
		}
		mantissa *= 10
	}
	divisor := uint64(1)
	for range -exponent {
		divisor *= 10
	}
	high, low := bits.Mul64(mantissa, uint64(scale))
	if high >= divisor {
		return 0, false, false
	}
	quotient, remainder := bits.Div64(high, low, divisor)
	if quotient >= math.MaxInt64 {
		return 0, false, false
	}
	if remainder >= divisor-remainder {
		quotient++
	}
	return int64(quotient), exact && remainder == 0, true
}

// splitDecimal reads "1.25" or "1.5e5" as mantissa times ten to the exponent.
// It keeps the first 19 significant digits, more than a spreadsheet writes.
func splitDecimal(text string) (mantissa uint64, exponent int, ok bool) {
	number, rest := cutNumber(text)
	if rest != "" {
		power, err := strconv.ParseInt(rest[1:], 10, 8)
		if err != nil || (rest[0] != 'e' && rest[0] != 'E') {
			return 0, 0, false
		}
		exponent = int(power)
	}
	fraction := false
	for _, c := range []byte(number) {
		switch {
		case c == '.' && fraction:
			return 0, 0, false
		case c == '.':
			fraction = true
			continue
		case mantissa < 1e18:
			mantissa, ok = 10*mantissa+uint64(c-'0'), true
		default:
			exponent++
		}
		if fraction {
			exponent--
		}
	}
	return mantissa, exponent, ok
}

// cutNumber splits text after its leading digits and points.
func cutNumber(text string) (number, rest string) {
	i := 0
	for i < len(text) && (text[i] == '.' || ('0' <= text[i] && text[i] <= '9')) {
		i++
	}
	return text[:i], text[i:]
}

func cutSign(text string) (rest string, negative bool) {
	for _, minus := range []string{"-", "\u2212"} {
		rest, negative = strings.CutPrefix(text, minus)
		if negative {
			return rest, true
		}
	}
	return strings.TrimPrefix(text, "+"), false
}

func isDigits(text string) bool {
	number, rest := cutNumber(text)
	return number != "" && rest == "" && !strings.Contains(number, ".")
}
