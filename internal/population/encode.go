package population

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// encoder checks written values against their kinds and stores them in a form
// that needs no plan: an op, followed by a number, a name, or a count of values.
type encoder struct {
	out []byte
	// upstreams collects every name that some resolver forwards to.
	upstreams map[string]bool
	// spare holds the nodes into which short forms expand.
	spare []node
}

func newEncoder() *encoder { return &encoder{upstreams: map[string]bool{}} }

// cell appends one field of a resolver: its number, its length and its value.
func (e *encoder) cell(field int, n *node) *fault.Error {
	if n.shape == null {
		return nil
	}
	e.out, e.spare = append(e.out, byte(field), 0, 0, 0, 0), e.spare[:0]
	start := len(e.out)
	if err := e.value(n, resolverFields[field].kind); err != nil {
		return within(fieldNames[field], err)
	}
	binary.LittleEndian.PutUint32(e.out[start-4:], uint32(len(e.out)-start))
	return nil
}

func (e *encoder) value(n *node, k *kind) (err *fault.Error) {
	switch {
	case n.shape == null:
		e.out = append(e.out, byte(opNull))
	case n.shape == mapping && len(n.children) > 0 && drawOps[n.children[0].name] != opAbsent:
		err = e.draw(n, k)
	case k.item != nil && (!k.single || n.shape == sequence):
		err = e.list(n, k)
	case k.fields != nil:
		err = e.record(n, k)
	case n.shape == mapping && len(n.children) == 1:
		err = input.Unknown("draw", n.children[0].name, drawsOf(k))
	case n.shape != scalar:
		err = fault.BadInputf("expected a single value").
			WithFix("to vary it, use a draw such as {mix: [{share: 5%%, value: ...}, ...]}")
	default:
		err = e.scalar(n.text, k)
	}
	if err != nil && err.Line == 0 {
		err.Line = n.line
	}
	return err
}

func (e *encoder) scalar(text string, k *kind) *fault.Error {
	if k.dated {
		return e.time(text)
	}
	if k.parse == nil {
		return e.name(text, k)
	}
	number, err := k.parse(text)
	switch {
	case err != nil && k.names != noNames:
		return e.name(text, k)
	case err != nil:
		return fault.From(err)
	case number < k.min || number > k.max:
		return fault.BadInputf("%s is out of range", input.Quote(text)).
			WithFix("use %s to %s", k.format(k.min), k.format(k.max))
	}
	e.number(opNumber, number)
	return nil
}

func (e *encoder) time(text string) *fault.Error {
	switch t, err := input.ParseTime(text); {
	case err != nil && len(text) == 5 && strings.Trim(text, "0123456789") == "":
		return fault.From(err).WithFix(
			"add s, m, h or d; if this is a spreadsheet's date, format the column as YYYY-MM-DD")
	case err != nil:
		return fault.From(err)
	case t.Absolute:
		e.number(opDate, t.Seconds)
	default:
		e.number(opNumber, t.Seconds)
	}
	return nil
}

func (e *encoder) number(o op, n int64) { e.out = binary.AppendVarint(append(e.out, byte(o)), n) }

func (e *encoder) name(text string, k *kind) *fault.Error {
	if err := checkText(text); err != nil {
		return err
	}
	if k.names == cacheNames || k == cacheGroup {
		e.forwardsTo(text)
		for _, word := range cacheWords(text) {
			e.forwardsTo(word)
		}
	}
	e.out = appendText(append(e.out, byte(opName)), text)
	return nil
}

func (e *encoder) forwardsTo(name string) {
	if !e.upstreams[name] {
		e.upstreams[strings.Clone(name)] = true
	}
}

func checkText(text string) *fault.Error {
	switch {
	case len(text) > maxTextBytes:
		return fault.BadInputf("%s is over the limit of %d bytes", input.Quote(text), maxTextBytes).
			WithFix("look for a missing quote")
	case !utf8.ValidString(text):
		return fault.BadInputf("%s is not UTF-8 text", input.Quote(text)).WithFix("save the file as UTF-8")
	case display.HasCommand(text):
		return fault.BadInputf("%s holds a control character", input.Quote(text)).WithFix("remove it")
	}
	return nil
}

