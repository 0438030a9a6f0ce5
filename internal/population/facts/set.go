package facts

import (
	"cmp"
	"slices"
	"sort"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// A Set is the facts that updates have brought about one resolver, in one order whichever came first.
type Set []Fact

func (s Set) find(f *Fact) (i int, found bool) {
	return sort.Find(len(s), func(i int) int { return compare(f, &s[i]) })
}

// With returns the set with one more fact. Like append, it may reuse the set's memory.
func (s Set) With(f Fact) Set { return s.WithDates(&f, f.Dates) }

// WithDates is With for a fact that is given other dates than it has.
func (s Set) WithDates(f *Fact, dates Dates) Set {
	i, found := s.find(f)
	if found {
		s[i].Dates = s[i].Dates.with(dates)
		return s
	}
	s = append(s, *f)
	if i < len(s)-1 {
		copy(s[i+1:], s[i:])
		s[i] = *f
	}
	s[i].Dates, s[i].written = dates, ""
	return s
}

// Until returns the latest moment of which any of the facts may speak.
func (s Set) Until() int64 {
	until := noDate
	for i := range s {
		until = max(until, s[i].until())
	}
	return until
}

// A Record is all that is known of one resolver.
type Record struct {
	// Registered is its row in the registered inventory, or nil if an update brought it.
	Registered *Row
	Facts      Set
}

// Exists reports whether the resolver is in the population. One that an update brought leaves with its last fact.
func (r Record) Exists() bool {
	return r.Registered != nil || slices.ContainsFunc(r.Facts, func(f Fact) bool {
		return !f.Retracted && !f.isRemark()
	})
}

// Forwarding yields every stored upstream and list of candidates, whether or not it stands.
func (r Record) Forwarding(yield func(field int, stored string) bool) {
	give := func(field int, stored string) bool { return stored == "" || yield(field, stored) }
	if own := r.Registered; own != nil &&
		(!give(value.Upstream, own.Row[value.Upstream]) || !give(value.Candidates, own.Row[value.Candidates])) {
		return
	}
	for i := range r.Facts {
		if !give(r.Facts[i].Forwarding()) {
			return
		}
	}
}

// Forwarding returns the fact's stored upstream or list of candidates, if it has either.
func (f *Fact) Forwarding() (field int, stored string) {
	switch f.Field {
	case value.Upstream:
		return value.Upstream, f.Value
	case value.Updates:
		return value.Candidates, f.With
	}
	return 0, ""
}

// standing appends the record's facts that were not retracted, with those of its registered row. Equal facts of
// several rows become one.
func (w *World) standing(all []Fact, r Record) []Fact {
	if r.Registered != nil {
		all = w.registered(all, r)
	}
	for _, f := range r.Facts.Pooled() {
		f.Row = 0
		if f.isTimeless() {
			f.Dates, f.With = "", ""
		}
		switch last := len(all) - 1; {
		case f.Retracted:
		case last >= 0 && compare(&all[last], &f) == 0:
			all[last].Dates = all[last].Dates.with(f.Dates)
		default:
			all = append(all, f)
		}
	}
	return all
}

func (w *World) registered(all []Fact, r Record) []Fact {
	all = w.read(all, r.Registered)
	kept := all[:0]
	for _, f := range all {
		if !f.isUndated() {
			f.Turn = turnRegistered
		}
		if r.Facts.leaves(&f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// leaves takes the retracted dates from a fact of the registered row, and reports whether anything is left of it.
func (s Set) leaves(own *Fact) bool {
	for i := range s.From("") {
		if f := &s[i]; f.Retracted && (f.Row == ofRegistered || f.Row == 0 && f.isLook() && own.Dates != "") &&
			f.names(own) {
			own.Dates = own.Dates.without(f.Dates)
			if own.isUndated() || own.Dates == "" {
				return false
			}
		}
	}
	return true
}

// An Adder adds one row after another. All that it returns is valid until the next.
type Adder struct {
	*World
	given, known, added []Fact
}

// Add returns the record with the facts of a row, and those of them that are new. A row without a date speaks of
// some time up to now, which is in seconds since 1970.
func (a *Adder) Add(r Record, row *Row, now int64) (_ Record, added Set, _ *fault.Error) {
	w := a.World
	a.given = w.read(a.given[:0], row)
	facts := a.given
	if err := cmp.Or(checkOrderable(r, facts), checkAnswer(r, row)); err != nil {
		return r, nil, err
	}
	s := w.statement(row, facts)
	n, repeats := s.numberIn(r.Facts.From(row.Sender), false)
	var undated []Fact
	added = a.added[:0]
	if !repeats && row.Sender == "" && w.isRegistered(r, &s) {
		repeats = true
		if s.date == "" && !slices.Contains(r.Facts, echo) {
			added = append(added, echo)
		}
	}
	for _, f := range s.facts {
		f.Row |= n
		if (f.Dates == "" || f.isUndated()) && !f.isTimeless() {
			undated = append(undated, f)
		} else if !repeats {
			added = added.With(f)
		}
	}
	next := Record{r.Registered, append(a.known[:0], r.Facts...)}
	for i := range added {
		next.Facts = next.Facts.With(added[i])
	}
	a.known, a.added = next.Facts, added
	if undated == nil {
		return next, added, nil
	}
	undated = w.stamp(undated, next, !r.Exists(), now)
	restated := next.with(undated)
	if repeats && next.Exists() && w.giveOneRow(restated, next) {
		return next, added, nil
	}
	for _, f := range undated {
		added = added.With(f)
	}
	return restated, added, nil
}

// statement returns that of a row, given all that it may be read to say.
func (w *World) statement(row *Row, facts []Fact) statement {
	if i := slices.IndexFunc(facts, func(f Fact) bool { return row.onlyDatesSettings(&f, facts) }); i >= 0 {
		facts = slices.Delete(facts, i, i+1)
	}
	return statementOf(facts, on(w.dateOfLook(row.Row[value.ObservedAt], row.Row[value.Learned])))
}

// isRegistered reports whether a statement is the registered row, of which nothing was retracted.
func (w *World) isRegistered(r Record, s *statement) bool {
	if r.Registered == nil ||
		s.date != on(w.dateOfLook(r.Registered.Row[value.ObservedAt], r.Registered.Row[value.Learned])) {
		return false
	}
	row := *r.Registered
	row.Partial = true
	row.Grouped = slices.ContainsFunc(s.facts, func(f Fact) bool { return f.Field == fieldGroup && f.Value != "" })
	own := w.statement(&row, w.read(nil, &row))
	return own.number == s.number && s.isRow(own.facts, 0, false) && !slices.ContainsFunc(own.facts, func(f Fact) bool {
		dates := f.Dates
		return !r.Facts.leaves(&f) || f.Dates != dates
	})
}

func (w *World) giveOneRow(a, b Record) bool {
	one, other := w.Derive(a), w.Derive(b)
	one.Row[value.Source], one.Row[value.Stated] = other.Row[value.Source], other.Row[value.Stated]
	return one.Row == other.Row && one.Group == other.Group
}

func (r Record) with(facts []Fact) Record {
	r.Facts = append(make(Set, 0, len(r.Facts)+len(facts)), r.Facts...)
	for _, f := range facts {
		r.Facts = r.Facts.With(f)
	}
	return r
}

// checkAnswer refuses only the software for a registered row that may be opaque for want of that. Such a row is
// stored like one that was said to be opaque.
func checkAnswer(r Record, row *Row) *fault.Error {
	own, saysHow := r.Registered, func(f Fact) bool { return f.Field == value.Updates || f.Source == Signal }
	if own == nil || own.Row[value.Updates] != opaque || own.Row[value.Software]+own.Row[value.Candidates] != "" ||
		IsSignal(own.Row[value.Source]) ||
		row.Row[value.Software] == "" || row.Row[value.Updates]+row.Row[value.Source] != "" ||
		AssumedIn(&row.Row)&AssumedUpdates != 0 || slices.ContainsFunc(r.Facts, saysHow) {
		return nil
	}
	return fault.BadInputf("the resolver is opaque, and its software alone does not say whether it still is").
		WithFix("give `updates` too: automatic for the program's own way, or opaque")
}

// checkOrderable refuses looks that cannot be put in order.
func checkOrderable(r Record, facts []Fact) *fault.Error {
	isDrawn := func(seenBefore string) bool { return seenBefore != "" && value.Op(seenBefore[0]) != value.OpList }
	for _, f := range facts {
		switch {
		case f.written != "" && f.Dates == "", f.Field == value.SeenBefore && isDrawn(f.Value):
			return fault.BadInputf("an observation that is drawn cannot be put in order with others").
				WithFix("give its date, or send the whole population")
		case f.isLook() && r.Registered != nil && isDrawn(r.Registered.Row[value.SeenBefore]):
			return fault.BadInputf("the resolver's seen_before is drawn, so no observation can be added to it").
				WithFix("send the whole population")
		}
	}
	return nil
}

// stamp places undated facts after all that a record has. Those with which a resolver joins stand for the beginning.
func (w *World) stamp(undated []Fact, r Record, joins bool, now int64) []Fact {
	after, turn := noDate, int32(1)
	for _, f := range w.standing(nil, r) {
		after, turn = max(after, f.Dates.Last()), max(turn, f.Turn+1)
		now = max(now, f.Saved) // Clocks differ, and a later entry must not rank lower.
	}
	for i := range undated {
		f := &undated[i]
		if joins && !isLabel(f.Field) && !f.isUndated() {
			f.Turn = turnJoined
			continue
		}
		f.Dates, f.Turn = on(after), turn
		f.Saved = midnight(now) + day - 1
	}
	return slices.DeleteFunc(undated, func(f Fact) bool { return !joins && f.Field == fieldGroup && f.Value == "" })
}

// names reports whether a fact of a retracted row is another one, apart from the dates.
// A look that gives no anchors had taken them from the one before.
func (f *Fact) names(other *Fact) bool {
	return f.Field == other.Field && f.Source == other.Source &&
		(f.With == other.With || f.With+other.With == wasSet) &&
		(f.Value == other.Value || f.isLook() && f.Value == "" && other.Turn == turnRegistered)
}
