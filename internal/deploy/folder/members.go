package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/transport/pki"
)

// clientFiles are the cluster files at the top of a folder that `up` runs.
var clientFiles = map[pki.Role]string{pki.Operator: "cluster.json", pki.Viewer: "viewer.json"}

// CreateRemote makes dir the folder of a new cluster whose replicas and
// coordinators listen at the given addresses, and enrolls every member.
func CreateRemote(dir string, replicas, coordinators []string) (*Folder, error) {
	layout := config.Layout{
		Replicas: placed(pki.Replica, replicas), Coordinators: placed(pki.Coordinator, coordinators),
	}
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	if err := create(dir, state{Remote: true, Layout: layout}); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	f, err := at(dir)
	if err != nil {
		return nil, err
	}
	// A creation that was interrupted is completed.
	if s, err := f.readState(); err != nil || !f.has(draftFile) || !s.Remote || !s.Equal(layout) {
		return nil, fault.BadInputf("%s already holds a cluster", dir).WithFix("choose a new folder")
	}
	f, err = Open(dir)
	if err == nil {
		err = f.EnrollAll()
	}
	if err != nil {
		return nil, err
	}
	return f, os.Remove(f.Path(draftFile))
}

func placed(role pki.Role, addresses []string) []config.Endpoint {
	nodes := unplaced(role, len(addresses))
	for i, address := range addresses {
		nodes[i].Address = address
	}
	return nodes
}

// MemberFile returns the path of a member's cluster file.
func (f *Folder) MemberFile(name string) string { return f.Path("members", name, "cluster.json") }

// Members lists the names of the enrolled members.
func (f *Folder) Members() ([]string, error) {
	paths, err := fs.Glob(os.DirFS(f.Path("members")), "*/cluster.json")
	for i, path := range paths {
		paths[i] = filepath.Dir(path)
	}
	return paths, err
}

// Admit returns a member whose certificate exists only in memory.
func (f *Folder) Admit(peer pki.Peer) (*config.Member, error) {
	layout, hosts, err := f.hostsOf(peer.Name)
	if err != nil {
		return nil, err
	}
	id, err := f.authority.Issue(peer, hosts...)
	authority := f.Path("authority")
	reissue := func() (next *pki.Identity) {
		if latest, err := pki.LoadAuthority(authority); err == nil && latest.KeyID() != id.IssuerID() {
			next, _ = latest.Issue(peer, hosts...) // It is asked again in a moment.
		}
		return next
	}
	return &config.Member{Identity: id, Layout: layout, Home: f.Path("members", peer.Name), Reissue: reissue}, err
}

// hostsOf returns the layout, and the hosts in it that a member's certificate lists.
func (f *Folder) hostsOf(name string) (layout config.Layout, hosts []string, err error) {
	layout, err = f.Layout()
	if node, ok := layout.Find(name); ok {
		host, _, _ := net.SplitHostPort(node.Address)
		hosts = append(hosts, host)
	}
	return layout, hosts, err
}

// Enroll issues a certificate to a new member, or to one that was revoked, and writes its cluster file.
func (f *Folder) Enroll(peer pki.Peer) error {
	if err := peer.Validate(); err != nil {
		return fault.BadInputf("%w", err)
	}
	for _, role := range []pki.Role{pki.Replica, pki.Coordinator} {
		n, _ := strconv.Atoi(strings.TrimPrefix(peer.Name, string(role)+"-"))
		if peer.Role != role && peer.Name == NodeName(role, n) {
			return fault.BadInputf("the name %s is kept for a %s", peer.Name, role).WithFix("choose another name")
		}
	}
	_, revoked := f.Revoked(peer.Name)
	if f.Enrolled(peer.Name) && !revoked {
		return fault.BadInputf("%s is a member already", peer.Name).
			WithFix("use %s, or choose another name; for a new key, revoke it first", f.MemberFile(peer.Name))
	}
	if was, err := f.certificate(peer.Name); err == nil && !revoked && was.Role != peer.Role {
		return fault.BadInputf("%s is a member already, with the role %s", peer.Name, was.Role).
			WithFix("revoke it first, or choose another name")
	}
	return f.issue(peer)
}

// EnrollAll enrolls the usual members that are missing: each replica and
// coordinator, one worker for all workers to share, an operator and a viewer.
// It also renews the nodes that were revoked, but never a person.
func (f *Folder) EnrollAll() error {
	layout, err := f.Layout()
	if err != nil {
		return err
	}
	peers := layout.Peers()
	for _, role := range []pki.Role{pki.Worker, pki.Operator, pki.Viewer} {
		peers = append(peers, pki.Peer{Name: string(role), Role: role})
	}
	for _, peer := range peers {
		if _, revoked := f.Revoked(peer.Name); f.Enrolled(peer.Name) && (!revoked || !peer.Role.IsNode()) {
			continue
		}
		if f.checkIssuable(peer) != nil {
			continue // Its key may still work, and the replicas must run to tell.
		}
		if err := f.issue(peer); err != nil {
			return err
		}
	}
	return nil
}

// Enrolled reports whether a member's folder is here, and whole.
func (f *Folder) Enrolled(name string) bool {
	_, err := os.Stat(f.MemberFile(name))
	return err == nil && !f.has(issuingMark(name))
}

