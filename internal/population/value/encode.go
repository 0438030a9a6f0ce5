package value

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Encoder checks written values against their kinds and stores them in a form
// that needs no plan: an op, followed by a number, a name, or a count of values.
type Encoder struct {
	Out []byte
	// Upstreams collects every name that some resolver forwards to.
	Upstreams map[string]bool
	// spare holds the nodes into which short forms expand.
	spare []Node
}

// NewEncoder returns an empty encoder.
func NewEncoder() *Encoder { return &Encoder{Upstreams: map[string]bool{}} }

// Cell appends one field of a resolver: its number, its length and its value.
func (e *Encoder) Cell(field int, n *Node) *fault.Error {
	if n.Shape == Null {
		return nil
	}
	e.Out, e.spare = append(e.Out, byte(field), 0, 0, 0, 0), e.spare[:0]
	start := len(e.Out)
	if err := e.Value(n, Fields[field].Kind); err != nil {
		return Within(FieldNames[field], err)
	}
	binary.LittleEndian.PutUint32(e.Out[start-4:], uint32(len(e.Out)-start))
	return nil
}

// Value appends one value of a kind.
func (e *Encoder) Value(n *Node, k *Kind) (err *fault.Error) {
	switch {
	case n.Shape == Null:
		e.Out = append(e.Out, byte(OpNull))
	case n.Shape == Mapping && len(n.Children) > 0 && DrawOps[n.Children[0].Name] != OpAbsent:
		err = e.draw(n, k)
	case k.Item != nil && (!k.Single || n.Shape == Sequence):
		err = e.list(n, k)
	case k.Fields != nil:
		err = e.record(n, k)
	case n.Shape == Mapping && len(n.Children) == 1:
		err = input.Unknown("draw", n.Children[0].Name, drawsOf(k))
	case n.Shape != Scalar:
		err = fault.BadInputf("expected a single value").
			WithFix("to vary it, use a draw such as {mix: [{share: 5%%, value: ...}, ...]}")
	default:
		err = e.scalar(n.Text, k)
	}
	if err != nil && err.Line == 0 {
		err.Line = n.Line
	}
	return err
}

func (e *Encoder) scalar(text string, k *Kind) *fault.Error {
	if k.Dated {
		return e.time(text)
	}
	if k.Parse == nil {
		return e.name(text, k)
	}
	number, err := k.Parse(text)
	switch {
	case err != nil && k.Names != NoNames:
		return e.name(text, k)
	case err != nil:
		return fault.From(err)
	case number < k.Min || number > k.Max:
		return fault.BadInputf("%s is out of range", input.Quote(text)).
			WithFix("use %s to %s", k.format(k.Min), k.format(k.Max))
	}
	e.Number(OpNumber, number)
	return nil
}

func (e *Encoder) time(text string) *fault.Error {
	switch t, err := input.ParseTime(text); {
	case err != nil && len(text) == 5 && strings.Trim(text, "0123456789") == "":
		return fault.From(err).WithFix(
			"add s, m, h or d; if this is a spreadsheet's date, format the column as YYYY-MM-DD")
	case err != nil:
		return fault.From(err)
	case t.Absolute:
		e.Number(OpDate, t.Seconds)
	default:
		e.Number(OpNumber, t.Seconds)
	}
	return nil
}

// Number appends an op with its number, date or count.
func (e *Encoder) Number(o Op, n int64) { e.Out = binary.AppendVarint(append(e.Out, byte(o)), n) }

func (e *Encoder) name(text string, k *Kind) *fault.Error {
	if err := CheckText(text); err != nil {
		return err
	}
	if k.Names == CacheNames || k == cacheGroup {
		e.forwardsTo(text)
		for _, word := range CacheWords(text) {
			e.forwardsTo(word)
		}
	}
	e.Out = AppendText(append(e.Out, byte(OpName)), text)
	return nil
}

func (e *Encoder) forwardsTo(name string) {
	if !e.Upstreams[name] {
		e.Upstreams[strings.Clone(name)] = true
	}
}

// CheckText refuses a name that is too long, or could not be printed.
func CheckText(text string) *fault.Error {
	switch {
	case len(text) > MaxTextBytes:
		return fault.BadInputf("%s is over the limit of %d bytes", input.Quote(text), MaxTextBytes).
			WithFix("look for a missing quote")
	case !utf8.ValidString(text):
		return fault.BadInputf("%s is not UTF-8 text", input.Quote(text)).WithFix("save the file as UTF-8")
	case display.HasCommand(text):
		return fault.BadInputf("%s holds a control character", input.Quote(text)).WithFix("remove it")
	}
	return nil
}

