package folder

import (
	"cmp"
	"errors"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// ErrNoAuthority means that a folder's certificate authority is lost or damaged.
var ErrNoAuthority = errors.New("the certificate authority cannot be read")

// Salvage copies the journal of a folder that is read-only or has lost its authority into an empty one,
// from which it can be backed up.
// A stand-in, which exists only in memory, takes the name of the cluster from a replica's file.
func Salvage(dir, scratch string) (*Folder, error) {
	original, err := at(dir)
	if err != nil {
		return nil, err
	}
	s, err := original.readState()
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: scratch}
	for _, node := range s.Replicas {
		if err := replica.Copy(original.Data(node.Name), f.Data(node.Name)); err != nil {
			return nil, err
		}
	}
	if err := f.writeState(s); err != nil {
		return nil, err
	}
	for _, node := range s.Replicas {
		cluster, unreadable := replica.ClusterOf(f.Data(node.Name))
		if unreadable == nil {
			f.authority, err = pki.NewNamedAuthority(cluster)
			return f, err
		}
		err = cmp.Or(err, unreadable)
	}
	return nil, err
}
