package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/host"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

const holdDown = time.Duration(rfc5011.HoldDown) * time.Second

// A stateReading is a resolver's own record of its keys, by their names and in true time.
type stateReading struct {
	*inventoryImport
	host.State
	trusted, pending map[string]host.HeldKey
	// listed holds the anchors of its configuration, if those are known.
	listed []string
	// maxTTL is the longest time for which it keeps a set, or zero if that is not known.
	maxTTL int64
	// probesByCap is set if that also times its probes.
	probesByCap bool
	// hasDrawnClock is set if its times could not be corrected.
	hasDrawnClock bool
}

// describeState is for a resolver whose own record of its keys is at hand. It says why that is no
// proof that it tracks them, if it is not. It may add to the doubts that leave every verdict open.
func (im *inventoryImport) describeState(row *hostRow, r *host.Resolver, doubts *[]string) (string, []string) {
	s := im.readState(row, r.State)
	s.maxTTL = r.MaxTTL
	if software, isBuiltIn := profile.Builtin(row.cells["software"]); isBuiltIn {
		s.maxTTL, s.probesByCap = cmp.Or(r.MaxTTL, software.MaxTTL), software.ProbeUsesCappedTTL
	}
	saved := im.savedAt(&s.State)
	reason := s.stuck(im.copied())
	switch last := s.lastMomentOf(im.Observed); {
	case last.IsZero() && s.stuck(im.Now) != "":
		row.ifLate = "if its files were copied today it is stuck, so they are assumed to be older (use --observed)"
	case s.mayBeSilentBy(last):
		row.ifLate = "it is stuck if it was copied late that day, so it is assumed not to be (give --observed the hour)"
	}
	if s.failsForNoReason() {
		*doubts = append(*doubts, "its probes have failed for longer than a TTL, although it trusts the signing key")
	}
	written := latest(saved, lastChange(&s.State))
	dated := s.rowDate(written, doubts)
	im.date(row, dated)

	isListed := (len(r.Anchors) > 0 || r.BuiltIn) && !im.cameWithKeys(r)
	if isListed {
		s.listed = im.ownAnchors(row, r)
	}
	asWritten := s.learned(learnedRecords)
	untaken := s.holdBackUnconfirmed(row)
	trusted := slices.Sorted(maps.Keys(s.trusted))
	image := im.guessImage(r, trusted, slices.Collect(maps.Keys(s.pending)), latest(saved, im.Observed))
	if isListed {
		image = s.listed
	}
	row.guessedImage = !isListed && reason == ""
	var candidates []string
	if reason != "" {
		im.disprove(row)
		reason, candidates = reason+", so it may be stuck", eitherWay
	}
	if reason != "" && !strings.EqualFold(row.given["updates"], host.Automatic) {
		// One that is stuck has no use for its state, and keeps what it trusts today. Any other has its image.
		if said := im.setForAll(row, "anchors"); !isListed && said != "" && !strings.Contains(said, "{") {
			image = sortedSet(splitNames(said))
		}
		if !slices.Equal(trusted, image) && im.listed(row.id)["anchors"] == "" {
			candidates = []string{"{updates: automatic, anchors: " + jsonText(image) + "}", "{updates: manual}"}
		}
		image = trusted
	}
	if len(trusted) == 0 && len(image) > 0 { // Without an accepted key, the row would trust its image.
		s.trusted[population.OtherKey] = host.HeldKey{}
	}
	row.cells["anchors"], row.cells["learned"] = nameList(image), s.learned(learnedList)
	// The row has the worse of two readings, since a later copy drops its candidates.
	orElse := func(fields, why string) {
		im.disprove(row)
		if candidates == nil {
			candidates = eitherWay[:1]
		}
		candidates, reason = append(slices.Clone(candidates), "{updates: automatic, "+fields+"}"), cmp.Or(reason, why)
	}
	looks, isSure := s.looksBeforeLateKeys(row)
	if s.hasDrawnClock && len(s.pending)+len(looks) > 0 {
		*doubts = append(*doubts, "its hold-down is dated by a clock whose error is drawn (give it one value)")
	}
	row.cells["seen_before"] = recordList(append(s.lookAtNewState(row, dated), looks...))
	if date, why := s.earlierDate(row, written, dated, reason != ""); why != "" {
		row.earlier = input.FormatDate(date)
		orElse("observed_at: "+row.earlier, why)
	}
	switch {
	case len(untaken) > 0:
		orElse("learned: "+asWritten,
			"the hold-down of "+untaken[0]+" ended when no other key signed, so it may trust that only after a start")
	case !isSure:
		orElse("seen_before: []", "it got a key only after that signed alone, unless its state was made anew then")
	}
	return reason, candidates
}

