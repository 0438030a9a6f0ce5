package journal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// The service says whether an amendment is routine, and its entry keeps that. The gate reads only the entries, so an
// amendment that nobody has classed needs a reason.

// modelRoutine is the first model whose amendments were classed.
const modelRoutine = 7

// routinePhrase matches the words by which an earlier release's entry shows a routine change. "Added resolvers" does
// not show that none is a cache, nor "changed the tcp" that it was observed. Looser limits always had other words.
var routinePhrase = regexp.MustCompile(`^(moved \S+ from .* to .*|moved the end from .*|moved from model .*|` +
	`corrected the date of .*|set other limits|brought newer observations of .*|raised the users from .*|` +
	`dropped [\d,]+ of [\d,]+ users?|changed the (owner|users|owner, users) of .*)$`)

// isRoutine reports whether the entry of an amendment shows that. It takes the inputs that the run had before.
func (e Entry) isRoutine(before Inputs) bool {
	if e.Routine || len(e.NotRoutine) > 0 || e.modelNumber() >= modelRoutine {
		return e.Routine
	}
	// The first releases did not word every change, and none worded a retraction, which has a reason.
	isUnworded := len(e.Changes) == 0 && e.Kind != KindCorrection && e.Plan != before.Plan
	if isUnworded || e.Population != before.Population && (len(e.Changes) == 0 || e.Reason != "") {
		return false
	}
	isOther := func(phrase string) bool { return !routinePhrase.MatchString(phrase) }
	return !slices.ContainsFunc(slices.Concat(e.Loosens, e.Changes), isOther)
}

// notRoutine returns a real rollover's amendments since its last irreversible step that are not known to be routine.
func (b *runRecord) notRoutine() (entries []Entry) {
	last := b.Phases[b.LastIrreversible()].Step
	for i, e := range slices.Backward(b.Entries) {
		if i == 0 || e.Kind == KindStep && e.Step == last {
			break
		}
		before := b.Entries[i-1].Inputs
		if e.Inputs != before && e.Kind != KindDate && !e.isRoutine(before) {
			entries = append(entries, e)
		}
	}
	slices.Reverse(entries)
	return entries
}

// objectToAmendments gives the same words in whichever order they came.
func (b *runRecord) objectToAmendments() objection {
	entries := b.notRoutine()
	if len(entries) == 0 {
		return objection{}
	}
	var parts []string
	for _, e := range entries {
		parts = append(parts, e.NotRoutine...)
		if len(e.NotRoutine) == 0 {
			parts = append(parts, "what an earlier release did not class")
		}
	}
	slices.Sort(parts)
	text := "an amendment is not routine (it changed %s)"
	if len(entries) > 1 {
		text = display.Count(len(entries)) + " amendments are not routine (they changed %s)"
	}
	return objection{text: fmt.Sprintf(text, strings.Join(slices.Compact(parts), ", "))}
}

// listNotRoutine has every later report show those amendments, also the ones of an earlier release.
func (b *runRecord) listNotRoutine() {
	b.Amendments = listing(b.Amendments, b.notRoutine(), func(a *report.Amendment) { a.NotRoutine = true })
}

// withEasings returns the amendments that reports show, and those that a thin go may rest on.
// The ones that drop users, loosen limits or cut the plan short are shown anyway.
func (b *runRecord) withEasings(thin *Thin) []report.Amendment {
	shown := b.Amendments
	list := func(applies bool, phrase, words string) {
		eases := func(change string) bool { return applies && strings.HasPrefix(change, phrase) }
		isOther := func(e Entry) bool { return !slices.ContainsFunc(e.Changes, eases) }
		shown = listing(shown, slices.DeleteFunc(slices.Clone(b.Entries[b.TermsSince:]), isOther),
			func(a *report.Amendment) { a.Changes = append(slices.Clip(a.Changes), fmt.Sprintf(words, thin.Step)) })
	}
	if thin != nil {
		list(thin.Added, "raised the users from ", "added users without whom %s may not be a go")
		list(thin.Prolonged, "moved the end from ", "put off an end by which %s may not be a go")
	}
	return shown
}

// listing returns some shown amendments with those of some entries, which it marks. Readers and branches share the
// list, so it changes a copy.
func listing(shown []report.Amendment, entries []Entry, mark func(*report.Amendment)) []report.Amendment {
	listed := map[string]int{}
	shown = slices.Clone(shown)
	for i, a := range shown {
		listed[a.Entry] = i
	}
	for _, e := range entries {
		i, isListed := listed[e.Hash]
		if !isListed {
			i, shown = len(shown), append(shown, e.asShown())
		}
		mark(&shown[i])
	}
	slices.SortStableFunc(shown, func(x, y report.Amendment) int { return x.At.Compare(y.At) })
	return shown
}

func (e Entry) asShown() report.Amendment {
	changes := slices.Concat(e.Loosens, e.Changes)
	if len(changes) == 0 {
		changes = []string{"changed the plan or the population"}
	}
	return report.Amendment{Entry: e.Hash, At: e.SavedAt, Actor: e.Actor, Changes: changes, Reason: e.Reason}
}
