package display

import (
	"testing"
	"time"
)

func TestWording(t *testing.T) {
	day := time.Date(2028, 7, 11, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ got, want string }{
		{Count(2000000), "2,000,000"},
		{Plural(1, "resolver"), "1 resolver"},
		{Plural(0, "user"), "0 users"},
		{Percent(0, 0), "0%"},
		{Percent(1, 2000000), "<0.01%"},
		{Percent(1999999, 2000000), ">99.9%"},
		{Percent(1, 200), "0.50%"},
		{Duration(0), "0s"},
		{Duration(200), "3m 20s"},
		{Duration(86400 + 59), "1d"},
		{Duration(-45*86400 - 12*3600), "-45d 12h"},
		{Time(day), "2028-07-11"},
		{Time(day.Add(16 * time.Hour)), "2028-07-11 16:00"},
		{Time(day.Add(5 * time.Second)), "2028-07-11 00:00:05"},
		{Safe("Þórshöfn 東京"), "Þórshöfn 東京"},
		{Safe("a\x1b[2J\r\nb\u202e"), `a\x1b[2J\r\nb\u202e`},
		{SafeLines("a\x07\nb"), "a\\a\nb"},
		{Argument("isp-core-1"), "isp-core-1"},
		{Argument("it's $(big)"), `'it'\''s $(big)'`},
		{Argument(""), "''"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}
