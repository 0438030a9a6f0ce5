package population

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/diff"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// An Edit is a value that differs. Resolver is the id of its row, if it is in one. A row that comes or goes differs in
// its "id".
type Edit struct {
	Resolver string `json:"resolver,omitempty"`
	diff.Value
}

// A LostFact is one that an earlier population had about a resolver.
type LostFact struct {
	Resolver string `json:"resolver"`
	facts.Loss
}

// MaxListed is how many items a List keeps.
const MaxListed = 1000

// A List counts some items, and has the first of them.
type List[T any] struct {
	Count int `json:"count"`
	First []T `json:"first"`
}

// Add appends some items, as far as there is room.
func (l *List[T]) Add(items ...T) {
	l.Count, l.First = l.Count+len(items), append(l.First, items[:min(len(items), MaxListed-len(l.First))]...)
}

func (l *List[T]) join(other List[T]) {
	l.Add(other.First...)
	l.Count += other.Count - len(other.First)
}

// Edits is how some inputs differ from earlier ones, in the words of their files.
type Edits struct {
	Values List[Edit]     `json:"values"`
	Lost   List[LostFact] `json:"lost_facts"`
}

// AddValues takes those that are in no row.
func (e *Edits) AddValues(values []diff.Value) {
	for _, v := range values {
		e.Values.Add(Edit{Value: v})
	}
}

// AddPopulation adds how a later roster differs. Generated resolvers differ by their groups.
func (e *Edits) AddPopulation(ctx context.Context, earlier, later *Roster) error {
	before, earlierErr := earlier.manifest.beyond(later.manifest).YAML()
	after, laterErr := later.manifest.beyond(earlier.manifest).YAML()
	if err := cmp.Or(earlierErr, laterErr, memory.Room(ctx, diff.Bytes(before, after))); err != nil {
		return err
	}
	values, err := diff.Documents(before, after)
	e.AddValues(values)
	return cmp.Or(err,
		e.addRows(ctx, earlier, func(part *Edits, s *Shard) error { return part.addChanges(s, later) }),
		e.addRows(ctx, later, func(part *Edits, s *Shard) error { return part.addNewcomers(s, earlier) }))
}

// beyond leaves out the generated groups that another manifest has too. The first of those stays, so that both still
// have a list, whose items are compared one by one.
func (m *Manifest) beyond(other *Manifest) *Manifest {
	theirs := map[string]Group{}
	for _, g := range other.Groups {
		theirs[g.Name] = g
	}
	own, shared := *m, 0
	own.Groups = slices.DeleteFunc(slices.Clone(m.Groups), func(g Group) bool {
		if twin := theirs[g.Name]; g.Count == 0 || twin.Count != g.Count || !bytes.Equal(twin.Fields, g.Fields) {
			return false
		}
		shared++
		return shared > 1
	})
	return &own
}

// addRows holds the parts of only a few shards at a time.
func (e *Edits) addRows(ctx context.Context, r *Roster, add func(*Edits, *Shard) error) error {
	const atOnce = 64
	for first := 0; first < r.Shards(); first += atOnce {
		parts := make([]Edits, min(atOnce, r.Shards()-first))
		err := parallel.Each(ctx, len(parts), func(i int) error {
			s, err := r.Shard(first + i)
			if err != nil || s.table == nil {
				return err
			}
			return add(&parts[i], s)
		})
		if err != nil {
			return err
		}
		for _, part := range parts {
			e.Values.join(part.Values)
			e.Lost.join(part.Lost)
		}
	}
	return nil
}

func (e *Edits) addNewcomers(s *Shard, earlier *Roster) error {
	indexes, err := earlier.Match(s)
	for i, index := range indexes {
		if id := s.table.ids[i]; index == None {
			e.Values.Add(Edit{id, diff.Value{Path: "id", Is: id}})
		}
	}
	return err
}

func (e *Edits) addChanges(s *Shard, later *Roster) error {
	was, theirs := newCellReader(s), finder{roster: later}
	records := newRecordPairs(s.roster, later)
	for i, id := range s.table.ids {
		j, stays, err := theirs.find(id)
		if stays {
			err = e.addCells(id, was, i, newCellReader(theirs.Shard), j)
		} else {
			e.Values.Add(Edit{id, diff.Value{Path: "id", Was: id}})
		}
		before, earlierErr := records.was.record(id)
		after, laterErr := records.is.record(id)
		if err := cmp.Or(err, earlierErr, laterErr); err != nil {
			return err
		}
		for _, loss := range later.world.Lost(before, after) {
			e.Lost.Add(LostFact{id, loss})
		}
	}
	return nil
}

func (e *Edits) addCells(id string, was *cellReader, i int, is *cellReader, j int) error {
	differing := was.differing(i, is, j)
	if differing&groupBit != 0 {
		e.Values.Add(Edit{id, diff.Value{Path: "group", Was: was.groupName(), Is: is.groupName()}})
	}
	for f, name := range value.FieldNames {
		if differing&(1<<f) == 0 {
			continue
		}
		before, earlierErr := value.Written(f, was.cells[f])
		after, laterErr := value.Written(f, is.cells[f])
		if err := cmp.Or(earlierErr, laterErr); err != nil {
			return err
		}
		e.Values.Add(Edit{id, diff.Value{Path: name, Was: before, Is: after}})
	}
	return nil
}
