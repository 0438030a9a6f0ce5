package output_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/output"
)

var errHalfWay = errors.New("half way")

func wantFiles(t *testing.T, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (!entry.IsDir() || strings.Contains(path, "draft")) {
			text, _ := fs.ReadFile(os.DirFS("."), path)
			got[path] = string(text)
		}
		return err
	})
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if (err == nil) != (text == "") || err != nil && !strings.Contains(err.Error(), text) {
		t.Fatalf("got the error %v, want %q", err, text)
	}
}

func TestAFileAppearsWholeOrNotAtAll(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func(force bool, text string, then error) error {
		return output.Guard{Force: force}.File("out/a", 0o666, func(w io.Writer) error {
			_, err := io.WriteString(w, text)
			return errors.Join(err, then)
		})
	}
	wantError(t, write(false, "half", errHalfWay), "half way")
	wantFiles(t, map[string]string{})
	wantError(t, write(false, "first", nil), "")
	wantError(t, write(false, "second", nil), "already exists")
	wantError(t, write(true, "half", errHalfWay), "half way")
	wantFiles(t, map[string]string{"out/a": "first"})
	wantError(t, write(true, "second", nil), "")
	wantFiles(t, map[string]string{"out/a": "second"})
}

func TestAFileThatAppearsMeanwhileIsKept(t *testing.T) {
	t.Chdir(t.TempDir())
	err := output.Guard{}.File("a", 0o666, func(io.Writer) error { return os.WriteFile("a", []byte("theirs"), 0o600) })
	wantError(t, err, "already exists")
	wantFiles(t, map[string]string{"a": "theirs"})
}

func TestAFolderReplacesOnlyAnEarlierOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func(force bool, name string, then error) error {
		return output.Guard{Force: force}.Folder("out/", []string{"*.txt"}, func(draft string) error {
			return errors.Join(os.WriteFile(filepath.Join(draft, name), nil, 0o600), then)
		})
	}
	wantError(t, write(false, "1.txt", errHalfWay), "half way")
	wantFiles(t, map[string]string{})
	wantError(t, write(false, "1.txt", nil), "")
	wantError(t, write(false, "2.txt", nil), "not an empty folder")
	wantError(t, write(true, "2.txt", errHalfWay), "half way")
	wantFiles(t, map[string]string{"out/1.txt": ""})
	wantError(t, write(true, "2.txt", nil), "")
	wantError(t, os.WriteFile("out/plan.yaml", nil, 0o600), "")
	wantError(t, write(true, "3.txt", nil), "holds plan.yaml")
	wantFiles(t, map[string]string{"out/2.txt": "", "out/plan.yaml": ""})
}
