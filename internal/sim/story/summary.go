package story

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/verdict"
)

// describe names a behaviour's software, and whatever else could matter to its verdict.
func (n *narrator) describe(b *population.Behaviour) []string {
	parts := []string{
		b.Profile.Name, [...]string{"follows RFC 5011", "updated by package", "updated by hand"}[b.Updates],
	}
	add := func(applies bool, format string, args ...any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(true, "image holds %s", n.keys(b.ImageAt(b.Observation(0).Anchors, -1)))
	add(b.ObservedAt != 0, "observed on %s", n.date(b.ObservedAt))
	add(b.Validation == population.Permissive, "permissive")
	add(b.Validation == population.Off, "validation off")
	add(b.AnchorRefresh.AtStart, "refreshes its anchors at each start")
	add(b.AnchorRefresh.Every > 0, "refreshes its anchors every %s", display.Duration(b.AnchorRefresh.Every))
	add(b.RepairAfter > 0, "repaired after %s", display.Duration(b.RepairAfter))
	add(b.State == population.Lost, "loses its state on restart")
	add(b.State == population.ReadOnly, "state is read-only")
	add(len(n.caches) > 0, "forwards to %s", listed(n.cacheIDs()))
	add(len(n.caches) > 0 && b.ForwardFirst, "falls back to the root")
	if b.Site != population.None {
		add(true, "reaches only the site %s", n.World.Sites[b.Site].Name)
	}
	add(b.ClockOffset > 0, "clock %s ahead", display.Duration(b.ClockOffset))
	add(b.ClockOffset < 0, "clock %s behind", display.Duration(-b.ClockOffset))
	add(b.ClockOffset != 0 && b.ClockSetAfter > 0, "clock set %s after each start", display.Duration(b.ClockSetAfter))
	add(b.ClockDriftPPB != 0, "clock drifts")
	add(b.EDNS != b.Profile.EDNS, "%d-byte buffer", b.EDNS)
	add(!b.TCP, "no TCP")
	add(!b.Fragments, "loses fragments")
	add(b.LossPPB > 0, "%s packet loss", input.FormatShare(b.LossPPB))
	add(b.Bounds.From < b.Bounds.To, "made up to be no better than any day of the change between %s and %s",
		n.date(b.Bounds.From), n.date(b.Bounds.To))
	return parts
}

// leadingRisk returns the last phase that ends with the resolver at risk, if that matters more than its failures:
// because the story ends there, or none of those comes of the risk, or lasts a day or to the end of a phase.
func leadingRisk(records []verdict.Record) (phase int, ok bool) {
	lasting := slices.ContainsFunc(records, func(r verdict.Record) bool {
		return r.Verdict == verdict.Fails && (r.FailingAtEnd || r.SecondsFailing >= input.Day)
	})
	for phase, r := range slices.Backward(records) {
		if r.AtRisk() {
			struck := slices.ContainsFunc(records[phase+1:], func(later verdict.Record) bool {
				return later.Cause == r.Risk
			})
			return phase, phase == len(records)-1 || !lasting && !struck
		}
	}
	return 0, false
}

// summarise begins with what lasts: a leading risk, or else the cause of which it fails longest.
// The play of overload shows how it fares up to the second unplayed.
func (s Setting) summarise(
	drawn *population.Resolver, records []verdict.Record, spells []spell, mayFailAtEnd bool, unplayed int64,
) string {
	var sentences []string
	last := len(records) - 1
	if phase, ok := leadingRisk(records); ok {
		lacks, why := "does not trust", records[phase].Risk.Meaning()
		if drawn.HasCandidates() {
			lacks, why = "may not trust", records[phase].Risk.Possibility()
		}
		then := "it validates at the end of phase " + s.stepName(phase) + ", but"
		if s.World.Phases[phase].To > unplayed {
			then = "at the end of phase " + s.stepName(phase) + " it"
		}
		sentences = append(sentences, fmt.Sprintf("It is at risk: %s %s %s, which will sign next.",
			then, lacks, s.keys(s.World.Phases[phase].NextSigners)), why)
		troubled := slices.ContainsFunc(records, func(r verdict.Record) bool { return r.Verdict != verdict.Validates })
		if !troubled && phase < last {
			sentences = append(sentences, "It validates in every phase all the same.")
		}
	}
	if len(spells) > 0 {
		sentences = append(sentences, s.onFailures(spells, records[last].FailingAtEnd, mayFailAtEnd)...)
	}
	if i := slices.IndexFunc(records, func(r verdict.Record) bool { return r.Verdict == verdict.Unknown }); i >= 0 {
		if len(sentences) > 0 {
			sentences = append(sentences, fmt.Sprintf("Its verdict is unknown in phase %s.", s.stepName(i)))
		} else {
			sentences = append(sentences,
				fmt.Sprintf("No phase shows it failing, but its verdict is unknown in phase %s.", s.stepName(i)),
				records[i].Cause.Meaning())
		}
	}
	if stolen := records[last].Trusts & s.World.Phases[last].Stolen; stolen != 0 {
		sentences = append(sentences, fmt.Sprintf("It is exposed: at the end of phase %s it still trusts %s, "+
			"with which the thief can forge any answer.", s.stepName(last), s.keys(stolen)))
	}
	if len(sentences) > 0 && unplayed < s.end() {
		sentences = append(sentences,
			"Overload was not played from "+s.date(unplayed)+" on, and could add to any of this.")
	}
	switch {
	case len(sentences) > 0:
		return strings.Join(sentences, " ")
	case s.Phases < len(s.World.Phases):
		return fmt.Sprintf("It validates in every phase up to %s. The later ones have no report.", s.stepName(last))
	case s.Begun < s.Phases:
		return "It validates in every phase so far, and in the forecast."
	}
	return "It validates in every phase."
}

// onLuck explains the doubts for which there is no event to tell.
func onLuck(accounts []resolver.Account) (text string) {
	if slices.ContainsFunc(accounts, func(a resolver.Account) bool { return a.Lapsed }) {
		text += " A wrong clock, its own or a cache's, rejects the new or the old key set after a signing." +
			" Only luck keeps its fetches out of that time."
	}
	if slices.ContainsFunc(accounts, func(a resolver.Account) bool { return a.Untimed }) {
		text += " Its program, or a cache's, may fetch the key set at an hour that is not simulated," +
			" and so meet a fault, a brief change or a lagging site of the root."
	}
	return text
}

// vetoedUntil returns the date of the last forecast that has put a resolver in doubt, or zero.
func vetoedUntil(accounts []resolver.Account) (date int64) {
	for i := range accounts {
		date = max(date, accounts[i].Vetoed)
	}
	return date
}

// onVeto explains the doubts that come from no behaviour that is told.
func (s Setting) onVeto(accounts []resolver.Account) string {
	switch date := vetoedUntil(accounts); {
	case date > s.end():
		return " By what was once known of it and its caches, it may fail, and no later evidence has ended that doubt."
	case date > 0:
		return " By what was once known of it and its caches, it may fail before " + s.date(date) +
			". Later evidence does not clear that time."
	}
	return ""
}

// onFailures gives each cause its own time, so that a brief one is never blamed for a long one.
func (s Setting) onFailures(spells []spell, failingAtEnd, mayFailAtEnd bool) []string {
	causes := longestFirst(spells)
	main := causes[0]
	verb, length := "fails", display.Duration(main.seconds)
	if main.phase >= s.Begun {
		verb = "is forecast to fail"
	} else if s.Begun < s.Phases && main.until > s.World.Phases[s.Begun].From {
		length += " with the forecast"
	}
	sentences := []string{
		fmt.Sprintf("It %s of %s for %s, first on %s, in phase %s.",
			verb, main.cause, length, s.date(main.from), s.World.Phases[main.phase].Step),
		main.cause.Meaning(),
	}
	var others []string
	total := main.seconds
	for _, other := range causes[1:] {
		total += other.seconds
		words := fmt.Sprintf("of %s for %s", other.cause, display.Duration(other.seconds))
		if other.phase >= s.Begun {
			words += " (forecast)"
		}
		others = append(others, words)
	}
	if len(others) > 0 {
		sentences = append(sentences,
			"It also fails "+listed(others)+", which makes "+display.Duration(total)+" in all.")
	}
	end := "the end"
	if s.Begun < s.Phases {
		end = "the end of the forecast"
	}
	if failingAtEnd {
		return append(sentences, "It is still failing at "+end+".")
	}
	if mayFailAtEnd {
		return append(sentences, "Whether it is failing at "+end+" is unknown.")
	}
	return append(sentences, "It is no longer failing at "+end+".")
}
