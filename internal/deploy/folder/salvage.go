package folder

import (
	"cmp"
	"errors"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// ErrNoAuthority means that a folder's certificate authority is lost or damaged.
var ErrNoAuthority = errors.New("the certificate authority cannot be read")

// Salvage opens a folder that has lost its authority, so that its journal can be backed up.
// A stand-in, which exists only in memory, takes the name of the cluster from a replica's file.
// No node of another process would accept it, and those hold their files locked.
func Salvage(dir string) (*Folder, error) {
	f, err := at(dir)
	if err != nil {
		return nil, err
	}
	layout, err := f.Layout()
	for _, node := range layout.Replicas {
		cluster, unreadable := replica.ClusterOf(f.Data(node.Name))
		if unreadable == nil {
			f.authority, err = pki.NewNamedAuthority(cluster)
			return f, err
		}
		err = cmp.Or(err, unreadable)
	}
	return nil, err
}
