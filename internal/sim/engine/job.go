// Package engine computes a rehearsal quickly, in pieces that any machine can take.
//
// It has no network, disk or clock. A Rehearsal hands out a short series of
// Tasks. Job.Compute does a task for a range of shards, and is a pure function,
// so a range can be repeated or raced. The records equal those of package plain.
package engine

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/report"
)

// Version names the model. It must change whenever the same inputs could give other records.
const Version = 2

// Job is a plan, a population and a seed, ready to compute. It is safe for concurrent use.
type Job struct {
	plan   *plan.Plan
	world  *resolver.World
	roster *population.Roster
	layout *load.Layout
	frames []*report.Frame
	keys   []Key
	// stride spreads a range of positions over the shards.
	stride int
	// large is the number of shards from which extra rounds are worth it to save work.
	large int
	// mostTrees is about how many trees a step may send to the leader.
	mostTrees int64

	memos  memos
	replay replayCache
}

// NewJob binds a population to a plan. It is cheap: resolvers are drawn when they are computed.
func NewJob(p *plan.Plan, m *population.Manifest, chunks population.ChunkSource, seed uint64) (*Job, error) {
	timeline, err := keyset.Build(p)
	if err != nil {
		return nil, err
	}
	roster, err := population.Bind(m, chunks, p, timeline, seed)
	if err != nil {
		return nil, err
	}
	j := &Job{plan: p, world: resolver.NewWorld(timeline), roster: roster, stride: strideFor(roster.Shards()), large: 8, mostTrees: 1 << 17}
	j.layout = load.NewLayout(j.world, roster.Len())
	if j.frames, err = report.NewFrames(p, timeline); err != nil {
		return nil, err
	}
	if j.keys, err = phaseKeys(p, timeline, j.frames, m, seed); err != nil {
		return nil, err
	}
	return j, nil
}

// Plan returns the job's plan.
func (j *Job) Plan() *plan.Plan { return j.plan }

// Timeline returns what the root serves.
func (j *Job) Timeline() *keyset.Timeline { return j.world.Timeline }

// Roster returns the resolvers.
func (j *Job) Roster() *population.Roster { return j.roster }

// Shards returns the number of shards.
func (j *Job) Shards() int { return j.roster.Shards() }

// Phases returns the number of phases, the baseline included.
func (j *Job) Phases() int { return len(j.frames) }

func (j *Job) phaseStart(phase int) int64 {
	if phase == j.Phases() {
		return j.world.End
	}
	return j.world.Phases[phase].From
}

// Blank returns a phase's report with every resolver not computed.
func (j *Job) Blank(phase int) report.Phase {
	users, _ := j.roster.Users() // zero if a chunk is out of reach; the phase is undecided either way
	return j.frames[phase].Blank(int64(j.roster.Len()), users)
}

// Range is a run of positions, from From up to To. Positions visit the shards in
// a scattered order, so every range is a fair sample of the population's cost.
type Range struct{ From, To int }

func (j *Job) shardAt(position int) int { return position * j.stride % j.Shards() }

// strideFor returns a step near the golden section that visits each of n shards once.
func strideFor(n int) int {
	stride := max(n*618/1000, 1)
	for gcd(stride, n) > 1 && n > 0 {
		stride++
	}
	return stride
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Key is the hash of everything that determines a phase's records and report.
type Key [sha256.Size]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// PhaseKey returns a phase's key. Of the later steps, only the next signers and the errors of package check reach it.
func (j *Job) PhaseKey(phase int) Key { return j.keys[phase] }

func phaseKeys(p *plan.Plan, t *keyset.Timeline, frames []*report.Frame, m *population.Manifest, seed uint64) ([]Key, error) {
	common, err := json.Marshal([]any{Version, m.Hash(), seed, p.Start.Unix(), p.Zone, p.Sites, p.Initial, p.Limits})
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
		ending, err := json.Marshal([]any{previous, phase.To, t.Names(phase.NextSigners), frames[i].CheckErrors()})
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
			slices.ContainsFunc(m.Profiles, func(c population.CustomProfile) bool { return profile.Excludes(c.Settings, key.Algorithm) }) {
			keys[name] = key
		}
	}
	return keys
}
