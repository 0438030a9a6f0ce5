package config

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/base/atomicfile"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// A warrant is the authority's signed word on who the replicas are after a change or a recovery. By it, a member that
// reaches only one of them knows whose majority to ask, although that one's key might be revoked.
type warrant struct {
	Era      int      `json:"era"`
	Changes  uint64   `json:"replicas_as_of"`
	Replicas []string `json:"replicas"`
	Voters   []string `json:"voters"`
}

func (l Layout) warrant() warrant {
	return warrant{l.Era, l.Changes, Names(l.Replicas), Names(l.Voters())}
}

// Warrant signs the replicas that a change would leave.
func (l Layout) Warrant(admin *pki.Identity, change replica.Change) (string, error) {
	w, leaves := l.warrant(), func(name string) bool { return name == change.Remove }
	w.Changes++
	w.Replicas, w.Voters = slices.DeleteFunc(w.Replicas, leaves), slices.DeleteFunc(w.Voters, leaves)
	if change.Add.Part == replica.Learner {
		w.Replicas = append(w.Replicas, change.Add.Name)
	}
	return w.signedBy(admin)
}

func (w warrant) signedBy(admin *pki.Identity) (string, error) {
	payload, _ := json.Marshal(w) // Strings and numbers cannot fail.
	return admin.Sign(payload)
}

// eraWarrantFile, beside a replica's certificate, holds the warrant of a recovery. Those of changes are in the journal.
const eraWarrantFile = "warrant"

// SaveEraWarrant signs the replicas with which l begins an era, and puts that into the folder of one.
func (l Layout) SaveEraWarrant(admin *pki.Identity, dir string) error {
	signed, err := l.warrant().signedBy(admin)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dir, eraWarrantFile), []byte(signed))
}

// EraWarrant returns what [Layout.SaveEraWarrant] left. A damaged one counts as none.
func (m *Member) EraWarrant() string {
	const most = 16 << 10 // It travels in a header.
	signed, err := input.ReadFile(filepath.Join(m.Home, eraWarrantFile), most)
	if m.Home == "" || err != nil {
		return ""
	}
	if _, _, err := m.Identity.Verify(string(signed)); err != nil {
		return ""
	}
	return string(signed)
}

// covers reports whether a layout differs at most by the votes that the journal gives by itself.
func (w warrant) covers(l Layout) bool {
	voters := Names(l.Voters())
	return w.Era == l.Era && w.Changes <= l.Changes &&
		slices.Equal(slices.Sorted(slices.Values(w.Replicas)), slices.Sorted(slices.Values(Names(l.Replicas)))) &&
		!slices.ContainsFunc(w.Voters, func(name string) bool { return !slices.Contains(voters, name) })
}

// Credible returns the layout in an announcement, if that is newer than l and rests on more than the announcer's word.
func (l Layout) Credible(id *pki.Identity, announced string) (Layout, bool) {
	told := Announced(announced)
	if !told.Newer(l) || l.warrant().covers(told) {
		return told, told.Newer(l)
	}
	var a announcement
	_ = json.Unmarshal([]byte(announced), &a) // Announced has read it.
	payload, chain, err := id.Verify(a.Warrant)
	if err != nil || id.Revoked.Bars(id.HolderOf(chain)) {
		return told, false
	}
	var w warrant
	signer, _ := pki.PeerOf(chain[0])
	return told, signer.Role == pki.Admin && json.Unmarshal(payload, &w) == nil && w.covers(told) &&
		Layout{Era: w.Era, Changes: w.Changes}.Newer(l)
}