func (e *Encoder) list(n *Node, k *Kind) *fault.Error {
	items := n.Children
	switch n.Shape {
	case Mapping:
		items = e.expand(*n)
	case Scalar:
		items = e.shortList(n, k)
	default:
	}
	if count := int64(len(items)); count < k.Min {
		return fault.BadInputf("the list is too short").WithFix("write it like %s", k.example)
	} else if count > k.Max {
		return fault.BadInputf("the list has %d items, and the limit is %d", count, k.Max).
			WithFix("write it like %s", k.example)
	}
	e.Number(OpList, int64(len(items)))
	for i := range items {
		if err := e.Value(&items[i], k.Item); err != nil {
			return err
		}
	}
	return nil
}

func (e *Encoder) record(n *Node, k *Kind) *fault.Error {
	written := n.Children
	if n.Shape == Scalar {
		written = e.shortRecord(n, k)
	} else if n.Shape != Mapping {
		return fault.BadInputf("expected named fields").WithFix("write it like %s", k.example)
	}
	var values [FieldCount]*Node
	if err := arrange(written, k, values[:]); err != nil {
		return err
	}
	if err := checkNeeds(k, values[:]); err != nil {
		return err
	}
	count := len(k.Fields)
	for count > len(k.Fields)-k.Added && values[count-1] == nil {
		count--
	}
	e.Number(OpRecord, int64(count))
	for i, f := range k.Fields[:count] {
		if values[i] == nil {
			e.Out = append(e.Out, byte(OpAbsent))
		} else if err := e.Value(values[i], f.Kind); err != nil {
			return Within(f.Name, err)
		}
	}
	return nil
}

// arrange puts a record's written fields in the order of its kind.
func arrange(written []Node, k *Kind, values []*Node) *fault.Error {
	for i := range written {
		n := &written[i]
		position := k.position(n.Name)
		if position < 0 {
			name, ok := input.Match(n.Name, NamesOf(k.Fields))
			if !ok {
				return input.Unknown("field", n.Name, NamesOf(k.Fields)).At("", n.Line)
			}
			position = k.position(name)
		}
		if values[position] != nil {
			return fault.BadInputf("%s is given twice", input.Quote(n.Name)).At("", n.Line).WithFix("remove one")
		}
		values[position] = n
	}
	return nil
}

func (k *Kind) position(name string) int {
	for i := range k.Fields {
		if k.Fields[i].Name == name && name != "" {
			return i
		}
	}
	return -1
}

func checkNeeds(k *Kind, values []*Node) *fault.Error {
	given := func(i int) bool { return values[i] != nil && values[i].Shape != Null }
	offered, chosen := 0, 0
	for i, f := range k.Fields {
		switch {
		case f.need == required && !given(i):
			return fault.BadInputf("%q is missing", f.Name).WithFix("write it like %s", k.example)
		case f.need == alternative && given(i):
			chosen++
		case f.need == alternative:
			offered++
		}
	}
	if chosen != 1 && chosen+offered > 0 {
		alternatives := slices.DeleteFunc(slices.Clone(k.Fields), func(f Field) bool { return f.need != alternative })
		return fault.BadInputf("expected exactly one of %s", strings.Join(NamesOf(alternatives), ", ")).
			WithFix("write it like %s", k.example)
	}
	if (k == restart || k == outage) && given(ScheduleOffset) && !given(ScheduleEvery) {
		return fault.BadInputf(`"offset" belongs to "every"`).WithFix("remove it, or write it like %s", k.example)
	}
	return nil
}

func (e *Encoder) draw(n *Node, k *Kind) *fault.Error {
	arguments := &n.Children[0]
	o := DrawOps[arguments.Name]
	switch {
	case k.Draws[OpMix] == nil:
		return fault.BadInputf("this value cannot be drawn").WithFix("give one value")
	case k.Draws[o] == nil:
		return fault.BadInputf("this value cannot be drawn with %s", arguments.Name).
			WithFix("use %s", strings.Join(drawsOf(k), " or "))
	case len(n.Children) > 1:
		return fault.BadInputf("%s stands beside %s", input.Quote(n.Children[1].Name), arguments.Name).
			At("", n.Children[1].Line).WithFix("write it like {%s: %s}", arguments.Name, k.Draws[o].example)
	case arguments.Shape == Null:
		return fault.BadInputf("%s is empty", arguments.Name).
			WithFix("write it like {%[1]s: %s}", arguments.Name, k.Draws[o].example)
	}
	e.Out = append(e.Out, byte(o))
	return Within(arguments.Name, e.Value(arguments, k.Draws[o]))
}

func drawsOf(k *Kind) (names []string) {
	for name, o := range DrawOps {
		if k.Draws[o] != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Within says in which field an error arose.
func Within(field string, err *fault.Error) *fault.Error {
	if err != nil {
		err.Message = field + ": " + err.Message
	}
	return err
}

// NoteUpstreams collects the names that a stored value forwards to, as encoding it did.
func (e *Encoder) NoteUpstreams(field int, stored string) error {
	if stored == "" || field != Upstream && field != Candidates {
		return nil
	}
	value, err := DecodeCell(field, stored)
	if err != nil {
		return err
	}
	e.Out = nil
	if err := e.Cell(field, &value); err != nil {
		return err
	}
	return nil
}
