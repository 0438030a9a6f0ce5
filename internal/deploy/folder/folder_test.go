package folder_test

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/transport/pki"
)

func remote(t *testing.T) *folder.Folder {
	t.Helper()
	return must.Have(folder.CreateRemote(t.TempDir(), []string{
		"a.example:7100", "b.example:7100", "192.0.2.3:7100",
	}, []string{"d.example:7200"}))
}

func TestOpenCreatesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "absent")
	if _, err := folder.Open(dir); fault.KindOf(err) != fault.NotFound {
		t.Errorf("got %v, want not found", err)
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the folder was created: %v", err)
	}
}

func TestRacingFirstCommandsShareOneIdentity(t *testing.T) {
	dir, clusters := t.TempDir(), make([]string, 8)
	var racers sync.WaitGroup
	for i := range clusters {
		racers.Go(func() { clusters[i] = must.Have(folder.OpenOrCreate(dir, 1, 1)).Cluster() })
	}
	racers.Wait()
	if distinct := slices.Compact(clusters); len(distinct) != 1 {
		t.Errorf("got the identities %v", distinct)
	}
}

func TestOneLeaseAtATime(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
	first := must.Have(home.Lease())
	if _, err := home.Lease(); !errors.Is(err, folder.ErrInUse) {
		t.Errorf("a second lease: got %v", err)
	}
	first.Close()
	must.Have(home.Lease()).Close()
	if _, err := remote(t).Lease(); fault.KindOf(err) != fault.BadInput {
		t.Errorf("a lease on other machines' nodes: got %v", err)
	}
}

func TestTakenPortIsReplacedInEveryFile(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1))
	first := must.Have(home.Lease())
	before := must.Have(first.Listen(0))
	if err := errors.Join(home.EnrollAll(), home.WriteClientFiles()); err != nil {
		t.Fatal(err)
	}
	squatter := must.Have(first.Listener("replica-2").File())
	defer squatter.Close()
	first.Close()

	second := must.Have(home.Lease())
	defer second.Close()
	after := must.Have(second.Listen(2))
	if after.Replicas[1] == before.Replicas[1] || len(after.Coordinators) != 2 {
		t.Errorf("the layout went from %v to %v", before, after)
	}
	for _, address := range config.Addresses(slices.Concat(after.Replicas, after.Coordinators)) {
		if !must.Have(net.ResolveTCPAddr("tcp", address)).IP.IsLoopback() {
			t.Errorf("%s is not on loopback", address)
		}
	}
	for _, name := range must.Have(home.Members()) {
		if got := must.Have(config.Load(home.MemberFile(name))).Layout; !got.Equal(after) {
			t.Errorf("%s still has %v", name, got)
		}
	}
	if _, err := os.Stat(home.ClientFile(pki.Operator)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the outdated cluster.json is still there: %v", err)
	}
}

func TestMemberFolderIsPortableAndLacksTheAuthority(t *testing.T) {
	home := remote(t)
	secret := must.Have(os.ReadFile(home.Path("authority", "ca-key.pem")))
	names := must.Have(home.Members())
	want := []string{"coordinator-1", "operator", "replica-1", "replica-2", "replica-3", "viewer", "worker"}
	if !slices.Equal(names, want) {
		t.Errorf("got the members %v", names)
	}
	for _, name := range names {
		elsewhere := filepath.Join(t.TempDir(), "moved")
		if err := os.Rename(home.Path("members", name), elsewhere); err != nil {
			t.Fatal(err)
		}
		id := must.Have(config.Load(filepath.Join(elsewhere, "cluster.json"))).Identity
		if id.Name != name || !strings.HasPrefix(name, string(id.Role)) {
			t.Errorf("%s holds the certificate of %v", name, id.Peer)
		}
		for _, file := range must.Have(os.ReadDir(elsewhere)) {
			if bytes.Contains(must.Have(os.ReadFile(filepath.Join(elsewhere, file.Name()))), secret) {
				t.Errorf("%s/%s holds the authority's key", name, file.Name())
			}
		}
	}
}

