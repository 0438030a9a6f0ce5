package population

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A Difference is how a later population differs from an earlier one. Resolvers are matched by id.
type Difference struct {
	// Left counts the resolvers that only the earlier one has, and LeftUsers their users. Joined counts the opposite.
	Left, LeftUsers, Joined int64
	// ShedUsers is how many fewer users those who stay and give another number have between them. It may be negative.
	ShedUsers int64
	// LargestLeaver is the id of the first of those that left with the most users.
	LargestLeaver string
	// Observed counts those that differ only by a newer observation of their anchors, and keep all earlier ones.
	Observed int64
	// Altered counts those that differ in any other way, and Fields names what differs in them.
	Altered int64
	Fields  []string
	// Unassumed counts those that have lost a hopeful assumption, with neither an answer nor a newer observation.
	Unassumed int64
	Stakes
	// TakenBack is set if some resolver's evidence is gone, or has an earlier date than it had.
	TakenBack bool
	// Profiles and Promises are set if those differ.
	Profiles, Promises bool
	// NotRoutine names the fields in which some who stay differ by more than facts.World.NotRoutine passes.
	NotRoutine []string
	// Caches is set if a newcomer is somebody's cache, or a cache is in another group.
	Caches bool

	leaverUsers        int64
	fields, notRoutine value.FieldSet
	// lastObserved is the latest evidence among those whose facts differ, if only they were read.
	lastObserved *int64
	// backdated is set if a row's date, which was only that of its files, gave way to that of an earlier look.
	backdated bool
	// renewed and backfilled are those of Renews and Backfills, among the Altered.
	renewed, backfilled bool
}

// Renews reports whether any resolver has newer evidence of its keys or its settings.
func (d Difference) Renews() bool { return d.Observed > 0 || d.renewed }

// Backfills reports whether any differs by more than newer evidence, its users and its owner.
func (d Difference) Backfills() bool { return d.backfilled }

// OnlyObserved reports whether nothing differs but newer observations of the same resolvers.
func (d Difference) OnlyObserved() bool {
	return d.Left+d.Joined+d.Altered == 0 && !d.Profiles && !d.Promises
}

const (
	groupBit = facts.GroupBit
	// observation holds the fields that a look may change. For the last three, facts.Stated tells whether one did.
	observation value.FieldSet = 1<<value.ObservedAt | 1<<value.Learned | 1<<value.Anchors | 1<<value.AnchorForm |
		1<<value.SeenBefore | 1<<value.Updates | 1<<value.Candidates | 1<<value.Assumed
	// labelling holds those that a count or an owner may change.
	labelling value.FieldSet = 1<<value.Users | 1<<value.Owner | 1<<value.Assumed
	// installing holds those that can bring an install.
	installing value.FieldSet = 1<<value.Installs | 1<<value.Candidates
)

// Compare finds the Difference between two rosters whose plans have the same start.
func Compare(ctx context.Context, earlier, later *Roster) (Difference, error) {
	compare, revises := compareAll, later.manifest.Revises(earlier.manifest)
	if revises {
		compare = compareRevised
	}
	parts, err := compare(ctx, earlier, later)
	d := Difference{
		Profiles: !reflect.DeepEqual(earlier.manifest.Profiles, later.manifest.Profiles),
		Promises: !reflect.DeepEqual(earlier.manifest.Promises, later.manifest.Promises),
	}
	for _, part := range parts {
		d.add(part)
	}
	d.Joined = int64(later.Len()-earlier.Len()) + d.Left
	d.Fields, d.NotRoutine = fieldNames(d.fields), fieldNames(d.notRoutine)
	if err != nil || d.Joined == 0 || revises {
		return d, err
	}
	err = d.noteNewcomers(ctx, earlier, later)
	return d, err
}

// compareAll returns a part of the Difference for each shard of the earlier roster.
func compareAll(ctx context.Context, earlier, later *Roster) ([]Difference, error) {
	parts := make([]Difference, earlier.Shards())
	return parts, parallel.Each(ctx, len(parts), func(i int) error {
		s, err := earlier.Shard(i)
		if err != nil {
			return err
		}
		defer parts[i].packFalls()
		return parts[i].compareShard(s, later)
	})
}

// differingFields passes over the source, which a derived row has none of, and over assumptions that are answered.
func differingFields(a, b *value.Row) (fields value.FieldSet) {
	for f := range a {
		if a[f] != b[f] && value.Provenance&(1<<f) == 0 {
			fields |= 1 << f
		}
	}
	if fields&(1<<value.Assumed) != 0 && facts.AssumedIn(a) == facts.AssumedIn(b) {
		fields &^= 1 << value.Assumed
	}
	return fields
}

