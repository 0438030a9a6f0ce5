package output

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"halvard.example/rollcall/internal/base/atomicfile"
)

// unfinishedName is the file that shows that a folder is not whole, while its items are exchanged one by one.
const unfinishedName = "INCOMPLETE"

// replace puts a draft in the place of a folder, with that folder's owner and permissions. In between, there is no
// folder. One that cannot be moved, such as a mount point or the working folder, gets the draft's contents instead.
func (g Guard) replace(target, draft string, fresh, earlier []item) error {
	parent := filepath.Dir(target)
	// The earlier folder may have to be put back, so it waits inside a locked draft, which nobody takes for abandoned.
	shelter, err := newDraft(parent, createFolder)
	if err != nil {
		return g.exchangeContents(draft, target, fresh, earlier)
	}
	defer shelter.Close()
	defer os.Remove(shelter.Name()) //nolint:errcheck // It stays only if the earlier folder is still in it.
	beside, aside := filepath.Join(shelter.Name(), "fresh"), filepath.Join(shelter.Name(), "earlier")
	if isWorkingFolder(target) || makeLike(draft, target) != nil || os.Rename(draft, beside) != nil {
		return g.exchangeContents(draft, target, fresh, earlier)
	}
	defer os.RemoveAll(beside) //nolint:errcheck // After a rename it is gone.
	if os.Rename(target, aside) != nil {
		return g.exchangeContents(beside, target, fresh, earlier)
	}
	found, err := list(aside)
	if err == nil && !slices.EqualFunc(found, earlier, func(a, b item) bool { return a.name == b.name }) {
		err = errors.New("somebody else is writing into it")
	}
	if err == nil {
		err = os.Rename(beside, target)
	}
	if err != nil {
		return errors.Join(err, os.Rename(aside, target))
	}
	_ = os.RemoveAll(aside) // What stays is an abandoned draft.
	return atomicfile.SyncFolder(parent)
}

func isWorkingFolder(dir string) bool {
	here, _ := os.Stat(".") // Without either, they are not the same.
	there, _ := os.Stat(dir)
	return os.SameFile(here, there)
}

func makeLike(dir, model string) error {
	info, err := os.Stat(model)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if err := os.Chown(dir, int(owner.Uid), int(owner.Gid)); err != nil {
		return err
	}
	return os.Chmod(dir, info.Mode())
}

// exchangeContents replaces the earlier items of target with the fresh ones of draft.
// Until it is done the receipt lists both, so that a repeat can clear up after a crash.
func (g Guard) exchangeContents(draft, target string, fresh, earlier []item) error {
	sign := []item{{name: unfinishedName}}
	text := []byte("This folder is not whole. Repeat the command that wrote it, with --force.\n")
	if err := atomicfile.Write(filepath.Join(draft, unfinishedName), text); err != nil {
		return err
	}
	if err := g.mark(draft, sign); err != nil {
		return err
	}
	if err := writeReceipt(target, draft, slices.Concat(earlier, fresh, sign)); err != nil {
		return err
	}
	if err := moveItems(draft, target, sign); err != nil {
		return err
	}
	for _, item := range slices.Backward(earlier) {
		if item.name == unfinishedName {
			continue
		}
		if err := os.Remove(filepath.Join(target, item.name)); err != nil {
			return err
		}
	}
	if err := moveItems(draft, target, fresh); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(target, unfinishedName)); err != nil {
		return err
	}
	return writeReceipt(target, draft, fresh)
}

func moveItems(from, to string, items []item) error {
	for _, item := range items {
		if filepath.Dir(item.name) != "." {
			continue
		}
		if err := os.Rename(filepath.Join(from, item.name), filepath.Join(to, item.name)); err != nil {
			return err
		}
	}
	return nil
}
