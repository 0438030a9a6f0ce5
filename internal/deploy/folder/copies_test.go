package folder_test

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/transport/pki"
)

// copies are a cluster's folder and its backups, any of which may be used at any time.
type copies struct {
	*testing.T
	homes []*folder.Folder
	// saved is the journal's list, and held has every certificate that each member was ever given.
	saved []string
	held  map[string][]pki.Holder
}

func newCopies(t *testing.T) *copies {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"}))
	return &copies{T: t, homes: []*folder.Folder{home}, held: map[string][]pki.Holder{}}
}

func (c *copies) backUp(home *folder.Folder) {
	dir := c.TempDir()
	must.Have(0, os.CopyFS(dir, os.DirFS(home.Path())))
	c.homes = append(c.homes, must.Have(folder.Open(dir)))
}

// issue gives a member a new key, as if its folder had been handed out and lost.
func (c *copies) issue(home *folder.Folder, name string) (holder pki.Holder, err error) {
	if name == "viewer" {
		must.Have(0, os.RemoveAll(home.Path("members", name)))
		err = home.Enroll(pki.Peer{Name: name, Role: pki.Viewer})
	} else {
		err = home.Move(name, "127.0.0.1:3")
	}
	if err == nil {
		holder = must.Have(config.Load(home.MemberFile(name))).Identity.Holder()
		c.held[name] = append(c.held[name], holder)
	}
	return holder, err
}

// revoke saves a revocation, of which the folder may not hear.
func (c *copies) revoke(home *folder.Folder, name string, heard bool) {
	revoke, before := must.Have(home.Revocation(name, c.saved...)), c.saved
	err := home.Revoking(revoke, func() error {
		c.saved = slices.Concat(c.saved, revoke.Keys)
		if !heard {
			return context.Canceled
		}
		return home.MarkRevoked(name, c.saved)
	})
	if (err == nil) != heard {
		c.Fatalf("the revocation gave %v", err)
	}
	for member, holders := range c.held {
		for _, holder := range holders {
			if falls := holder.FallsWith(c.saved); falls != (member == name || holder.FallsWith(before)) {
				c.Fatalf("after %s is revoked, %s is shut out: %t", name, holder.Generation, falls)
			}
		}
	}
}

func TestARevocationReachesTheKeysThatAnyCopyOfTheFolderIssued(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c, random := newCopies(t), rand.New(rand.NewPCG(seed, 0))
		for range 20 {
			home, name := c.homes[random.IntN(len(c.homes))], []string{"viewer", "coordinator-1"}[random.IntN(2)]
			switch random.IntN(6) {
			case 0:
				c.backUp(home)
			case 1:
				c.revoke(home, name, random.IntN(2) == 0)
			case 2:
				c.revoke(home, name, true)
				if must.Have(c.issue(home, name)).FallsWith(c.saved) {
					t.Fatalf("seed %d: the new key of %s is shut out", seed, name)
				}
			default:
				if _, err := c.issue(home, name); err != nil && fault.KindOf(err) != fault.Refused {
					t.Fatal(err)
				}
			}
		}
	}
}

func TestNoKeyIsIssuedThatARepeatedRevocationMayHaveShutOut(t *testing.T) {
	c := newCopies(t)
	c.revoke(c.homes[0], "viewer", true)
	c.revoke(c.homes[0], "viewer", false)
	if _, err := c.issue(c.homes[0], "viewer"); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}

func TestARevokedNameSparesCommandsAndOtherClusters(t *testing.T) {
	c, other := newCopies(t), newCopies(t)
	c.revoke(c.homes[0], "viewer", false)
	command := must.Have(c.homes[0].Admit(pki.Peer{Name: "viewer", Role: pki.Admin})).Identity.Holder()
	if command.FallsWith(c.saved) || must.Have(other.issue(other.homes[0], "viewer")).FallsWith(c.saved) {
		t.Error("a namesake is shut out")
	}
}

func TestAKeyOfARevokedGenerationIsNeitherCountedOnNorRenewed(t *testing.T) {
	c := newCopies(t)
	c.backUp(c.homes[0])
	must.Have(c.issue(c.homes[0], "viewer"))
	must.Have(0, c.homes[0].Enroll(pki.Peer{Name: "guest", Role: pki.Viewer}))
	c.revoke(c.homes[1], "viewer", true)
	if others := must.Have(c.homes[0].Revocation("guest", c.saved...)).Others; len(others) > 0 {
		t.Errorf("the other viewers' keys are %q", others)
	}
	if err := c.homes[0].CheckCurrent(c.saved, nil); fault.KindOf(err) != fault.Refused {
		t.Errorf("a rotation gets %v", err)
	}
}

func TestAReplicaWithAnUnknownKeyIsCountedOnOnlyIfItShowsThat(t *testing.T) {
	c := newCopies(t)
	c.homes[0] = must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1", "127.0.0.1:4", "127.0.0.1:5"},
		[]string{"127.0.0.1:2"}))
	c.backUp(c.homes[0])
	first := must.Have(config.Load(c.homes[0].MemberFile("replica-1"))).Identity.Holder()
	old := must.Have(config.Load(c.homes[0].MemberFile("replica-3"))).Identity.Holder()
	c.revoke(c.homes[0], "replica-3", true)
	renewed := must.Have(c.issue(c.homes[0], "replica-3"))
	for _, home := range c.homes {
		others := must.Have(home.ReplicasRevocation("replica-2", c.saved, []pki.Holder{first, renewed, renewed})).Others
		rival := must.Have(c.homes[0].Revocation("replica-3", c.saved...))
		if len(others) != 2 || !slices.Contains(rival.Keys, others[1]) {
			t.Errorf("it counts on %q, and a revocation of replica-3 lists %q", others, rival.Keys)
		}
	}
	others := must.Have(c.homes[1].ReplicasRevocation("replica-2", c.saved, []pki.Holder{first, {}, old})).Others
	if !slices.Equal(others, []string{first.Key}) {
		t.Errorf("while replica-3 has its revoked key, it counts on %q", others)
	}
}
