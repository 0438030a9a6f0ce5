package population

import (
	"bytes"
	"slices"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
)

// MaxPromises bounds the work of drawing one resolver.
const MaxPromises = 64

// A Promise is what some owners promise to do to their resolvers, whatever their group and candidates.
type Promise struct {
	// Owners is sorted. A resolver without an owner goes by the name of its group.
	Owners []string `json:"owners"`
	// Fields is encoded as a Group's is.
	Fields []byte `json:"fields"`
	// Terms is an encoded record of value.PromiseTerms, or empty if none of them is given.
	Terms []byte `json:"terms,omitempty"`
}

const termFrom, termAddKeys, termShare, termSpread = 0, 1, 2, 3

// promisable lists, in order, the fields of a resolver that a promise may give.
// All but two are settings: see Behaviour.Set.
var promisable = slices.Sorted(slices.Values([]int{
	value.Anchors, value.Installs, value.RepairAfter, value.Validation, value.State,
	value.ClockOffset, value.ClockDrift, value.TCP, value.Fragments, value.Loss,
}))

// readPromise reads one item of a file's promises.
func (r *reader) readPromise(v input.Value) {
	known := append([]string{"owners"}, value.NamesOf(value.PromiseTerms.Fields)...)
	for _, f := range promisable {
		known = append(known, value.FieldNames[f])
	}
	fields := v.Fields(known...)
	var owners []string
	for _, owner := range fields.Need("owners").List() {
		owners = append(owners, owner.Text())
	}
	m, err := encodePromise(r.encoder, owners, func(name string) value.Node { return value.FromYAML(fields.Get(name)) })
	if err != nil {
		v.Check(err.At(v.File(), err.Line))
	}
	r.Manifest.Promises = append(r.Manifest.Promises, m)
	if len(r.Manifest.Promises) > MaxPromises {
		v.Failf("there are over %d promises", MaxPromises).WithFix("list the owners that do the same in one")
	}
}

// encodePromise encodes the values that written finds by name.
func encodePromise(e *value.Encoder, owners []string, written func(name string) value.Node) (Promise, *fault.Error) {
	m := Promise{Owners: slices.Compact(slices.Sorted(slices.Values(owners)))}
	e.Out = nil
	for _, f := range promisable {
		if err := e.Cell(f, new(written(value.FieldNames[f]))); err != nil {
			return m, err
		}
	}
	m.Fields, e.Out = e.Out, nil
	terms := value.Node{Shape: value.Mapping}
	for _, name := range value.NamesOf(value.PromiseTerms.Fields) {
		if written := written(name); written.Shape != value.Null {
			written.Name = name
			terms.Children = append(terms.Children, written)
		}
	}
	if len(terms.Children) == 0 {
		return m, nil
	}
	err := e.Value(&terms, value.PromiseTerms)
	m.Terms, e.Out = e.Out, nil
	return m, err
}

// WithPromise returns the manifest with one more promise. The values of fields are written as in a file.
func (m *Manifest) WithPromise(owners []string, fields map[string]string) (*Manifest, error) {
	written := map[string]value.Node{}
	for name, text := range fields {
		value, err := new(value.FlowReader).Read(text)
		if err != nil {
			return nil, err
		}
		written[name] = value
	}
	promise, err := encodePromise(value.NewEncoder(), owners, func(name string) value.Node { return written[name] })
	if err != nil {
		return nil, err
	}
	extended := *m
	extended.Promises = append(slices.Clip(m.Promises), promise)
	return &extended, nil
}

// A boundPromise is a Promise whose values are in the roster's program.
type boundPromise struct {
	fields []int
	cells  value.Row
	recipe recipe
	terms  ref
	// copies has a bit for each promise up to this one that says the same.
	copies uint64
}

func (r *Roster) bindPromises(b *binder) error {
	if len(r.manifest.Promises) > MaxPromises {
		return value.Damaged()
	}
	r.promisesOf = map[string]uint64{}
	for i, m := range r.manifest.Promises {
		bound, err := b.promise(m)
		if err != nil {
			return fault.BadInputf("promise %d: %w", i+1, err)
		}
		for k, other := range r.manifest.Promises[:i+1] {
			if bytes.Equal(m.Fields, other.Fields) && bytes.Equal(m.Terms, other.Terms) {
				bound.copies |= 1 << k
			}
		}
		r.promises = append(r.promises, bound)
		for _, owner := range m.Owners {
			r.promisesOf[norm.NFC.String(owner)] |= 1 << i
		}
	}
	return nil
}

func (b *binder) promise(m Promise) (bound boundPromise, err *fault.Error) {
	for f, stored := range value.Cells(string(m.Fields)) {
		if !slices.Contains(promisable, f) {
			return bound, value.Damaged()
		}
		cell, flaw := b.cell(f, stored)
		if flaw != nil {
			return bound, value.Within(value.FieldNames[f], flaw.err)
		}
		bound.cells[f] = stored
		bound.recipe[f], bound.fields = cell, append(bound.fields, f)
	}
	if len(m.Terms) == 0 {
		return bound, nil
	}
	b.in, bound.terms = value.CursorAt(string(m.Terms)), b.reserve(1)
	terms := b.value(value.PromiseTerms, 0)
	b.terms[bound.terms] = terms
	if b.err == nil && (!b.in.Done() || terms.op != value.OpRecord) {
		return bound, value.Damaged()
	}
	return bound, b.err
}

// Contact returns the name by which a promise knows a resolver: its owner or, if it has none, its group.
func (s *Shard) Contact(i int) string { return string(s.appendContact(nil, i, s.Key(i))) }

// Ownerless reports whether there is nobody to ask about a resolver. A generated group stands for
// whoever runs it, but the rows of an inventory that name no owner may belong to anybody.
func (s *Shard) Ownerless(i int) bool { return s.table != nil && s.Owner(i) == "" }

func (s *Shard) appendContact(buf []byte, i int, key draw.Key) []byte {
	if owner := s.AppendOwner(buf, i, key); len(owner) > len(buf) {
		return owner
	}
	return append(buf, norm.NFC.String(s.roster.groupNames[s.Group(i)])...)
}
