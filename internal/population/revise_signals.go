package population

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// A signalMatcher hands signals to the resolvers that their source may be.
type signalMatcher struct {
	*reviser
	addressBook
	known finder
	// networks reads the prefixes, since their addresses come later in the order of ids.
	records, networks recordReader
	copies            []inventory.Row
	// pooled has the facts of the prefix with pooledID, so that each of its signals need not go through every sender.
	pooledID string
	pooled   facts.Set
}

// matcher returns one that has given some newcomers the signals that they have missed, and has made those of their
// neighbours shared ones.
func (v *reviser) matcher(ctx context.Context, newcomers map[string]inventory.Row) (*signalMatcher, error) {
	book, err := v.from.addressBook(ctx, newcomers)
	m := &signalMatcher{
		reviser: v, addressBook: book, known: finder{roster: v.from, listed: true},
		records: recordReader{roster: v.from}, networks: recordReader{roster: v.from},
	}
	if err != nil || book.isEmpty() {
		return m, err
	}
	for _, id := range slices.Sorted(maps.Keys(newcomers)) {
		missed, err := m.missedBy(id)
		m.add(id, missed, newcomers[id].Origin)
		if err := cmp.Or(err, m.share(id)); err != nil {
			return m, err
		}
	}
	return m, nil
}

// matchSignals hands each dated signal to all the resolvers of its source, and to its prefix unless more is known of
// those than signals. A new resolver gets the ones that it has missed. If a signal may be another's, only its bad news
// counts.
func (v *reviser) matchSignals(ctx context.Context) error {
	if v.carried != nil {
		return nil
	}
	newcomers, err := v.findNewcomers(ctx)
	if err != nil {
		return err
	}
	hasSignals := slices.ContainsFunc(v.news, func(r inventory.Row) bool { return r.HasDatedSignal() })
	if !hasSignals && len(newcomers) == 0 {
		return nil
	}
	if err := v.checkRetractedSenders(newcomers); err != nil {
		return err
	}
	m, err := v.matcher(ctx, newcomers)
	if err != nil || m.isEmpty() && !slices.ContainsFunc(v.news, isRespelt) {
		return err
	}
	for i := range v.news {
		if r := &v.news[i]; r.HasDatedSignal() {
			if err := m.handOut(r); err != nil {
				return err
			}
		}
	}
	if v.adding {
		if r, found := m.firstWithKeys(); found {
			return sharesSignals(r.ID).At(v.files[r.File], int(r.Line)).WithFix("send this file with --update")
		}
		m.copies = nil
	}
	v.news = append(v.news, m.copies...)
	if !slices.IsSortedFunc(v.news, inventory.Compare) {
		slices.SortStableFunc(v.news, inventory.Compare)
	}
	return cmp.Or(m.records.err, m.networks.err)
}

// checkRetractedSenders refuses a new row beside the retraction of its source's signals, since it would get copies.
func (v *reviser) checkRetractedSenders(newcomers map[string]inventory.Row) error {
	sources := map[string]bool{}
	for id := range newcomers {
		sources[PlainID(id)] = true
	}
	for i := range v.news {
		if r := &v.news[i]; v.retracts(r) && r.HasDatedSignal() && sources[PlainID(r.ID)] {
			return fault.BadInputf("%s gets a new row while its signal is retracted", input.Quote(r.ID)).
				At(v.files[r.File], int(r.Line)).WithFix("retract first, and add the row with another command")
		}
	}
	return nil
}

// firstWithKeys returns a copy that cannot be left out.
func (m *signalMatcher) firstWithKeys() (inventory.Row, bool) {
	for _, r := range m.copies {
		if r.HasDatedSignal() {
			return r, true
		}
	}
	return inventory.Row{}, false
}

func sharesSignals(id string) *fault.Error {
	return fault.BadInputf("%s shares its source's signals with another row", input.Quote(id))
}

