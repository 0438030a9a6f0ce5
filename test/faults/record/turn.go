package record

import (
	"cmp"
	"slices"
)

// The rules for an amendment that turns a phase into a go.

// A stake is a phase that had no report with a go when an amendment was saved.
type stake struct {
	amendment Entry
	phase     int
	// binding is set if it had another decision, and the amendment did more than move dates.
	binding bool
}

// noteStakes is called before an amendment supersedes anything.
func (r *replayer) noteStakes(inputs Inputs) {
	exempt := inputs.Population == r.inputs.Population &&
		r.script.limited(inputs.Plan) == r.script.limited(r.inputs.Plan)
	for phase := range r.reports(r.state) {
		decision := cmp.Or(r.seals[phase].Seal.Decision, r.forecasts[phase].Seal.Decision)
		if decision != "go" && !exempt {
			r.stakes = append(slices.Clip(r.stakes), stake{r.entry, phase, decision != ""})
		}
	}
}

// settleStakes finds from the fault-free reports, and not from the journal's word, whether a reason is owed.
func (r *replayer) settleStakes() {
	if !r.complete(r.state) {
		return
	}
	r.stakes = slices.Clone(r.stakes)
	for i, s := range r.stakes {
		r.turned = r.turned || s.binding && r.trueSeal(s.phase).Decision == "go"
		r.stakes[i].binding = false
	}
}

func (r *replayer) turn(phase int) {
	amendment := r.entryWithHash(r.entry.Amendment)
	named := func(s stake) bool { return s.amendment.Hash == amendment.Hash && s.phase == phase }
	atStake := slices.ContainsFunc(r.stakes, named)
	inherited := r.runs[r.run].entries[0].Kind == "branch"
	if !atStake && !inherited || !r.complete(r.state) || r.trueSeal(phase).Decision != "go" {
		r.fail(Visible, "tells of a turn that did not happen")
	}
	r.turned = true
	r.loosened = r.shown(r.loosened, r.entry)
}

// shown adds to the phrases that a report shows those that an entry brings.
func (c *checker) shown(phrases []string, entry Entry) []string {
	switch {
	case entry.Kind == "turn":
		amendment := c.entryWithHash(entry.Amendment)
		if len(amendment.Loosens) == 0 {
			phrases = slices.Concat(phrases, amendment.Changes)
		}
		return slices.Concat(phrases, entry.Changes)
	case len(entry.Loosens) > 0:
		return slices.Concat(phrases, entry.Loosens, entry.Changes)
	}
	return phrases
}

func (c *checker) entryWithHash(hash string) Entry {
	for _, h := range c.runs {
		if i := slices.IndexFunc(h.entries, func(e Entry) bool { return e.Hash == hash }); i >= 0 {
			return h.entries[i]
		}
	}
	return Entry{}
}

// samePhrases leaves out their order and repeats: a branch may see one amendment turn its phases one by one.
func samePhrases(a, b []string) bool {
	set := func(phrases []string) []string { return slices.Compact(slices.Sorted(slices.Values(phrases))) }
	return slices.Equal(set(a), set(b))
}
