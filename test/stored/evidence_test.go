package stored_test

import (
	"bytes"
	"encoding/csv"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cli"
)

// Archives have this record from 2c2f673d on, with the rows that the release imported for it.
const evidenced, signalsFile = "evidenced", "signals.csv"

// verdictsAtSwitch returns each resolver's verdict in that phase.
func verdictsAtSwitch(t *testing.T, data, run string) map[string]string {
	t.Helper()
	const id, verdict = 0, 4
	verdicts, table := map[string]string{}, rollcall(t, data, "verdicts", run, "--phase", "switch")
	for _, record := range must.Have(csv.NewReader(bytes.NewReader(table)).ReadAll())[1:] {
		verdicts[record[id]] = record[verdict]
	}
	return verdicts
}

func TestUpdatesPromisesAndLogsStillCountUnderThisModel(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		if !slices.Contains(u.runs(), evidenced) {
			t.Skip("this release stored no such record")
		}
		data := u.data()
		rollcall(t, data, "amend", evidenced, "--new-model")
		rollcall(t, data, "step", evidenced, "switch", "--performed", "2027-03-02", "--note", "Ceremony 2")
		const campus, bank, shop, library, school = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4", "192.0.2.5"
		want := map[string]string{
			campus: "validates", bank: "validates", shop: "validates", library: "fails", school: "validates",
		}
		expect := func(after string) {
			t.Helper()
			if diff := cmp.Diff(want, verdictsAtSwitch(t, data, evidenced)); diff != "" {
				t.Fatalf("after %s:\n%s", after, diff)
			}
		}
		expect("the upgrade")

		var said bytes.Buffer
		revoke := []string{"step", evidenced, "revoke", "--performed", "2027-04-11", "--note", "Ceremony 3", "--dry-run"}
		code := cli.Main(append(revoke, "--data", data), &said, &said)
		if text := said.String(); code != 3 || !strings.Contains(text, "lag") || !strings.Contains(text, "promise") {
			t.Errorf("the gate exits with %d, and should name the lag and the promise: %s", code, text)
		}

		retract := func(file string) {
			t.Helper()
			rollcall(t, data, "amend", evidenced, "--retract", file, "--reason", "It was mistaken")
			expect("retracting " + file)
		}
		want[bank] = "fails"
		retract("testdata/inputs/promise.yaml")
		want[shop] = "fails"
		retract(u.path(signalsFile))

		const prefix, signal = "198.51.100.0/24", "id,source,anchors,observed_at\n198.51.100."
		for _, rows := range []string{
			"id\n" + prefix, signal + "7,signal,K1,2027-02-20", signal + "8,signal,K1 K2,2027-02-22",
		} {
			check(t, os.WriteFile(u.path("rows.csv"), []byte(rows), 0o600))
			rollcall(t, data, "amend", evidenced, "--update", u.path("rows.csv"))
		}
		want[prefix] = "unknown"
		expect("a prefix's signals")
		rollcall(t, data, "amend", evidenced, "--population", "testdata/inputs/sources.csv", "--reason", "It has closed")
		delete(want, prefix)
		delete(want, school)
		expect("a whole new population")
	})
}

func TestANewModelWithANewPopulationKeepsTheUpdates(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		if !slices.Contains(u.runs(), evidenced) {
			t.Skip("this release stored no such record")
		}
		rollcall(t, u.data(), "amend", evidenced, "--new-model", "--population", "testdata/inputs/sources.csv",
			"--reason", "The school has closed")
		rollcall(t, u.data(), "step", evidenced, "switch", "--performed", "2027-03-02", "--note", "Ceremony 2")
		want := map[string]string{
			"192.0.2.1": "validates", "192.0.2.2": "fails", "192.0.2.3": "validates", "192.0.2.4": "fails",
		}
		if diff := cmp.Diff(want, verdictsAtSwitch(t, u.data(), evidenced)); diff != "" {
			t.Error(diff)
		}
	})
}
