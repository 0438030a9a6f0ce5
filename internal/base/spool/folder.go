package spool

import (
	"os"

	"golang.org/x/sys/unix"
)

// onDisk is the temporary folder that file-hierarchy(7) sets aside for large files.
var onDisk = "/var/tmp"

// Folder returns where a large temporary file goes. That is TMPDIR unless its files are memory, as on a tmpfs,
// which counts against the process's limit and cannot be taken back from it.
func Folder() string {
	if inMemory(os.TempDir()) && !inMemory(onDisk) && unix.Access(onDisk, unix.W_OK) == nil {
		return onDisk
	}
	return os.TempDir()
}
