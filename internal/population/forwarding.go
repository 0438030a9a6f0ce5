package population

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
)

// target is something to forward to: the resolver at an index, or any member of a group.
type target struct {
	isGroup bool
	value   int
}

// targets calls visit with everything that a recipe, or one of its candidates, can forward to.
func (p *program) targets(rec *recipe, visit func(field int, to target)) {
	var each func(field int, r ref)
	each = func(field int, r ref) {
		p.options(r, func(t *term) {
			switch t.op {
			case value.OpList:
				for i := range ref(t.count) {
					each(field, t.first+i)
				}
			case value.OpZipf:
				each(field, t.first+value.ZipfAmong)
			case value.OpGroup, value.OpNumber:
				visit(field, target{t.op == value.OpGroup, int(t.value)})
			default:
			}
		})
	}
	each(value.Upstream, rec[value.Upstream])
	p.items(rec[value.Candidates], func(c *term) { each(value.Candidates, c.field(value.Upstream)) })
}

func (p *program) canBeOpaque(rec *recipe) (can bool) {
	p.options(rec[value.Updates], func(t *term) { can = can || t.value == value.Opaque })
	return can
}

// recipeOf returns the recipe of a generated resolver or a cache, and the index of the first resolver that has it.
func (r *Roster) recipeOf(index int) (p *program, rec *recipe, first int) {
	if index >= r.generated {
		cache := r.caches[index]
		return cache.program, &cache.recipes[cache.i], index
	}
	g := &r.groups[r.groupOf(index)]
	return r.program, &g.recipe, g.first
}

// nameOf returns a cache's id, or a generated resolver's group.
func (r *Roster) nameOf(index int) string {
	if cache, ok := r.caches[index]; ok {
		return cache.ids[cache.i]
	}
	return r.groupNames[r.groupOf(index)]
}

// checkRecipe refuses fields that contradict each other or the resolvers that they name.
func (r *Roster) checkRecipe(p *program, rec *recipe) (found *flaw) {
	if rec[value.Upstream] == 0 && rec[value.Candidates] == 0 {
		return nil
	}
	if p.terms[rec[value.Candidates]].count > 0 && p.terms[rec[value.Updates]].op != value.OpMix &&
		!p.canBeOpaque(rec) {
		return &flaw{field: value.Candidates,
			err: fault.BadInputf("only an opaque resolver has them").WithFix("set updates to opaque, or remove them")}
	}
	p.targets(rec, func(field int, to target) {
		if to.isGroup && !r.groups[to.value].whole() {
			found = &flaw{field: field, err: value.Damaged()}
		}
	})
	return found
}

// checkForwarding checks every generated group and the caches at the given indexes. No other row can be part of a loop.
func (r *Roster) checkForwarding(caches []int) error {
	var starts []int
	for _, g := range r.groups {
		if g.count > 0 {
			starts = append(starts, g.first)
		}
	}
	starts = append(starts, caches...)
	for _, index := range starts {
		p, rec, _ := r.recipeOf(index)
		if flaw := r.checkRecipe(p, rec); flaw != nil {
			return flaw.of(index, r.nameOf(index))
		}
	}
	w := chainWalk{Roster: r, lengths: make(map[target]int, len(starts))}
	for _, index := range starts {
		w.chain(target{value: index})
		if w.err != nil {
			return w.err
		}
	}
	return nil
}

// chainWalk follows upstreams depth first.
type chainWalk struct {
	*Roster
	// lengths holds the longest chain from each finished target to the root, itself included.
	lengths map[target]int
	path    []int
	err     error
}

func (w *chainWalk) chain(from target) (length int) {
	if length, done := w.lengths[from]; done || w.err != nil {
		return length
	}
	if from.isGroup {
		g := &w.groups[from.value]
		if g.count > 0 {
			length = w.chain(target{value: g.first})
		}
		for _, index := range g.rows {
			length = max(length, w.chain(target{value: index}))
		}
	} else {
		length = w.chainFromResolver(from.value)
	}
	w.lengths[from] = length
	return length
}

func (w *chainWalk) chainFromResolver(index int) (length int) {
	p, rec, first := w.recipeOf(index)
	if first != index {
		return w.chain(target{value: first})
	}
	if start := slices.Index(w.path, index); start >= 0 {
		var names []string
		for _, step := range append(w.path[start:], index) {
			names = append(names, input.Quote(w.nameOf(step)))
		}
		w.fail(index, fault.BadInputf("forwarding loop: %s", strings.Join(names, " -> ")).
			WithFix("let one of them ask the root"))
		return 0
	}
	w.path = append(w.path, index)
	if len(w.path) <= MaxChain {
		p.targets(rec, func(_ int, to target) { length = max(length, w.chain(to)) })
	}
	if len(w.path)+length > MaxChain {
		w.fail(w.path[0], fault.BadInputf("the chain of caches is over the limit of %d", MaxChain).
			WithFix("look for a forwarding loop"))
	}
	w.path = w.path[:len(w.path)-1]
	return length + 1
}

func (w *chainWalk) fail(index int, err *fault.Error) {
	if w.err == nil {
		w.err = (&flaw{field: value.Upstream, err: err}).of(index, w.nameOf(index))
	}
}
