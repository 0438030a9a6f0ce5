package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/pki"
)

var founders = []string{"replica-1", "replica-2", "replica-3"}

// unwritable returns a folder that not even root can write to.
func unwritable(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "file")
	must.Have(0, os.WriteFile(file, nil, 0o600))
	return filepath.Join(file, "home")
}

// startEmpty runs a replica with a new disk, and with its own folder elsewhere.
func (s *site) startEmpty(id *pki.Identity, home string, found bool) {
	cfg := Config{Member: s.member(id.Name, pki.Replica), Name: id.Name, Log: quiet, Found: found}
	cfg.Identity, cfg.Home = id, home
	cfg.Dir, cfg.Listener = s.t.TempDir(), s.port(id.Name)
	s.ids[id.Name] = id
	s.run(id.Name, func(ctx context.Context) error { return Run(ctx, cfg) })
}

// awaitOutcome returns once the founders have begun a journal, or have found that they may not.
func (s *site) awaitOutcome() (begun bool) {
	viewer := Connect(s.member("viewer", pki.Viewer), nil)
	defer viewer.Close()
	for {
		status := must.Have(viewer.Status(s.t.Context()))
		if first := status.Nodes[0]; first.Up && (first.Condition == "" || first.Condition == service.MajorityLost) {
			return first.Condition == ""
		}
		parallel.Sleep(s.t.Context(), replica.TickInterval)
	}
}

func TestFoundersThatCanLeaveNoMarkBeginOnlyIfTold(t *testing.T) {
	testsize.Long(t)
	s := newEmptySite(t)
	for _, found := range []bool{false, true, false} {
		// The viewer must not be the one who prevents it.
		must.Have(0, os.RemoveAll(filepath.Join(s.member("viewer", pki.Viewer).Home, "founded")))
		for _, name := range founders {
			s.startEmpty(s.member(name, pki.Replica).Identity, unwritable(t), found)
		}
		if begun := s.awaitOutcome(); begun != found {
			t.Errorf("with found %v, begun is %v", found, begun)
		}
		for _, name := range founders {
			s.stops[name]()
		}
	}
}

func TestFoundersThatACoordinatorShutsOutDoNotBegin(t *testing.T) {
	s := newEmptySite(t)
	s.start("coordinator-1", pki.Coordinator)
	for _, name := range founders {
		id := s.member(name, pki.Replica).Identity
		s.ids["coordinator-1"].Revoked.Add(id.KeyID())
		s.startEmpty(id, t.TempDir(), true)
	}
	if s.awaitOutcome() {
		t.Error("they have begun a second history")
	}
}

// The witness is the only member left, and has restarted since it saw the journal.
func TestNewMachinesFoundNoJournalThatAMemberRemembers(t *testing.T) {
	testsize.Long(t)
	for _, replicas := range []int{1, 3} {
		for _, witness := range []pki.Peer{{Name: "coordinator-1", Role: pki.Coordinator}, {Name: "worker-1", Role: pki.Worker}} {
			t.Run(fmt.Sprint(replicas, witness.Name), func(t *testing.T) {
				s := newSiteOf(t, replicas)
				for _, name := range founders[:replicas] {
					s.startEmpty(s.member(name, pki.Replica).Identity, t.TempDir(), false)
				}
				s.start(witness.Name, witness.Role)
				s.eventually("the witness has seen the journal", s.member(witness.Name, witness.Role).Founded)
				for _, stop := range s.stops {
					stop()
				}
				s.start(witness.Name, witness.Role)
				refusal := s.refusalOfNewMachines(founders[:replicas], witness.Name)
				if !strings.Contains(refusal, witness.Name) {
					t.Errorf("the refusal is %q", refusal)
				}
			})
		}
	}
}

// The replica's answers carry no header here, like those to calls that were opened before the founding.
func TestAWorkerRemembersAJournalThatItHasRead(t *testing.T) {
	s := newSiteOf(t, 1)
	s.startWith("replica-1", pki.Replica, Config{Local: true})
	s.start("worker-1", pki.Worker)
	s.eventually("the worker remembers", s.member("worker-1", pki.Worker).Founded)
}

