package stored_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/cli"
)

// Release 2ef3e40e wrote this backup. Its record has had updates with states, two logs of signals, and copies without
// a date. The switch is on 10 May 2021.
const withUpdates = "testdata/updates.backup"

func TestARecordWithUpdatesAndSignalsTakesMore(t *testing.T) {
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "rows.csv")
	rollcall(t, data, "restore", withUpdates, "--replicas", "1")
	rollcall(t, data, "amend", "real", "--new-model")
	rollcall(t, data, "step", "real", "switch", "--performed", "2021-05-10", "--note", "Ceremony 2")
	want := map[string]string{
		"cache": "validates", "home": "validates", "signalled": "validates", "stranger": "validates",
		"looked": "fails", "relapsed": "fails",
		"foreign": "unknown", "disk": "unknown", "copied": "unknown", "parked": "unknown",
	}
	expect := func(after string) {
		t.Helper()
		if diff := cmp.Diff(want, verdictsAtSwitch(t, data, "real")); diff != "" {
			t.Fatalf("after %s:\n%s", after, diff)
		}
	}
	expect("the upgrade")

	everybody := "id,owner\n"
	for id := range want {
		everybody += id + ",Another\n"
	}
	const signals = "id,source,anchors,observed_at\n"
	for _, step := range []struct {
		flag, rows string
		changed    map[string]string
	}{
		{"--update", everybody, nil},
		{"--update", signals + "relapsed,signal,K1 K2,2021-05-01\nlooked,signal,K1,2021-05-19", nil},
		{"--update", "id,updates\ncopied,manual\nparked,manual", nil},
		{"--update", "id,anchors,observed_at\ncopied,K1 K2,2021-04-01", map[string]string{"copied": "validates"}},
		{"--update", signals + "foreign,signal,K1 K2,2021-05-06\nsignalled,signal,K1,2021-05-20",
			map[string]string{"foreign": "validates", "signalled": "fails"}},
		{"--retract", "id,learned,observed_at\nlooked,K1,2021-05-20", nil},
		{"--retract", signals + "looked,signal,K1,2021-05-19", map[string]string{"looked": "validates"}},
	} {
		check(t, os.WriteFile(file, []byte(step.rows), 0o600))
		args := []string{"amend", "real", step.flag, file, "--reason", "The owner has answered"}
		if step.flag == "--retract" { // Another file of that release may have given the same.
			var said bytes.Buffer
			if code := cli.Main(append(args, "--data", data), &said, &said); code != 2 {
				t.Errorf("bad news is retracted alone, with exit code %d: %s", code, &said)
			}
			rest := filepath.Join(dir, "rest.csv")
			check(t, os.WriteFile(rest, []byte("id\nlooked"), 0o600))
			args = append(args, "--update", rest)
		}
		rollcall(t, data, args...)
		maps.Copy(want, step.changed)
		expect(step.flag + " " + step.rows)
	}
	record := filepath.Join(dir, "record.json")
	rollcall(t, data, "journal", "real", "--export", record)
	rollcall(t, data, "journal", "--verify", record, "--rehearse")
}

// Whoever got no answer before the upgrade must not be told afterwards that nothing was saved.
func TestARepeatPassesBeforeTheRunIsCarriedOver(t *testing.T) {
	dir := t.TempDir()
	data, file := filepath.Join(dir, "data"), filepath.Join(dir, "rows.csv")
	rollcall(t, data, "restore", withUpdates, "--replicas", "1")
	report := rollcall(t, data, "report", "real", "--json")
	for rows, want := range map[string]int{"id\nlooked": 0, "id\nnewcomer": 3} {
		check(t, os.WriteFile(file, []byte(rows), 0o600))
		var said bytes.Buffer
		if code := cli.Main([]string{"amend", "real", "--update", file, "--data", data}, &said, &said); code != want {
			t.Errorf("the update %q exits with %d: %s", rows, code, &said)
		}
	}
	if diff := cmp.Diff(string(report), string(rollcall(t, data, "report", "real", "--json"))); diff != "" {
		t.Errorf("the report has changed:\n%s", diff)
	}
}
