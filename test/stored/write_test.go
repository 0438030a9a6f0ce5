package stored_test

import (
	"archive/zip"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

var (
	newRelease = flag.String("release", "", "write the stored data of the release of this name")
	binary     = flag.String("binary", "rollcall", "that release's program")
)

func TestWriteANewRelease(t *testing.T) {
	if *newRelease == "" {
		t.Skip("this adds to testdata; run it with -release NAME -binary PATH")
	}
	dir := t.TempDir()
	released := func(line string) []byte {
		cmd := exec.Command(*binary, append(strings.Fields(line), "--data", filepath.Join(dir, dataFolder))...)
		cmd.Dir = "testdata/inputs"
		output, err := cmd.Output()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 3 && len(output) > 0 {
			return output // A no-go is a result.
		}
		check(t, err)
		return output
	}

	// The amendment supersedes the first reports, and the last step saved leads to a safe point.
	released("rehearse plan.yaml --population inventory.csv --name amended --through publish --note Première")
	released("amend amended --population inventory.csv --population groups.yaml")
	released("step amended switch")
	released("branch amended --at switch --plan later.yaml --name branch --through switch")
	// Repeats of a step change nothing, but bring on a checkpoint. So the replica's file has both that and a log.
	for range 256 {
		released("step amended switch --no-wait")
	}
	released("rehearse plan.yaml --population inventory.csv --name real --actual")
	released("step real publish --performed 2027-01-11T14:05:00Z --note Ceremony-1")
	released("step real switch --performed 2027-03-02T09:00:00Z --note Ceremony-2")
	// This one overloads a site, so it has shares.
	released("rehearse plan.yaml --population storm.yaml --name storm --through switch --seed 18446744073709551615")
	released("sweep plan.yaml --population inventory.csv --seeds 2..3")
	// This record has updates, signals, a promise and a saved log that lags.
	const tags = " --key 1111=K1 --key 2222=K2"
	released("rehearse plan.yaml --population sources.csv --name " + evidenced + " --actual")
	released("step " + evidenced + " publish --performed 2027-01-11 --note Ceremony-1")
	released("import signals signals.dat --plan plan.yaml --output " + filepath.Join(dir, signalsFile) + tags)
	released("amend " + evidenced + " --update seen.csv")
	released("amend " + evidenced + " --update " + filepath.Join(dir, signalsFile))
	released("amend " + evidenced + " --add-population promise.yaml")
	released("observe " + evidenced + " lag.dat --save" + tags)

	released("backup " + filepath.Join(dir, backupFile))
	for _, name := range runNames(t, released("runs --all --json")) {
		shown := release(filepath.Join(dir, shownFolder, name))
		check(t, os.MkdirAll(string(shown), 0o750))
		released("journal " + name + " --export " + shown.path(exportFile))
		check(t, os.WriteFile(shown.path(reportFile), released("report "+name+" --json"), 0o600))
		check(t, os.WriteFile(shown.path(verdictsFile), released("verdicts "+name+" --phase baseline"), 0o600))
	}

	file := must.Have(os.OpenFile(filepath.Join(archives, *newRelease+".zip"),
		os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600))
	archive := zip.NewWriter(file)
	check(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}
