package disk_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func TestUnderALimitAFileTakesNoAddressesInAdvance(t *testing.T) {
	path, _ := filledFile(t)
	var usual unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_AS, &usual))
	check(t, unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: min(1<<60, usual.Max), Max: usual.Max}))
	defer func() { check(t, unix.Setrlimit(unix.RLIMIT_AS, &usual)) }()
	file := must.Have(disk.Open(path))
	defer file.Close()
	var mapped int64
	for line := range strings.Lines(string(must.Have(os.ReadFile("/proc/self/maps")))) {
		if strings.Contains(line, path) {
			var from, to int64
			must.Have(fmt.Sscanf(line, "%x-%x", &from, &to))
			mapped += to - from
		}
	}
	if size := must.Have(os.Stat(path)).Size(); mapped < size || mapped > 2*size {
		t.Errorf("a file of %d bytes has taken %d addresses", size, mapped)
	}
}
