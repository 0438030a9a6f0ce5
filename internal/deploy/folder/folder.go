// Package folder keeps everything that defines one cluster in one folder.
//
//	authority/     the certificate authority, which never leaves the folder, and what it has issued
//	layout.json    the replicas and coordinators, and their addresses
//	members/NAME/  one member's cluster file and certificates, ready to copy
//	nodes/NAME/    one node's data
//	logs/          what the nodes logged
//
// Credentials lie outside nodes/, so a node whose data is wiped can come back.
// A local folder is run by `up` or by an embedded command, one at a time (see
// [Lease]). The folder of a cluster of many machines only issues member files.
package folder

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
)

const (
	version    = 1
	layoutFile = "layout.json"
	// draftFile is there while a cluster is being created. Without a layout, its authority has issued nothing.
	draftFile = ".creating"
)

// A Folder is the home of one cluster.
type Folder struct {
	dir       string
	authority *pki.Authority
}

// state is the content of layout.json.
type state struct {
	Version int `json:"version"`
	// Remote is set if the nodes run on other machines.
	Remote bool `json:"remote,omitempty"`
	config.Layout
}

// Exists reports whether dir holds a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, layoutFile))
	return err == nil
}

// Open opens the folder dir. It creates nothing.
func Open(dir string) (*Folder, error) {
	f, err := at(dir)
	if err != nil {
		return nil, err
	}
	if _, err := f.readState(); errors.Is(err, fs.ErrNotExist) {
		if err := f.checkNotHalfFilled(dir); err != nil {
			return nil, err
		}
		if f.has("authority") && !f.has(draftFile) {
			return nil, fault.BadInputf("%s has authority/ but no %s", dir, layoutFile).
				WithFix("put that file and members/ back beside it")
		}
		return nil, fault.NotFoundf("%s holds no Rollcall data", dir).
			WithFix("name the folder with --data, or a cluster with --cluster")
	} else if err != nil {
		return nil, err
	}
	f.authority, err = pki.LoadAuthority(f.Path("authority"))
	if err != nil {
		return nil, fault.BadInputf("%w: %w", ErrNoAuthority, err).At(dir, 0).
			WithFix(`put it back, or save the runs with "rollcall backup" and restore them into a new folder`)
	}
	return f, nil
}

// OpenOrCreate opens the folder dir, first making it a local cluster of the
// given size if it is none yet.
func OpenOrCreate(dir string, replicas, coordinators int) (*Folder, error) {
	if !Exists(dir) {
		layout := config.Layout{
			Replicas: unplaced(pki.Replica, replicas), Coordinators: unplaced(pki.Coordinator, coordinators),
		}
		if err := create(dir, state{Layout: layout}); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	return Open(dir)
}

func at(dir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	return &Folder{dir: dir}, err
}

// create gives dir a new cluster identity, or fails with fs.ErrExist.
// The layout is written last: until then the folder does not count as a cluster.
func create(dir string, initial state) error {
	f, err := at(dir)
	if err != nil {
		return err
	}
	if err := atomicfile.MakeFolder(f.dir, 0o700); err != nil {
		return fault.BadInputf("%s cannot be used as a folder: %v", dir, err)
	}
	// Two first commands must not each make an authority.
	guard, err := lockDir(f.dir, 0)
	if err != nil {
		return err
	}
	defer guard.Close()
	if Exists(dir) {
		return fs.ErrExist
	}
	if err := f.checkUnused(dir); err != nil {
		return err
	}
	if err := atomicfile.Write(f.Path(draftFile), nil); err != nil {
		return err
	}
	f.authority, err = pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := f.authority.Save(f.Path("authority")); err != nil {
		return err
	}
	if err := f.writeState(initial); err != nil || initial.Remote { // Such a one still lacks its members.
		return err
	}
	return os.Remove(f.Path(draftFile))
}

// checkUnused refuses a folder without a layout that holds anything which a new cluster would replace.
func (f *Folder) checkUnused(dir string) error {
	if err := f.checkNotHalfFilled(dir); err != nil {
		return err
	}
	taken := []string{"nodes/", "members/", clientFiles[pki.Operator], clientFiles[pki.Viewer]}
	if !f.has(draftFile) {
		taken = append(taken, "authority/")
	}
	i := slices.IndexFunc(taken, f.has)
	if i < 0 {
		return nil
	}
	fix := "put that file back, or choose another folder"
	if filepath.Ext(taken[i]) == ".json" {
		fix = "name that file with --cluster to use its cluster, or choose another folder"
	}
	return fault.BadInputf("%s has %s but no %s", dir, taken[i], layoutFile).WithFix("%s", fix)
}

func (f *Folder) has(name string) bool {
	_, err := os.Lstat(f.Path(name))
	return err == nil
}

// NodeName names the n-th node of a role, counting from 1.
func NodeName(role pki.Role, n int) string { return string(role) + "-" + strconv.Itoa(n) }

// Cluster returns the cluster's identity.
func (f *Folder) Cluster() string { return f.authority.Cluster() }

// Path returns the absolute path of something in the folder.
func (f *Folder) Path(elements ...string) string {
	return filepath.Join(f.dir, filepath.Join(elements...))
}

// Data returns the data folder of a local node.
func (f *Folder) Data(node string) string { return f.Path("nodes", node) }

// LogPath returns the file that name logs to.
func (f *Folder) LogPath(name string) string { return f.Path("logs", name+".log") }

// OpenLog opens the log of name for appending.
func (f *Folder) OpenLog(name string) (*os.File, error) {
	if err := os.MkdirAll(f.Path("logs"), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(f.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Layout returns where the nodes are, or last were.
func (f *Folder) Layout() (config.Layout, error) {
	s, err := f.readState()
	return s.Layout, err
}

func (f *Folder) readState() (s state, err error) {
	path := f.Path(layoutFile)
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &s)
	}
	switch {
	case err != nil:
		return s, fault.BadInputf("cannot read the cluster's layout: %w", err).At(path, 0)
	case s.Version != version:
		return s, fault.BadInputf("the folder has format version %d, and this release reads version %d",
			s.Version, version).At(path, 0)
	case len(s.Replicas) == 0 || len(s.Coordinators) == 0:
		return s, fault.BadInputf("the layout lacks replicas or coordinators").At(path, 0)
	}
	return s, nil
}

func (f *Folder) writeState(s state) error {
	s.Version = version
	return atomicfile.WriteJSON(f.Path(layoutFile), s)
}
