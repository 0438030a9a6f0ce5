package observe

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// If a run is given two names for a tag, or two tags for a key, nothing shows which is the mistake. But a signal with
// too few tags lacks some key under any names. So from then on every published key must have a tag, and a lack of any
// counts, even if that key will not sign again.

// namesIn returns those of a run's tags that are of keys in a plan, which may have dropped a spare one.
func namesIn(p *plan.Plan, tags map[string]string) importer.KeyNames {
	tags = maps.Clone(tags)
	maps.DeleteFunc(tags, func(_, key string) bool { return !slices.Contains(p.KeyNames(), key) })
	return importer.KeyNames{Plan: p, Tags: tags}
}

// chooseNames returns the given ones and, for a finding that joins the run's, those that it has of other keys.
func (c *comparing) chooseNames(given map[string]string, joins bool) (importer.KeyNames, error) {
	names := importer.KeyNames{Plan: c.run.Job.Plan(), Tags: given}
	if err := names.Check(); err != nil {
		return names, err
	}
	had := namesIn(names.Plan, c.run.Whole.KeyTags)
	named := slices.Collect(maps.Values(had.Tags))
	for tag, key := range given {
		number, _ := strconv.ParseUint(tag, 10, 16)
		was, ambiguous := had.OfTag(uint16(number))
		isTaken := was != "" || names.Plan.Keys[key].Real() || slices.Contains(named, key)
		c.retags = c.retags || ambiguous == nil && was != key && isTaken
	}
	if joins {
		names = namesIn(names.Plan, c.run.Whole.TagsWith(given))
	}
	return names, nil
}

func (c *comparing) doubtsNames() bool { return c.retags || c.unsure || c.run.Whole.Retagged > 0 }

// checkNames refuses to leave a key without a tag while the names are in doubt. It also refuses another tag for a key
// if that would turn what a saved signal lacks into what it holds, unless that signal is given again.
func (c *comparing) checkNames(ctx context.Context, given Signals, history journal.History) error {
	had := c.run.Whole.KeyTags
	for _, former := range slices.Sorted(maps.Keys(had)) {
		for tag, key := range given.Tags {
			if key != had[former] || had[tag] == key {
				continue
			}
			turns, err := given.turnsAround(ctx, wholeLogs(history), tag, former, had[tag] != "")
			if err != nil || turns {
				return cmp.Or[error](err, fault.Refusedf("earlier signals were saved with --key %s=%s", former, key).
					WithFix("keep to that, or correct it by giving their logs again together with this one"))
			}
		}
	}
	if c.doubtsNames() && c.unnamed != 0 {
		key := c.timeline.Names(c.unnamed)[0]
		return fault.Refusedf("%s needs a tag, as all published keys do after a change of names or a posted lag", key).
			WithFix("keep to the names of the saved logs, or add --key TAG=%s", key)
	}
	return nil
}

// hasRivalTag reports whether a change of names gives a published key a tag that none had, although somebody signals
// its former one. Either may be foreign, and with that one a signal has enough tags although it lacks the key.
func (c *comparing) hasRivalTag(ctx context.Context, given Signals, history journal.History) (bool, error) {
	had := namesIn(c.run.Job.Plan(), c.run.Whole.KeyTags)
	keyOf := func(tag uint16) keyset.Keys {
		name, _ := had.OfTag(tag) // A tag of two keys is that of neither.
		return c.timeline.Named(name) & c.published()
	}
	var renamed keyset.Keys
	for tag, key := range given.Tags {
		if number, _ := strconv.ParseUint(tag, 10, 16); keyOf(uint16(number)) == 0 {
			renamed |= c.timeline.Named(key)
		}
	}
	hasFormer := func(set []uint16) bool {
		return slices.ContainsFunc(set, func(tag uint16) bool { return keyOf(tag)&renamed != 0 })
	}
	rival := slices.ContainsFunc(given.Log.Sets, hasFormer)
	for some := range slices.Chunk(wholeLogs(history), reviewedLogs) {
		if rival || renamed == 0 {
			break
		}
		saved, err := join(ctx, given.SaveIn, some)
		if err != nil {
			return false, err
		}
		rival = slices.ContainsFunc(saved.Sets, hasFormer)
	}
	return rival, nil
}