func fieldNames(s value.FieldSet) (names []string) {
	for f, name := range append(slices.Clip(value.FieldNames), "group") {
		if s&(1<<f) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (d *Difference) add(part Difference) {
	if part.Left > 0 && (d.Left == 0 || part.leaverUsers > d.leaverUsers) {
		d.LargestLeaver, d.leaverUsers = part.LargestLeaver, part.leaverUsers
	}
	d.Left += part.Left
	d.LeftUsers += part.LeftUsers
	d.ShedUsers += part.ShedUsers
	d.Observed += part.Observed
	d.Altered += part.Altered
	d.Unassumed += part.Unassumed
	d.fields |= part.fields
	d.notRoutine |= part.notRoutine
	d.Caches = d.Caches || part.Caches
	if part.lastObserved != nil {
		d.noteObserved(*part.lastObserved)
	}
	d.TakenBack = d.TakenBack || part.TakenBack
	d.backdated = d.backdated || part.backdated
	d.renewed, d.backfilled = d.renewed || part.renewed, d.backfilled || part.backfilled
	d.Stakes.add(part.Stakes)
}

func (d *Difference) compareShard(s *Shard, later *Roster) error {
	was, is := newCellReader(s), new(cellReader)
	theirs := finder{roster: later}
	var id []byte
	var room Resolver
	records := newRecordPairs(s.roster, later)
	for i := range s.Len() {
		id = s.AppendID(id[:0], i)
		j, stays, err := theirs.find(string(id))
		if err != nil {
			return err
		}
		if !stays {
			d.noteLeaver(s, i, &room)
			continue
		}
		if is.Shard != theirs.Shard {
			is = newCellReader(theirs.Shard)
		}
		d.compareRow(was, i, is, j, &room)
		notRoutine, err := records.notRoutine(id, was, is)
		if err != nil {
			return err
		}
		d.notRoutine |= notRoutine
	}
	return nil
}

func (d *Difference) noteLeaver(s *Shard, i int, room *Resolver) {
	id, users := s.AppendID(nil, i), s.Users(i)
	d.noteUsers(id, users, 0, users > 0)
	d.TakenBack = d.TakenBack || s.datedAt(i, room) != keyset.Always
	d.add(Difference{Left: 1, LeftUsers: users, LargestLeaver: string(id), leaverUsers: users})
}

// compareRow takes a resolver that is the i-th of one reader, and the j-th of a later one.
func (d *Difference) compareRow(was *cellReader, i int, is *cellReader, j int, room *Resolver) {
	differing := was.differing(i, is, j)
	if was.isDerived() || is.isDerived() { // Former rows follow from the facts, which are compared too.
		differing &^= 1 << value.KnownBefore
	}
	if differing&groupBit != 0 {
		id := string(is.AppendID(nil, j))
		d.Caches = d.Caches || was.roster.isCache(id) || is.roster.isCache(id)
	}
	if differing != 0 || was.table == nil { // A generated resolver's users may depend on its group's size.
		d.noteRecount(was, i, is, j)
	}
	d.TakenBack = d.TakenBack || is.settingsAt(j) < was.settingsAt(i) && is.datedAt(j, room) < was.settingsAt(i)
	if differing == 0 && was.stated(i) == is.stated(j) {
		return
	}
	looks := is.reread(j, was, i)
	if looks.newer && differing&^observation == 0 {
		d.Observed++
		d.backdated = d.backdated || is.observedAt(j, room) < was.observedAt(i, room)
		return
	}
	d.TakenBack = d.TakenBack || looks.takenBack || is.observedAt(j, room) < was.observedAt(i, room)
	if is.datedAt(j, room) > was.datedAt(i, room) && !looks.backfills && !looks.takenBack {
		d.renewed = true
	} else if differing&^labelling != 0 || was.stated(i) != is.stated(j) {
		d.backfilled = true
	}
	d.noteAltered(cmp.Or(differing, 1<<value.SeenBefore), was, i, is, j, room)
}

// noteAltered counts a resolver that is the i-th of one reader, and differs as the j-th of a later one.
func (d *Difference) noteAltered(
	differing value.FieldSet, was *cellReader, i int, is *cellReader, j int, room *Resolver,
) {
	d.Altered++
	d.fields |= differing
	if differing&(1<<value.Users) != 0 {
		d.ShedUsers += was.Users(i) - is.Users(j)
	}
	if differing&installing != 0 {
		var known installSet
		if differing&(1<<value.Installs) == 0 {
			known, _ = was.installs(i, room)
		}
		d.noteInstalls(is.Shard, j, known, room)
	}
	if was.cells[value.Assumed] != "" && is.statedDate(j) <= was.statedDate(i) &&
		unassumed(&was.cells, &is.cells) {
		d.Unassumed++
	}
}

// A cellReader gives the fields of a shard's resolvers as they are stored.
type cellReader struct {
	*Shard
	// cells holds those of the resolver last asked for, who is in group.
	cells value.Row
	group int
}

func newCellReader(s *Shard) *cellReader { return &cellReader{Shard: s, group: None} }

func (r *cellReader) seek(i int) {
	group := r.Group(i)
	switch {
	case r.table != nil:
		r.table.columns.Read(i, &r.cells)
	case group != r.group:
		r.cells = value.RowOf(string(r.roster.manifest.Groups[group].Fields))
	}
	r.group = group
}

// differing returns the fields in which its i-th resolver differs from another reader's j-th.
func (r *cellReader) differing(i int, other *cellReader, j int) (fields value.FieldSet) {
	r.seek(i)
	other.seek(j)
	fields = differingFields(&r.cells, &other.cells)
	// Generated members come first in their group, and by number. So a row of the same id has another rank in it.
	reranked := (r.table == nil) != (other.table == nil)
	if reranked || r.roster.groupNames[r.group] != other.roster.groupNames[other.group] {
		fields |= groupBit
	}
	return fields
}

// observations returns those of the i-th resolver that say anything, in order.
func (s *Shard) observations(i int) []Observation {
	d := s.drawing(i, s.Key(i))
	var b Behaviour
	d.settings(&b)
	d.seenBefore(&b, false)
	return slices.DeleteFunc(append(b.SeenBefore, b.Observation(len(b.SeenBefore))), func(o Observation) bool {
		return !o.Observed && !o.HasLearned && o.Anchors == s.roster.timeline.InitialSigners
	})
}

func (r *cellReader) statedDate(i int) int64 {
	d := r.drawing(i, r.Key(i))
	return d.fieldOr(value.ObservedAt, 0)
}
