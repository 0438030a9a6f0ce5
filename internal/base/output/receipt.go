package output

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/parallel"
)

// receiptName is the hidden file in which an output folder lists what was written into it.
const receiptName = ".rollcall-output"

// An item is a file or subfolder of an output folder.
type item struct {
	name string // relative to the folder
	kind fs.FileMode
	// mark is a hash of the command, the name and the contents. A receipt has one on each line.
	mark string
}

// list returns what is in a folder, parents first, apart from its receipt and drafts. It sets no marks.
func list(dir string) (items []item, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case draftName.MatchString(name) && entry.IsDir():
			return fs.SkipDir
		case name != "." && name != receiptName && !draftName.MatchString(name):
			items = append(items, item{name: name, kind: entry.Type()})
		}
		return nil
	})
	return items, err
}

func (g Guard) mark(dir string, items []item) error {
	return parallel.Try(len(items), func(i int) error {
		hash := sha256.New()
		_, _ = fmt.Fprintf(hash, "%q %q %v\n", g.Command, items[i].name, items[i].kind) // A hash takes everything.
		if items[i].kind.IsRegular() {
			if err := copyFile(hash, filepath.Join(dir, items[i].name)); err != nil {
				return err
			}
		}
		items[i].mark = fmt.Sprintf("%x", hash.Sum(nil))
		return nil
	})
}

func copyFile(to io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, file)
	return err
}

// firstForeign marks a folder's items, and returns the name of one that its receipt lacks, if there is any.
func (g Guard) firstForeign(dir string, items []item) (string, error) {
	receipt, _ := os.ReadFile(filepath.Join(dir, receiptName)) // Without one, everything is foreign.
	if len(receipt) == 0 {
		return items[0].name, nil
	}
	if err := g.mark(dir, items); err != nil {
		return "", err
	}
	marks := strings.Fields(string(receipt))
	slices.Sort(marks)
	for _, item := range items {
		if _, listed := slices.BinarySearch(marks, item.mark); !listed {
			return item.name, nil
		}
	}
	return "", nil
}

// writeReceipt goes by way of a draft folder, so that a crash leaves nothing else behind in dir.
func writeReceipt(dir, draft string, items []item) error {
	var receipt []byte
	for _, item := range items {
		receipt = append(append(receipt, item.mark...), '\n')
	}
	written := filepath.Join(draft, receiptName)
	if err := atomicfile.Write(written, receipt); err != nil {
		return err
	}
	return os.Rename(written, filepath.Join(dir, receiptName))
}
