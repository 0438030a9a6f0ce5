package output

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
)

func TestAFolderThatIsSetAsideIsNotTakenForAbandoned(t *testing.T) {
	const items = 500
	parent := t.TempDir()
	target := filepath.Join(parent, "out")
	for i := range items {
		if err := os.MkdirAll(filepath.Join(target, strconv.Itoa(i)), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	ended := make(chan struct{}, 1)
	go func() {
		defer func() { ended <- struct{}{} }()
		for range 20 {
			draft, err := newDraft(target, createFolder)
			if err != nil {
				t.Error(err)
				return
			}
			// A command that clears drafts away may still hold the folder's lock from the last time that it was aside.
			held := must.Have(os.Open(target))
			_ = syscall.Flock(int(held.Fd()), syscall.LOCK_EX)
			time.AfterFunc(time.Millisecond, func() { _ = held.Close() })
			if (Guard{}).replace(target, draft.Name(), nil, nil) == nil {
				t.Error("a folder with unexpected items was replaced")
			}
			_ = draft.Close()
		}
	}()
	for len(ended) == 0 {
		removeAbandonedDrafts(parent)
	}
	if left := len(must.Have(os.ReadDir(target))); left != items {
		t.Errorf("%d of %d items were put back", left, items)
	}
}
