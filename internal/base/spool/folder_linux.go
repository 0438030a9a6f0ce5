package spool

import "golang.org/x/sys/unix"

func inMemory(dir string) bool {
	var system unix.Statfs_t
	err := unix.Statfs(dir, &system)
	kind := uint32(system.Type) // Its width and sign differ between processors.
	return err == nil && (kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC)
}
