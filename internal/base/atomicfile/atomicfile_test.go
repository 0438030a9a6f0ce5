package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestTheFolderAboveEachNewOneIsSynced(t *testing.T) {
	root := t.TempDir()
	for _, want := range [][]string{{filepath.Join(root, "a"), root}, nil} {
		var synced []string
		err := makeFolder(filepath.Join(root, "a", "b"), 0o700, func(dir string) error {
			synced = append(synced, dir)
			return SyncFolder(dir)
		})
		if err != nil || !slices.Equal(synced, want) {
			t.Errorf("synced %q, want %q: %v", synced, want, err)
		}
	}
}

func TestAFileIsReplacedOnlyIfItWouldChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	write := func(text string) os.FileInfo {
		must.Have(0, Write(path, []byte(text)))
		return must.Have(os.Stat(path))
	}
	first := write("one")
	if !os.SameFile(first, write("one")) || os.SameFile(first, write("two")) {
		t.Error("the same contents were written again, or others were not")
	}
}

func TestCreateNeedsNoHardLinks(t *testing.T) {
	link = func(string, string) error { return fs.ErrPermission }
	t.Cleanup(func() { link = os.Link })
	path := filepath.Join(t.TempDir(), "file")
	create := func(text string) error {
		return Create(path, func(draft *os.File) error {
			_, err := draft.WriteString(text)
			return err
		})
	}
	must.Have(0, create("one"))
	if err := create("two"); !errors.Is(err, fs.ErrExist) || string(must.Have(os.ReadFile(path))) != "one" {
		t.Errorf("a second file of that name gives %v", err)
	}
}

func TestKeepNeedsNoHardLinks(t *testing.T) {
	link = func(string, string) error { return fs.ErrPermission }
	t.Cleanup(func() { link = os.Link })
	path := filepath.Join(t.TempDir(), "file")
	must.Have(0, Write(path, []byte("one")))
	must.Have(0, Keep(path, path+".old"))
	must.Have(0, Write(path, []byte("two")))
	err := Keep(path, path+".old")
	if !errors.Is(err, fs.ErrExist) || string(must.Have(os.ReadFile(path+".old"))) != "one" {
		t.Errorf("keeping a second file under that name gives %v", err)
	}
}
