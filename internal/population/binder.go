package population

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// maxDepth bounds the nesting of a stored value.
const maxDepth = 128

// binder turns encoded values into a program for one plan. The bytes may have
// crossed a network, so it accepts only what their kinds allow.
type binder struct {
	*program
	roster *Roster
	// count is the size of the generated group being bound, and zero in an inventory.
	count  int64
	shapes map[zipfShape]int64
	// keys holds those of the plan that it has met.
	keys keyset.Keys

	in  cursor
	err *fault.Error
	// culprit is the name that err is about, if any.
	culprit string
}

func newBinder(r *Roster) *binder {
	return &binder{program: &program{terms: make([]term, 1)}, roster: r, shapes: map[zipfShape]int64{}}
}

// cell binds one field's value.
func (b *binder) cell(field int, encoded string) (ref, *flaw) {
	b.in = cursorAt(encoded)
	r := b.reserve(1)
	t := b.value(resolverFields[field].kind, 0)
	b.terms[r] = t
	switch {
	case b.err != nil:
		return 0, &flaw{field: field, culprit: b.culprit, err: b.err}
	case !b.in.Done():
		return 0, &flaw{field: field, err: damaged()}
	}
	if err := b.checkSchedules(field, r); err != nil {
		return 0, &flaw{field: field, err: err}
	}
	return r, nil
}

func (b *binder) checkSchedules(field int, r ref) (err *fault.Error) {
	switch {
	case !b.roster.planned:
	case field == fieldRestarts || field == fieldOffline:
		return b.checkEvents(r, b.roster.timeline.End)
	case field == fieldCandidates:
		b.items(r, func(c *term) {
			for _, f := range []int{fieldRestarts, fieldOffline} {
				if err == nil {
					err = within(fieldNames[f], b.checkSchedules(f, c.field(f)))
				}
			}
		})
	}
	return err
}

func (b *binder) reserve(count int) ref {
	first := len(b.terms)
	b.terms = append(b.terms, make([]term, count)...)
	return ref(first)
}

func (b *binder) stopped() bool { return b.err != nil || b.in.Damaged }

func (b *binder) value(k *kind, depth int) term {
	o := op(b.in.Byte())
	switch {
	case b.stopped() || depth > maxDepth || o >= ops || k == nil && o != opAbsent:
	case o <= opNull:
		return term{op: o}
	case o == opNumber && (k.parse != nil || k.dated):
		if n := b.in.Int(); n >= k.min && n <= k.max {
			return term{op: opNumber, value: n}
		}
	case o == opDate && k.dated:
		return b.date(b.in.Int())
	case o == opName && k.names != noNames:
		return b.name(b.in.text(), k)
	case o == opList && k.item != nil:
		if count := b.in.upTo(int(k.max)); int64(count) >= k.min {
			return b.children(o, count, k, depth)
		}
	case o == opRecord && k.fields != nil:
		if count := b.in.upTo(len(k.fields)); count >= len(k.fields)-k.added {
			return b.children(o, count, k, depth)
		}
	case k.draws[o] != nil:
		return b.draw(o, k, depth)
	}
	b.in.Damaged = true
	return term{}
}

func (b *binder) children(o op, count int, k *kind, depth int) term {
	first := b.reserve(max(count, len(k.fields))) // a field that is not stored is absent
	for i := 0; i < count && !b.stopped(); i++ {
		childKind := k.item
		if o == opRecord {
			childKind = k.fields[i].kind
		}
		child := b.value(childKind, depth+1) // before indexing, since this grows terms
		b.terms[first+ref(i)] = child
	}
	return term{op: o, first: first, count: uint16(count)}
}

func (b *binder) date(unix int64) term {
	if !b.roster.planned {
		return term{op: opNumber}
	}
	seconds := unix - b.roster.start
	if seconds < -input.MaxDuration || seconds > input.MaxDuration {
		b.err = fault.BadInputf("a date is over %d years from the plan's start", input.MaxDuration/input.Year).
			WithFix("check the year")
	}
	return term{op: opNumber, value: seconds}
}

func (b *binder) name(name string, k *kind) term {
	r, space := b.roster, k.names
	var i int
	switch {
	case space == freeText:
		i, b.texts = len(b.texts), append(b.texts, name)
	case space == softwareNames:
		i = b.lookUp("software", name, r.software)
	case space == groupNames:
		return term{op: opGroup, value: int64(b.group(name))}
	case space == cacheNames && k.single:
		return b.caches(name)
	case space == cacheNames:
		return b.cache(name)
	case !r.planned:
	case space == keyNames:
		i = int(b.key(name))
	case space == siteNames:
		i = b.lookUp("site", name, r.siteNames)
	}
	return term{op: opNumber, value: int64(i)}
}

func (b *binder) lookUp(what, name string, known []string) int {
	i := indexOf(name, known)
	if i < 0 {
		b.err, b.culprit = input.Unknown(what, name, known), name
	}
	return max(i, 0)
}

