package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/diff"
	"halvard.example/rollcall/internal/base/fault"
)

// CheckAmendment refuses a plan that would rewrite the history of one whose first savedSteps steps are saved.
//
// The name, the end, the limits, the unsaved steps, the keys that only they use, and what
// the zone and the sites do from the last saved step on may change. The unsaved steps stay after
// the saved ones because a valid plan is in order. An initial signer without a date may be given one,
// and a key's shape its real key. That fills a gap in the past and contradicts none of it.
func CheckAmendment(old, amended *Plan, savedSteps int) error {
	amended, err := amended.Validated()
	if err != nil {
		return err
	}
	if savedSteps < 0 || savedSteps > len(old.Steps) {
		return fault.BadInputf("a plan of %d steps cannot have %d saved", len(old.Steps), savedSteps)
	}
	if err := amended.CheckNewKeys(old.Keys); err != nil {
		return err
	}
	before, after := old.file(), amended.file()
	for _, name := range old.Initial.Established() {
		delete(after.Initial.PublishedSince, name)
	}
	var present int64
	if savedSteps > 0 {
		present = old.Steps[savedSteps-1].At
	}
	for _, part := range []struct {
		name, or string
		same     bool
	}{
		{"start", "", before.Start == after.Start},
		{"zone", "add faults or change rolls", slices.Equal(old.zoneBefore(present), amended.zoneBefore(present))},
		{"initial", "", reflect.DeepEqual(before.Initial, after.Initial)},
		{"sites", "add sites, outages, frozen or changes",
			slices.Equal(old.sitesBefore(present), amended.sitesBefore(present))},
	} {
		if part.same {
			continue
		}
		refusal := fault.Refusedf("the new plan changes %q, on which the past depends (%s)", part.name,
			differences(old.before(present), amended.before(present), part.name))
		if part.or != "" {
			return refusal.WithFix("put it back and %s only from %s on, or rehearse the new plan under another name",
				part.or, old.Date(present))
		}
		return refusal.WithFix("put it back, or rehearse the new plan under another name")
	}
	used := old.Initial.Publish
	for i, step := range old.Steps[:savedSteps] {
		if i >= len(after.Steps) || !reflect.DeepEqual(before.Steps[i], after.Steps[i]) {
			return fault.Refusedf("the new plan changes step %q, which is already saved (%s)", step.ID,
				differences(planFile{Steps: before.Steps[i : i+1]}, planFile{Steps: stepAt(after.Steps, i)}, "steps")).
				WithFix("keep it as step %d, and undo it with a later step or branch at it", i+1)
		}
		used = union(used, step.Publish, step.Destroy, step.Compromise)
	}
	for _, name := range used {
		if was, is := old.Keys[name], amended.Keys[name]; was != is && !hasShape(is, was) {
			return fault.Refusedf("the new plan changes key %s, which is already in use (%s)", name,
				differences(before, after, "keys."+name)).
				WithFix("put it back; only a key that was given by its shape may become a real one of that shape")
		}
	}
	return nil
}

func stepAt(steps []stepFile, i int) []stepFile {
	return steps[min(i, len(steps)):min(i+1, len(steps))]
}

// Differences lists the values in which a later plan differs, also those that follow from others.
func Differences(old, amended *Plan) ([]diff.Value, error) {
	return diff.Documents(old.SpelledOut().canonical(), amended.SpelledOut().canonical())
}

// differences words the first few within one part of the plans.
func differences(before, after planFile, part string) string {
	const most = 4
	values, _ := diff.Documents(before.encode(), after.encode()) // JSON is YAML.
	var words []string
	for _, v := range values {
		if strings.HasPrefix(v.Path+".", part+".") {
			words = append(words, v.String())
		}
	}
	if len(words) > most {
		words = append(words[:most], fmt.Sprintf("and %d more", len(words)-most))
	}
	return "from the record to the file, " + strings.Join(words, "; ")
}

// before writes the plan without the faults, sites, outages and changes that begin from a moment on.
func (p *Plan) before(at int64) planFile {
	past := p.SpelledOut()
	past.Zone.Faults = begun(p.Zone.Faults, func(f Fault) bool { return f.From >= at })
	past.Sites = begun(p.Sites, func(s Site) bool { return s.Arrives() >= at })
	for i, s := range past.Sites {
		past.Sites[i].Outages = begun(s.Outages, func(o Outage) bool { return o.From >= at })
		past.Sites[i].Frozen = begun(s.Frozen, func(f Period) bool { return f.From >= at })
		past.Sites[i].Changes = begun(s.Changes, func(c Change) bool { return c.At >= at })
	}
	return past.file()
}

func begun[T any](all []T, isLater func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), isLater)
}

func hasShape(key, shape dnskey.Key) bool {
	return shape == dnskey.Key{Algorithm: key.Algorithm, Bits: key.Bits, Sizes: key.Sizes}
}
