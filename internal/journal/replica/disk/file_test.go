package disk_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

var damageRounds = flag.Int("rounds", 100, "how often to try each kind of damage")

// fill writes the same random records, small and large, to each disk.
func fill(t *testing.T, disks ...disk.Disk) {
	t.Helper()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 20 {
		var batch []disk.Record
		for range 30 {
			r := disk.Record{Key: fmt.Sprint("key ", random.IntN(200))}
			if size := []int{-1, 0, 40, 40, 40, 2040, 2041, 5000}[random.IntN(8)]; size >= 0 {
				r.Value = make([]byte, size)
				_, _ = source.Read(r.Value)
			}
			batch = append(batch, r)
		}
		for _, d := range disks {
			check(t, d.Write(batch))
		}
	}
}

func filledFile(t *testing.T) (path string, want []disk.Record) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "journal.db")
	memory := disk.NewMemory()
	check(t, disk.Create(path, func(d disk.Disk) error {
		fill(t, d, memory)
		return nil
	}))
	want, err := disk.List(memory, "")
	check(t, err)
	return path, want
}

func contents(path string) ([]disk.Record, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	records, err := disk.List(file, "")
	return records, errors.Join(err, file.Close())
}

func TestAFileHoldsWhatMemoryDoes(t *testing.T) {
	path, want := filledFile(t)
	if got, err := contents(path); err != nil || len(want) < 100 || !reflect.DeepEqual(got, want) {
		t.Errorf("the file holds %d records, memory %d: %v", len(got), len(want), err)
	}
}

func TestAnOpenFileThatHasLostAllItsRecordsDoesNotPassForNew(t *testing.T) {
	path, want := filledFile(t)
	file, err := disk.Open(path)
	check(t, err)
	defer file.Close()
	data, err := os.ReadFile(path)
	check(t, err)
	raw, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer raw.Close()
	_, err = raw.Write(bytes.ReplaceAll(data, []byte("records"), []byte("recordc"))) // one bit of the bucket's name
	check(t, err)

	_, getErr := disk.Get(file, want[0].Key)
	_, keysErr := file.Keys("")
	for use, err := range map[string]error{"Get": getErr, "Keys": keysErr, "Write": file.Write(want[:1])} {
		if !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("%s gave %v", use, err)
		}
	}
}

func TestCreateLeavesNoHalfFileAndReplacesNone(t *testing.T) {
	path, want := filledFile(t)
	if err := disk.Create(path, func(disk.Disk) error { return nil }); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating it again gave %v", err)
	}
	if err := disk.Create(path+"2", func(disk.Disk) error { return disk.ErrFull }); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a failed fill gave %v", err)
	}
	names, _ := filepath.Glob(path + "*")
	if got, _ := contents(path); len(names) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("the folder holds %v", names)
	}
}

// A limit on the size of files fails the very call that a full disk does.
func TestAFileThatCannotGrowIsFullAndStaysUsable(t *testing.T) {
	path, _ := filledFile(t)
	file, err := disk.Open(path)
	check(t, err)
	defer file.Close()
	if err := writeTooMuch(t, file); !errors.Is(err, disk.ErrFull) {
		t.Errorf("got %v", err)
	}
	check(t, file.Write(largeBatch()))
}

func largeBatch() []disk.Record { return []disk.Record{{Key: "large", Value: make([]byte, 16<<20)}} }

// writeTooMuch writes the largeBatch while no file may grow to hold it.
func writeTooMuch(t *testing.T, file *disk.File) error {
	t.Helper()
	var usual unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 8 << 20, Max: usual.Max}))
	defer func() { check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &usual)) }()
	return file.Write(largeBatch())
}

