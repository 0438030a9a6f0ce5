package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/parquet-go/parquet-go"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

var sample = []Verdict{
	{Resolver: "a-1", Group: "a", Owner: "Acme, \"the\" ISP\nLtd", Phase: "switch", Verdict: "fails",
		Cause:        "lost-state",
		FirstFailure: new(time.Date(2028, 7, 11, 16, 0, 5, 0, time.UTC)), SecondsFailing: 90,
		FailingAtEnd: true, Trusts: []string{"K1"}, Users: 7},
	{
		Resolver: "a-2", Group: "a", Owner: "=1+1", Phase: "switch", Verdict: "validates", AtRisk: true,
		Risk: "late-start", Trusts: []string{"K1", "K2"},
	},
	{Resolver: "a-3", Group: "a", Phase: "switch", Verdict: "unknown", Cause: "offline", Trusts: []string{}},
}

// inBatches writes the sample with an empty batch before, between and after.
func inBatches(t *testing.T, format Format) []byte {
	t.Helper()
	var out bytes.Buffer
	table := NewWriter[Verdict](&out, format)
	for _, batch := range [][]Verdict{nil, sample[:2], nil, sample[2:], nil} {
		commit, err := table.Prepare(batch)
		check(t, err)
		check(t, commit())
	}
	check(t, table.Close())
	return out.Bytes()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCSV(t *testing.T) {
	want := `resolver,group,owner,phase,verdict,cause,first_failure,seconds_failing,failing_at_end,at_risk,trusts,users
a-1,a,"Acme, ""the"" ISP
Ltd",switch,fails,lost-state,2028-07-11T16:00:05Z,90,true,false,K1,7
a-2,a,'=1+1,switch,validates,,,0,false,true,K1 K2,0
a-3,a,,switch,unknown,offline,,0,false,false,,0
`
	if diff := cmp.Diff(want, string(inBatches(t, CSV))); diff != "" {
		t.Error(diff)
	}
}

func TestNoCellOfACSVIsAFormula(t *testing.T) {
	for _, text := range []string{"=A1", "+1", "-1", "@SUM(A1)", "\t=A1", "  =A1"} {
		var out bytes.Buffer
		check(t, WriteAll(&out, CSV, []Verdict{
			{Resolver: text, Group: text, Owner: text, Phase: text, Trusts: []string{text}},
		}))
		rows, err := csv.NewReader(&out).ReadAll()
		check(t, err)
		for _, column := range []int{0, 1, 2, 3, 10} {
			if cell := rows[1][column]; cell != "'"+text {
				t.Errorf("%s is %q for %q", rows[0][column], cell, text)
			}
		}
	}
}

func TestNoCellOfACSVCommandsATerminal(t *testing.T) {
	var out bytes.Buffer
	check(t, WriteAll(&out, CSV, []Verdict{{Owner: "a\x1b[2J\u009b\r"}}))
	if want := `a\x1b[2J\u009b\r`; !strings.Contains(out.String(), want) {
		t.Errorf("got %q, want %s in it", out.String(), want)
	}
}

func TestParquetJoinsSmallBatches(t *testing.T) {
	const rows = 40_000 // More than a file can have row groups.
	var out bytes.Buffer
	table := NewWriter[Verdict](&out, Parquet)
	for i := range int64(rows) {
		commit, err := table.Prepare([]Verdict{{Users: i}})
		check(t, err)
		check(t, commit())
	}
	check(t, table.Close())
	got, err := parquet.Read[Verdict](bytes.NewReader(out.Bytes()), int64(out.Len()))
	check(t, err)
	for i := range rows {
		if got[i].Users != int64(i) {
			t.Fatalf("row %d is row %d", i, got[i].Users)
		}
	}
}

func TestTheLargestRunFitsInOneParquetFile(t *testing.T) {
	rows := 0
	for group := range parquet.MaxRowGroups {
		rows += groupRows(group)
	}
	if most := population.MaxResolvers * (plan.MaxSteps + 1); rows < most {
		t.Errorf("a file holds %d rows of %d", rows, most)
	}
}

func TestTypedFormatsKeepEveryValue(t *testing.T) {
	readJSON := func(data []byte) (rows []Verdict, err error) { return rows, json.Unmarshal(data, &rows) }
	for format, read := range map[Format]func([]byte) ([]Verdict, error){
		JSON: readJSON,
		JSONLines: func(data []byte) ([]Verdict, error) {
			return readJSON([]byte("[" + strings.ReplaceAll(strings.TrimSpace(string(data)), "\n", ",") + "]"))
		},
		Parquet: func(data []byte) ([]Verdict, error) {
			return parquet.Read[Verdict](bytes.NewReader(data), int64(len(data)))
		},
	} {
		got, err := read(inBatches(t, format))
		check(t, err)
		if diff := cmp.Diff(sample, got); diff != "" {
			t.Errorf("%s: %s", format, diff)
		}

		var empty bytes.Buffer
		check(t, WriteAll[Verdict](&empty, format, nil))
		if got, err := read(empty.Bytes()); err != nil || len(got) > 0 {
			t.Errorf("an empty %s table reads as %v with the error %v", format, got, err)
		}
	}
}
