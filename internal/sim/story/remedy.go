package story

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// An advice is one thing to do about a cause.
type advice struct {
	cause verdict.Cause
	text  string
}

// remedies lists what would prevent each kind of trouble: first a leading risk, then the causes of
// failure from the longest to the shortest, then what is unknown. For each, the most concrete comes first.
// An opaque resolver's records have the details of its first candidate, and so do its remedies.
func (s Setting) remedies(
	drawn *population.Resolver, records []verdict.Record, spells, hidden []spell, lessons []advice, vetoed int64,
) []string {
	remedies := []string{}
	last := len(records) - 1
	if phase, ok := leadingRisk(records); ok {
		risk := records[phase].Risk
		if risk != verdict.UnsupportedAlgorithm {
			next := s.keys(s.World.Phases[phase].NextSigners)
			place := anchorsThatCount(&drawn.Behaviours[0], risk, s.World.Phases[phase].To)
			remedies = append(remedies, fmt.Sprintf("Put %s in %s before the switch.", next, place))
		}
		remedies = append(remedies, risk.Remedy())
	}
	supplies, advices := s.advise(drawn, slices.Concat(spells, hidden))
	advices = append(advices, lessons...)
	for _, longest := range slices.Concat(longestFirst(spells), longestFirst(hidden)) {
		if longest.cause.LacksKey() {
			remedies = appendNew(remedies, supplies...)
		}
		for _, a := range advices {
			if a.cause == longest.cause {
				remedies = appendNew(remedies, a.text)
			}
		}
	}
	if records[last].Trusts&s.World.Phases[last].Stolen != 0 {
		remedies = appendNew(remedies, verdict.StolenKey.Remedy())
	}
	for phase, r := range records {
		switch {
		case r.Cause == verdict.Opaque:
			remedies = appendNew(remedies, s.settle(drawn, phase, vetoed))
		case r.Verdict == verdict.Unknown && (r.Cause != verdict.Offline || !drawn.Opaque && phase == last):
			remedies = appendNew(remedies, r.Cause.Remedy())
		}
	}
	return remedies
}

// settle says what would end the doubt about a resolver in a phase.
func (s Setting) settle(drawn *population.Resolver, phase int, vetoed int64) string {
	switch {
	case s.awaitsObservation(drawn, phase):
		return s.askForDate(&drawn.Behaviours[0])
	case s.World.Phases[phase].From < vetoed:
		return "If an earlier row was wrong, retract it, or correct it with a row " +
			"that has no date. Otherwise observe its keys, with the hour, before the next step."
	case drawn.Opaque:
		return "Ask its owner for its files. If it is a closed device, ask the maker how it updates its anchors, " +
			"or test one with `rollcall lab device`."
	case drawn.OpenPath:
		return "Captures do not show whether it, or a cache above it, gets fragments. " +
			"Ask the owner, and give fragments."
	case drawn.Changing:
		return "Its settings, or a cache's, changed on an unknown day. " +
			"Ask the owner when, and give rows for that day and the day before, or observe its keys again."
	case len(drawn.Behaviours[0].Upstreams) > 0:
		return "Settle first what is open about its caches. If nothing is, observe its own keys, with the hour."
	}
	return "Observe its keys, with the hour, before the next step."
}

// awaitsObservation reports whether nothing but a later observation can have put a resolver in doubt in a phase.
func (s Setting) awaitsObservation(drawn *population.Resolver, phase int) bool {
	if drawn.Opaque {
		return false
	}
	b := &drawn.Behaviours[0]
	return b.Updates != population.Automatic && len(b.Upstreams) == 0 && b.ObservedAt > s.World.Phases[phase].From
}

// askForDate asks only for what the population does not say yet.
func (s Setting) askForDate(b *population.Behaviour) string {
	for _, install := range b.Installs {
		later := len(b.SeenBefore) == 0 || install.At > b.SeenBefore[len(b.SeenBefore)-1].At
		if later && install.At <= b.ObservedAt && install.Anchors == b.Anchors {
			return fmt.Sprintf("It may have got the key by hand before the install of %s. "+
				"Only an observation from just before then can settle that.", s.date(install.At))
		}
	}
	return "Ask its owner when it got the key, and give that date in installs."
}

// advise says where and when each key that was lacking should have been supplied, and what else to do about each spell.
func (s Setting) advise(drawn *population.Resolver, spells []spell) (supplies []string, advices []advice) {
	var told keyset.Keys
	for _, failing := range spells {
		b, cause := &drawn.Behaviours[0], failing.cause
		set := s.Sets[s.SetAt(failing.from)]
		signers := set.Signers &^ set.Revoked
		if s.cannotVerify(b, signers) && (cause.LacksKey() || cause == verdict.ValidationOff) {
			advices = append(advices, advice{cause, verdict.UnsupportedAlgorithm.Remedy()}) // No anchor would help.
			continue
		}
		backedOut := told != 0 && signers&b.Anchors != 0 // It then fails only of the set that it has cached.
		if cause.LacksKey() && signers&^told != 0 && !backedOut {
			told |= signers
			supplies = append(supplies, s.supply(b, signers, failing))
		}
		advices = append(advices, advice{cause, cause.Remedy()})
	}
	return supplies, advices
}

// cannotVerify reports whether some keys sign, but none of an algorithm that the software knows.
func (s Setting) cannotVerify(b *population.Behaviour, signers keyset.Keys) bool {
	for i, key := range s.Keys {
		if signers&(1<<i) != 0 && b.Profile.Algorithms.Has(key.Algorithm) {
			return false
		}
	}
	return signers != 0
}

// supply says where and when the signers would have prevented a spell of failure.
func (s Setting) supply(b *population.Behaviour, signers keyset.Keys, failing spell) string {
	from := s.signingSince(failing.from)
	place := anchorsThatCount(b, failing.cause, from)
	for _, install := range slices.Backward(b.Installs) {
		// An install replaces the image, whatever was put there before.
		if place == image && from <= install.At && install.At <= failing.from {
			return fmt.Sprintf("Put %s in the image that is installed on %s.", s.keys(signers), s.date(install.At))
		}
	}
	return fmt.Sprintf("Put %s in %s before %s.", s.keys(signers), place, s.date(from))
}

// signingSince returns the start of the phase in which the signers of some moment first took over.
func (s Setting) signingSince(at int64) int64 {
	signers := func(i int) keyset.Keys { return s.Sets[i].Signers &^ s.Sets[i].Revoked }
	last := s.SetAt(at)
	first := last
	for first > 0 && signers(first-1) == signers(last) {
		first--
	}
	for i := first - 1; i > 0 && signers(0) != signers(last); i-- {
		if signers(i) == signers(last) {
			first = i
		}
	}
	return s.World.Phases[s.PhaseAt(max(s.Sets[first].From, 0))].From
}

// The two places in which a resolver has anchors.
const (
	image       = "its image"
	storedState = "its stored anchor state"
)

// anchorsThatCount says where a key must be for a resolver to go on trusting it. One that
// loses its state forgets even a key that it trusted, and one that keeps it may ignore its image.
func anchorsThatCount(b *population.Behaviour, cause verdict.Cause, by int64) string {
	if b.State == population.Lost || cause == verdict.StaleAnchor || b.Born >= by {
		return image
	}
	return storedState
}

// appendNew appends those of the texts that say something new.
func appendNew(list []string, texts ...string) []string {
	for _, text := range texts {
		if text != "" && !slices.Contains(list, text) {
			list = append(list, text)
		}
	}
	return list
}