// turnsAround reports whether a signal that is only in some saved logs tells a key's tag from its former one.
// A former tag that nobody signals was mistyped, unless the new one is taken from another key.
func (s Signals) turnsAround(
	ctx context.Context, logs []journal.SavedLog, tag, former string, taken bool,
) (differs bool, _ error) {
	hasFormer := func(set []uint16) bool { return hasTag(set, former) }
	given, inUse := apart(s.Log, tag, former), taken || slices.ContainsFunc(s.Log.Sets, hasFormer)
	for some := range slices.Chunk(logs, reviewedLogs) {
		saved, err := join(ctx, s.SaveIn, some)
		if err != nil {
			return false, err
		}
		inUse = inUse || slices.ContainsFunc(saved.Sets, hasFormer)
		for sighting := range apart(saved, tag, former) {
			differs = differs || !given[sighting]
		}
	}
	return differs && inUse, nil
}

type sourceOnDay struct {
	source string
	day    signals.Day
}

// apart returns who has signalled just one of two tags, and when.
func apart(log *signals.Log, one, other string) map[sourceOnDay]bool {
	separates := make([]bool, len(log.Sets))
	for i, set := range log.Sets {
		separates[i] = hasTag(set, one) != hasTag(set, other)
	}
	found := map[sourceOnDay]bool{}
	for i, source := range log.Sources {
		for _, signal := range log.Of(i) {
			if separates[signal.Set] {
				found[sourceOnDay{source, signal.Day}] = true
			}
		}
	}
	return found
}

func hasTag(set []uint16, tag string) bool {
	return slices.ContainsFunc(set, func(held uint16) bool { return strconv.Itoa(int(held)) == tag })
}

// nameKeys sets the keys to compare, and those that the log's tags stand for.
func (c *comparing) nameKeys(names importer.KeyNames) error {
	if err := names.CheckCounts(c.log); err != nil {
		return err
	}
	if err := c.findKeys(names); err != nil {
		return err
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.keyOf)), func(key keyset.Keys) bool { return key != 0 }) {
		return names.NoneNamed(report.Ranked(c.log.Holders()))
	}
	return nil
}

// findKeys is nameKeys for a log that need not have any key of the plan.
func (c *comparing) findKeys(names importer.KeyNames) error {
	c.keyOf = map[uint16]keyset.Keys{}
	for _, tag := range report.Ranked(c.log.Holders()) {
		name, err := names.OfTag(tag)
		if err != nil {
			return err
		}
		c.keyOf[tag] = c.timeline.Named(name)
		c.known |= c.keyOf[tag]
	}
	// That nobody signals a key is news too, if we would have recognised it.
	for name, key := range names.Plan.Keys {
		if key.Real() {
			c.known |= c.timeline.Named(name)
		}
	}
	for _, name := range names.Tags {
		c.known |= c.timeline.Named(name)
	}
	c.keys = nil
	for _, name := range c.timeline.Names(c.known) {
		c.keys = append(c.keys, c.timeline.Named(name))
	}
	return nil
}

// readSets turns the log's tags into keys. A source that signals only an unnamed key lacks the named ones, so it
// must count against them.
func (c *comparing) readSets() {
	c.unnamed = c.published() &^ c.known
	c.sets = make([]keyset.Keys, len(c.log.Sets))
	for i, set := range c.log.Sets {
		for _, tag := range set {
			c.sets[i] |= cmp.Or(c.keyOf[tag], c.unnamed)
		}
	}
}

// published returns the keys that have been so by the last day compared.
func (c *comparing) published() (keys keyset.Keys) {
	for _, set := range c.timeline.Sets {
		if set.From < c.second(c.days) {
			keys |= set.Published
		}
	}
	return keys
}
