package host

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// Limits on one host.
const (
	maxFileBytes = 4 << 20
	maxHostBytes = 16 << 20
	maxTokens    = 300_000
	// maxLuaBytes is small because a syntax tree can take 500 times its text.
	maxLuaBytes = 256 << 10
	maxEntries  = 20_000
	maxScans    = 2_000
	maxOpened   = 2_000
	// Policy zones are read as streams.
	maxPolicyBytes, maxPolicyRules = 256 << 20, 10_000_000
)

// A source is the text of one file, with ordinary line ends.
type source struct {
	// name is the file's path inside the folder.
	name, text string
	// written is the text before it was cleaned.
	written string
	// oddity names something that an editor left in the file, and that text lacks.
	oddity  string
	hasCRLF bool
}

var pasted = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

// uncommentedSpace matches a no-break space outside the comments of a zone file. In BIND's syntax,
// a semicolon starts none.
var uncommentedSpace = regexp.MustCompile(`(?m)^[^;\n]*\x{a0}`)

func newSource(name string, data []byte) source {
	file := source{name: name, text: string(data), hasCRLF: bytes.Contains(data, []byte("\r\n"))}
	file.written = file.text
	switch {
	case strings.Contains(file.text, "\u00a0") && (uncommentedSpace.Match(data) || strings.Contains(file.text, "};")):
		file.oddity = "a no-break space"
	case bytes.Count(data, []byte("\r")) > bytes.Count(data, []byte("\r\n")):
		file.oddity = "a carriage return for a line's end"
	}
	if strings.ContainsAny(file.text, "\r\u00a0") {
		file.text = pasted.Replace(file.text)
	}
	return file
}

// A folder holds copies of a host's files, in their original layout or any part of it.
// Everything is opened through an os.Root, so neither a path nor a link leads outside.
type folder struct {
	path string
	root *os.Root
	// alone is the one file that the user named, if they did not name the folder.
	// The rest may belong to other hosts, so they are not listed.
	alone       string
	isForeign   func(path string) bool
	files, dirs []string
	// cutShort says why the lists are incomplete.
	cutShort error
	// packages holds the version of each that is installed, once that has been looked up.
	packages map[string]string
	// oddWords holds, for each configuration that has been read, its words that have an odd space.
	oddWords map[string][]token

	// globbed is set once a wildcard has been expanded.
	globbed bool

	// These count the work done against the limits.
	opened, bytes, scans, rules int
}

func besideFile(name string, isForeign func(string) bool) *folder {
	return &folder{path: filepath.Dir(name), alone: filepath.Base(name), isForeign: isForeign}
}

func openFolder(name string) (*folder, error) {
	f := &folder{path: name}
	if err := f.open(); err != nil {
		return nil, input.Unreadable(name, err)
	}
	f.cutShort = fs.WalkDir(f.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return fmt.Errorf("%s cannot be listed", name)
		case len(f.files)+len(f.dirs) == maxEntries:
			return fmt.Errorf(
				"the folder is over the limit of %d files for one host (for a folder of hosts, use --hosts)",
				maxEntries)
		case !entry.IsDir():
			f.files = append(f.files, name)
		case name != "." && entry.Name()[0] == '.':
			return fs.SkipDir
		default:
			f.dirs = append(f.dirs, name)
		}
		return nil
	})
	return f, nil
}

func (f *folder) open() (err error) {
	if f.root == nil {
		f.root, err = os.OpenRoot(f.path)
	}
	return err
}

func (f *folder) close() {
	if f.root != nil {
		_ = f.root.Close() // It was only read.
	}
}

// openFile refuses one of over so many bytes.
func (f *folder) openFile(name string, most int64) (*os.File, error) {
	f.opened++
	if f.opened > maxOpened || f.bytes > maxHostBytes {
		return nil, fmt.Errorf("the host is over the limit of %d files or %d MiB", maxOpened, maxHostBytes>>20)
	}
	target := f.target(name)
	if f.belongsToAnother(target) {
		return nil, errors.New("it belongs to another host")
	}
	// Opening a pipe would wait for ever.
	if info, err := f.root.Stat(target); err != nil || !info.Mode().IsRegular() {
		return nil, errors.New("it is not an ordinary file inside the folder")
	} else if info.Size() > most {
		return nil, fmt.Errorf("it is over the limit of %d MiB", most>>20)
	}
	file, err := f.root.Open(target)
	return file, errors.Unwrap(err)
}

func (f *folder) read(name string) (source, error) {
	file, err := f.openFile(name, maxFileBytes)
	if err != nil {
		return source{}, err
	}
	defer file.Close()
	raw, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return source{}, err
	}
	data, err := io.ReadAll(input.Text(bytes.NewReader(raw)))
	f.bytes += len(data)
	read := newSource(name, data)
	if !bytes.Equal(raw, data) {
		read.oddity = "a byte order mark"
	}
	return read, err
}

// target follows links to absolute paths, which mean the machine's files and so are looked up in the copy.
func (f *folder) target(name string) string {
	const mostLinks = 8
	for range mostLinks {
		onHost, err := f.root.Readlink(name)
		if err != nil {
			break
		}
		next, ok := f.locate(name, onHost)
		if !ok || !path.IsAbs(onHost) && !f.has(path.Join(path.Dir(name), onHost)) {
			break
		}
		name = next
	}
	return name
}

// distinct drops the names that are links to another of them.
func (f *folder) distinct(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		target := f.target(name)
		return target != name && slices.Contains(names, target)
	})
}

// isLone reports whether a single file came, without any of the machine's layout.
func (f *folder) isLone() bool {
	return f.alone != "" || len(f.files) == 1 && len(f.dirs) == 1 // That is the folder itself.
}

// hasName reports whether the end of a path matches one of the patterns, in any letter case.
// A pattern that starts with a slash must match the whole path.
func hasName(name string, patterns ...string) bool {
	name = "/" + strings.ToLower(name)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		start := len(name)
		for range strings.Count(pattern, "/") + 1 {
			start = max(strings.LastIndexByte(name[:start], '/'), 0)
		}
		end := name[start+1:]
		if pattern[0] == '/' {
			end = name
		}
		matched, _ := path.Match(pattern, end) // A malformed pattern matches nothing.
		return matched
	})
}

// matching lists the folder's files with one of the given names, but for the samples in a program's documentation.
func (f *folder) matching(patterns ...string) (names []string) {
	for _, name := range f.files {
		if hasName(name, patterns...) && !strings.Contains("/"+name, "/share/doc/") {
			names = append(names, name)
		}
	}
	return names
}

// withSlashes writes a Windows path as a Unix one, without its drive.
func withSlashes(onHost string) string {
	onHost = strings.ReplaceAll(onHost, `\`, "/")
	if strings.Index(onHost, ":/") == 1 {
		return onHost[len("C:"):]
	}
	return onHost
}

func (f *folder) has(name string) bool {
	if f.alone == "" {
		return slices.Contains(f.files, name) || slices.Contains(f.dirs, name)
	}
	if f.open() != nil || f.belongsToAnother(name) {
		return false
	}
	_, err := f.root.Stat(name)
	return err == nil
}

func (f *folder) belongsToAnother(name string) bool {
	return f.isForeign != nil && name != f.alone && name != "." && f.isForeign(filepath.Join(f.path, name))
}
