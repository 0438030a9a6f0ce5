package story

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A spell is all the time within one phase for which a resolver fails of one cause.
// A record has only the cause of a phase's first failure, which need not be the one that lasts.
type spell struct {
	phase int
	cause verdict.Cause
	// from is its first second, and until the one after its last.
	from, until int64
	seconds     int64
}

// spells divides the failing time of each record by cause, in order of time. Like
// the records of an opaque resolver, it has the details of the first candidate.
func (s Setting) spells(records []verdict.Record, accounts []resolver.Account) (spells []spell) {
	for phase, record := range records {
		if record.Verdict == verdict.Fails {
			spells = append(spells, spellsIn(phase, s.World.Phases[phase].Span, accounts[0].Failures)...)
		}
	}
	return spells
}

func spellsIn(phase int, within keyset.Span, failures []verdict.Failure) (spells []spell) {
	for _, failure := range failures {
		from, until := max(failure.From, within.From), min(failure.To, within.To)
		if from < until && failure.Cause.IsFailure() {
			spells = append(spells, spell{phase, failure.Cause, from, until, until - from})
		}
	}
	return byCause(spells)
}

// byCause joins the spells of each cause into the first of them.
func byCause(spells []spell) (joined []spell) {
	for _, next := range spells {
		i := slices.IndexFunc(joined, func(s spell) bool { return s.cause == next.cause })
		if i < 0 {
			joined = append(joined, next)
			continue
		}
		joined[i].until = next.until
		joined[i].seconds += next.seconds
	}
	return joined
}

// longestFirst returns one spell for each cause, in order of the time for which it is to blame.
func longestFirst(spells []spell) []spell {
	var blame verdict.Blame
	for _, s := range spells {
		blame.Add(s.cause, s.seconds)
	}
	joined := byCause(spells)
	slices.SortStableFunc(joined, func(a, b spell) int {
		return cmp.Compare(blame.Seconds(b.cause), blame.Seconds(a.cause))
	})
	return joined
}

// causes lists the causes of some spells, the one that lasts longest first.
func (s Setting) causes(spells []spell) []Cause {
	causes := []Cause{}
	for _, joined := range longestFirst(spells) {
		causes = append(causes, Cause{joined.cause.String(), s.time(joined.from), joined.seconds})
	}
	return causes
}

// hiddenSpells returns those of further causes, which show only once the faults behind the known ones are mended.
func (s Setting) hiddenSpells(drawn *population.Resolver, known []spell) (hidden []spell, _ error) {
	var mended verdict.CauseSet
	var supplied keyset.Keys
	for len(known) > 0 {
		for _, failing := range known {
			mended |= verdict.SetOf(failing.cause)
			if set := s.Sets[s.SetAt(failing.from)]; failing.cause.LacksKey() {
				supplied |= set.Signers &^ set.Revoked
			}
		}
		var account resolver.Account
		player := fastforward.Player{Scene: s.Scene, Account: &account, Interrupted: s.Interrupted}
		player.Allocate = s.Allocate
		// For a lost state, the key in its image is the remedy that is spelled out.
		b := s.Without(mended&^verdict.SetOf(verdict.LostState), &drawn.Behaviours[0])
		b.Anchors |= supplied
		if err := player.Play(drawn.Key, b); err != nil {
			return nil, err
		}
		known = nil
		for phase := range s.Phases {
			known = append(known, spellsIn(phase, s.World.Phases[phase].Span, account.Failures)...)
		}
		known = slices.DeleteFunc(known, func(failing spell) bool { return mended.Has(failing.cause) })
		hidden = append(hidden, known...)
	}
	return hidden, nil
}