// checkNewcomers refuses a whole new population if a resolver that it adds would need signals that this one has.
func (r *Roster) checkNewcomers(ctx context.Context, next *Roster) error {
	own, ownErr := r.addressBook(ctx, nil)
	theirs, err := next.addressBook(ctx, nil)
	if err := cmp.Or(ownErr, err); err != nil || own.isEmpty() && theirs.isEmpty() {
		return err
	}
	var mutex sync.Mutex
	newcomers := map[string]inventory.Row{}
	err = parallel.Each(ctx, len(next.manifest.Inventory), func(i int) error {
		ours := excerpt{roster: r}
		return next.eachRecord(span{i, i + 1}, func(id string, record facts.Record) error {
			known, err := ours.record(id)
			if !known.Exists() && !record.IsOnlySignals() {
				row := copyOf(strings.Clone(id), record, 0)
				mutex.Lock()
				defer mutex.Unlock()
				newcomers[row.ID] = row
			}
			return err
		})
	})
	if err != nil || len(newcomers) == 0 {
		return err
	}
	m, err := (&reviser{from: r}).matcher(ctx, newcomers)
	if row, found := m.firstWithKeys(); found && err == nil {
		return sharesSignals(row.ID).WithFix("add the new rows with --update first")
	}
	return err
}

// findNewcomers returns the first row of each id that the update adds, other than by a signal.
func (v *reviser) findNewcomers(ctx context.Context) (map[string]inventory.Row, error) {
	chunks, found := v.from.manifest.Inventory, map[string]inventory.Row{}
	if len(chunks) == 0 {
		chunks = []Chunk{{Stored: new(int)}}
	}
	var mutex sync.Mutex
	return found, parallel.Each(ctx, len(chunks), func(i int) (err error) {
		var known *part
		var last string
		for _, r := range rowsWithin(v.news, rangeOf(chunks, i)) {
			if r.ID == last || v.retracts(&r) || facts.IsSignal(value.RowOf(r.Cells)[value.Source]) {
				continue
			}
			last = r.ID
			if known == nil {
				known, err = v.from.openIDs(chunks, i)
				if err != nil {
					return err
				}
			}
			if _, isGenerated := v.from.findGenerated(r.ID); !isGenerated && !known.has(r.ID) {
				mutex.Lock()
				found[r.ID] = r
				mutex.Unlock()
			}
		}
		return nil
	})
}

func (m *signalMatcher) handOut(r *inventory.Row) error {
	ids, err := m.rowsOf(&m.known, r.ID)
	if err != nil {
		return err
	}
	sender, prefixes := NameOf(r.ID), m.around(r.ID)
	if r.IsDatedSignal() {
		err = m.address(r, ids, prefixes)
	}
	if slices.Contains(prefixes, r.ID) {
		r.Sender, prefixes = sender.source, nil
	}
	if len(prefixes) == 0 && (len(ids) == 0 || len(ids) == 1 && ids[0] == r.ID) {
		return err
	}
	var given facts.Row
	r.Fill(&given)
	given.Sender = ""
	signals, isOne := m.from.world.Signals(facts.Record{Registered: &given}), areOne(ids)
	for _, id := range prefixes {
		switch sent := signals.SentBy(sender.source); {
		case m.retracts(r):
			m.copy(r, id, append(m.heardBy(id, sent), sent...))
		case m.areStrangers(ids):
			m.copy(r, id, m.heardBy(id, sent))
		case len(m.record(id).Facts.From(sender.source)) > 0:
			m.copy(r, id, sent.WithoutKeys())
		}
	}
	for _, id := range ids {
		isOwn := isOne || sender.label != "" && NameOf(id) == sender
		switch {
		case id == r.ID && isOwn && m.retracts(r): // It may also have got them from its prefix.
			m.copy(r, id, signals)
		case id == r.ID && (isOwn || m.retracts(r) && m.records.canRetract(id, r)):
		case isOwn:
			m.copy(r, id, signals)
		default:
			m.copy(r, id, m.from.world.Against(m.record(id), signals))
			if id == r.ID {
				given.Row[value.Anchors], given.Row[value.Learned] = "", ""
				given.Row[value.SeenBefore] = ""
				r.SetCells(&given.Row)
			}
		}
	}
	return err
}

