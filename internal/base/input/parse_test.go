package input

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

func accepts(t *testing.T, parse func(string) (int64, error), cases map[string]int64) {
	t.Helper()
	for text, want := range cases {
		if got, err := parse(text); got != want || err != nil {
			t.Errorf("%q gives %d, %v; want %d", text, got, err, want)
		}
	}
}

func refuses(t *testing.T, parse func(string) (int64, error), cases map[string]string) {
	t.Helper()
	for text, cause := range cases {
		if _, err := parse(text); fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives error %v; want bad input with %q", text, err, cause)
		}
	}
}

func TestDurations(t *testing.T) {
	accepts(t, ParseDuration, map[string]int64{
		"90s": 90, "48H": 2 * Day, "45d12h": 45*Day + 12*Hour, "-4d": -4 * Day, "+1w": 7 * Day, "0": 0,
		"1.5d": 36 * Hour, "2 days, 3 hours": 51 * Hour, "010m": 10 * Minute, "1y": Year,
		"1H30M": 90 * Minute, "3 MIN": 180,
	})
	refuses(t, ParseDuration, map[string]string{
		"172800": "no unit", "": "not a duration", "3 months": "no months", "3M": "no months", "1y6m": "no months",
		"3 moons": "not a duration", "1d2": "not a duration", "d": "not a duration",
		"1.2.3d": "not a duration", "--1d": "not a duration", "500ms": "not a duration",
		"0.5s": "whole number", "9999999999d": "over the limit",
		"70d, 100d": "several", "70d 100d": "several", "12h 3d": "several", "10w, 100d": "several",
	})
}

func TestTimes(t *testing.T) {
	start := time.Date(2027, 7, 1, 0, 0, 0, 0, time.UTC)
	parse := func(text string) (int64, error) {
		at, err := ParseTime(text)
		return at.After(start), err
	}
	const day, afternoon = 11 * Day, 11*Day + 16*Hour
	accepts(t, parse, map[string]int64{
		"11d": day, "2027-07-12": day, "2027/7/12": day, "2027.07.12": day, "12 Jul 2027": day,
		"July 12, 2027": day, "12-JUL-2027": day,
		"2027-07-12T16:00:00Z": afternoon, "2027-07-12t18:00:00.250+02:00": afternoon, "2027-07-12 16:00": afternoon,
		"2027-07-12 4:00 pm": afternoon, "2027-07-12 16:00:00 UTC": afternoon, "2027-06-30": -Day,
		"1000.25d": 1000*Day + 6*Hour,
	})
	refuses(t, parse, map[string]string{
		"07/12/2027": "varies by country", "2027-02-30": "not a time", "45": "no unit", "3M": "no months",
		"2027-07-12 16:00 CET": "not a time",
	})
}

func TestNumbers(t *testing.T) {
	accepts(t, ParseShare, map[string]int64{
		"0.5%": 5e6, "0,5 %": 5e6, "0.005": 5e6, "100%": Whole, "1": Whole, "0": 0, "1E-05": 1e4,
	})
	refuses(t, ParseShare, map[string]string{
		"34": "write 34%", "101%": "0% to 100%", "-1%": "0% to 100%", "NaN": "0% to 100%",
	})
	accepts(t, ParseChance, map[string]int64{"0.5": 5e8, "100%": Whole})
	refuses(t, ParseChance, map[string]string{"1": "write 1% or 100%", "1.0": "write 1.0% or 100%"})
	accepts(t, ParseLimit, map[string]int64{"0.005": 5e6, "0": 0, "50%": 5e8})
	refuses(t, ParseLimit, map[string]string{"1": "write 1% or 100%", "0.5": "write 0.5% or 50%"})
	accepts(t, ParseInt, map[string]int64{"010": 10, "150,000": 150000, "2_000_000": 2e6, "1.5e5": 150000, "-3.0": -3})
	refuses(t, ParseInt, map[string]string{
		"1.9": "whole", "1,5": "whole", "150.000": "thousands", "0x10": "whole", "1e30": "whole", "": "whole",
	})
}

func TestFormatsReadBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		seconds, share := random.Int64N(2*Year)-Year, random.Int64N(Whole+1)
		accepts(t, ParseDuration, map[string]int64{FormatDuration(seconds): seconds})
		accepts(t, ParseShare, map[string]int64{FormatShare(share): share})
	}
}

func TestScaleDecimalEqualsExactArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		text := fmt.Sprintf("%d.%de%d",
			random.Int64N(1e9)>>random.IntN(30), random.Int64N(1e9)>>random.IntN(30), random.IntN(24)-12)
		scale := 1 + random.Int64N(Whole)>>random.IntN(30)
		want, _ := new(big.Rat).SetString(text)
		want.Mul(want, big.NewRat(scale, 1))
		rounded, _ := new(big.Int).SetString(want.FloatString(0), 10)
		got, exact, ok := scaleDecimal(text, scale)
		if ok != rounded.IsInt64() || (ok && (got != rounded.Int64() || exact != want.IsInt())) {
			t.Fatalf("%s times %d gives %d (exact %v, ok %v); want %s",
				text, scale, got, exact, ok, want.FloatString(3))
		}
	}
}

func BenchmarkParseTime(b *testing.B) {
	for _, text := range []string{"45d12h", "2027-07-12", "2027-07-12T16:00:00Z", "2027-07-12 16:00:00"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				if _, err := ParseTime(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
