package population

import (
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// maxMends bounds the work of drawing one resolver.
const maxMends = 64

// A Mend is what some owners do to all their resolvers, whatever their group and candidates.
type Mend struct {
	// Owners is sorted. A resolver without an owner goes by the name of its group.
	Owners []string `json:"owners"`
	// Fields is encoded as a Group's is.
	Fields []byte `json:"fields"`
}

// mendable says how each field that a mend may give reaches a resolver.
// Installs join the resolver's own, and any other value replaces it.
var mendable = map[int]func(b, mended *Behaviour){
	fieldAnchors: func(b, mended *Behaviour) { b.Anchors = mended.Anchors },
	fieldInstalls: func(b, mended *Behaviour) {
		b.Installs = append(b.Installs, mended.Installs...)
		sortInstalls(b.Installs)
	},
	fieldRepairAfter: func(b, mended *Behaviour) { b.RepairAfter = mended.RepairAfter },
	fieldValidation:  func(b, mended *Behaviour) { b.Validation = mended.Validation },
	fieldState:       func(b, mended *Behaviour) { b.State = mended.State },
	fieldClockOffset: func(b, mended *Behaviour) { b.ClockOffset = mended.ClockOffset },
	fieldClockDrift:  func(b, mended *Behaviour) { b.ClockDriftPPB = mended.ClockDriftPPB },
	fieldTCP:         func(b, mended *Behaviour) { b.TCP = mended.TCP },
	fieldFragments:   func(b, mended *Behaviour) { b.Fragments = mended.Fragments },
	fieldLoss:        func(b, mended *Behaviour) { b.LossPPB = mended.LossPPB },
}

// readMend reads one item of a file's mends.
func (r *reader) readMend(v input.Value) {
	known := []string{"owners"}
	for _, f := range slices.Sorted(maps.Keys(mendable)) {
		known = append(known, fieldNames[f])
	}
	fields := v.Fields(known...)
	var m Mend
	for _, owner := range fields.Need("owners").List() {
		m.Owners = append(m.Owners, owner.Text())
	}
	slices.Sort(m.Owners)
	written := writtenGroup{file: v.File()}
	for f := range mendable {
		written.fields[f] = fromYAML(fields.Get(fieldNames[f]))
	}
	v.Check(written.encode(r.encoder))
	m.Owners, m.Fields = slices.Compact(m.Owners), written.Fields
	if r.Manifest.Mends = append(r.Manifest.Mends, m); len(r.Manifest.Mends) > maxMends {
		v.Failf("there are over %d mends", maxMends).WithFix("list the owners that do the same in one")
	}
}

// Mended returns the manifest with one more mend. The values of fields are written as in a file.
func (m *Manifest) Mended(owners []string, fields map[string]string) (*Manifest, error) {
	var flow flowReader
	e := newEncoder()
	for _, f := range slices.Sorted(maps.Keys(mendable)) {
		value, err := flow.read(fields[fieldNames[f]])
		if err == nil {
			err = e.cell(f, &value)
		}
		if err != nil {
			return nil, err
		}
	}
	mended := *m
	mended.Mends = append(slices.Clip(m.Mends), Mend{slices.Sorted(slices.Values(owners)), e.out})
	return &mended, nil
}

// A boundMend is a Mend whose recipe is in the roster's program.
type boundMend struct {
	owners map[string]bool
	fields []int
	recipe recipe
}

func (r *Roster) bindMends(b *binder) error {
	if len(r.manifest.Mends) > maxMends {
		return damaged()
	}
	for i, m := range r.manifest.Mends {
		bound := boundMend{owners: make(map[string]bool, len(m.Owners))}
		for _, owner := range m.Owners {
			bound.owners[owner] = true
		}
		for f, value := range cells(string(m.Fields)) {
			if mendable[f] == nil {
				return damaged()
			}
			var flaw *flaw
			if bound.recipe[f], flaw = b.cell(f, value); flaw != nil {
				return fault.BadInputf("mend %d: %w", i+1, within(fieldNames[f], flaw.err))
			}
			bound.fields = append(bound.fields, f)
		}
		r.mends = append(r.mends, bound)
	}
	return nil
}

// Contact returns the name by which a mend knows a resolver: its owner or, if it has none, its group.
func (s *Shard) Contact(i int) string { return string(s.appendContact(nil, i, s.key(i))) }

func (s *Shard) appendContact(buf []byte, i int, key draw.Key) []byte {
	if owner := s.AppendOwner(buf, i, key); len(owner) > len(buf) {
		return owner
	}
	return append(buf, s.roster.groupNames[s.Group(i)]...)
}

// mend applies the mends of its owner to a resolver that has been drawn.
func (s *Shard) mend(i int, r *Resolver) {
	var buf [64]byte
	contact := s.appendContact(buf[:0], i, r.Key)
	for m := range s.roster.mends {
		mend := &s.roster.mends[m]
		if !mend.owners[string(contact)] {
			continue
		}
		var mended Behaviour
		d := drawing{program: s.roster.program, roster: s.roster, recipe: &mend.recipe, key: r.Key}
		d.behaviour(&mended)
		for b := range r.Behaviours {
			for _, f := range mend.fields {
				mendable[f](&r.Behaviours[b], &mended)
			}
		}
	}
}