// heardBy returns what a prefix learns from the signals of addresses that have rows of their own.
func (m *signalMatcher) heardBy(prefix string, sent facts.Set) facts.Set {
	if len(sent) == 0 {
		return nil
	}
	record := m.record(prefix)
	if prefix != m.pooledID {
		m.pooledID, m.pooled = prefix, slices.Clone(record.Facts.Pooled())
	}
	record.Facts = m.pooled
	return append(m.from.world.Against(record, sent), sent.WithoutKeys()...)
}

// areStrangers reports whether nothing but signals has spoken of some rows.
func (m *signalMatcher) areStrangers(ids []string) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return !m.record(id).IsOnlySignals() })
}

// missedBy returns the signals of the other rows of a source, for a prefix those of the strangers in it, and for a
// newcomer those of its prefix that it has sent, or may have.
func (m *signalMatcher) missedBy(id string) (facts.Set, error) {
	ids, err := m.rowsOf(&m.known, id)
	world := m.from.world
	var own, shared, sent facts.Set
	for _, other := range ids {
		if other != id {
			own = append(own, world.Signals(m.readerOf(other).record(other)).From("")...)
		}
	}
	if _, isNew := m.newcomers[id]; isNew {
		for _, prefix := range m.around(id) {
			signals := world.Signals(m.networks.record(prefix))
			own, shared = append(own, signals.From(PlainID(id)).SentBy("")...), append(shared, signals.From("")...)
		}
	}
	for _, other := range m.within[PrefixIn(id)] {
		if record := m.records.record(other); record.IsOnlySignals() {
			sent = append(sent, world.Signals(record).SentBy(PlainID(other))...)
		}
	}
	if !areOne(ids) {
		own, shared = nil, append(shared, own...)
	}
	if len(shared) > 0 {
		own = append(own, world.Against(m.record(id), shared)...)
	}
	own = append(own, m.heardBy(id, sent)...)
	return own, cmp.Or(err, m.records.err, m.networks.err)
}

// share leaves a resolver or a prefix only the bad news of the signals that a newcomer may have sent.
func (m *signalMatcher) share(newcomer string) error {
	ids, err := m.rowsOf(&m.known, newcomer)
	earlier := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return m.newcomers[id].ID != "" })
	world := m.from.world
	if !areOne(ids) && areOne(earlier) {
		for _, id := range earlier {
			if record := m.records.record(id); !record.IsOnlySignals() {
				signals := world.Signals(record)
				m.replace(id, signals, world.Against(record, signals), newcomer)
			}
		}
	}
	for _, prefix := range m.around(newcomer) {
		if _, isNew := m.newcomers[prefix]; !isNew {
			sent := world.Signals(m.networks.record(prefix)).From(PlainID(newcomer))
			m.replace(prefix, sent, m.heardBy(prefix, sent), newcomer)
		}
	}
	return err
}

// replace retracts those of a resolver's signals that it no longer hears beside a newcomer, and adds what it does.
func (m *signalMatcher) replace(id string, signals, heard facts.Set, newcomer string) {
	had, kept := m.from.world.SignalRows(signals), m.from.world.SignalRows(heard)
	for _, cells := range had {
		row := signalRow(id, &cells, inventory.Origin{}) // A row of no file is a retraction.
		if !slices.Contains(kept, cells) && m.readerOf(id).canRetract(id, &row) {
			m.copies = append(m.copies, row)
		}
	}
	for _, cells := range kept {
		if !slices.Contains(had, cells) { // A second row would outlive the retraction of the first.
			m.copies = append(m.copies, signalRow(id, &cells, m.newcomers[newcomer].Origin))
		}
	}
}

// reweighSignals takes from a resolver's shared signals the keys that its other facts no longer show it to have had.
func (v *reviser) reweighSignals(known facts.Record, record *facts.Record, entry *store.Entry) error {
	world := v.from.world
	if v.carried != nil || !known.Exists() || !facts.MayUndercutSignals(*record, entry.Facts, entry.Whole) {
		return nil
	}
	book, err := v.book()
	if err != nil {
		return err
	}
	ids, err := book.rowsOf(&finder{roster: v.from, listed: true}, entry.ID)
	if !areOne(ids) && !record.IsOnlySignals() {
		record.Facts, entry.Whole = world.Reweighed(known, *record), true
	}
	return err
}