func TestMoveTellsEveryMember(t *testing.T) {
	home := remote(t)
	err := errors.Join(home.Enroll(pki.Peer{Name: "ada", Role: pki.Viewer}),
		home.Move("replica-2", "spare.example:7100"))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range must.Have(home.Members()) {
		if got := must.Have(config.Load(home.MemberFile(name))).Replicas[1].Address; got != "spare.example:7100" {
			t.Errorf("%s looks for replica-2 at %s", name, got)
		}
	}
}

func TestMistakesAreBadInput(t *testing.T) {
	create := func(replicas ...string) error {
		_, err := folder.CreateRemote(t.TempDir(), replicas, []string{"c:2"})
		return err
	}
	home := remote(t)
	_, again := folder.CreateRemote(home.Path(), []string{"a:1"}, []string{"c:2"})
	for name, err := range map[string]error{
		"no replicas":        create(),
		"no port":            create("a"),
		"port out of range":  create("a:70000"),
		"a URL":              create("https://a:1"),
		"every interface":    create("0.0.0.0:1"),
		"a repeated address": create("a:1", "a:1"),
		"a second init":      again,
		"a name in use":      home.Enroll(pki.Peer{Name: "operator", Role: pki.Viewer}),
		"a replica's name":   home.Enroll(pki.Peer{Name: "replica-1", Role: pki.Viewer}),
		"a later node's":     home.Enroll(pki.Peer{Name: "coordinator-9", Role: pki.Viewer}),
		"a path as name":     home.Enroll(pki.Peer{Name: "../x", Role: pki.Viewer}),
		"a move onto a peer": home.Move("replica-1", "b.example:7100"),
	} {
		if fault.KindOf(err) != fault.BadInput {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestJoinedClusterFilesAreRefused(t *testing.T) {
	member := remote(t).MemberFile("viewer")
	if err := os.WriteFile(member, bytes.Repeat(must.Have(os.ReadFile(member)), 2), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := config.Load(member); err == nil || !strings.Contains(err.Error(), "second document") {
		t.Errorf("got %v", err)
	}
}

func TestAMembersFileThatWasSpoiltOnItsWayIsRefused(t *testing.T) {
	for _, spoilt := range []struct{ file, from, to, want string }{
		{"cluster.json", `"replica-1"`, `" replica-1 "`, `the name " replica-1 "`},
		{"cluster.json", `"name": "coordinator-1",`, "", `the name ""`},
		{"revoked-keys.json", "\n]", "", "not a usable list of revoked keys"},
	} {
		home := remote(t)
		must.Have(0, home.NoteRevoked([]string{"key"}))
		path := home.Path("members", "viewer", spoilt.file)
		text := strings.Replace(string(must.Have(os.ReadFile(path))), spoilt.from, spoilt.to, 1)
		must.Have(0, os.WriteFile(path, []byte(text), 0o600))
		_, err := config.Load(home.MemberFile("viewer"))
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), spoilt.want) {
			t.Errorf("got %v, want %q", err, spoilt.want)
		}
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	home := remote(t)
	member := home.MemberFile("viewer")
	for _, path := range []string{member, home.Path("layout.json")} {
		newer := bytes.Replace(must.Have(os.ReadFile(path)), []byte(`"version": 1`),
			[]byte(`"version": 2, "novelty": true`), 1)
		if err := os.WriteFile(path, newer, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	_, memberErr := config.Load(member)
	_, folderErr := folder.Open(home.Path())
	for _, err := range []error{memberErr, folderErr} {
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), "format version 2") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFolderRunsThoughAMemberWasEnrolledBeforeItHadPorts(t *testing.T) {
	f := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
	must.Have(0, f.Enroll(pki.Peer{Name: "alice", Role: pki.Operator}))
	lease := must.Have(f.Lease())
	defer lease.Close()
	if layout := must.Have(lease.Listen(0)); !must.Have(config.Load(f.MemberFile("alice"))).Equal(layout) {
		t.Error("the member's file lacks the ports")
	}
}
