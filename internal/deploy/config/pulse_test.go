//go:build linux

package config

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/transport/pki"
)

func TestAPulseCountsOnlyInItsOwnFolderAndForAMoment(t *testing.T) {
	id := must.Have(must.Have(pki.NewAuthority()).Issue(pki.Peer{Name: "replica-1", Role: pki.Replica}))
	var now time.Time
	for what, spoil := range map[string]func(*Member){
		"it is old":             func(*Member) { now = now.Add(pulseLasts) },
		"the clock is set back": func(*Member) { now = now.Add(-pulseLasts) },
		"it has ended":          func(m *Member) { must.Have(0, m.EndPulse()) },
		"the mark is gone":      func(m *Member) { must.Have(0, os.Remove(m.foundedPath())) },
		"a change is forgotten": func(m *Member) { m.directory.layout.Changes-- },
		"another era has begun": func(m *Member) { m.directory.layout.Era++ },
		"the folder is a copy": func(m *Member) {
			original := os.DirFS(m.Home)
			m.Home = t.TempDir()
			must.Have(0, os.CopyFS(m.Home, original))
		},
		"an earlier one is copied over it": func(m *Member) {
			subject := strings.Fields(string(must.Have(os.ReadFile(m.pulsePath()))))[0]
			earlier := fmt.Appendln(nil, subject, now.Add(-time.Second).UnixNano())
			must.Have(0, os.WriteFile(m.pulsePath(), earlier, 0o600))
		},
	} {
		m := &Member{Identity: id, Layout: Layout{Changes: 1}, Home: t.TempDir()}
		must.Have(0, m.NoteFounded())
		for tries := 0; !m.HasPulse(now); tries++ { // A write that is held up does not count.
			if tries == 100 {
				t.Fatal("a fresh pulse does not count")
			}
			must.Have(0, m.NotePulse())
			now = time.Now()
		}
		spoil(m)
		if m.HasPulse(now) {
			t.Errorf("a pulse counts although %s", what)
		}
	}
}
