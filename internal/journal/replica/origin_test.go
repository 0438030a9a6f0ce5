package replica_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// backups returns one from after each command of a lone replica.
func backups(t *testing.T, name string, commands ...string) (taken [][]byte) {
	t.Helper()
	c := startCluster(t, name, 1)
	for _, command := range commands {
		c.propose(0, command)
		taken = append(taken, c.backup(0))
	}
	return taken
}

// restore starts a replica from a backup, or empty.
func (s *script) restore(name string, backup []byte) {
	memory := disk.NewMemory()
	if backup != nil {
		dir, id := s.t.TempDir(), replica.Identity{Cluster: "script", Name: name, Members: s.members}
		check(s.t, replica.Restore(bytes.NewReader(backup), dir, id))
		file := must.Have(disk.Open(filepath.Join(dir, replica.FileName)))
		defer file.Close()
		check(s.t, memory.Write(must.Have(disk.List(file, ""))))
	}
	s.boot(name, memory)
}

func restoredScript(t *testing.T, a, b, c []byte) *script {
	t.Helper()
	s := &script{t: t, members: []string{"A", "B", "C"}, random: newRandom(), actors: map[string]*actor{}}
	for i, backup := range [][]byte{a, b, c} {
		s.restore(s.members[i], backup)
	}
	s.run("ABC")
	return s
}

func TestReplicasFromBackupsOfTwoJournalsDoNotJoin(t *testing.T) {
	one, other := backups(t, "one", "x")[0], backups(t, "other", "y")[0]
	for _, second := range [][]byte{one, nil} {
		s := restoredScript(t, one, second, other)
		answer := s.read("C", "ABC")
		s.run("ABC")
		if answer.ok || answer.err == nil || !strings.Contains(answer.err.Error(), "a backup of cluster one") {
			t.Errorf("a read gave %+v", answer)
		}
		s.restore("C", nil) // as the message advises
		s.heal("x")
	}
}

// A data folder that is put back from a copy goes on under its cluster's name, with another history.
func TestBackupsOfTwoHistoriesOfOneClusterDoNotJoin(t *testing.T) {
	before, after := backups(t, "one", "x", "lost"), backups(t, "one", "x", "y", "z")
	for i, saved := range [][]string{{"x", "y"}, {"x", "y", "z"}} {
		s := restoredScript(t, after[i+1], after[i+1], before[1])
		answer := s.read("C", "ABC")
		s.run("ABC")
		if answer.ok || answer.err == nil || !strings.Contains(answer.err.Error(), "was restored from") {
			t.Errorf("a read gave %+v", answer)
		}
		s.restore("C", nil)
		s.heal(saved...)
	}
}

func TestABackupJoinsWhatHasGrownFromIt(t *testing.T) {
	taken := backups(t, "one", "x")[0]
	s := restoredScript(t, nil, nil, taken)
	s.heal("x")
	s.restore("B", taken)
	s.heal("x")
}

func TestANewerBackupDoesNotJoinWhatHasGrownFromAnOlderOne(t *testing.T) {
	taken := backups(t, "one", "x", "1", "2", "3", "4", "5", "6", "7")
	s := restoredScript(t, taken[0], taken[0], nil)
	s.save("A", "z", "ABC")
	s.restore("C", taken[7])
	s.run("ABC")
	saved := s.fill("ABC", []string{"x", "z"})
	s.run("ABC")
	if s.actors["C"].Status().CaughtUp {
		t.Errorf("C has caught up, and holds %q", s.actors["C"].machine.read())
	}
	s.restore("C", nil)
	s.heal(saved...)
}
