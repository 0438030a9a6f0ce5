package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"halvard.example/rollcall/internal/base/fault"
)

// writeFile writes a file that the operator named. After an error it leaves it empty,
// so that half an export cannot pass for a whole one.
func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return fault.BadInputf("%w", err)
	}
	if err = write(file); err != nil {
		_ = file.Truncate(0) // A pipe or a device has nothing to take back.
	}
	return errors.Join(err, file.Close())
}

// writeBytes is writeFile for contents that are already whole.
func writeBytes(path string, data []byte) error {
	return writeFile(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// createFile writes a file that people will edit, so it never replaces one.
func createFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) //nolint:gosec // Plans are public.
	if errors.Is(err, fs.ErrExist) {
		return alreadyExists(path)
	}
	if err != nil {
		return fault.BadInputf("%w", err).WithFix("check that the folder exists and can be written")
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func alreadyExists(path string) error {
	return fault.BadInputf("the file already exists, and is left as it is").At(path, 0).
		WithFix("move it away, or write somewhere else")
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
