package output

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
)

// CheckFile returns the refusal that File would, so that a command can give it before any long work.
func (g Guard) CheckFile(path string) error {
	if g.IsStream(path) {
		return nil
	}
	target, err := g.locateFile(path)
	if err != nil {
		return err
	}
	return g.checkReplaceable(path, target)
}

func (g Guard) locateFile(path string) (string, error) {
	target, err := g.locate(path)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(target)
	switch {
	case err == nil && !info.Mode().IsRegular(), os.IsPathSeparator(path[len(path)-1]):
		return "", fault.BadInputf("this is a folder or a device").At(path, 0).WithFix("name a file")
	case exists(target) && !g.Force:
		return "", alreadyExists(path)
	}
	return target, nil
}

// File puts at path all that write gives it, or nothing. Missing folders are created.
// A new file gets perm, less the umask; a replaced one is no more open than it was.
// A pipe, a terminal or standard output is written to as it is.
func (g Guard) File(path string, perm fs.FileMode, write func(io.Writer) error) error {
	if g.IsStream(path) {
		return stream(path, write)
	}
	target, err := g.locateFile(path)
	if err != nil {
		return err
	}
	if old, err := os.Stat(target); err == nil {
		perm &= old.Mode()
	}
	dir := filepath.Dir(target)
	draft, err := newDraft(dir, func(name string) (*os.File, error) {
		return os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	})
	if err != nil {
		return cannotWrite(path, err)
	}
	publish := func(draft, target string) error {
		if err := atomicfile.Claim(draft, target); !g.Force || !errors.Is(err, fs.ErrExist) {
			return err
		}
		defer takeTurn(target)() // So no command replaces a file that it has not looked at.
		if err := g.checkReplaceable(path, target); err != nil {
			return err
		}
		return os.Rename(draft, target)
	}
	var own error // of write, which words it itself
	err = atomicfile.Finish(draft, target, publish, func(draft *os.File) error {
		own = write(namedWriter{draft, path})
		return own
	})
	switch {
	case own != nil || err == nil:
		return own
	case fault.KindOf(err) != fault.Internal:
		return err
	case errors.Is(err, fs.ErrExist):
		return alreadyExists(path)
	}
	return cannotWrite(path, err)
}

// checkReplaceable returns a refusal if there is a file at target that must stay.
func (g Guard) checkReplaceable(path, target string) error {
	if g.Spare == nil {
		return nil
	}
	file, err := os.Open(target)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fault.Refusedf("this file cannot be read, and is left as it is: %w", errors.Unwrap(err)).At(path, 0).
			WithFix("write to another file, or remove this one")
	}
	defer file.Close()
	return g.Spare(path, file)
}

// IsStream reports whether what is written to a path cannot be replaced, as with a pipe.
func (g Guard) IsStream(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	}
	device := info.Mode()&fs.ModeCharDevice != 0
	if IsStdout(info) && !device && g.OnStdout != nil {
		g.OnStdout()
	}
	return device || info.Mode()&fs.ModeNamedPipe != 0 || IsStdout(info)
}

// IsStdout reports whether a file is the one that standard output goes to.
func IsStdout(file fs.FileInfo) bool {
	stdout, _ := os.Stdout.Stat() // Without it, nothing is the same file.
	return os.SameFile(file, stdout)
}

func stream(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return cannotWrite(path, err)
	}
	return errors.Join(write(namedWriter{file, path}), file.Close())
}

// A namedWriter reports a failed write under the output's name.
type namedWriter struct {
	file *os.File
	path string
}

func (w namedWriter) Write(data []byte) (int, error) {
	n, err := w.file.Write(data)
	if err != nil {
		return n, cannotWrite(w.path, err)
	}
	return n, nil
}

func alreadyExists(path string) error {
	return fault.BadInputf("the file already exists, and is left as it is").At(path, 0).
		WithFix("write somewhere else, or replace it with --force")
}
