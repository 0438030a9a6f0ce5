package folder_test

import (
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
)

// plant writes a file, and checks at the end of the test that it is as it was.
func plant(t *testing.T, dir, name string) {
	path := filepath.Join(dir, name)
	if err := atomicfile.Write(path, []byte("mine")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if data, _ := os.ReadFile(path); string(data) != "mine" {
			t.Errorf("%s was deleted or replaced", name)
		}
	})
}

func TestANewClusterReplacesNoFile(t *testing.T) {
	for _, name := range []string{"authority/ca-key.pem", "members/operator/key.pem", "cluster.json", "viewer.json"} {
		dir := t.TempDir()
		plant(t, dir, name)
		_, local := folder.OpenOrCreate(dir, 1, 1)
		_, remote := folder.CreateRemote(dir, []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"})
		if fault.KindOf(local) != fault.BadInput || fault.KindOf(remote) != fault.BadInput {
			t.Errorf("beside %s, got %v and %v", name, local, remote)
		}
	}
}

func TestAFolderKeepsAClusterFileThatItDidNotWrite(t *testing.T) {
	dir := t.TempDir()
	home := must.Have(folder.OpenOrCreate(dir, 1, 1))
	plant(t, dir, "cluster.json")
	lease := must.Have(home.Lease())
	defer lease.Close()
	must.Have(lease.Listen(0))
	if err := home.EnrollAll(); err != nil {
		t.Fatal(err)
	}
	if err := home.WriteClientFiles(); fault.KindOf(err) != fault.BadInput {
		t.Errorf("got %v", err)
	}
}

func TestAnInterruptedCreationIsBegunAgain(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{".creating", "authority/ca-key.pem"} {
		if err := atomicfile.Write(filepath.Join(dir, name), nil); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := folder.OpenOrCreate(dir, 1, 1); err != nil {
		t.Error(err)
	}
}
