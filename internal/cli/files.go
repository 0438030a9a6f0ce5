package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/output"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/deploy/node"
)

// The annotations of the flags that name outputs.
const (
	fileAnnotation   = "output-file"
	folderAnnotation = "output-folder"
)

// writesFiles gives a command --force, and has the files that these flags name checked before it starts.
func writesFiles(cmd *cobra.Command, flags ...string) {
	if cmd.Flags().Lookup("force") == nil {
		cmd.Flags().Bool("force", false, "replace an output that already exists")
	}
	for _, flag := range flags {
		cobra.CheckErr(cmd.Flags().SetAnnotation(flag, fileAnnotation, nil))
	}
}

// writesFolder is writesFiles for a folder.
func writesFolder(cmd *cobra.Command, flag string) {
	writesFiles(cmd)
	cobra.CheckErr(cmd.Flags().SetAnnotation(flag, folderAnnotation, nil))
}

// checkOutputs sets the rules for a command's outputs, and refuses any that would break them.
func (a *app) checkOutputs(cmd *cobra.Command) (err error) {
	force, _ := cmd.Flags().GetBool("force") // A command that writes nothing has no such flag.
	a.output = output.Guard{
		Command: cmd.CommandPath(), Force: force, Spare: successor{}.spare,
		IsData: isDataFolder, OnStdout: a.yieldStdout,
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		path := flag.Value.String()
		if err != nil || path == "" {
			return
		}
		if _, ok := flag.Annotations[folderAnnotation]; ok {
			err = a.output.CheckFolder(path)
		} else if _, ok := flag.Annotations[fileAnnotation]; ok {
			err = a.output.CheckFile(path)
		}
	})
	return err
}

// yieldStdout leaves standard output to a file that the operator has sent there.
func (a *app) yieldStdout() {
	a.stdout = a.stderr
	if stderr, err := os.Stderr.Stat(); err == nil && output.IsStdout(stderr) {
		a.stdout = io.Discard
	}
}

func isReadOnly(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// blameDisk keeps a disk that is full or may not be used from passing for an internal error.
func blameDisk(err error) error {
	switch {
	case fault.KindOf(err) != fault.Internal:
		return err
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EFBIG):
		return fault.Unavailablef("%w", err).WithFix("free some space and try again")
	case errors.Is(err, syscall.EACCES), errors.Is(err, syscall.EROFS):
		return fault.BadInputf("%w", err).WithFix("run this as a user who may write there, or on a copy")
	}
	return err
}

// isDataFolder recognises the folder of any cluster or node, whether or not --data names it.
func isDataFolder(dir string) bool {
	return folder.Exists(dir) && (exists(dir+"/authority") || exists(dir+"/nodes")) || node.IsDataFolder(dir)
}

// writeFile writes a file that the operator named.
func (a *app) writeFile(path string, write func(io.Writer) error) error {
	return a.output.File(path, 0o666, write)
}

// writeBytes is writeFile for contents that are already whole.
func (a *app) writeBytes(path string, data []byte) error {
	return a.writeFile(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