// record also has one for a newcomer.
func (m *signalMatcher) record(id string) facts.Record {
	if r, isNew := m.newcomers[id]; isNew {
		record := facts.Record{Registered: new(facts.Row)}
		r.Fill(record.Registered)
		return record
	}
	return m.readerOf(id).record(id)
}

func (m *signalMatcher) readerOf(id string) *recordReader {
	if PrefixIn(id).IsValid() {
		return &m.networks
	}
	return &m.records
}

// copy adds or retracts some signals as a row does. They stand where that does, but after a newcomer's own.
func (m *signalMatcher) copy(like *inventory.Row, id string, signals facts.Set) {
	if !m.retracts(like) {
		m.add(id, signals, cmp.Or(m.newcomers[id].Origin, like.Origin))
		return
	}
	for _, cells := range m.from.world.SignalRows(signals) {
		if row := signalRow(id, &cells, like.Origin); m.readerOf(id).canRetract(id, &row) {
			m.copies = append(m.copies, row)
		}
	}
}

func (m *signalMatcher) add(id string, signals facts.Set, origin inventory.Origin) {
	for _, cells := range m.from.world.SignalRows(signals) {
		m.copies = append(m.copies, signalRow(id, &cells, origin))
	}
}

func signalRow(id string, signal *facts.Row, origin inventory.Origin) inventory.Row {
	row := inventory.Row{ID: id, Group: facts.SignalGroup, Sender: signal.Sender, Origin: origin}
	row.SetCells(&signal.Row)
	return row
}

// address gives a signal's row the id of the one resolver that takes all its fields, such as the users. It refuses one
// that fits two prefixes. A retraction goes to the prefix if the signal went there before its address had a row.
func (m *signalMatcher) address(r *inventory.Row, own, prefixes []string) error {
	if len(own) > 0 && !slices.Contains(own, r.ID) {
		name := NameOf(r.ID)
		r.ID = own[max(slices.IndexFunc(own, func(id string) bool { return NameOf(id) == name }), 0)]
	}
	switch {
	case len(prefixes) == 0 || r.Given&(1<<value.Users) != 0: // A prefix keeps its users.
	case len(own) == 0 && len(prefixes) > 1:
		return fault.BadInputf("the signal of %s fits both %s and %s", input.Quote(r.ID), input.Quote(prefixes[0]),
			input.Quote(prefixes[1])).
			At(m.files[r.File], int(r.Line)).WithFix("give it the id of the resolver that sent it")
	case len(own) == 0:
		r.ID = prefixes[0]
	case m.retracts(r) && !m.records.canRetract(r.ID, r):
		sent := *r
		sent.Sender = PlainID(r.ID)
		if i := slices.IndexFunc(prefixes, func(id string) bool { return m.networks.canRetract(id, &sent) }); i >= 0 {
			r.ID = prefixes[i]
		}
	}
	return nil
}

// WithSharedSignals gives the rows of one source, and prefixes, the signals that an earlier release may have kept from
// them. It returns the roster itself if that changes nothing.
func (r *Roster) WithSharedSignals(ctx context.Context) (*Roster, error) {
	m, err := (&reviser{from: r, carried: map[string]facts.Set{}}).matcher(ctx, nil)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, source := range slices.Sorted(maps.Keys(m.bySource)) {
		rows, rowsErr := m.rowsOf(&m.known, source)
		ids, err = append(ids, rows...), cmp.Or(err, rowsErr)
	}
	for prefix, rows := range m.byPrefix {
		ids, m.within[prefix] = append(ids, rows...), nil
	}
	if err := cmp.Or(err, m.findWithin(ctx, r)); err != nil {
		return nil, err
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, id := range ids {
		missed, err := m.missedBy(id)
		if err != nil {
			return nil, err
		}
		had := m.record(id).Facts
		has := slices.Clone(had)
		for _, f := range missed {
			has = has.With(f)
		}
		if !slices.Equal(had, has) {
			m.carried[id] = has
		}
	}
	if len(m.carried) == 0 {
		return r, m.records.err
	}
	p, _, err := m.revise(ctx, nil)
	if err != nil {
		return nil, err
	}
	return r.with(p)
}
