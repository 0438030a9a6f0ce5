package engine

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Key is the hash of everything that determines a phase's records and report.
type Key [sha256.Size]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// PhaseKey returns a phase's key. Of the later steps, only the next signers and the errors of package check reach it,
// the facts.Outline if any row is derived from facts, and the roster's Withdrawals. After a theft, so does being last.
// So does ending at the run's first date, since resolvers begin again in the second before that, and send nothing.
func (j *Job) PhaseKey(phase int) Key { return j.keys[phase] }

func (j *Job) phaseKeys(m *population.Manifest) ([]Key, error) {
	p, t := j.plan, j.Timeline()
	common, err := json.Marshal([]any{
		Version, m.Hash(), j.seed, j.budget, p.Start.Unix(), p.Initial, p.Limits, j.roster.DerivedUnder(),
		j.roster.Withdrawals(),
	})
	if err != nil {
		return nil, err
	}
	if j.stopsEarly {
		common = append(common, p.Hash()...)
	}
	used := map[string]dnskey.Key{}
	introduce := func(names []string) {
		for _, name := range names {
			used[name] = p.Keys[name]
		}
	}
	introduce(p.Initial.Publish)
	introduce(t.Names(j.roster.MayName())) // An anchor matters before its key is published.

	keys, previous := make([]Key, len(t.Phases)), Key(sha256.Sum256(common))
	for i, phase := range t.Phases {
		var step plan.Step
		if i > 0 {
			step = p.Steps[i-1]
			introduce(step.Publish)
		}
		// An error of package check can belong to this phase because of a later step.
		own, err := json.Marshal([]any{step, used, j.frames[i].CheckErrors()})
		if err != nil {
			return nil, err
		}
		previous = sha256.Sum256(slices.Concat(previous[:], own))
		// Even a baseline without a second in it shows the sites as they are at the start.
		ending, err := json.Marshal([]any{
			previous, phase.To, p.HashBefore(max(phase.To, 1)), t.Names(phase.NextSigners), zoneKeyEnds(t, phase.To),
			j.frames[i].LimitsExposure(), phase.To == j.root.FirstDate,
		})
		if err != nil {
			return nil, err
		}
		keys[i] = sha256.Sum256(ending)
	}
	return keys, nil
}

// zoneKeyEnds returns when the zone-signing keys of the sets before a moment cease to sign, if that is less than a TTL
// later. A cache looks so far ahead to see whether it matters which set it has.
func zoneKeyEnds(t *keyset.Timeline, before int64) (ends []int64) {
	for i := range t.SetAt(before-1) + 1 {
		if set := &t.Sets[i]; set.ZoneUntil >= before && set.ZoneUntil < before+set.TTL {
			ends = append(ends, set.ZoneUntil)
		}
	}
	return slices.Compact(ends)
}
