package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
	"halvard.example/rollcall/internal/transport/pki"
)

// ErrNoAuthority means that a folder's certificate authority is lost, damaged or out of date.
var ErrNoAuthority = errors.New("the certificate authority cannot be used")

// Salvage copies the journal of a folder that is read-only or has lost its authority into an empty one,
// from which it can be backed up.
// A stand-in, which exists only in memory, takes the name of the cluster from a replica's file.
// Each damaged file that it can do without is given to leftOut.
func Salvage(dir, scratch string, leftOut func(error)) (*Folder, error) {
	original, err := at(dir)
	if err != nil {
		return nil, err
	}
	s, err := original.readState()
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: scratch}
	damaged, err := f.copyReplicas(original, s)
	if err != nil {
		return nil, err
	}
	for _, damage := range damaged {
		leftOut(damage)
	}
	if err := f.writeState(s); err != nil {
		return nil, err
	}
	for _, node := range s.Replicas {
		survivor, unreadable := replica.Inspect(f.Data(node.Name))
		if unreadable == nil {
			return f, f.standIn(original, s, survivor.Cluster)
		}
		err = cmp.Or(err, unreadable)
	}
	return nil, err
}

// standIn takes the cluster's name, and the marks that keep replicas with empty disks from beginning a new history.
func (f *Folder) standIn(original *Folder, s state, cluster string) (err error) {
	f.authority, err = pki.NewNamedAuthority(cluster)
	if err != nil {
		return err
	}
	for _, node := range s.Replicas {
		copied, err := f.Admit(pki.Peer{Name: node.Name, Role: pki.Replica})
		if err != nil {
			return err
		}
		member := config.Member{Identity: copied.Identity, Layout: s.Layout, Home: original.Path("members", node.Name)}
		if !member.Founded() {
			continue
		}
		if err := cmp.Or(os.MkdirAll(copied.Home, 0o700), copied.NoteFounded()); err != nil {
			return err
		}
	}
	return nil
}

// copyReplicas leaves out the damaged files if the sound ones are a majority, from which the others catch up.
func (f *Folder) copyReplicas(original *Folder, s state) (damaged []error, _ error) {
	sound := 0
	for _, node := range s.Replicas {
		err := replica.Copy(original.Data(node.Name), f.Data(node.Name))
		if isUnusable(original.Data(node.Name), err) {
			damaged = append(damaged, err)
			if err := os.RemoveAll(f.Data(node.Name)); err != nil { // A part may have been copied.
				return nil, err
			}
		} else if err != nil {
			return nil, err
		} else if _, err := os.Stat(filepath.Join(f.Data(node.Name), replica.FileName)); err == nil {
			sound++
		}
	}
	if len(damaged) > 0 && 2*sound <= len(s.Replicas) {
		return nil, damaged[0]
	} else if sound == 0 {
		return nil, replica.Lost().At(original.Path("nodes"), 0)
	}
	return damaged, nil
}

// isUnusable reports whether a copy failed because the replica's file in dir is damaged or cannot be read.
func isUnusable(dir string, err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return errors.Is(err, disk.ErrDamaged) || ok && failed.Path == filepath.Join(dir, replica.FileName)
}
