package analysis

import (
	"cmp"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/verdict"
)

// An account is an Owner while its resolvers are being counted. Counting is mostly waiting for memory, so it is small.
type account struct {
	kinds     []troubleKind
	listed    []specimen
	byTrouble [Broken + 1]Tally
	behind    Tally
	name      string
	// doubtful holds the causes that some have only if they are their first candidate.
	doubtful verdict.CauseSet
}

// A loss is some resolvers, the time that their users lose, and the part of it that is only at risk.
type loss struct {
	Tally
	userSeconds, possibleSeconds float64
}

func (a *ailment) loss() loss {
	times := func(users, seconds int64) float64 { return float64(float64(users) * float64(seconds)) }
	possible := times(a.users+a.clients, a.atStake)
	return loss{Tally{1, a.users}, times(a.users, a.secondsFailing) + possible, possible}
}

func (l *loss) merge(other loss) {
	l.Tally.merge(other.Tally)
	l.userSeconds += other.userSeconds
	l.possibleSeconds += other.possibleSeconds
}

// A specimen is a patient that has outlived its shard.
type specimen struct {
	ailment
	id    string
	group int32
	// owned is false for one that has no owner, and may count under its group's name.
	owned bool
}

func (p *patient) specimen() specimen {
	var id [64]byte
	s, i := p.shard, p.position
	return specimen{p.ailment, string(s.AppendID(id[:0], i)), int32(s.Group(i)), s.Owner(i) != ""}
}

// A troubleKind is the resolvers that fail of one cause, or else are at risk of it, and whose time spent failing is
// within a factor of two. One of each is enough to pick a typical resolver.
type troubleKind struct {
	loss
	magnitude int
	// largestUsers are those for which the largest answers.
	largestUsers int64
	largest      specimen
	// repeated is set if the same loss is also under another cause.
	repeated bool
}

// add counts a loss for which one of the owner's resolvers answers: its own, or that of those behind it.
func (a *account) add(p *patient, trouble Trouble, lost loss) {
	a.byTrouble[trouble].merge(lost.Tally)
	a.addToKind(p, lost, false)
	for rest := p.covered; rest != 0; rest &^= verdict.SetOf(rest.First()) {
		uncovered := *p
		uncovered.cause = rest.First()
		a.addToKind(&uncovered, lost, true)
	}
}

func (a *account) addToKind(p *patient, lost loss, repeated bool) {
	if p.doubtful {
		a.doubtful |= verdict.SetOf(p.cause)
	}
	magnitude := bits.Len64(uint64(p.secondsFailing))
	for i := range a.kinds {
		kind := &a.kinds[i]
		if kind.magnitude == magnitude && kind.repeated == repeated && kind.largest.cause == p.cause &&
			kind.largest.fails() == p.fails() {
			kind.merge(lost)
			if lost.Users > kind.largestUsers {
				kind.largest, kind.largestUsers = p.specimen(), lost.Users
			}
			return
		}
	}
	a.kinds = append(a.kinds, troubleKind{lost, magnitude, lost.Users, p.specimen(), repeated})
}

// list keeps All of the owner's resolvers, or so many with the most users.
func (a *account) list(p *patient, n int) {
	if n == All {
		a.listed = append(a.listed, p.specimen())
	} else if len(a.listed) < n || n > 0 && p.users > a.listed[n-1].users {
		a.listed = keepTop(a.listed, p.specimen(), n, func(s specimen) int64 { return s.users })
	}
}

// owner puts an account into words.
func (r *ranking) owner(a *account) *Owner {
	o := &Owner{
		Name: a.name, plainName: plainName(a.name), Findings: make([]Finding, len(a.listed)), Behind: a.behind,
		Broken: a.byTrouble[Broken], AtRisk: a.byTrouble[AtRisk], Interrupted: a.byTrouble[Interrupted],
	}
	for _, kind := range a.kinds {
		cause := kind.largest.cause
		at := slices.IndexFunc(o.Causes, func(c *OwnerCause) bool { return c.Cause == cause.String() })
		if at < 0 {
			at = len(o.Causes)
			o.Causes = append(o.Causes,
				&OwnerCause{Cause: cause.String(), Meaning: a.meaning(cause), Remedy: cause.Remedy()})
		}
		o.Causes[at].merge(kind.loss)
		if cause == verdict.StolenKey && r.byExposure {
			o.Causes[at].exposed += kind.Users
			o.exposed += kind.Users
		}
		if !kind.repeated {
			o.merge(kind.loss)
		}
	}
	slices.SortStableFunc(o.Causes, func(a, b *OwnerCause) int { return mostHarmFirst(&a.Harm, &b.Harm) })
	slices.SortStableFunc(a.listed, func(a, b specimen) int { return cmp.Compare(b.users, a.users) })
	for i := range a.listed {
		o.Findings[i] = r.finding(a.name, &a.listed[i])
	}
	o.Typical = r.finding(a.name, a.typical(o.Causes))
	o.Causes = slices.DeleteFunc(o.Causes, func(c *OwnerCause) bool { return c.Cause == "" }) // Signals show none.
	return o
}

// meaning states a cause as a fact only for the resolvers that are known to fail of it.
func (a *account) meaning(cause verdict.Cause) string {
	var fails, atRisk bool
	for _, kind := range a.kinds {
		if kind.largest.cause == cause {
			fails, atRisk = fails || kind.largest.fails(), atRisk || kind.largest.trouble == AtRisk
		}
	}
	switch {
	case a.doubtful.Has(cause):
		return cause.Possibility() + " We do not know enough of some to rule out another cause."
	case atRisk && fails:
		return cause.Meaning() + " For those that are only at risk, that is not certain."
	case atRisk:
		return cause.Possibility()
	}
	return cause.Meaning()
}

func (r *ranking) finding(owner string, s *specimen) Finding {
	of := records.Resolver{ID: s.id, Group: r.run.Job.Roster().Groups()[s.group], Users: s.users}
	if s.owned {
		of.Owner = owner
	}
	return s.finding(r.run, r.phases, of)
}

// typical returns a resolver with the first cause that any shows, which fails about as long as the median one.
func (a *account) typical(causes []*OwnerCause) *specimen {
	kinds := slices.DeleteFunc(a.kinds, func(k troubleKind) bool { return k.repeated })
	c := causes[slices.IndexFunc(causes, func(c *OwnerCause) bool {
		return slices.ContainsFunc(kinds, func(k troubleKind) bool { return k.largest.cause.String() == c.Cause })
	})]
	kinds = slices.DeleteFunc(kinds, func(k troubleKind) bool { return k.largest.cause.String() != c.Cause })
	slices.SortFunc(kinds, func(a, b troubleKind) int { return cmp.Compare(a.magnitude, b.magnitude) })
	for below := c.Resolvers / 2; below >= kinds[0].Resolvers; kinds = kinds[1:] {
		below -= kinds[0].Resolvers
	}
	return &kinds[0].largest
}
