package folder_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/config"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/transport/pki"
)

// copies are a cluster's folder and its backups, any of which may be used at any time.
type copies struct {
	*testing.T
	homes  []*folder.Folder
	ledger *journal.Ledger
	// held has every certificate that each member was ever given.
	held map[pki.Peer][]pki.Holder
}

func newCopies(t *testing.T) *copies {
	home := must.Have(folder.CreateRemote(t.TempDir(), []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"},
		[]string{"127.0.0.1:4"}))
	c := &copies{t, []*folder.Folder{home}, journal.NewLedger(), map[pki.Peer][]pki.Holder{}}
	for _, name := range must.Have(home.Members()) {
		c.handOut(home, name)
	}
	return c
}

func (c *copies) saved() []string { return journal.KeysOf(c.ledger.Revocations()) }

func (c *copies) backUp(home *folder.Folder) {
	dir := c.TempDir()
	must.Have(0, os.CopyFS(dir, os.DirFS(home.Path())))
	c.homes = append(c.homes, must.Have(folder.Open(dir)))
}

func (c *copies) handOut(home *folder.Folder, name string) pki.Holder {
	holder := must.Have(config.Load(home.MemberFile(name))).Identity.Holder()
	peer := pki.Peer{Name: name, Role: must.Have(home.Role(name))}
	c.held[peer] = append(c.held[peer], holder)
	return holder
}

// issue gives a member a new key, as if its folder had been handed out and lost. A new name gets the role.
func (c *copies) issue(home *folder.Folder, name string, role pki.Role) (pki.Holder, error) {
	if was, err := home.Role(name); err == nil {
		role = was
	}
	must.Have(0, os.RemoveAll(home.Path("members", name)))
	if err := home.Enroll(pki.Peer{Name: name, Role: role}); err != nil {
		return pki.Holder{}, err
	}
	return c.handOut(home, name), nil
}

// valid returns a certificate that still works for each member in a role.
func (c *copies) valid(role pki.Role) (holders []pki.Holder) {
	for peer, held := range c.held {
		i := slices.IndexFunc(held, func(h pki.Holder) bool { return !h.FallsWith(c.saved()) })
		if peer.Role == role && i >= 0 {
			holders = append(holders, held[i])
		}
	}
	return holders
}

func (c *copies) revocation(home *folder.Folder, name string) journal.ShutOut {
	return must.Have(home.Revocation(name, c.saved(), c.valid(pki.Replica)...))
}

// whole is more messages than any revocation takes.
const whole = 4

// send lets so many messages through, of which each write takes two: itself, and its answer.
func (c *copies) send(home *folder.Folder, revoke journal.ShutOut, messages int) error {
	before, saved := c.saved(), false
	err := home.Revoking(revoke, func(write journal.ShutOut) error {
		var outcome journal.Outcome
		messages -= 2
		if messages >= -1 {
			command := journal.Command{ShutOut: &write, Format: journal.CommandFormat}
			outcome, _ = c.ledger.Apply(must.Have(json.Marshal(command))).(journal.Outcome)
			saved = outcome.Err == nil && slices.Equal(write.Keys, revoke.Keys)
		}
		if messages < 0 {
			return context.Canceled
		}
		return outcome.Err
	})
	if err != nil && !errors.Is(err, context.Canceled) && revoke.Needed == 0 {
		c.Fatalf("%s need not be spared, but its revocation gave %v", revoke.Member, err)
	}
	if err == nil {
		must.Have(0, home.MarkRevoked(revoke.Member, c.saved()))
	}
	for peer, holders := range c.held {
		for _, holder := range holders {
			falls, fell := holder.FallsWith(c.saved()), holder.FallsWith(before)
			if peer.Name == revoke.Member && (saved || err == nil) && !falls ||
				peer.Name != revoke.Member && falls != fell {
				c.Fatalf("after %s is revoked, %s is shut out: %t", revoke.Member, holder.Generation, falls)
			}
		}
	}
	if len(c.valid(pki.Operator)) < 1 || len(c.valid(pki.Replica)) < 2 {
		c.Fatalf("after %s is revoked, too few are left", revoke.Member)
	}
	return err
}

func (c *copies) revoke(home *folder.Folder, name string, messages int) error {
	return c.send(home, c.revocation(home, name), messages)
}

// checkRotation demands that a rotation is refused, or leaves out only whom that folder has revoked.
func (c *copies) checkRotation(home *folder.Folder) {
	if home.CheckCurrent(c.saved(), nil) != nil {
		return
	}
	current := must.Have(home.Current())
	for _, name := range must.Have(home.IssuedTo()) {
		if _, revoked := home.Revoked(name); !revoked && !slices.Contains(current, name) {
			c.Fatalf("a rotation would leave %s out", name)
		}
	}
}

// step draws a command, which may be cut short, and the copy from which it is given.
func (c *copies) step(random *rand.Rand, names []string) {
	draw := func() (*folder.Folder, string) {
		home, name := c.homes[random.IntN(len(c.homes))], names[random.IntN(len(names))]
		if _, unknown := home.Role(name); unknown != nil {
			must.Have(c.issue(home, name, []pki.Role{pki.Operator, pki.Viewer}[random.IntN(2)]))
		}
		return home, name
	}
	home, name := draw()
	switch random.IntN(8) {
	case 0:
		c.backUp(home)
	case 1:
		if _, err := c.issue(home, name, ""); err != nil && fault.KindOf(err) != fault.Refused {
			c.Fatal(err)
		}
	case 2: // Two copies revoke at once.
		rival, other := draw()
		late := c.revocation(rival, other)
		_, _ = c.revoke(home, name, whole), c.send(rival, late, whole)
	case 3, 4:
		_ = c.revoke(home, name, whole)
	default:
		revoke := c.revocation(home, name)
		err := c.send(home, revoke, random.IntN(whole+1))
		if err == nil || errors.Is(err, context.Canceled) && revoke.Role == string(pki.Replica) {
			if holder, err := c.issue(home, name, ""); err != nil || holder.FallsWith(c.saved()) {
				c.Fatalf("%s gets no key that works: %v", name, err)
			}
		}
	}
	c.checkRotation(home)
}

