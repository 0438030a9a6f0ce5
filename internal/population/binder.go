package population

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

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

	// keyLists holds those that were bound last. A resolver's observations repeat the same few.
	keyLists [8]boundList
	listed   int

	in  value.Cursor
	err *fault.Error
	// culprit is the name that err is about, if any.
	culprit string
}

type boundList struct {
	kind   *value.Kind
	stored string
	term
}

func newBinder(r *Roster) *binder {
	return &binder{program: &program{terms: make([]term, 1)}, roster: r, shapes: map[zipfShape]int64{}}
}

// cell binds one field's value.
func (b *binder) cell(field int, encoded string) (ref, *flaw) {
	b.in = value.CursorAt(encoded)
	r := b.reserve(1)
	t := b.value(value.Fields[field].Kind, 0)
	b.terms[r] = t
	switch {
	case b.err != nil:
		return 0, &flaw{field: field, culprit: b.culprit, err: b.err}
	case !b.in.Done():
		return 0, &flaw{field: field, err: value.Damaged()}
	}
	if err := b.checkSchedules(field, r); err != nil {
		return 0, &flaw{field: field, err: err}
	}
	return r, nil
}

func (b *binder) checkSchedules(field int, r ref) (err *fault.Error) {
	within := func(refOf func(int) ref, fields ...int) {
		for _, f := range fields {
			if err == nil {
				err = value.Within(value.FieldNames[f], b.checkSchedules(f, refOf(f)))
			}
		}
	}
	switch {
	case !b.roster.planned || b.roster.saved:
	case field == value.Restarts || field == value.Offline:
		return b.checkEvents(r, b.roster.simulated)
	case field == value.Candidates:
		b.items(r, func(c *term) { within(c.field, value.Restarts, value.Offline) })
	case field == value.KnownBefore:
		b.items(r, func(e *term) { within(e.formerField, value.Restarts, value.Offline, value.Candidates) })
	}
	return err
}

func (b *binder) reserve(count int) ref {
	first := len(b.terms)
	b.terms = append(b.terms, make([]term, count)...)
	return ref(first)
}

func (b *binder) stopped() bool { return b.err != nil || b.in.Damaged }

// value binds the next stored one. Each case takes a form that the encoder writes for a kind. The rest is damage.
func (b *binder) value(k *value.Kind, depth int) term {
	o := value.Op(b.in.Byte())
	switch {
	case b.stopped() || depth > value.MaxDepth || o >= value.OpCount || k == nil && o != value.OpAbsent:
	case o <= value.OpNull:
		return term{op: o}
	case o == value.OpNumber && (k.Parse != nil || k.Dated):
		if n := b.in.Int(); n >= k.Min && n <= k.Max {
			return term{op: value.OpNumber, value: n}
		}
	case o == value.OpDate && k.Dated:
		return b.date(b.in.Int())
	case o == value.OpName && k.Names != value.NoNames:
		return b.name(b.in.Text(), k)
	case o == value.OpList && k.Item != nil && (k.Item.Names == value.KeyNames || k.Item == value.LearnedEntry):
		return b.keyList(k, depth)
	case o == value.OpList && k.Item != nil:
		return b.list(k, depth)
	case o == value.OpRecord && k.Fields != nil:
		if count := b.in.Small(len(k.Fields)); count >= len(k.Fields)-k.Added {
			return b.children(o, count, k, depth)
		}
	case k.Draws[o] != nil:
		return b.draw(o, k, depth)
	}
	b.in.Damaged = true
	return term{}
}

func (b *binder) list(k *value.Kind, depth int) term {
	switch count := b.in.Small(int(k.Max)); {
	case int64(count) < k.Min:
		b.in.Damaged = true
		return term{}
	case k.Names == value.CacheNames:
		return b.cacheList(count, k, depth)
	default:
		return b.children(value.OpList, count, k, depth)
	}
}