// rowDate returns that of the copy or of the state's last write, but no later than the copy can have been made. Only a
// state that would then be older than its keys keeps its own date, since --observed may be some hours too early.
func (s *stateReading) rowDate(written time.Time, doubts *[]string) time.Time {
	last := s.lastMomentOf(s.Observed)
	switch {
	case last.IsZero() || !written.After(last):
		return latest(written, s.Observed)
	case written.Sub(last) > 24*time.Hour: // Less may be a time zone.
		*doubts = append(*doubts, "its state is dated after its copy (correct --observed, or set its clock_offset)")
	case slices.ContainsFunc(s.Keys, func(key host.HeldKey) bool { return !key.Since.Before(last) }),
		s.Plan != nil && !s.stateAt(last).SameZone(s.stateAt(written)):
		return written
	}
	return last
}

// earlierDate returns another date of which a state may speak, and why, or no reason. The gate goes by that one.
func (s *stateReading) earlierDate(row *hostRow, written, dated time.Time, mayBeStuck bool) (_ time.Time, why string) {
	if last := s.lastMomentOf(s.Observed); !last.IsZero() && dated.Truncate(24*time.Hour).After(last) {
		return last, "its state is dated on the day after its copy (correct --observed, or set its clock_offset)"
	}
	hasMissedProbe := !s.savedAt(&s.State).IsZero() && s.Observed.Sub(written) > s.patience(s.Observed)/2
	isStale := !written.IsZero() && written.Before(s.Observed) && (mayBeStuck || hasMissedProbe)
	hasNewKey := s.Plan == nil || !within(slices.Collect(maps.Keys(s.trusted)), s.states[0].Signers)
	// It may have learned more than it could write, and a stale state does not show that a new key is still in use.
	if isStale && (mayBeStuck && row.isReadOnly() || hasNewKey) {
		why = "it has missed a probe, so its state may no longer be in use"
	}
	return written, why
}

func (row *hostRow) isReadOnly() bool {
	return strings.EqualFold(row.given["state"], "read-only") || row.given["read_only_from"] != ""
}

func (im *inventoryImport) readState(row *hostRow, state *host.State) *stateReading {
	s := &stateReading{inventoryImport: im, State: *state}
	s.trusted, s.pending = map[string]host.HeldKey{}, map[string]host.HeldKey{}
	s.Keys = slices.Clone(s.Keys)
	inTrueTime, isKnown := im.clockOf(row.given)
	s.hasDrawnClock = !isKnown
	for _, timer := range []*time.Time{&s.LastProbe, &s.LastSuccess, &s.NextProbe} {
		*timer = inTrueTime(*timer)
	}
	for i := range s.Keys {
		key := &s.Keys[i]
		key.Since = inTrueTime(key.Since)
		if name := im.name(row, key.Key); key.Pending {
			s.pending[name] = *key
		} else {
			s.trusted[name] = *key
		}
	}
	maps.DeleteFunc(s.pending, func(name string, _ host.HeldKey) bool { return s.trusts(name) })
	return s
}

// clockOf returns what corrects a time that a resolver wrote, by what the user says of its clock.
func (im *inventoryImport) clockOf(given Cells) (inTrueTime func(time.Time) time.Time, isKnown bool) {
	const million = 1_000_000
	offset, badOffset := input.ParseDuration(cmp.Or(given["clock_offset"], "0s"))
	drift, badDrift := input.ParseDecimal(cmp.Or(given["clock_drift_ppm"], "0"), 1000)
	if after, err := input.ParseDuration(given["clock_set_after"]); err == nil && after > 0 {
		offset, badOffset = 0, nil // It is wrong only just after a start.
	}
	return func(shown time.Time) time.Time {
		if shown.Unix() <= 0 {
			return shown
		}
		seconds := shown.Unix() - offset
		if im.Plan != nil {
			seconds -= (seconds - im.Plan.Start.Unix()) * drift / (1000*million + drift)
		}
		return time.Unix(seconds, 0)
	}, badOffset == nil && badDrift == nil
}

func (s *stateReading) trusts(name string) bool {
	_, found := s.trusted[name]
	return found
}

func (s *stateReading) learned(write func([]string, map[string]time.Time) string) string {
	since := map[string]time.Time{}
	for name, key := range s.pending {
		since[name] = key.Since
	}
	return write(slices.Sorted(maps.Keys(s.trusted)), since)
}

