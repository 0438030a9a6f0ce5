package stored_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/cli"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service/audit"
	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// An archive holds one release's data folder with a throwaway authority,
// its backup, and for each run what the release exported and showed.
const (
	archives    = "testdata/folders"
	dataFolder  = "data"
	shownFolder = "shown"
)

// An unpacked archive is a copy that a test may change.
type unpacked struct{ release }

func (u unpacked) data() string              { return u.path(dataFolder) }
func (u unpacked) shown(name string) release { return release(u.path(shownFolder + "/" + name)) }

func (u unpacked) runs() (names []string) {
	for _, folder := range must.Have(os.ReadDir(u.path(shownFolder))) {
		names = append(names, folder.Name())
	}
	return names
}

func (u unpacked) ledger(t *testing.T) *journal.Ledger {
	t.Helper()
	ledger, err := jobs.ReadBackup(bytes.NewReader(u.read(backupFile)))
	check(t, err)
	return ledger.Ledger
}

func eachArchive(t *testing.T, test func(*testing.T, unpacked)) {
	t.Helper()
	for _, file := range must.Have(os.ReadDir(archives)) {
		t.Run(file.Name(), func(t *testing.T) {
			archive := must.Have(zip.OpenReader(filepath.Join(archives, file.Name())))
			defer archive.Close()
			dir := t.TempDir()
			check(t, os.CopyFS(dir, archive))
			test(t, unpacked{release(dir)})
		})
	}
}

func runNames(t *testing.T, listing []byte) (names []string) {
	t.Helper()
	var list struct{ Runs []struct{ Name string } }
	check(t, json.Unmarshal(listing, &list))
	for _, run := range list.Runs {
		names = append(names, run.Name)
	}
	return slices.Sorted(slices.Values(names))
}

// historyIn returns an export without its signature and attachments, which `journal --json` does not print.
func historyIn(t *testing.T, export []byte) []byte {
	t.Helper()
	var members map[string]json.RawMessage
	check(t, json.Unmarshal(export, &members))
	for _, name := range []string{"plans", "populations", "reports", "chunks", "logs", "signature", "authority"} {
		delete(members, name)
	}
	return must.Have(json.Marshal(members))
}

func TestAFolderAndItsBackupShowEveryRunAsItWasSaved(t *testing.T) {
	testsize.Long(t)
	eachArchive(t, func(t *testing.T, u unpacked) {
		for _, data := range []string{u.data(), u.restored(t)} {
			if diff := cmp.Diff(u.runs(), runNames(t, rollcall(t, data, "runs", "--all", "--json"))); diff != "" {
				t.Errorf("the runs differ from those that were stored:\n%s", diff)
			}
			for _, name := range u.runs() {
				shown := u.shown(name)
				rollcall(t, data, "journal", "--verify", shown.path(exportFile))
				check(t, holds(historyIn(t, shown.read(exportFile)), rollcall(t, data, "journal", name, "--json")))
				check(t, holds(shown.read(reportFile), rollcall(t, data, "report", name, "--json")))
				rollcall(t, data, "report", name, "--html", filepath.Join(t.TempDir(), "record.html"))
			}
		}
	})
}

func TestEverySealHasItsReportAndShares(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		ledger := u.ledger(t)
		check(t, ledger.Verify())
		for _, name := range u.runs() {
			for _, entry := range must.Have(ledger.History(name)).Entries {
				if entry.Kind != journal.KindReport {
					continue
				}
				shares, err := ledger.Attachment(entry.Seal.SharesHash)
				if err != nil || journal.Hash(shares) != entry.Seal.SharesHash {
					t.Errorf("entry %d of %s has lost its shares: %v", entry.Seq, name, err)
				}
			}
		}
	})
}