// keyList is list, but shares the terms of a recent one with the same bytes.
func (b *binder) keyList(k *value.Kind, depth int) term {
	rest := b.in.Rest
	for i := range b.keyLists {
		if known := &b.keyLists[i]; known.kind == k && strings.HasPrefix(rest, known.stored) {
			b.in.Rest = rest[len(known.stored):]
			return known.term
		}
	}
	t := b.list(k, depth)
	if !b.stopped() {
		b.keyLists[b.listed%len(b.keyLists)] = boundList{k, rest[:len(rest)-len(b.in.Rest)], t}
		b.listed++
	}
	return t
}

func (b *binder) children(o value.Op, count int, k *value.Kind, depth int) term {
	first := b.reserve(max(count, len(k.Fields))) // a field that is not stored is absent
	for i := 0; i < count && !b.stopped(); i++ {
		childKind := k.Item
		if o == value.OpRecord {
			childKind = k.Fields[i].Kind
		}
		child := b.value(childKind, depth+1) // before indexing, since this grows terms
		b.terms[first+ref(i)] = child
	}
	return term{op: o, first: first, count: uint16(count)}
}

func (b *binder) date(unix int64) term {
	if !b.roster.planned {
		return term{op: value.OpNumber}
	}
	seconds := unix - b.roster.start
	if seconds < -input.MaxDuration || seconds > input.MaxDuration {
		b.err = fault.BadInputf("a date is over %d years from the plan's start", input.MaxDuration/input.Year).
			WithFix("check the year")
	}
	return term{op: value.OpNumber, value: seconds}
}

func (b *binder) name(name string, k *value.Kind) term {
	r, space := b.roster, k.Names
	var i int
	switch {
	case space == value.FreeText:
		i, b.texts = len(b.texts), append(b.texts, norm.NFC.String(name))
	case space == value.SoftwareNames:
		i = b.software(name)
	case space == value.GroupNames:
		return term{op: value.OpGroup, value: int64(b.group(name))}
	case space == value.CacheNames && k.Single:
		return b.caches(name)
	case space == value.CacheNames:
		return b.cache(name)
	case !r.planned:
	case space == value.KeyNames:
		i = int(b.key(name))
	case space == value.SiteNames:
		i = b.lookUp("site", name, r.siteNames)
	}
	return term{op: value.OpNumber, value: int64(i)}
}

// software answers an unknown release with its program's profiles, since the nearest spelling may behave otherwise.
func (b *binder) software(name string) int {
	known := b.roster.software
	if i := value.IndexOf(name, known); i >= 0 {
		return i
	}
	program := strings.ToLower(strings.TrimRight(name, "0123456789.- "))
	if !slices.Contains(known, program) {
		return b.lookUp("software", name, known)
	}
	own := slices.DeleteFunc(slices.Clone(known), func(n string) bool { return !strings.HasPrefix(n, program) })
	b.err, b.culprit = input.Unknown("software", name, nil).WithFix("use one of %s", strings.Join(own, ", ")), name
	return 0
}

func (b *binder) lookUp(what, name string, known []string) int {
	i := value.IndexOf(name, known)
	if i < 0 {
		b.err, b.culprit = input.Unknown(what, name, known), name
	}
	return max(i, 0)
}

// key looks up an anchor. A key that the plan itself calls OtherKey comes first.
func (b *binder) key(name string) keyset.Keys {
	r := b.roster
	if strings.EqualFold(name, OtherKey) && value.IndexOf(name, r.keyNames) < 0 {
		if r.otherKey == 0 {
			b.err = fault.BadInputf("%q counts as a key, and the plan already has the limit of %d",
				OtherKey, keyset.MaxKeys).WithFix("remove a key from the plan, or leave this anchor out")
			b.culprit = name
		}
		return r.otherKey
	}
	key := keyset.Keys(1) << b.lookUp("key", name, r.keyNames)
	b.keys |= key
	return key
}

