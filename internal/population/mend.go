package population

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// MaxMends bounds the work of drawing one resolver.
const MaxMends = 64

// A Mend is what some owners promise to do to their resolvers, whatever their group and candidates.
type Mend struct {
	// Owners is sorted. A resolver without an owner goes by the name of its group.
	Owners []string `json:"owners"`
	// Fields is encoded as a Group's is.
	Fields []byte `json:"fields"`
	// Terms is an encoded record of mendTerms, or empty if none of them is given.
	Terms []byte `json:"terms,omitempty"`
}

// mendTerms holds the fields that only a mend has.
var mendTerms = recordOf("{from: 30d, add_keys: [K2], share: 90%}",
	field{"from", times, optional}, field{"add_keys", keySets, optional}, field{"share", shares, optional})

const termFrom, termAddKeys, termShare = 0, 1, 2

// mendable lists, in order, the fields of a resolver that a mend may give. All but two are settings: see Behaviour.set.
var mendable = slices.Sorted(slices.Values([]int{
	fieldAnchors, fieldInstalls, fieldRepairAfter, fieldValidation, fieldState,
	fieldClockOffset, fieldClockDrift, fieldTCP, fieldFragments, fieldLoss,
}))

// set takes over one field of a mend, if that is a setting.
func (b *Behaviour) set(field int, promised *Behaviour) {
	switch field {
	case fieldRepairAfter:
		b.RepairAfter = promised.RepairAfter
	case fieldValidation:
		b.Validation = promised.Validation
	case fieldState:
		b.State = promised.State
	case fieldClockOffset:
		b.ClockOffset = promised.ClockOffset
	case fieldClockDrift:
		b.ClockDriftPPB = promised.ClockDriftPPB
	case fieldTCP:
		b.TCP, b.RefusesTCP = promised.TCP, promised.RefusesTCP || b.RefusesTCP && !promised.TCP
	case fieldFragments:
		b.Fragments = promised.Fragments
	case fieldLoss:
		b.LossPPB = promised.LossPPB
	}
}

// readMend reads one item of a file's mends.
func (r *reader) readMend(v input.Value) {
	known := append([]string{"owners"}, namesOf(mendTerms.fields)...)
	for _, f := range mendable {
		known = append(known, fieldNames[f])
	}
	fields := v.Fields(known...)
	var owners []string
	for _, owner := range fields.Need("owners").List() {
		owners = append(owners, owner.Text())
	}
	m, err := r.encoder.mend(owners, func(name string) node { return fromYAML(fields.Get(name)) })
	if err != nil {
		v.Check(err.At(v.File(), err.Line))
	}
	r.Manifest.Mends = append(r.Manifest.Mends, m)
	if len(r.Manifest.Mends) > MaxMends {
		v.Failf("there are over %d mends", MaxMends).WithFix("list the owners that do the same in one")
	}
}

// mend encodes the values that written finds by name.
func (e *encoder) mend(owners []string, written func(name string) node) (Mend, *fault.Error) {
	m := Mend{Owners: slices.Compact(slices.Sorted(slices.Values(owners)))}
	e.out = nil
	for _, f := range mendable {
		if err := e.cell(f, new(written(fieldNames[f]))); err != nil {
			return m, err
		}
	}
	m.Fields, e.out = e.out, nil
	terms := node{shape: mapping}
	for _, name := range namesOf(mendTerms.fields) {
		if value := written(name); value.shape != null {
			value.name = name
			terms.children = append(terms.children, value)
		}
	}
	if len(terms.children) == 0 {
		return m, nil
	}
	err := e.value(&terms, mendTerms)
	m.Terms, e.out = e.out, nil
	return m, err
}

// Mended returns the manifest with one more mend. The values of fields are written as in a file.
func (m *Manifest) Mended(owners []string, fields map[string]string) (*Manifest, error) {
	written := map[string]node{}
	for name, text := range fields {
		value, err := new(flowReader).read(text)
		if err != nil {
			return nil, err
		}
		written[name] = value
	}
	mend, err := newEncoder().mend(owners, func(name string) node { return written[name] })
	if err != nil {
		return nil, err
	}
	mended := *m
	mended.Mends = append(slices.Clip(m.Mends), mend)
	return &mended, nil
}

// A boundMend is a Mend whose values are in the roster's program.
type boundMend struct {
	fields []int
	recipe recipe
	terms  ref
}

func (r *Roster) bindMends(b *binder) error {
	if len(r.manifest.Mends) > MaxMends {
		return damaged()
	}
	r.mendsOf = map[string]uint64{}
	for i, m := range r.manifest.Mends {
		bound, err := b.mend(m)
		if err != nil {
			return fault.BadInputf("mend %d: %w", i+1, err)
		}
		r.mends = append(r.mends, bound)
		for _, owner := range m.Owners {
			r.mendsOf[owner] |= 1 << i
		}
	}
	return nil
}

func (b *binder) mend(m Mend) (bound boundMend, err *fault.Error) {
	for f, value := range cells(string(m.Fields)) {
		if !slices.Contains(mendable, f) {
			return bound, damaged()
		}
		cell, flaw := b.cell(f, value)
		if flaw != nil {
			return bound, within(fieldNames[f], flaw.err)
		}
		bound.recipe[f], bound.fields = cell, append(bound.fields, f)
	}
	if len(m.Terms) == 0 {
		return bound, nil
	}
	b.in, bound.terms = cursorAt(string(m.Terms)), b.reserve(1)
	terms := b.value(mendTerms, 0)
	b.terms[bound.terms] = terms
	if b.err == nil && (!b.in.Done() || terms.op != opRecord) {
		return bound, damaged()
	}
	return bound, b.err
}

// Contact returns the name by which a mend knows a resolver: its owner or, if it has none, its group.
func (s *Shard) Contact(i int) string { return string(s.appendContact(nil, i, s.key(i))) }

// Ownerless reports whether there is nobody to ask about a resolver. A generated group stands for
// whoever runs it, but the rows of an inventory that name no owner may belong to anybody.
func (s *Shard) Ownerless(i int) bool { return s.table != nil && s.Owner(i) == "" }

func (s *Shard) appendContact(buf []byte, i int, key draw.Key) []byte {
	if owner := s.AppendOwner(buf, i, key); len(owner) > len(buf) {
		return owner
	}
	return append(buf, s.roster.groupNames[s.Group(i)]...)
}