// ttlBefore returns the longest TTL that a set which was still cached at a date may have had.
func (im *inventoryImport) ttlBefore(date time.Time) time.Duration {
	ttl := usualTTL
	if im.Plan != nil {
		ttl = max(im.stateAt(date).TTL, im.stateAt(date.Add(-longestSilence)).TTL)
	}
	return time.Duration(ttl) * time.Second
}

// keptFor returns how long the resolver keeps such a set.
func (s *stateReading) keptFor(date time.Time) time.Duration {
	ttl := s.ttlBefore(date)
	if s.maxTTL > 0 && s.maxTTL < int64(ttl.Seconds()) {
		return time.Duration(s.maxTTL) * time.Second
	}
	return ttl
}

// patience returns how long after one probe the next is overdue: it has then let one pass. Without a date for the
// copy, or a plan for the TTL, that is the longest wait of any resolver.
func (s *stateReading) patience(copied time.Time) time.Duration {
	if s.Observed.IsZero() || s.Plan == nil {
		return longestSilence
	}
	ttl := s.ttlBefore(copied)
	if s.probesByCap {
		ttl = s.keptFor(copied)
	}
	interval := rfc5011.QueryInterval(int64(ttl.Seconds()), keyset.Never)
	return min(2*time.Duration(interval)*time.Second, longestSilence)
}

// stuck returns the sign that a resolver had stopped following the root's keys when its files were copied, or "".
func (s *stateReading) stuck(copied time.Time) string {
	saved, patience := s.savedAt(&s.State), s.patience(copied)
	copied = latest(copied, saved)
	recently, over := copied.Add(-patience), "over "+input.FormatDuration(int64(patience.Seconds()))
	succeededSince := recently
	if !s.verifiesFrom(recently, copied) { // The simulation knows why its probes fail.
		succeededSince = copied.Add(-longestSilence)
	}
	switch {
	case !saved.IsZero() && saved.Before(recently):
		return "its state has not been written for " + over + " (if the copy is that old, use --observed)"
	case copied.Sub(saved) > patience/2 && s.mayBeSilentBy(s.lastMomentOf(copied)):
		return "it had let one probe pass when the day of its copy began (give --observed the hour)"
	case !s.LastSuccess.IsZero() && s.LastSuccess.Before(succeededSince):
		return "none of its probes has succeeded for " + over
	}
	for _, key := range s.Keys {
		switch {
		case key.Pending && key.Since.Add(holdDown).Before(recently):
			return "a key is still pending " + over + " after its hold-down ended"
		case key.SeenOnce && key.Since.Before(recently), key.SeenOnce && s.Failing:
			return "it has seen a pending key only once, and Unbound needs to see it twice"
		}
	}
	if s.Plan == nil || len(s.Keys) == 0 {
		return ""
	}
	// Its forwarder may have had the set without the key for one more TTL.
	earlier := s.publishedAt(latest(recently.Add(-s.ttlBefore(copied)), copied.Add(-longestSilence)))
	for _, name := range s.publishedAt(copied) {
		if _, isPending := s.pending[name]; slices.Contains(earlier, name) && !isPending && !s.trusts(name) &&
			!slices.Contains(s.Plan.Initial.Established(), name) {
			return "it has not noticed " + name + " after " + over
		}
	}
	return ""
}

// mayBeSilentBy reports whether a probe is overdue at a date, and it lacks a published key or keeps one that is not.
func (s *stateReading) mayBeSilentBy(date time.Time) bool {
	saved := s.savedAt(&s.State)
	return !saved.IsZero() && date.Sub(saved) > s.patience(date) &&
		(s.Plan == nil || !slices.Equal(slices.Sorted(maps.Keys(s.trusted)), s.publishedAt(s.Observed)))
}

// verifiesFrom reports whether a key that it trusts signed at two dates. Without a plan, it is taken to.
func (s *stateReading) verifiesFrom(from, to time.Time) bool {
	return s.Plan == nil || slices.ContainsFunc(s.stateAt(from).Signers, s.trusts) &&
		slices.ContainsFunc(s.stateAt(to).Signers, s.trusts)
}

// failsForNoReason reports whether it has outlived its copy of the key set, for a reason that no row describes.
func (s *stateReading) failsForNoReason() bool {
	expired := s.LastSuccess.Add(s.keptFor(s.LastProbe))
	return s.Failing && s.LastProbe.After(expired) && s.verifiesFrom(s.LastProbe, s.LastProbe)
}

