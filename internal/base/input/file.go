// Package input reads files and values the way people write them.
//
// Every error is a fault.BadInput that names the likely fix. The Parse functions
// read one value; a Document adds the file and line for values in YAML or JSON.
package input

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

// MaxFileBytes limits a hand-written file, such as a plan or a list of groups.
const MaxFileBytes = 8 << 20

// Text returns r as UTF-8, following a UTF-8 or UTF-16 byte order mark if there is one.
func Text(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// ReadFile returns the Text of a file, and refuses one of more than limit bytes.
func ReadFile(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, Unreadable(path, err)
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() <= limit {
		if err := memory.Fits(2 * info.Size()); err != nil { // It is read in pieces, and faster than a guard acts.
			return nil, fault.From(err).At(path, 0)
		}
	}
	return ReadText(path, file, limit)
}

// ReadText is ReadFile for one that is open.
func ReadText(path string, file io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(Text(file), limit+1))
	if err != nil {
		return nil, Unreadable(path, err)
	}
	if int64(len(data)) > limit {
		return nil, TooLarge(path, limit)
	}
	return data, nil
}

// Unreadable reports a failure to open or read a file that the user named.
func Unreadable(path string, err error) *fault.Error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	return fault.BadInputf("cannot read the file: %w", err).At(path, 0).WithFix("check the path")
}

// TooLarge reports a file of more than limit bytes.
func TooLarge(path string, limit int64) *fault.Error {
	return fault.BadInputf("the file is over the limit of %d MiB", limit>>20).At(path, 0).
		WithFix("check that this is the file you meant")
}