// issuingMark is there from before a certificate is on record until the member's folder holds it.
func issuingMark(name string) string { return filepath.Join("authority", ".issuing-"+name) }

func (f *Folder) issue(peer pki.Peer) error {
	layout, hosts, err := f.hostsOf(peer.Name)
	if err != nil {
		return err
	}
	if slices.Contains(layout.Removed, peer.Name) {
		return fault.Refusedf("%s has been removed, and its name is never used again", peer.Name).
			WithFix("add a new node with `rollcall cluster add`")
	}
	revoked, err := f.revokedKeys()
	if err := cmp.Or(err, f.checkIssuable(peer)); err != nil {
		return err
	}
	if _, err := f.IssuedTo(); err != nil {
		return err
	}
	latest, _ := f.certificate(peer.Name) // A new member has none.
	generation := f.generation(peer.Name, max(latest.generation.Number, f.afterSent(peer.Name)), revoked)
	id, err := f.authority.IssueIn(generation.Number, peer, hosts...)
	if err != nil {
		return err
	}
	id.Revoked.Add(revoked...)
	member := &config.Member{Identity: id, Layout: layout, Home: f.Path("members", peer.Name)}
	if err := atomicfile.Write(f.Path(issuingMark(peer.Name)), nil); err != nil {
		return err
	}
	if err := f.noteIssued(peer.Name, id.CertificatePEM()); err != nil {
		return err
	}
	if err := f.tell(f.Path("members", peer.Name), revoked); err != nil {
		return err
	}
	if err := member.Save(f.MemberFile(peer.Name), "."); err != nil {
		return err
	}
	return cmp.Or(os.RemoveAll(f.Path(issuingMark(peer.Name))), os.RemoveAll(f.revokedMark(peer.Name)))
}

// WriteClientFiles puts cluster.json and viewer.json at the top of the folder.
// Scripts wait for cluster.json, so it comes last.
func (f *Folder) WriteClientFiles() error {
	for _, role := range []pki.Role{pki.Viewer, pki.Operator} {
		if f.foreignClientFile(role) {
			return fault.BadInputf("%s was not written for this folder's cluster", f.ClientFile(role)).
				WithFix("move it away, or choose another folder")
		}
		member, err := config.Load(f.MemberFile(string(role)))
		if err != nil {
			return err
		}
		if err := config.Refer(f.ClientFile(role), filepath.Join("members", string(role)), member.Layout); err != nil {
			return err
		}
	}
	return nil
}

// foreignClientFile reports whether somebody has put a file of their own in the place of a client file.
func (f *Folder) foreignClientFile(role pki.Role) bool {
	return f.has(clientFiles[role]) && config.CertsOf(f.ClientFile(role)) != filepath.Join("members", string(role))
}

// ClientFile returns where [Folder.WriteClientFiles] puts the operator's or the viewer's file.
func (f *Folder) ClientFile(role pki.Role) string { return f.Path(clientFiles[role]) }

// Move gives a replica or coordinator of a remote cluster a new address.
func (f *Folder) Move(name, address string) error {
	s, err := f.readState()
	if err != nil {
		return err
	}
	if !s.Remote {
		return fault.BadInputf("%s is a local cluster, which chooses its own ports", f.dir)
	}
	peers := s.Peers()
	i := slices.IndexFunc(peers, func(peer pki.Peer) bool { return peer.Name == name })
	if i < 0 {
		return fault.NotFoundf("the cluster has no replica or coordinator named %q", name)
	}
	node, _ := s.Find(name)
	if node.Address != address {
		node.Address, node.Moves = address, node.Moves+1
	}
	if err := cmp.Or(s.Validate(), f.checkIssuable(peers[i])); err != nil {
		return err
	}
	if err := f.publish(s); err != nil {
		return err
	}
	return f.issue(peers[i]) // Its certificate lists its host.
}

// publish records new addresses, and withdraws the client files, which are out of date.
func (f *Folder) publish(s state) error {
	for role, name := range clientFiles {
		if f.foreignClientFile(role) {
			continue
		}
		if err := os.Remove(f.Path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, kind := range []string{"members", "nodes"} {
		names, _ := fileNames(f.Path(kind))
		for _, name := range names {
			_ = config.Forget(f.Path(kind, name)) // What cannot be removed was not written either.
		}
	}
	return f.record(s)
}

// record puts a layout in every member's file. The folder's own record comes last,
// so that an interrupted change is made again.
func (f *Folder) record(s state) error {
	names, err := f.Members()
	if err == nil && len(names) > 0 {
		err = atomicfile.Write(f.Path(recordingMark), nil)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		err = cmp.Or(err, config.SetLayout(f.MemberFile(name), s.Layout))
	}
	for role, name := range clientFiles {
		if f.has(name) && !f.foreignClientFile(role) {
			err = cmp.Or(err, config.SetLayout(f.ClientFile(role), s.Layout))
		}
	}
	if err != nil {
		return err
	}
	if err := f.writeState(s); err != nil {
		return err
	}
	return os.RemoveAll(f.Path(recordingMark))
}

// recordingMark is there while some members' files may differ from the folder's record.
const recordingMark = ".recording"
