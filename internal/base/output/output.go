// Package output writes the files and folders that an operator names. Each
// appears whole or not at all, replaces nothing unasked, and stays out of the
// folders in which Rollcall keeps its own data.
package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/base/fault"
)

// A Guard holds the rules for one command's outputs.
type Guard struct {
	// Command names the command, whose output folders no other replaces.
	Command string
	// Force allows an existing output to be replaced, which spares deleting it first; there is no gain to measure. It
	// is off because a mistyped path would cost a file. Turn it on to write an output again on purpose. See
	// journal/guarding-files.md.
	Force bool
	// Spare returns a refusal if the file at path must stay in spite of Force. It may be nil.
	Spare func(path string, file *os.File) error
	// IsData reports whether a folder is one that nothing may be written into, at any depth. It may be nil.
	IsData func(dir string) bool
	// OnStdout is called if a file is standard output, to which nothing else may then be written. It may be nil.
	OnStdout func()
}

// locate returns where a write to path would land, once links are followed.
func (g Guard) locate(path string) (string, error) {
	if path == "" {
		return "", fault.BadInputf("the output has no name")
	}
	target, err := followLinks(path)
	if err != nil {
		return "", cannotWrite(path, err)
	}
	for dir := target; g.IsData != nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if g.IsData(dir) {
			return "", fault.BadInputf("this is in the data folder %s, and is left as it is", dir).At(path, 0).
				WithFix("write somewhere else")
		}
	}
	return target, nil
}

// followLinks returns the absolute path without links. Its last elements need not exist.
func followLinks(path string) (string, error) {
	if !filepath.IsAbs(path) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		// Join would cancel "link/.." before the link is followed.
		path = here + string(filepath.Separator) + path
	}
	target, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return target, err
	}
	parent, name := filepath.Split(path)
	parent, err = followLinks(parent[:max(len(parent)-1, 1)])
	if err != nil {
		return "", err
	}
	return filepath.Join(parent, name), nil
}

// cannotWrite blames the name that the operator gave, and not the draft's.
func cannotWrite(path string, err error) error {
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		err = cause.Err
	}
	return fault.BadInputf("cannot be written: %w", err).At(path, 0)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