// key looks up an anchor. A key that the plan itself calls OtherKey comes first.
func (b *binder) key(name string) keyset.Keys {
	r := b.roster
	if strings.EqualFold(name, OtherKey) && indexOf(name, r.keyNames) < 0 {
		if r.timeline.OtherKey() == 0 {
			b.err = fault.BadInputf("%q counts as a key, and the plan already has the limit of %d",
				OtherKey, keyset.MaxKeys).WithFix("remove a key from the plan, or leave this anchor out")
			b.culprit = name
		}
		return r.timeline.OtherKey()
	}
	key := keyset.Keys(1) << b.lookUp("key", name, r.keyNames)
	b.keys |= key
	return key
}

// caches looks up text that is one upstream's name or, failing that, the names of several.
func (b *binder) caches(text string) term {
	whole, words := b.cache(text), cacheWords(text)
	if b.err != nil && strings.EqualFold(text, "none") {
		b.err, b.culprit = nil, ""
		return term{op: opList}
	}
	if b.err == nil || len(words) == 0 {
		return whole
	}
	if _, known := b.findCache(words[0]); !known {
		return whole
	}
	b.err, b.culprit = nil, ""
	if len(words) > MaxUpstreams {
		b.err = fault.BadInputf("the list has %d items, and the limit is %d", len(words), MaxUpstreams).
			WithFix("keep those that it tries first")
		return term{}
	}
	first := b.reserve(len(words))
	for i, word := range words {
		b.terms[first+ref(i)] = b.cache(word)
	}
	return term{op: opList, first: first, count: uint16(len(words))}
}

func (b *binder) group(name string) int {
	i, ok := slices.BinarySearch(b.roster.groupNames, name)
	if !ok {
		b.err, b.culprit = input.Unknown("group", name, b.roster.groupNames), name
	}
	return i
}

// cache looks up an upstream.
func (b *binder) cache(name string) term {
	t, known := b.findCache(name)
	if !known {
		b.err, b.culprit = input.Unknown("cache", name, b.roster.groupNames), name
		if !strings.HasSuffix(b.err.Fix, "?") {
			b.err.Fix = "name a group or a resolver's id, and give its file with --population"
		}
	}
	return t
}

// findCache finds a resolver or a group. If a name is both, a row means the resolver and a group means the group.
func (b *binder) findCache(name string) (t term, known bool) {
	r := b.roster
	index, isResolver := r.findCacheID(name)
	if !isResolver || b.count > 0 {
		if group, ok := slices.BinarySearch(r.groupNames, name); ok {
			return term{op: opGroup, value: int64(group)}, true
		}
	}
	return term{op: opNumber, value: int64(index)}, isResolver
}

func (b *binder) draw(o op, k *kind, depth int) term {
	t := b.value(k.draws[o], depth+1)
	b.in.Damaged = b.in.Damaged || t.op != opList && t.op != opRecord
	if b.stopped() {
		return term{}
	}
	t.op = o
	switch o {
	case opMix:
		t.value = b.mixTotal(t)
	case opUniform:
		b.checkBounds(b.terms[t.first+uniformLow], b.terms[t.first+uniformHigh], k)
	case opLognormal:
		t.value, b.ranges = int64(len(b.ranges)), append(b.ranges, keyset.Span{From: k.min, To: k.max})
	default:
		t.value = b.zipf(t)
	}
	return t
}

func (b *binder) mixTotal(mix term) (total int64) {
	for _, branch := range b.terms[mix.first:][:mix.count] {
		if branch.op != opRecord {
			b.err = fault.BadInputf("mix: an item is empty").WithFix("write it like {share: 5%%, value: null}")
			return 0
		}
		total += b.terms[branch.first+branchShare].value
	}
	// Three shares of 33.33% stand for the whole.
	const tolerance = draw.Billion / 10_000
	if total < draw.Billion-tolerance || total > draw.Billion+tolerance {
		b.err = fault.BadInputf("mix: the shares add up to %s", input.FormatShare(total)).
			WithFix("make them add up to 100%%; an item with value: null takes the default")
	}
	return total
}

func (b *binder) checkBounds(low, high term, k *kind) {
	switch {
	case low.op <= opNull || high.op <= opNull:
		b.err = fault.BadInputf("uniform: a bound is empty").WithFix("write it like [LOW, HIGH]")
	case low.op == opNumber && high.op == opNumber && low.value > high.value && (b.roster.planned || !k.dated):
		b.err = fault.BadInputf("uniform: the first bound is above the second").WithFix("write it like [LOW, HIGH]")
	}
}

func (b *binder) zipf(t term) int64 {
	shape := zipfShape{size: b.count, exponent: b.terms[t.first+zipfExponent].value}
	switch among, total := b.terms[t.first+zipfAmong], b.terms[t.first+zipfTotal]; {
	case (among.op > opNull) == (total.op > opNull):
		b.in.Damaged = true
	case among.op == opGroup:
		shape.size = b.roster.groups[among.value].size
	case among.op == opNumber:
		shape.size = among.value
	case b.count == 0:
		b.err = fault.BadInputf("zipf: a total can be shared out only in a generated group").
			WithFix("give this resolver's own users")
	}
	if b.stopped() {
		return 0
	}
	if _, known := b.shapes[shape]; !known {
		b.shapes[shape], b.zipfs = int64(len(b.zipfs)), append(b.zipfs, newZipf(shape))
	}
	return b.shapes[shape]
}