func TestAWorkersBlocksHoldTheVerdictsThatWereSealed(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		blocks := must.Have(store.Open(u.path("data/nodes/worker-1/blocks"), 1<<30, slog.New(slog.DiscardHandler)))
		defer blocks.Close()
		actual := must.Have(u.ledger(t).Run("real")) // Its resolvers make one shard.
		var shown report.Report
		check(t, json.Unmarshal(u.shown(actual.Name).read(reportFile), &shown))
		for i, want := range shown.Phases {
			block := blocks.Read(store.Key(must.Have(hex.DecodeString(actual.Phases[i].Key))))[0]
			records := make([]verdict.Record, actual.Resolvers)
			check(t, verdictblock.Read(block, []keyset.Key{{Name: "K1"}, {Name: "K2"}}, records))
			got := map[verdict.Verdict]int64{}
			for _, record := range records {
				got[record.Verdict]++
			}
			hash := sha256.Sum256(block)
			if journal.Hash(hash[:]) != want.Digest || got[verdict.Validates] != want.Validates ||
				got[verdict.Fails] != want.Fails {
				t.Errorf("the block of %s counts %v, and its report %+v", want.Step, got, want.Counts)
			}
		}
	})
}

// Verdicts of another model are refused, since this release could only pass off its own for them.
func TestVerdictsAreTheStoredOnesOrRefused(t *testing.T) {
	eachArchive(t, func(t *testing.T, u unpacked) {
		var stdout, stderr bytes.Buffer
		code := cli.Main([]string{"verdicts", "amended", "--phase", "baseline", "--data", u.data()}, &stdout, &stderr)
		if must.Have(u.ledger(t).Run("amended")).Model == jobs.Model {
			diff := cmp.Diff(resolvers(u.shown("amended").read(verdictsFile)), resolvers(stdout.Bytes()))
			if diff != "" {
				t.Errorf("the verdicts differ from those that were stored:\n%s%s", diff, &stderr)
			}
		} else if code != 3 || !strings.Contains(stderr.String(), "--new-model") {
			t.Errorf("got exit code %d and %q, want a refusal that names the way on", code, &stderr)
		}
	})
}

// Moving on reads each run's plan, its manifest and its inventory's chunks.
func TestEveryRunMovesOnToThisModel(t *testing.T) {
	testsize.Long(t)
	eachArchive(t, func(t *testing.T, u unpacked) {
		for _, name := range u.runs() {
			rollcall(t, u.data(), "amend", name, "--new-model")
			got := rollcall(t, u.data(), "verdicts", name, "--phase", "baseline")
			if diff := cmp.Diff(resolvers(u.shown(name).read(verdictsFile)), resolvers(got)); diff != "" {
				t.Errorf("the resolvers of %s differ from those that were stored:\n%s", name, diff)
			}
			stored := must.Have(audit.Read(t.Context(), bytes.NewReader(u.shown(name).read(exportFile)), nil))
			record := filepath.Join(t.TempDir(), "record.json")
			rollcall(t, u.data(), "journal", name, "--export", record)
			rollcall(t, u.data(), "journal", "--verify", record, "--head", stored.Head, "--ca",
				u.path("data/authority/ca.pem"))
		}
		rollcall(t, u.data(), "step", "branch", "revoke")
		rollcall(t, u.data(), "step", "real", "revoke", "--performed", "2027-04-11T10:00:00Z", "--note",
			"Ceremony 3", "--reason", "agreed")

		// That record now has seals of two models, forecasts and a performed date.
		record := filepath.Join(t.TempDir(), "record.json")
		rollcall(t, u.data(), "journal", "real", "--export", record)
		rollcall(t, u.data(), "journal", "--verify", record, "--rehearse")
	})
}

func TestADryRunLeavesAFolderToItsRelease(t *testing.T) {
	testsize.Long(t)
	eachArchive(t, func(t *testing.T, u unpacked) {
		runs := slices.DeleteFunc(must.Have(u.ledger(t).Runs()), func(r journal.Run) bool { return !r.Actual })
		if u.ledger(t).Format() != journal.CommandFormat-1 || len(runs) == 0 {
			t.Skip("it is not the last release's")
		}
		var preview struct{ Entries []journal.Entry }
		shown := rollcall(t, u.data(), "amend", runs[0].Name, "--new-model", "--dry-run", "--json")
		check(t, json.Unmarshal(shown, &preview))
		rollcall(t, u.data(), "backup", u.path("after"))
		after := must.Have(jobs.ReadBackup(bytes.NewReader(u.read("after"))))
		if len(preview.Entries) == 0 || after.Format() == journal.CommandFormat {
			t.Errorf("it has shown %d entries, and left format %d", len(preview.Entries), after.Format())
		}
	})
}
