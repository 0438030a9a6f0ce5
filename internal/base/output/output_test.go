package output_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/output"
)

var errHalfWay = errors.New("half way")

func wantFiles(t *testing.T, want map[string]string) {
	t.Helper()
	got := map[string]string{}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() != ".rollcall-output" && (!entry.IsDir() || strings.Contains(path, "draft")) {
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

// writeFolder writes empty files into out.
func writeFolder(guard output.Guard, then func() error, names ...string) error {
	return guard.Folder("out/", func(draft string) (err error) {
		for _, name := range names {
			path := filepath.Join(draft, name)
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
		}
		return errors.Join(err, then())
	})
}

func succeed() error { return nil }

func TestAFolderAppearsWholeOrNotAtAll(t *testing.T) {
	t.Chdir(t.TempDir())
	force, halfWay := output.Guard{Force: true}, func() error { return errHalfWay }
	wantError(t, writeFolder(output.Guard{}, halfWay, "1.txt"), "half way")
	wantFiles(t, map[string]string{})
	wantError(t, writeFolder(output.Guard{}, succeed, "1/a.txt"), "")
	wantError(t, writeFolder(output.Guard{}, succeed, "2.txt"), "not an empty folder")
	wantError(t, writeFolder(force, halfWay, "2.txt"), "half way")
	wantFiles(t, map[string]string{"out/1/a.txt": ""})
	wantError(t, writeFolder(force, succeed, "2/b.txt"), "")
	wantError(t, writeFolder(force, succeed, "3.txt"), "")
	wantFiles(t, map[string]string{"out/3.txt": ""})
}

func TestForceReplacesOnlyWhatTheCommandWrote(t *testing.T) {
	for culprit, change := range map[string]func() error{
		"1/b.txt": func() error { return os.WriteFile("out/1/b.txt", nil, 0o600) },
		"1/a.txt": func() error { return os.WriteFile("out/1/a.txt", []byte("edited"), 0o600) },
		"2.txt":   func() error { return os.Rename("out/1/a.txt", "out/2.txt") },
		"sent":    func() error { return os.Mkdir("out/sent", 0o700) },
		"link":    func() error { return os.Symlink("1/a.txt", "out/link") },
		"1":       func() error { return os.Remove("out/.rollcall-output") },
	} {
		for _, meanwhile := range []bool{false, true} {
			t.Chdir(t.TempDir())
			guard, during := output.Guard{Force: true}, change
			wantError(t, writeFolder(guard, succeed, "1/a.txt"), "")
			if !meanwhile {
				wantError(t, change(), "")
				during = succeed
			}
			wantError(t, writeFolder(guard, during, "new.txt"), "holds "+culprit+",")
			_, err := os.Lstat("out/" + culprit)
			wantError(t, err, "")
		}
	}
	t.Chdir(t.TempDir())
	wantError(t, writeFolder(output.Guard{Command: "remedy"}, succeed, "a"), "")
	wantError(t, writeFolder(output.Guard{Command: "owners", Force: true}, succeed, "a"), "holds a,")
}

func TestOnlyAbandonedDraftsAreRemoved(t *testing.T) {
	t.Chdir(t.TempDir())
	wantError(t, os.MkdirAll("out/.rollcall-draft-AAAAAAAAAA/1", 0o700), "")
	wantError(t, os.WriteFile(".rollcall-draft-BBBBBBBBBB", nil, 0o600), "")
	wantError(t, os.WriteFile(".rollcall-draft-notes", nil, 0o600), "")
	wantError(t, writeFolder(output.Guard{}, succeed, "1.txt"), "")
	err := output.Guard{}.File("a", 0o666, func(io.Writer) error {
		return output.Guard{}.File("b", 0o666, func(io.Writer) error { return nil })
	})
	wantError(t, err, "")
	wantFiles(t, map[string]string{"out/1.txt": "", "a": "", "b": "", ".rollcall-draft-notes": ""})
}

// A reader stands in for a crash: it sees each state that one could leave.
func TestAFolderThatExistsIsNeverSeenInPart(t *testing.T) {
	t.Chdir(t.TempDir())
	wantError(t, os.Mkdir("out", 0o711), "")
	before, _ := os.Stat("out")
	var names []string
	for i := range 300 {
		names = append(names, strconv.Itoa(i))
	}
	for range 2 {
		written := make(chan error, 1)
		go func() { written <- writeFolder(output.Guard{Force: true}, succeed, names...) }()
		for len(written) == 0 {
			opened, _ := os.Stat("out")
			seen, _ := filepath.Glob("out/[0-9]*")
			if still, _ := os.Stat("out"); os.SameFile(opened, still) && len(seen)%len(names) != 0 {
				t.Errorf("it holds %d of %d files", len(seen), len(names))
				break
			}
		}
		wantError(t, <-written, "")
	}
	if after, err := os.Stat("out"); err != nil || after.Mode() != before.Mode() {
		t.Errorf("its permissions have changed: %v", err)
	}
}

func TestTheWorkingFolderStays(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"first", "second"} {
		wantError(t, output.Guard{Force: true}.Folder(".", func(draft string) error {
			return os.WriteFile(filepath.Join(draft, name), nil, 0o600)
		}), "")
		wantFiles(t, map[string]string{name: ""})
	}
}

func TestForceReplacesOnlyAFileThatItHasLookedAt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "highest")
	var group sync.WaitGroup
	for n := range byte(32) {
		guard := output.Guard{Force: true, Spare: func(_ string, file *os.File) error {
			if old, err := io.ReadAll(file); err != nil || old[0] > n {
				return fault.Refusedf("it holds more")
			}
			time.Sleep(time.Duration(32-n) * time.Millisecond) // Without turns, the lowest comes last.
			return nil
		}}
		group.Go(func() {
			err := guard.File(path, 0o600, func(w io.Writer) error {
				_, err := w.Write([]byte{n})
				return err
			})
			if err != nil && fault.KindOf(err) != fault.Refused {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if got, err := os.ReadFile(path); err != nil || got[0] != 31 {
		t.Errorf("the file holds %v, %v", got, err)
	}
}

func TestForceWaitsForNoLockOfTheUsers(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"nightly", "."} {
		must.Have(0, os.WriteFile("nightly", []byte("old"), 0o600))
		locked := must.Have(os.Open(name))
		must.Have(0, syscall.Flock(int(locked.Fd()), syscall.LOCK_EX))
		err := output.Guard{Force: true}.File("nightly", 0o600, func(io.Writer) error { return nil })
		must.Have(0, errors.Join(err, locked.Close()))
		wantFiles(t, map[string]string{"nightly": ""})
	}
}
