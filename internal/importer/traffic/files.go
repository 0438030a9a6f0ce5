package traffic

import (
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
type File struct{ Site, Path string }

// Named returns the files of some arguments like SITE=PATH, where the path may be a folder or have wildcards.
func Named(arguments []string) (files []File, _ error) {
	named := map[string]bool{}
	for _, argument := range arguments {
		site, pattern, ok := strings.Cut(argument, "=")
		if !ok || site == "" || pattern == "" {
			return nil, fault.BadInputf("--site: %s does not name a site and its capture", input.Quote(argument)).
				WithFix("write it like --site north=north.pcap")
		}
		paths, err := capturesAt(pattern)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			whole, _ := filepath.Abs(path) // Without a working folder, no file can be read either.
			if named[whole] {
				return nil, fault.BadInputf("the capture is given twice").At(path, 0).
					WithFix("give it once, so that its queries count once")
			}
			files, named[whole] = append(files, File{site, path}), true
		}
	}
	return files, nil
}

func capturesAt(pattern string) (paths []string, _ error) {
	matches := []string{pattern}
	if _, err := os.Stat(pattern); err != nil {
		matches, _ = filepath.Glob(pattern) // A bad pattern is a missing file.
		if len(matches) == 0 {
			return nil, input.Unreadable(pattern, err)
		}
	}
	for _, match := range matches {
		if info, err := os.Stat(match); err != nil || !info.IsDir() {
			paths = append(paths, match)
			continue
		}
		err := eachFileIn(match, func(path string, _ fs.FileInfo) {
			if capture.Is(path) {
				paths = append(paths, path)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if len(paths) == 0 {
		return nil, fault.BadInputf("the folder holds no pcap, pcapng or dnstap file").At(pattern, 0)
	}
	return paths, nil
}

// eachFileIn visits the regular files in and below a folder. It passes over hidden ones, such as rsync's halves.
func eachFileIn(folder string, visit func(path string, info fs.FileInfo)) error {
	top := folder + string(filepath.Separator) // That follows a link.
	return filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		hidden := err == nil && path != top && strings.HasPrefix(entry.Name(), ".")
		switch {
		case path != top && errors.Is(err, fs.ErrNotExist): // It was rotated away.
		case err != nil:
			return input.Unreadable(filepath.Clean(path), err)
		case hidden && entry.IsDir():
			return fs.SkipDir
		case !hidden:
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				visit(path, info)
			}
		}
		return nil
	})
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