func (e *encoder) list(n *node, k *kind) *fault.Error {
	items := n.children
	switch n.shape {
	case mapping:
		items = e.expand(*n)
	case scalar:
		items = e.shortList(n, k)
	default:
	}
	if count := int64(len(items)); count < k.min {
		return fault.BadInputf("the list is too short").WithFix("write it like %s", k.example)
	} else if count > k.max {
		return fault.BadInputf("the list has %d items, and the limit is %d", count, k.max).
			WithFix("write it like %s", k.example)
	}
	e.number(opList, int64(len(items)))
	for i := range items {
		if err := e.value(&items[i], k.item); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) record(n *node, k *kind) *fault.Error {
	written := n.children
	if n.shape == scalar {
		written = e.shortRecord(n, k)
	} else if n.shape != mapping {
		return fault.BadInputf("expected named fields").WithFix("write it like %s", k.example)
	}
	var values [fieldCount]*node
	if err := arrange(written, k, values[:]); err != nil {
		return err
	}
	if err := checkNeeds(k, values[:]); err != nil {
		return err
	}
	count := len(k.fields)
	for count > len(k.fields)-k.added && values[count-1] == nil {
		count--
	}
	e.number(opRecord, int64(count))
	for i, f := range k.fields[:count] {
		if values[i] == nil {
			e.out = append(e.out, byte(opAbsent))
		} else if err := e.value(values[i], f.kind); err != nil {
			return within(f.name, err)
		}
	}
	return nil
}

// arrange puts a record's written fields in the order of its kind.
func arrange(written []node, k *kind, values []*node) *fault.Error {
	for i := range written {
		n := &written[i]
		position := k.position(n.name)
		if position < 0 {
			name, ok := input.Match(n.name, namesOf(k.fields))
			if !ok {
				return input.Unknown("field", n.name, namesOf(k.fields)).At("", n.line)
			}
			position = k.position(name)
		}
		if values[position] != nil {
			return fault.BadInputf("%s is given twice", input.Quote(n.name)).At("", n.line).WithFix("remove one")
		}
		values[position] = n
	}
	return nil
}

func (k *kind) position(name string) int {
	for i := range k.fields {
		if k.fields[i].name == name && name != "" {
			return i
		}
	}
	return -1
}

func checkNeeds(k *kind, values []*node) *fault.Error {
	given := func(i int) bool { return values[i] != nil && values[i].shape != null }
	offered, chosen := 0, 0
	for i, f := range k.fields {
		switch {
		case f.need == required && !given(i):
			return fault.BadInputf("%q is missing", f.name).WithFix("write it like %s", k.example)
		case f.need == alternative && given(i):
			chosen++
		case f.need == alternative:
			offered++
		}
	}
	if chosen != 1 && chosen+offered > 0 {
		alternatives := slices.DeleteFunc(slices.Clone(k.fields), func(f field) bool { return f.need != alternative })
		return fault.BadInputf("expected exactly one of %s", strings.Join(namesOf(alternatives), ", ")).
			WithFix("write it like %s", k.example)
	}
	if (k == restart || k == outage) && given(scheduleOffset) && !given(scheduleEvery) {
		return fault.BadInputf(`"offset" belongs to "every"`).WithFix("remove it, or write it like %s", k.example)
	}
	return nil
}

func (e *encoder) draw(n *node, k *kind) *fault.Error {
	arguments := &n.children[0]
	o := drawOps[arguments.name]
	switch {
	case k.draws[opMix] == nil:
		return fault.BadInputf("this value cannot be drawn").WithFix("give one value")
	case k.draws[o] == nil:
		return fault.BadInputf("this value cannot be drawn with %s", arguments.name).
			WithFix("use %s", strings.Join(drawsOf(k), " or "))
	case len(n.children) > 1:
		return fault.BadInputf("%s stands beside %s", input.Quote(n.children[1].name), arguments.name).
			At("", n.children[1].line).WithFix("write it like {%s: %s}", arguments.name, k.draws[o].example)
	case arguments.shape == null:
		return fault.BadInputf("%s is empty", arguments.name).
			WithFix("write it like {%[1]s: %s}", arguments.name, k.draws[o].example)
	}
	e.out = append(e.out, byte(o))
	return within(arguments.name, e.value(arguments, k.draws[o]))
}

func drawsOf(k *kind) (names []string) {
	for name, o := range drawOps {
		if k.draws[o] != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// within says in which field an error arose.
func within(field string, err *fault.Error) *fault.Error {
	if err != nil {
		err.Message = field + ": " + err.Message
	}
	return err
}
