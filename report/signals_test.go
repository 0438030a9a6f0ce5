package report_test

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/report"
)

func TestALagGivesWayOnlyToEvidenceAsGood(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 3, n, 0, 0, 0, 0, time.UTC) }
	both := []string{"K1", "K2"}
	lag := report.Signals{Day: day(10), Sources: 100, Keys: both, Lagging: both[1:]}
	for name, c := range map[string]struct {
		next report.Signals
		lags bool
	}{
		"later, half as many": {report.Signals{Day: day(11), Sources: 50, Keys: both}, false},
		"the same day":        {report.Signals{Day: day(10), Sources: 100, Keys: both}, false},
		"earlier":             {report.Signals{Day: day(9), Sources: 500, Keys: both}, true},
		"too few":             {report.Signals{Day: day(11), Sources: 49, Keys: both}, true},
		"another key":         {report.Signals{Day: day(11), Sources: 100, Keys: both[:1]}, true},
	} {
		if report.Standing([]report.Signals{lag, c.next}).Lags() != c.lags {
			t.Errorf("%s: want a lag %v", name, c.lags)
		}
	}
}

func TestEachLagStandsForEachKeyInAnyOrder(t *testing.T) {
	found := func(day int, sources int64, keys, lagging string) report.Signals {
		date := time.Date(2027, 3, day, 0, 0, 0, 0, time.UTC)
		return report.Signals{Day: date, Sources: sources, Keys: strings.Fields(keys), Lagging: strings.Fields(lagging)}
	}
	for _, c := range []struct {
		name, want string
		findings   []report.Signals
	}{
		{"a few good signals", "B", []report.Signals{found(10, 100, "A B", "B"), found(11, 3, "A B", "")}},
		{"news of another key", "B", []report.Signals{found(10, 100, "A B", "B"), found(11, 100, "A", "")}},
		{"news of one of two keys", "B", []report.Signals{found(10, 100, "A B", "A B"), found(11, 100, "A", "")}},
		{"news of each key", "", []report.Signals{
			found(10, 100, "A B", "A B"), found(11, 100, "A", ""), found(12, 100, "B", ""),
		}},
		{"sources that halve twice", "B", []report.Signals{
			found(10, 100, "B", "B"), found(11, 50, "B", "B"), found(12, 25, "B", ""),
		}},
		{"news between two lags", "B", []report.Signals{
			found(10, 100, "B", "B"), found(11, 100, "B", ""), found(12, 10, "B", "B"),
		}},
		{"lags of two keys", "A B", []report.Signals{found(10, 100, "B", "B"), found(11, 100, "A", "A")}},
	} {
		for range c.findings {
			c.findings = append(c.findings[1:], c.findings[0])
			inOneLog := report.Standing(c.findings)
			got := report.Standing([]report.Signals{*inOneLog})
			if strings.Join(got.Lagging, " ") != c.want || !got.Equal(*inOneLog) {
				t.Errorf("%s: %v, and when that is saved %v", c.name, inOneLog, got)
			}
		}
	}
}