// caches looks up text that is one upstream's name or, failing that, the names of several.
// As in any list, "none" alone is the empty one, whoever has that name.
func (b *binder) caches(text string) term {
	if value.IsNone(text) {
		return term{op: value.OpList}
	}
	whole := b.cache(text)
	if b.err == nil {
		return whole
	}
	words := value.CacheWords(text)
	if len(words) == 0 {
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
	slices.SortFunc(words, shorterFirst)
	for i, word := range words {
		b.terms[first+ref(i)] = b.cache(word)
	}
	return term{op: value.OpList, first: first, count: uint16(len(words))}
}

// cacheList binds a list of upstreams. A program may ask any of them first, so the order in which they are written
// must decide nothing, not even whose timer a client inherits. They are put in the order of their text.
func (b *binder) cacheList(count int, k *value.Kind, depth int) term {
	type item struct {
		stored string
		bound  term
	}
	var room [MaxUpstreams]item
	first, items := b.reserve(count), room[:0]
	for len(items) < count && !b.stopped() {
		rest := b.in.Rest
		bound := b.value(k.Item, depth+1)
		items = append(items, item{rest[:len(rest)-len(b.in.Rest)], bound})
	}
	slices.SortFunc(items, func(x, y item) int { return shorterFirst(x.stored, y.stored) })
	for i := range items {
		b.terms[first+ref(i)] = items[i].bound
	}
	return term{op: value.OpList, first: first, count: uint16(count)}
}

// shorterFirst gives names the same order whether or not they are encoded.
func shorterFirst(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }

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
		if input.Nearest(name, b.roster.groupNames) == "" {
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
			return term{op: value.OpGroup, value: int64(group)}, true
		}
	}
	return term{op: value.OpNumber, value: int64(index)}, isResolver
}

func (b *binder) draw(o value.Op, k *value.Kind, depth int) term {
	t := b.value(k.Draws[o], depth+1)
	b.in.Damaged = b.in.Damaged || t.op != value.OpList && t.op != value.OpRecord
	if b.stopped() {
		return term{}
	}
	t.op = o
	switch o {
	case value.OpMix:
		t.value = b.mixTotal(t)
	case value.OpUniform:
		b.checkBounds(b.terms[t.first+value.UniformLow], b.terms[t.first+value.UniformHigh], k)
	case value.OpLognormal:
		t.value, b.ranges = int64(len(b.ranges)), append(b.ranges, keyset.Span{From: k.Min, To: k.Max})
	default:
		t.value = b.zipf(t)
	}
	return t
}

func (b *binder) mixTotal(mix term) (total int64) {
	for _, branch := range b.terms[mix.first:][:mix.count] {
		if branch.op != value.OpRecord {
			b.err = fault.BadInputf("mix: an item is empty").WithFix("write it like {share: 5%%, value: null}")
			return 0
		}
		total += b.terms[branch.first+value.BranchShare].value
	}
	// Three shares of 33.33% stand for the whole.
	const tolerance = draw.Billion / 10_000
	if total < draw.Billion-tolerance || total > draw.Billion+tolerance {
		b.err = fault.BadInputf("mix: the shares add up to %s", input.FormatShare(total)).
			WithFix("make them add up to 100%%; an item with value: null takes the default")
	}
	return total
}

func (b *binder) checkBounds(low, high term, k *value.Kind) {
	switch {
	case low.op <= value.OpNull || high.op <= value.OpNull:
		b.err = fault.BadInputf("uniform: a bound is empty").WithFix("write it like [LOW, HIGH]")
	case low.op == value.OpNumber && high.op == value.OpNumber && low.value > high.value &&
		(b.roster.planned || !k.Dated):
		b.err = fault.BadInputf("uniform: the first bound is above the second").WithFix("write it like [LOW, HIGH]")
	}
}

func (b *binder) zipf(t term) int64 {
	shape := zipfShape{size: b.count, exponent: b.terms[t.first+value.ZipfExponent].value}
	switch among, total := b.terms[t.first+value.ZipfAmong], b.terms[t.first+value.ZipfTotal]; {
	case (among.op > value.OpNull) == (total.op > value.OpNull):
		b.in.Damaged = true
	case among.op == value.OpGroup:
		shape.size = b.roster.groups[among.value].size
	case among.op == value.OpNumber:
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
