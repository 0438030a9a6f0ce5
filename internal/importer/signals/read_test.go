package signals_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/importer/signals"
)

func TestEverySpellingGivesTheSameLog(t *testing.T) {
	const want = "a 2027-01-01 [1];a 2027-01-02 [1 20];b 2027-01-01 [1 20];"
	for _, text := range []string{
		"2027-01-02 a 1,20 7\n2027-01-01 b 20,1\n2027-01-01 a 1",
		"# collector\r2027-01-02 a 1,20\r2027-01-01 b 1,20\r\n2027-01-01 a 1\r",
		"date,source,tags,count\n2027-01-02,a,\"1,20\",7\n\"2027-01-01\",\"b\",\"1,20\"\n,,,\n2027-01-01,a,1,20\n",
		"\ufeff2027-01-02T23:59:59Z;a;_TA-0001-0014.\n2027/1/1\tb\t_ta-0001-0014\n2027-01-01|a|1,1",
	} {
		log, err := signals.Parse("f", strings.NewReader(text))
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		var got strings.Builder
		for i, source := range log.Sources {
			for _, signal := range log.Of(i) {
				fmt.Fprintf(&got, "%s %s %v;", source, signal.Day.Time().Format(time.DateOnly), log.Sets[signal.Set])
			}
		}
		if got.String() != want || len(log.Sets) != 2 || log.Holders()[1] != 2 {
			t.Errorf("%q: got %s, %v", text, got.String(), log.Holders())
		}
	}
}

func TestNoTagOrSourceIsDroppedSilently(t *testing.T) {
	const good = "2027-01-01 a 1111\n"
	for text, want := range map[string]string{
		`2027-01-01,a,"1111 2222"`:                             "[[1111 2222]]",
		"2027-01-01,a,1111;2222,7":                             "[[1111 2222]]",
		"2027-01-01 a 1111;2222":                               "[[1111 2222]]",
		`2027-01-01,a,"1111",2222`:                             "[[1111]]",
		"2027-01-01 a 1111 2222\n2027-01-01 b 1111,2222 1":     "[[1111] [1111 2222]]",
		"Signals up to Aug 20 2027\ndate source tags\n" + good: "[[1111]]",
		"Signals, RFC 8145\nWho has told us of 38696\n" + good: "[[1111]]",
		"2027-01-01 a _ta-0457 _ta-08ae":                       `f:1: "_ta-08ae" is not a count`,
		"2027-01-01 a 1111 banana":                             `f:1: "banana" is not a count`,
		"2027-01-01 b 267862\n" + good:                         "[[] [1111]]",
		good + "2027-01-01 b 2222,267862 1":                    "[[1111] [2222]]",
		good + "2027-01-01 b _ta-08ae-zz":                      "[[1111] [2222]]",
		good + "2027-01-01 b _ta-":                             "[[1111] []]",
		good + "2027-01-01 b 11112222\n2027-01-01 c 11112222":  `f:2: "11112222" is not a list of key tags`,
		good + "2027-01-01 b 1111,":                            "is not a list of key tags",
		"2027-01-01 a 1111,":                                   "is not a list of key tags",
		"2027-01-01,a,,2222":                                   "f:1: the line has an empty cell",
		"2027-01-01\ta\t\t2222":                                "f:1: the line has an empty cell",
		"date,source,tags\n2027-01-01,a,1111,2222":             "f:2: 2222 may be a count",
		"2027-01-01 a 1111 2222":                               "f:1: 2222 may be a count",
		"Aug 20 2027 b 1111\n" + good:                          "f:1: the line has 5 columns",
		"Title\nyesterday 192.0.2.1 _ta-0457\n" + good:         "f:2: ",
	} {
		log, err := signals.Parse("f", strings.NewReader(text))
		if err == nil {
			err = log.CheckCounts(func(tag uint16) bool { return tag == 2222 })
		}
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(log.Sets)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}
