package spool_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/spool"
)

func TestItReadsTheSameOnEitherSideOfItsLimit(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	s := spool.New(5)
	for range 2 {
		var want string
		for _, part := range []string{"abc", "de", "f", "ghijklm"} {
			must.Have(io.WriteString(s, part))
			want += part
			if got := string(must.Have(io.ReadAll(s.Reader()))); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		if left := must.Have(os.ReadDir(dir)); len(left) > 0 {
			t.Errorf("a killed process would leave %v", left)
		}
		s.Reset()
	}
}

func TestItNeedsAFolderOnlyPastItsLimit(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	s := spool.New(3)
	must.Have(io.WriteString(s, "abc"))
	if _, err := io.WriteString(s, "d"); fault.KindOf(err) != fault.Unavailable || s.Err() == nil {
		t.Errorf("got %v", err)
	}
}

func TestALargeOneReadsTheSameWithAndWithoutAFolder(t *testing.T) {
	part := bytes.Repeat([]byte("abcdefg"), 1<<20)
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		t.Setenv("TMPDIR", dir)
		s := spool.New(1 << 30)
		for range 4 {
			must.Have(s.Write(part))
		}
		if !bytes.Equal(must.Have(io.ReadAll(s.Reader())), bytes.Repeat(part, 4)) {
			t.Errorf("it differs in %s", dir)
		}
		s.Reset()
	}
}
