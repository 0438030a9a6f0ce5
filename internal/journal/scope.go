package journal

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// A trial or a sweep outlives the state of the run that it was made from, and may leave out some of what that run is
// judged by. So its go is not that run's. This file has all the sentences that say so, for every interface.

// A Stamp tells a run from its namesakes, and from its own other states.
type Stamp struct {
	Created uint64 `json:"created"`
	// State covers all that a study takes from the run. It is empty where an earlier release kept no Stamp.
	State string `json:"state"`
}

const stateDigits = 16

// Stamp returns that of the run as it stands.
func (r Run) Stamp() Stamp {
	return Stamp{r.Created, Hash(fmt.Appendln(nil, r.Created, r.Inputs, r.AllSeeds(), r.Past()))[:stateDigits]}
}

// A Trouble is the worst ruling in a real rollover's past. It is zero if all that was a go.
type Trouble struct {
	Step     string          `json:"step"`
	Decision report.Decision `json:"decision"`
}

// Trouble returns the record's own, since a trial may judge the same past by other limits.
func (r Run) Trouble() Trouble {
	if inherited := r.inheritedTrouble(); inherited != (Trouble{}) || r.Past() == 0 {
		return inherited
	}
	var rulings []report.Ruling
	for phase := range r.Past() {
		rulings = append(rulings, r.RulingOn(phase))
	}
	if worst := report.Together(rulings); worst.Decision != report.Go {
		return Trouble{worst.Step, worst.Decision}
	}
	return Trouble{}
}

// inheritedTrouble is zero for a branch from before it.
func (r Run) inheritedTrouble() Trouble {
	if phase, ok := r.Find(r.Origin.Trouble.Step); !ok || phase >= r.Past() {
		return Trouble{}
	}
	return r.Origin.Trouble
}

func (t Trouble) sentences() []string {
	if t == (Trouble{}) {
		return nil
	}
	return []string{fmt.Sprintf("The real rollover's past was %s at %s, which no trial changes.", t.Decision, t.Step)}
}

// PastLeftOut is for a study that judges the run only by what lies ahead.
func (r Run) PastLeftOut() []string {
	if r.Past() == 0 {
		return nil
	}
	ahead := fmt.Sprintf("This leaves out the phases before %s, which are past.", r.Phases[r.Past()].Step)
	return append([]string{ahead}, r.Trouble().sentences()...)
}

// MadeFrom returns the origin of a trial. Its Run is empty for any other run.
func (r Run) MadeFrom() Origin {
	o := r.Origin
	if o.Stamp.State == "" { // Whatever has taken a deleted run's name is younger than that run's trials.
		o.Run, o.Stamp.Created = cmp.Or(o.Run, r.Parent), r.Created
	}
	return o
}

// MadeFrom returns the run that was swept. Its Run is empty if the sweep began with files.
func (v Variant) MadeFrom() Origin {
	o := Origin{Run: v.Of, Stamp: v.Stamp}
	if o.Stamp.State == "" { // A shared variant may be older than that run, so its age tells nothing.
		o.Stamp.Created = math.MaxUint64
	}
	return o
}

// IsGone takes the run that has the origin's name now, which is zero if none has. So do Label and Scope.
func (o Origin) IsGone(now Run) bool { return now.Name == "" || now.Created > o.Stamp.Created }

// Label names the origin, and what has become of it.
func (o Origin) Label(now Run) string {
	switch {
	case o.Run == "" || o.Stamp == now.Stamp():
		return o.Run
	case o.IsGone(now):
		return o.Run + " (since deleted)"
	case o.Stamp.State == "":
		return o.Run + " (as it then stood)"
	}
	return o.Run + " (since changed)"
}

// Scope says how a study on some seeds falls short of its origin as that stands now.
func (o Origin) Scope(now Run, seeds []uint64) (sentences []string) {
	say := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	switch {
	case o.Run == "":
		return nil
	case o.IsGone(now):
		say("This was made from a run %s that has been deleted. It says nothing of a later one of that name.", o.Run)
		return sentences
	case o.Stamp.State == "":
		say("This was made from %s, which may have changed since. An earlier release kept no note of it.", o.Run)
	case o.Stamp != now.Stamp():
		say("Run %s has changed since this was made from it, so this does not show how it stands.", o.Run)
	}
	if missing := now.SeedsBeyond(seeds); len(missing) > 0 {
		say("Run %s is judged on seeds that this leaves out: %s.", o.Run, display.Seeds(missing))
	}
	if len(report.Warnings(now.Watch, now.Signals)) > 0 {
		say("This leaves out what was observed against the forecast of %s, which its report shows.", o.Run)
	}
	return sentences
}

// SeedsBeyond returns those of the run's that are not among some.
func (r Run) SeedsBeyond(seeds []uint64) []uint64 {
	return slices.DeleteFunc(r.AllSeeds(), func(seed uint64) bool { return slices.Contains(seeds, seed) })
}

// ScreenOf names a sweep in which the run stands for a variant against a root that drops nothing, if there is one.
func (r Run) ScreenOf() string {
	for _, sweep := range slices.Sorted(maps.Keys(r.Variants)) {
		if r.Variants[sweep].Screen {
			return sweep
		}
	}
	return ""
}

// ScreenScope holds of a screen, and of all that is made from it.
func (r Run) ScreenScope() []string {
	sweep := r.ScreenOf()
	if sweep == "" {
		return nil
	}
	return []string{fmt.Sprintf("Run %s is only the screen of the variant %q in %s. "+
		"It leaves out overload, since its root drops nothing, so its go is not the variant's.",
		r.Name, r.Variants[sweep].Settings, sweep)}
}

// Scope is that of the run's own report, given how it falls short of its origins.
func (r Run) Scope(ofOrigins []string) []string {
	if r.SeedOf != "" {
		ofOrigins = nil
	}
	return slices.Concat(r.ScreenScope(), ofOrigins, r.inheritedTrouble().sentences())
}