func TestCopiesOfTheFolderAgreeWithTheJournalWhateverIsCutShort(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := newCopies(t), rand.New(rand.NewPCG(seed, 0))
			c.backUp(c.homes[0])
			names := [][]string{{"replica-1", "replica-2"}, {"operator", "alice"}, {"replica-1", "coordinator-1", "viewer"}}
			for range 15 {
				c.step(random, names[seed%3])
			}
		})
	}
}

func TestNoKeyIsIssuedThatARepeatedRevocationMayHaveShutOut(t *testing.T) {
	c := newCopies(t)
	must.Have(0, c.revoke(c.homes[0], "viewer", whole))
	_ = c.revoke(c.homes[0], "viewer", 1)
	if _, err := c.issue(c.homes[0], "viewer", ""); fault.KindOf(err) != fault.Refused {
		t.Errorf("got %v", err)
	}
}

func TestARevokedNameSparesCommandsAndOtherClusters(t *testing.T) {
	c, other := newCopies(t), newCopies(t)
	_ = c.revoke(c.homes[0], "viewer", 1)
	command := must.Have(c.homes[0].Admit(pki.Peer{Name: "viewer", Role: pki.Admin})).Identity.Holder()
	if command.FallsWith(c.saved()) || other.handOut(other.homes[0], "viewer").FallsWith(c.saved()) {
		t.Error("a namesake is shut out")
	}
}

func TestAKeyOfARevokedGenerationIsNeitherCountedOnNorRenewed(t *testing.T) {
	c := newCopies(t)
	must.Have(c.issue(c.homes[0], "guest", pki.Operator))
	c.backUp(c.homes[0])
	must.Have(c.issue(c.homes[0], "guest", ""))
	must.Have(0, c.revoke(c.homes[1], "guest", whole))
	if others := c.revocation(c.homes[0], "operator").Others; len(others) > 0 {
		t.Errorf("it counts on %q", others)
	}
	if err := c.homes[0].CheckCurrent(c.saved(), nil); fault.KindOf(err) != fault.Refused {
		t.Errorf("a rotation gets %v", err)
	}
	must.Have(0, os.RemoveAll(c.homes[1].Path("members", "guest")))
	if err := c.homes[1].CheckCurrent(c.saved(), nil); err != nil {
		t.Errorf("in the folder that revoked it, a rotation gets %v", err)
	}
}

func TestAReplicaWithAnUnknownKeyIsCountedOnOnlyIfItShowsThat(t *testing.T) {
	c := newCopies(t)
	c.backUp(c.homes[0])
	first, old := c.handOut(c.homes[0], "replica-1"), c.handOut(c.homes[0], "replica-3")
	must.Have(0, c.revoke(c.homes[0], "replica-3", whole))
	renewed := must.Have(c.issue(c.homes[0], "replica-3", ""))
	for _, home := range c.homes {
		others := must.Have(home.Revocation("replica-2", c.saved(), first, renewed, renewed)).Others
		if rival := c.revocation(c.homes[0], "replica-3"); len(others) != 2 || !slices.Contains(rival.Keys, others[1]) {
			t.Errorf("it counts on %q, and a revocation of replica-3 lists %q", others, rival.Keys)
		}
	}
	others := must.Have(c.homes[1].Revocation("replica-2", c.saved(), first, pki.Holder{}, old)).Others
	if !slices.Equal(others, []string{first.Generation}) {
		t.Errorf("while replica-3 has its revoked key, it counts on %q", others)
	}
}

func TestAnOldCopyRevokesTheKeysThatFollowedRevocationsWhichWereCutShort(t *testing.T) {
	t.Parallel()
	for _, cuts := range [][]int{{0}, {0, 0}, {2, 0}, {0, 3}} {
		c := newCopies(t)
		c.backUp(c.homes[0])
		for _, messages := range cuts {
			_ = c.revoke(c.homes[0], "replica-1", messages)
			must.Have(c.issue(c.homes[0], "replica-1", ""))
		}
		must.Have(0, c.revoke(c.homes[1], "replica-1", whole))
	}
}

func TestRivalRevocationsCountOnNoKeyThatOnlyOneCopyKnows(t *testing.T) {
	for _, names := range [][]string{{"replica-1", "replica-2"}, {"operator", "alice"}} {
		c := newCopies(t)
		must.Have(c.issue(c.homes[0], "alice", pki.Operator))
		c.backUp(c.homes[0])
		must.Have(c.issue(c.homes[0], names[1], ""))
		late := c.revocation(c.homes[0], names[0])
		must.Have(0, c.revoke(c.homes[1], names[1], whole))
		if err := c.send(c.homes[0], late, whole); fault.KindOf(err) != fault.Refused {
			t.Errorf("the later revocation gets %v", err)
		}
	}
}

func TestARevocationThatCanOnlyBeRefusedHoldsUpNoRotation(t *testing.T) {
	c := newCopies(t)
	must.Have(0, c.revoke(c.homes[0], "replica-2", whole))
	for _, name := range []string{"operator", "replica-1"} {
		_ = c.revoke(c.homes[0], name, 1)
		if err := c.revoke(c.homes[0], name, whole); fault.KindOf(err) != fault.Refused {
			t.Errorf("the repeat for %s gets %v", name, err)
		}
	}
	must.Have(0, c.homes[0].Rotate())
}
