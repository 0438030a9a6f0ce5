package folder_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
)

func filledWith(dir, text string) (*folder.Folder, error) {
	return folder.CreateFilled(dir, 1, 1, func(f *folder.Folder) error {
		return atomicfile.Write(f.Data("file"), []byte(text))
	})
}

func TestAFailedFillLeavesNothing(t *testing.T) {
	dir, full := filepath.Join(t.TempDir(), "new"), errors.New("full")
	_, err := folder.CreateFilled(dir, 1, 1, func(*folder.Folder) error {
		if folder.Exists(dir) {
			t.Error("it is a cluster before it is filled")
		}
		return full
	})
	if _, gone := os.Stat(dir); !errors.Is(err, full) || gone == nil {
		t.Errorf("got %v, and for the folder %v", err, gone)
	}
}

func TestAFillThatWasKilledAtAnyPointCanBeRepeated(t *testing.T) {
	for _, killed := range []struct {
		draft string
		moved []string
	}{
		{".rollcall-unfinished-restore", nil},
		{".rollcall-unmoved-restore", nil},
		{".rollcall-unmoved-restore", []string{"authority"}},
		{".rollcall-unmoved-restore", []string{"authority", "nodes"}},
	} {
		dir := t.TempDir()
		draft := must.Have(filledWith(filepath.Join(dir, killed.draft), "first"))
		for _, part := range killed.moved {
			must.Have(0, os.Rename(draft.Path(part), filepath.Join(dir, part)))
		}
		if _, err := folder.Open(dir); err == nil {
			t.Errorf("%v: it opens", killed)
		}
		if _, err := folder.OpenOrCreate(dir, 1, 1); err == nil || !strings.Contains(err.Error(), "restore") {
			t.Fatalf("%v: starting a cluster there gives %v", killed, err)
		}
		home := must.Have(filledWith(dir, "second"))
		if text := must.Have(os.ReadFile(home.Data("file"))); string(text) != "second" ||
			len(must.Have(os.ReadDir(dir))) != 3 {
			t.Errorf("%v: it holds %q, or more than a cluster", killed, text)
		}
	}
}

func TestAFillReplacesNoClusterEvenWithoutItsLayout(t *testing.T) {
	dir := t.TempDir()
	home := must.Have(filledWith(dir, "first"))
	if _, err := filledWith(dir, "second"); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
	must.Have(0, errors.Join(os.Mkdir(home.Path(".rollcall-unmoved-restore"), 0o700), os.Remove(home.Path("layout.json"))))
	if _, err := filledWith(dir, "second"); err == nil || string(must.Have(os.ReadFile(home.Data("file")))) != "first" {
		t.Errorf("got %v, or the data is gone", err)
	}
}

func TestAFillRemovesNoClusterInAFolderBelow(t *testing.T) {
	for _, name := range []string{".restored", ".restoring"} {
		dir := t.TempDir()
		below := must.Have(filledWith(filepath.Join(dir, name), "first"))
		_, _ = filledWith(dir, "second") // It may refuse.
		if text, err := os.ReadFile(below.Data("file")); string(text) != "first" {
			t.Errorf("%s: %v", name, err)
		}
	}
}