// refusalOfNewMachines waits until one of them stops, names the witness or is healthy.
func (s *site) refusalOfNewMachines(names []string, witness string) string {
	ctx, stop := context.WithCancel(s.t.Context())
	refusals := make(chan string, len(names)+1)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, name := range names {
		cfg := Config{Member: s.member(name, pki.Replica), Name: name, Log: quiet, Found: true}
		cfg.Home, cfg.Dir = unwritable(s.t), s.t.TempDir()
		cfg.Listener = s.port(name)
		running.Go(func() { refusals <- fmt.Sprint(Run(ctx, cfg)) })
	}
	viewer := Connect(s.member("viewer", pki.Viewer), nil)
	defer viewer.Close()
	for len(refusals) == 0 {
		for _, n := range must.Have(viewer.Status(ctx)).Nodes[:len(names)] {
			if n.Up && n.Condition == "" || strings.Contains(n.Detail, witness) {
				return n.Detail
			}
		}
		parallel.Sleep(ctx, replica.TickInterval)
	}
	return <-refusals
}

func TestALoneReplicaBeginsOnce(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	member := must.Have(must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1)).
		Admit(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	run := func(dir string, found bool) error {
		return Run(stopped, Config{Member: member, Name: "replica-1", Dir: dir, Log: quiet, Found: found, Local: true})
	}
	data := t.TempDir()
	must.Have(0, run(data, false))
	for _, found := range []bool{false, true} {
		if err := run(t.TempDir(), found); !errors.Is(err, replica.ErrLost) {
			t.Errorf("without its data, and with found %v, it gives %v", found, err)
		}
	}
	cluster := member.Identity.Cluster()
	for mark, counts := range map[string]bool{
		"": true, cluster[:5]: true, cluster + " alone\n": true, "\x00\x00": true,
		cluster: false, strings.Repeat("a", len(cluster)) + " alone": false,
	} {
		must.Have(0, os.WriteFile(filepath.Join(member.Home, "founded"), []byte(mark), 0o600))
		if member.Founded() != counts {
			t.Errorf("with the mark %q, founded is %v", mark, !counts)
		}
	}
	member.Home, member.Era = t.TempDir(), 1
	if err := run(t.TempDir(), false); !errors.Is(err, replica.ErrLost) {
		t.Errorf("after a recovery, in a new folder and without its data, it gives %v", err)
	}
	member.Era = 0
	member.Home = unwritable(t)
	if err := run(t.TempDir(), false); err == nil || !strings.Contains(fault.From(err).Fix, "--found") {
		t.Errorf("without its data and its mark, it gives %v", err)
	}
	must.Have(0, errors.Join(run(data, false), run(t.TempDir(), true)))
}

func TestAReplicaWhoseFileIsADanglingLinkAsksForItsVolume(t *testing.T) {
	member := must.Have(must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1)).
		Admit(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	dir := t.TempDir()
	must.Have(0, os.Symlink(filepath.Join(dir, "volume", "file"), filepath.Join(dir, replica.FileName)))
	err := Run(t.Context(), Config{Member: member, Name: "replica-1", Dir: dir, Log: quiet, Local: true})
	if fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v", err)
	}
}

func TestFoundersListenAtEveryStart(t *testing.T) {
	testsize.Long(t)
	s := newEmptySite(t)
	for range 2 {
		began := time.Now()
		for _, name := range founders {
			s.start(name, pki.Replica)
		}
		// Ticks can only come late, so no load makes this shorter.
		least := time.Duration(replica.ListenTicks-2) * replica.TickInterval
		if !s.awaitOutcome() || time.Since(began) < least {
			t.Errorf("they gave up, or elected a leader before they had listened for %v", least)
		}
		time.Sleep(rereadAfter) // By then each has noted all that it ever does.
		for _, name := range founders {
			s.stops[name]()
		}
	}
}
