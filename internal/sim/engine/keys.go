package engine

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
)

// Key is the hash of everything that determines a phase's records and report.
type Key [sha256.Size]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// PhaseKey returns a phase's key. Of the later steps, only the next signers and the errors of package check reach it.
func (j *Job) PhaseKey(phase int) Key { return j.keys[phase] }

func phaseKeys(
	p *plan.Plan, t *keyset.Timeline, frames []*judge.Frame, m *population.Manifest, seed uint64,
) ([]Key, error) {
	common, err := json.Marshal([]any{Version, m.Hash(), seed, p.Start.Unix(), p.Initial, p.Limits})
	if err != nil {
		return nil, err
	}
	used := unverifiableKeys(p, m)
	introduce := func(names []string) {
		for _, name := range names {
			used[name] = p.Keys[name]
		}
	}
	introduce(p.Initial.Publish)

	keys, previous := make([]Key, len(t.Phases)), Key(sha256.Sum256(common))
	for i, phase := range t.Phases {
		var step plan.Step
		if i > 0 {
			step = p.Steps[i-1]
			introduce(step.Publish)
		}
		own, err := json.Marshal([]any{step, used})
		if err != nil {
			return nil, err
		}
		previous = sha256.Sum256(slices.Concat(previous[:], own))
		// Even a baseline without a second in it shows the sites as they are at the start.
		ending, err := json.Marshal([]any{
			previous, phase.To, p.HashBefore(max(phase.To, 1)), t.Names(phase.NextSigners), frames[i].CheckErrors(),
		})
		if err != nil {
			return nil, err
		}
		keys[i] = sha256.Sum256(ending)
	}
	return keys, nil
}

// unverifiableKeys returns the keys whose algorithm some profile lacks. Such a
// key matters before it is published, because that profile ignores it as an anchor.
func unverifiableKeys(p *plan.Plan, m *population.Manifest) map[string]dnskey.Key {
	keys := map[string]dnskey.Key{}
	for name, key := range p.Keys {
		if !profile.SupportedByAll(key.Algorithm) ||
			slices.ContainsFunc(m.Profiles, func(c population.CustomProfile) bool {
				return profile.Excludes(c.Settings, key.Algorithm)
			}) {
			keys[name] = key
		}
	}
	return keys
}
