package input

import (
	"fmt"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
)

// Value is one place in a Document. A missing or null value reads as zero without an error.
type Value struct {
	doc   *Document
	node  *yaml.Node
	field string
	line  int
}

func (v Value) child(node *yaml.Node, field string) Value {
	child := Value{doc: v.doc, field: field, line: v.line}
	if node != nil {
		child.line = node.Line
		node = resolve(node)
		if !isNull(node) {
			child.node = node
		}
	}
	return child
}

// Present reports whether the value is there and not null.
func (v Value) Present() bool { return v.node != nil }

// IsMap reports whether the value has named fields.
func (v Value) IsMap() bool { return v.Present() && v.node.Kind == yaml.MappingNode }

// IsList reports whether the value is written as a list.
func (v Value) IsList() bool { return v.Present() && v.node.Kind == yaml.SequenceNode }

// Tag returns the value's YAML tag, such as "!override", or "" if it is absent.
func (v Value) Tag() string {
	if !v.Present() {
		return ""
	}
	return v.node.Tag
}

// File is the name of the value's document.
func (v Value) File() string { return v.doc.file }

// Line is where the value is written or, if it is missing, where its parent is.
func (v Value) Line() int { return v.line }

// Failf records an error at this value.
func (v Value) Failf(format string, args ...any) Failure {
	err := fault.BadInputf(format, args...)
	v.Check(err)
	return Failure{err}
}

// Failure is an error that has been recorded, and can still take a fix.
type Failure struct{ err *fault.Error }

// WithFix sets the likely fix.
func (f Failure) WithFix(format string, args ...any) { f.err.Fix = fmt.Sprintf(format, args...) }

// Check records err at this value, unless it is nil or the document already has an error.
func (v Value) Check(err error) {
	if err == nil || v.doc.err != nil {
		return
	}
	v.doc.err = fault.From(err).At(v.doc.file, v.line)
	v.doc.err.Kind = fault.BadInput
	if v.field != "" {
		v.doc.err.Message = v.field + ": " + v.doc.err.Message
	}
}

// Text returns a single value as it is written, without the space around it.
func (v Value) Text() string {
	if !v.Present() {
		return ""
	}
	if v.node.Kind != yaml.ScalarNode {
		v.Failf("expected a single value").WithFix("remove the list or the fields around it")
	}
	return strings.TrimSpace(v.node.Value)
}

// Read parses a single value, and records a failure at its line.
func Read[T any](v Value, parse func(string) (T, error)) (result T) {
	if !v.Present() {
		return result
	}
	result, err := parse(v.Text())
	v.Check(err)
	return result
}

// Duration reads the value with ParseDuration.
func (v Value) Duration() int64 { return Read(v, ParseDuration) }

// Date reads the value with ParseDate.
func (v Value) Date() time.Time { return Read(v, ParseDate) }

// Time reads the value with ParseTime.
func (v Value) Time() Time { return Read(v, ParseTime) }

// Share reads the value with ParseShare.
func (v Value) Share() int64 { return Read(v, ParseShare) }

// Int reads the value with ParseInt.
func (v Value) Int() int64 { return Read(v, ParseInt) }

// OneOf returns the choice that the value matches.
func (v Value) OneOf(choices ...string) string {
	choice, ok := Match(v.Text(), choices)
	if !ok && v.Present() {
		v.Check(Unknown("value", v.Text(), choices))
	}
	return choice
}

// List returns the items of a list. Anything else counts as a list of one.
func (v Value) List() []Value {
	if !v.Present() {
		return nil
	}
	if !v.IsList() {
		return []Value{v}
	}
	items := make([]Value, len(v.node.Content))
	for i, node := range v.node.Content {
		items[i] = v.child(node, v.field)
	}
	return items
}

// Entry is one name of a map with its value.
type Entry struct {
	Name string
	// Key is the place of the name, for errors about it.
	Key, Value Value
}

// Entries returns a map's entries in order, followed by those that it merges in with "<<".
func (v Value) Entries() []Entry {
	if !v.IsMap() {
		if v.Present() {
			v.Failf("expected named fields").WithFix("write them as \"name: value\", with a space after the colon")
		}
		return nil
	}
	var entries, merged []Entry
	lines := map[string]int{}
	for i := 0; i < len(v.node.Content); i += 2 {
		key, value := v.child(v.node.Content[i], v.field), v.node.Content[i+1]
		name := key.Text()
		if name == "<<" {
			for _, source := range v.child(value, v.field).List() {
				merged = append(merged, source.Entries()...)
			}
			continue
		}
		if lines[name] != 0 {
			key.Failf("%s is given twice", Quote(name)).WithFix("remove this one or the one on line %d", lines[name])
		}
		lines[name] = key.line
		entries = append(entries, Entry{Name: name, Key: key, Value: v.child(value, v.field)})
	}
	for _, entry := range merged {
		if lines[entry.Name] == 0 {
			lines[entry.Name] = entry.Key.line
			entries = append(entries, entry)
		}
	}
	return entries
}

// Fields is a map whose names are fixed.
type Fields struct {
	parent Value
	values map[string]Value
}

// Fields reads a map and refuses any name that does not Match a known one.
func (v Value) Fields(known ...string) Fields {
	fields := Fields{parent: v, values: map[string]Value{}}
	for _, entry := range v.Entries() {
		name, ok := Match(entry.Name, known)
		if !ok {
			entry.Key.Check(unknownField(entry, known))
			continue
		}
		if other, twice := fields.values[name]; twice {
			entry.Key.Failf("%s is given twice", Quote(name)).
				WithFix("remove this one or the one on line %d", other.line)
		}
		entry.Value.field = name
		fields.values[name] = entry.Value
	}
	return fields
}

// unknownField knows the two slips that YAML reads as a field without a value.
func unknownField(entry Entry, known []string) *fault.Error {
	err := Unknown("field", entry.Name, known)
	switch number, _ := cutNumber(entry.Name); {
	case entry.Value.Present():
		return err
	case number != "":
		return err.WithFix("a comma between braces ends a value, so write the number or date before it without one")
	case strings.Contains(entry.Name, ":"):
		return err.WithFix("put a space after the colon")
	}
	return err
}

// Get returns a field, which may be missing.
func (f Fields) Get(name string) Value {
	if value, ok := f.values[name]; ok {
		return value
	}
	return f.parent.child(nil, name)
}

// Need returns a field, and records an error if it is missing.
func (f Fields) Need(name string) Value {
	value := f.Get(name)
	if !value.Present() {
		f.parent.Failf("%s is missing", Quote(name)).WithFix("add it with a value")
	}
	return value
}
