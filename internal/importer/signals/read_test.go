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
