package record

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// The rules for an amendment that turns a phase into a go.

// A stake is a phase that was no go when an amendment was saved. Its next complete report settles it.
type stake struct {
	amendment Entry
	phase     int
	// binding is set if it had another decision. One that had no report yet may have been a go all along.
	binding bool
}

// noteStakes is called before an amendment supersedes anything.
func (r *replayer) noteStakes(inputs Inputs) {
	exempt := inputs.Population == r.inputs.Population &&
		r.script.limited(inputs.Plan) == r.script.limited(r.inputs.Plan)
	for phase := range r.reports(r.state) {
		seal := cmp.Or(r.seals[phase].Seal, r.forecasts[phase].Seal)
		if seal.Decision != "go" && !exempt {
			r.stakes = append(slices.Clip(r.stakes), stake{r.entry, phase, seal != Seal{}})
		}
	}
}

// checkTurnsTold finds from the fault-free reports, and not from the journal's word, which turns are due.
// They come straight after the entry that completes the reports, unless that is between a date and its step.
func (r *replayer) checkTurnsTold(later []Entry) {
	r.turning = len(later) > 0 && later[0].Kind == "turn"
	if !r.complete(r.state) || r.undated != nil || r.turning {
		return
	}
	if slices.ContainsFunc(r.stakes, func(s stake) bool { return s.binding && r.isGo(s.phase) }) {
		r.fail(Visible, "leaves a turn untold")
	}
	r.stakes = nil
}

func (r *replayer) isGo(phase int) bool { return r.trueSeal(phase).Decision == "go" }

// turn settles all the stakes of an amendment that are now a go. Its entry names the first.
func (r *replayer) turn(phase int) {
	won := func(s stake) bool { return s.amendment.Hash == r.entry.Amendment && r.isGo(s.phase) }
	named := func(s stake) bool { return won(s) && s.phase == phase }
	// A branch has its parent's stakes too.
	inherited := r.runs[r.run].entries[0].Kind == "branch" && r.entryWithHash(r.entry.Amendment).Kind == "amend"
	staked := slices.ContainsFunc(r.stakes, named) || inherited
	if !staked || !r.complete(r.state) || !r.isGo(phase) {
		r.fail(Visible, "tells of a turn that did not happen")
	}
	r.stakes = slices.DeleteFunc(slices.Clone(r.stakes), won)
	told := append(strings.Fields(strings.Join(r.entry.Changes, " ")), r.entry.Step)
	r.turned = slices.DeleteFunc(slices.Clone(r.script.Phases), func(step string) bool {
		return !slices.Contains(told, step) && !slices.Contains(r.turned, step)
	})
	r.loosened = r.shown(r.loosened, r.entry)
}

// A notice is an amendment that reports must show.
type notice struct {
	amendment Entry
	phrases   []string
}

// shown returns the notices after an entry, in the order in which their amendments were saved.
func (c *checker) shown(notices []notice, entry Entry) []notice {
	if entry.Kind != "turn" {
		if len(entry.Loosens) == 0 {
			return notices
		}
		return append(slices.Clip(notices), notice{entry, slices.Concat(entry.Loosens, entry.Changes)})
	}
	notices = slices.Clone(notices)
	if i := slices.IndexFunc(notices, func(n notice) bool { return n.amendment.Hash == entry.Amendment }); i >= 0 {
		notices[i].phrases = slices.Concat(notices[i].phrases, entry.Changes)
		return notices
	}
	amendment := c.entryWithHash(entry.Amendment)
	notices = append(notices, notice{amendment, slices.Concat(amendment.Changes, entry.Changes)})
	slices.SortStableFunc(notices, func(a, b notice) int { return a.savedAt().Compare(b.savedAt()) })
	return notices
}

func (n notice) savedAt() time.Time {
	at, _ := time.Parse(time.RFC3339, n.amendment.SavedAt) // Without times, notices keep their order.
	return at
}

func (c *checker) entryWithHash(hash string) Entry {
	for _, h := range c.runs {
		if i := slices.IndexFunc(h.entries, func(e Entry) bool { return e.Hash == hash }); i >= 0 {
			return h.entries[i]
		}
	}
	return Entry{}
}

// shows reports whether a report has just these notices, phrase for phrase.
func (r *Report) shows(notices []notice) bool {
	return slices.EqualFunc(r.Amendments, notices, func(a Amendment, n notice) bool {
		return slices.Equal(a.Changes, n.phrases) && a.NotRoutine == (len(n.amendment.NotRoutine) > 0)
	})
}