// vouchersOf returns the keys that a resolver trusted while another was in its hold-down. There are none if that key
// came with the state, or if the file does not date it.
func (s *stateReading) vouchersOf(row *hostRow, name string) (older []string) {
	since := s.trusted[name].Since
	if s.Plan == nil || since.Unix() <= 0 || !slices.Contains(s.publishedAt(since.Add(-holdDown)), name) {
		return nil
	}
	if born, err := input.ParseTime(row.given["born"]); err == nil && s.timeOf(born).After(since.Add(-holdDown)) {
		return nil
	}
	for other, key := range s.trusted {
		if since.Sub(key.Since) >= time.Hour {
			older = append(older, other)
		}
	}
	if len(older) == 0 {
		older = s.forgottenVouchersOf(name)
	}
	return sortedSet(older)
}

// forgottenVouchersOf returns the keys that may have vouched for a state's oldest key, and have been revoked since.
// There are none if its configuration lists that key, or if no hold-down can have ended at its date.
func (s *stateReading) forgottenVouchersOf(name string) []string {
	key := s.trusted[name]
	today := s.stateAt(latest(s.savedAt(&s.State), s.Observed, key.Since))
	gone := without(s.stateAt(key.Since.Add(-holdDown)).Signers, append([]string{name}, today.Published...))
	if slices.Contains(s.listed, name) || !key.Unconfirmed && signsWithout(s.stateAt(key.Since), gone) {
		return nil
	}
	return gone
}

// signsWithout reports whether none of some keys signs.
func signsWithout(state plan.State, keys []string) bool {
	return len(without(keys, state.Signers)) == len(keys)
}

// cameWith returns the keys that it has trusted since the same hour as one, with that one.
func (s *stateReading) cameWith(name string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.trusted)), func(other string) bool {
		return s.trusted[other].Since.Sub(s.trusted[name].Since).Abs() >= time.Hour
	})
}

func (s *stateReading) oldestOf(trusted []string) string {
	return slices.MinFunc(trusted, func(a, b string) int { return s.trusted[a].Since.Compare(s.trusted[b].Since) })
}

// holdBackUnconfirmed takes keys for pending if BIND may have verified no set since their hold-down, and returns them.
func (s *stateReading) holdBackUnconfirmed(row *hostRow) []string {
	untaken := slices.DeleteFunc(slices.Sorted(maps.Keys(s.trusted)), func(name string) bool {
		key := s.trusted[name]
		retried := key.Since.Add(s.ttlBefore(key.Since) / 10) // RFC 5011 section 2.3
		older := s.vouchersOf(row, name)
		return !key.Unconfirmed || older == nil || !signsWithout(s.stateAt(retried), older)
	})
	for _, name := range untaken {
		key := s.trusted[name]
		key.Since = key.Since.Add(-holdDown)
		s.pending[name] = key
		delete(s.trusted, name)
	}
	return untaken
}

// looksBeforeLateKeys returns what the resolver held just before it trusted each key that it needed sooner.
// That is sure only if it still has the older keys. A key that came just in time gets that look too, and one with the
// key a second later, since another row may say that its clock is slow.
func (s *stateReading) looksBeforeLateKeys(row *hostRow) (looks []string, isSure bool) {
	isSure = true
	for _, name := range slices.Sorted(maps.Keys(s.trusted)) {
		batch := slices.DeleteFunc(s.cameWith(name), func(other string) bool { return s.vouchersOf(row, other) == nil })
		if len(batch) == 0 || name != s.oldestOf(batch) {
			continue
		}
		older, since := s.vouchersOf(row, name), s.trusted[name].Since
		pending := map[string]time.Time{}
		for _, other := range batch {
			pending[other] = s.trusted[other].Since.Add(-holdDown)
		}
		// A clock that is further behind rejects new signatures anyway. Unbound allows a day more.
		slowest := time.Duration(s.Plan.Zone.InceptionOffset+input.Day) * time.Second
		before := lookAt(since.Add(-time.Second), older, pending)
		switch {
		case s.signedWithoutBy(since, older):
			looks, isSure = append(looks, before), isSure && s.trusts(older[0])
		case s.signedWithoutBy(since.Add(slowest), older):
			looks = append(looks, before, lookAt(since, sortedSet(older, batch), nil))
		}
	}
	return looks, isSure
}

func lookAt(date time.Time, trusted []string, pending map[string]time.Time) string {
	return "{at: " + input.FormatDate(date) + ", learned: " + learnedRecords(trusted, pending) + "}"
}

// signedWithoutBy reports whether none of some keys signs on a date, or did after an earlier step.
func (s *stateReading) signedWithoutBy(date time.Time, keys []string) bool {
	return signsWithout(s.stateAt(date), keys) || slices.ContainsFunc(s.Plan.Steps, func(step plan.Step) bool {
		at := s.Plan.Time(step.At)
		return at.Before(date) && signsWithout(s.stateAt(at), keys)
	})
}