// Damage is harmless where it hits unused space. Anywhere else it must be reported, and nothing else will do.
func TestDamageIsNoticed(t *testing.T) {
	const page = 4096
	path, want := filledFile(t)
	whole, err := os.ReadFile(path)
	check(t, err)
	used := len(bytes.TrimRight(whole, "\x00"))
	random := rand.New(rand.NewPCG(1, 2))
	somePage := func() int { return random.IntN(used/page) * page }
	for _, kind := range []struct {
		name   string
		damage func(file []byte) []byte
	}{
		{"a bit anywhere", func(f []byte) []byte { f[random.IntN(used)] ^= 1 << random.IntN(8); return f }},
		{"a bit of a page's header", func(f []byte) []byte {
			f[somePage()+random.IntN(48)] ^= 1 << random.IntN(8)
			return f
		}},
		{"a bit of the file's headers", func(f []byte) []byte {
			f[random.IntN(2)*page+random.IntN(80)] ^= 1 << random.IntN(8)
			return f
		}},
		{"a page of zeros", func(f []byte) []byte { clear(f[somePage():][:page]); return f }},
		{"a misplaced page", func(f []byte) []byte { copy(f[somePage():][:page], f[somePage():]); return f }},
		{"one header over the other", func(f []byte) []byte {
			to := random.IntN(2)
			copy(f[to*page:][:page], f[(1-to)*page:])
			return f
		}},
		{"truncation", func(f []byte) []byte { return f[:random.IntN(used)>>random.IntN(20)] }},
	} {
		noticed := 0
		for round := range *damageRounds {
			check(t, os.Remove(path))
			check(t, os.WriteFile(path, kind.damage(bytes.Clone(whole)), 0o600))
			got, err := contents(path)
			if errors.Is(err, disk.ErrDamaged) {
				noticed++
			} else if err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s, round %d: got %d of %d records and the error %v",
					kind.name, round, len(got), len(want), err)
			}
		}
		t.Logf("%s: noticed %d times, harmless %d times", kind.name, noticed, *damageRounds-noticed)
		if noticed == 0 {
			t.Errorf("%s never did any harm", kind.name)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAKeyThatIsDamagedInUseIsNotTakenForMissing(t *testing.T) {
	for _, damaged := range []string{"result/a", "result/z"} {
		path := filepath.Join(t.TempDir(), "journal.db")
		check(t, disk.Create(path, func(d disk.Disk) error {
			one := []byte("1")
			return d.Write([]disk.Record{
				{Key: "result/f", Value: one}, {Key: "result/m", Value: one}, {Key: "result/t", Value: one},
			})
		}))
		file, err := disk.Open(path)
		check(t, err)
		whole, err := os.ReadFile(path)
		check(t, err)
		raw, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		_, err = raw.WriteAt([]byte(damaged), int64(bytes.Index(whole, []byte("result/m"))))
		check(t, errors.Join(err, raw.Close()))
		_, getErr := disk.Get(file, "result/m")
		_, keysErr := file.Keys("result/")
		if !errors.Is(getErr, disk.ErrDamaged) || !errors.Is(keysErr, disk.ErrDamaged) {
			t.Errorf("as %s, reading it gives %v and listing it %v", damaged, getErr, keysErr)
		}
		check(t, file.Close())
	}
}

func TestOnlyAFilesOwnFolderIsPrivate(t *testing.T) {
	defer unix.Umask(unix.Umask(0o022))
	above := filepath.Join(t.TempDir(), "rollcall")
	check(t, disk.Create(filepath.Join(above, "journal", "journal.db"), func(disk.Disk) error { return nil }))
	for dir, want := range map[string]fs.FileMode{above: 0o755, filepath.Join(above, "journal"): 0o700} {
		info, err := os.Stat(dir)
		check(t, err)
		if info.Mode().Perm() != want {
			t.Errorf("%s has mode %v", dir, info.Mode())
		}
	}
}

func TestASectionKeepsWhatChangesWhileItIsWritten(t *testing.T) {
	d := disk.NewMemory()
	s := disk.NewSection(d, "s/")
	for _, key := range []string{"same", "changed", "deleted"} {
		s.Put(key, []byte{})
	}
	batch, written := s.Changes()
	s.Put("changed", []byte("later"))
	s.Put("deleted", nil)
	s.Put("new", []byte("later"))
	check(t, d.Write(batch))
	written()
	if left, _ := s.Changes(); len(left) != 3 || string(s.Get("changed")) != "later" || s.Get("deleted") != nil {
		t.Errorf("still to be written: %q", left)
	}
}
