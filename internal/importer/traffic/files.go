package traffic

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/plan"
)

// A File is a capture, and the site at which it was made.
type File struct {
	Site, Path string
	// found is set if it was only found in a folder, and so may be of another kind.
	found bool
}

// read returns no summary for a file that was found, and is no capture.
func (f File) read(ctx context.Context, ports []uint16, visitors []capture.Visitor) (capture.Summary, error) {
	summary, err := capture.Read(ctx, f.Path, ports, visitors...)
	if f.found && errors.Is(err, capture.ErrNoCapture) {
		err = nil
	}
	return summary, err
}

// Named returns the files of some arguments like SITE=PATH, where the path may be a folder or have wildcards.
func Named(arguments []string) (files []File, _ error) {
	namedBy := map[string]int{}
	for i, argument := range arguments {
		site, pattern, ok := strings.Cut(argument, "=")
		if !ok || site == "" || pattern == "" {
			return nil, fault.BadInputf("--site: %s does not name a site and its capture", input.Quote(argument)).
				WithFix("write it like --site north=north.pcap")
		}
		matches, err := filesAt(site, pattern)
		if err != nil {
			return nil, err
		}
		for _, file := range matches {
			target := targetOf(file.Path)
			if by, known := namedBy[target]; !known {
				files, namedBy[target] = append(files, file), i
			} else if by != i {
				return nil, fault.BadInputf("the capture is given twice").At(file.Path, 0).WithFix(giveOnce)
			}
		}
	}
	return files, nil
}

const giveOnce = "give it once, so that its queries count once"

// targetOf returns the same path for a file and for the links to it.
func targetOf(path string) string {
	whole, _ := filepath.Abs(path)            // Without a working folder, no file can be read either.
	target, _ := filepath.EvalSymlinks(whole) // A pipe has none.
	return cmp.Or(target, whole)
}

func filesAt(site, pattern string) (files []File, _ error) {
	matches := []string{pattern}
	if _, err := os.Stat(pattern); err != nil {
		matches, _ = filepath.Glob(pattern) // A bad pattern is a missing file.
		if len(matches) == 0 {
			return nil, input.Unreadable(pattern, err)
		}
	}
	for _, match := range matches {
		if info, err := os.Stat(match); err != nil || !info.IsDir() {
			files = append(files, File{Site: site, Path: match})
			continue
		}
		err := eachFileIn(match, func(path string, _ fs.FileInfo) { files = append(files, File{site, path, true}) })
		if err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fault.BadInputf("the folder holds no pcap, pcapng or dnstap file").At(pattern, 0)
	}
	return files, nil
}

// eachFileIn visits the regular files in and below a folder, once each however many links lead there, and the links
// that lead nowhere. It passes over hidden ones, such as rsync's halves. It goes on past what it cannot read,
// and returns the first such error.
func eachFileIn(folder string, visit func(path string, info fs.FileInfo)) error {
	return walk(folder, map[string]bool{targetOf(folder): true}, visit)
}

func walk(folder string, seen map[string]bool, visit func(path string, info fs.FileInfo)) (unread error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return input.Unreadable(folder, err)
	}
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		target := targetOf(path)
		if strings.HasPrefix(entry.Name(), ".") || seen[target] {
			continue
		}
		seen[target] = true
		info, err := os.Stat(path)
		if err != nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // It was rotated away.
		case err != nil:
			unread = cmp.Or[error](unread, input.Unreadable(path, err))
		case info.IsDir():
			unread = cmp.Or(unread, walk(path, seen, visit))
		case info.Mode().IsRegular() || info.Mode()&fs.ModeSymlink != 0:
			visit(path, info)
		}
	}
	return unread
}

// SiteIn returns the position of a site in a plan. A plan with only one has the whole root there, by any name.
func SiteIn(p *plan.Plan, name string) (int, error) {
	var names []string
	for _, site := range p.Sites {
		names = append(names, site.Name)
	}
	if i := slices.Index(names, name); i >= 0 || len(names) == 1 {
		return max(i, 0), nil
	}
	return 0, input.Unknown("site", name, names)
}

// CheckSites refuses a file of a site that a plan lacks.
func CheckSites(p *plan.Plan, files []File) error {
	for _, file := range files {
		if _, err := SiteIn(p, file.Site); err != nil {
			return err
		}
	}
	return nil
}
