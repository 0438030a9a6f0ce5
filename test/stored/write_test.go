package stored_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

var newRelease = flag.String("release", "", "write today's stored data as the release of this name")

func TestWriteANewRelease(t *testing.T) {
	if *newRelease == "" {
		t.Skip("this adds to testdata; run it with -release NAME")
	}
	r, data := release(filepath.Join("testdata/releases", *newRelease)), filepath.Join(t.TempDir(), "data")
	check(t, os.Mkdir(string(r), 0o750))
	save := func(file string, content []byte) { check(t, os.WriteFile(r.path(file), content, 0o600)) }

	// The amendment supersedes the first reports, and the last step saved leads to a safe point.
	const inputs = "testdata/inputs/"
	rollcall(t, data, "rehearse", inputs+"plan.yaml", "--population", inputs+"inventory.csv",
		"--name", run, "--through", "publish", "--note", "Première")
	rollcall(t, data, "amend", run, "--population", inputs+"inventory.csv", "--population", inputs+"groups.yaml")
	// Repeats of a step change nothing, but bring on a checkpoint. So the file has both that and a log.
	for range 256 {
		rollcall(t, data, "step", run, "publish", "--no-wait")
	}
	rollcall(t, data, "step", run, "switch")

	rollcall(t, data, "backup", r.path(backupFile))
	rollcall(t, data, "journal", run, "--export", r.path(exportFile))
	save(reportFile, rollcall(t, data, "report", run, "--json"))
	save(verdictsFile, rollcall(t, data, "verdicts", run, "--phase", "baseline"))

	// The rest of the data folder is private keys, and copies that can be computed again.
	home, name := must.Have(folder.Open(data)), folder.NodeName(pki.Replica, 1)
	save(replica.FileName, must.Have(os.ReadFile(filepath.Join(home.Data(name), replica.FileName))))
	save(identityFile, must.Have(json.Marshal(replica.Identity{Cluster: home.Cluster(), Name: name, Members: []string{name}})))
}
