package importer

import (
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/plan"
)

// initial dates each key of the first bundle, except the signers that resolvers start with.
// It counts a key that is already revoked as a signer, which a step at the very start then revokes.
func (im *planImport) initial(bundles []bundle) (plan.Initial, error) {
	state, start := im.state(bundles[0]), bundles[0].inception
	initial := plan.Initial{
		Publish: slices.Concat(state.Published, state.Revoked), Sign: slices.Concat(state.Signers, state.Revoked),
		PublishedSince: map[string]int64{},
	}
	established, err := im.established(bundles)
	if err != nil {
		return initial, err.At(bundles[0].file, bundles[0].line)
	}
	for _, name := range state.Published {
		switch since, known := im.publishedInBase(name, bundles[0]); {
		case slices.Contains(established, name):
		case known && slices.Contains(state.Signers, name):
			initial.PublishedSince[name] = min(since.Unix()-start, 0)
			im.notef("%s already signs the first key set. It counts as published from %s, by the other plan.",
				name, unixDate(start+initial.PublishedSince[name]))
		default:
			initial.PublishedSince[name] = 0
			im.notef("%s is already in the first key set, so it counts as published only from then. "+
				"Correct published_since if you know better.", name)
		}
	}
	return initial, nil
}

// established returns the signers that resolvers start with. It refuses responses that begin after those have
// stopped, or that leave open which they are: whether resolvers know a newer key depends on dates that were not read.
func (im *planImport) established(bundles []bundle) ([]string, *fault.Error) {
	state := im.state(bundles[0])
	baseStartsWith := func(name string) bool {
		since, known := im.publishedInBase(name, bundles[0])
		return known && since.IsZero()
	}
	var old, undated []string
	for _, name := range state.Signers {
		switch _, known := im.publishedInBase(name, bundles[0]); {
		case baseStartsWith(name):
			old = append(old, name)
		case !known:
			undated = append(undated, name)
		}
	}
	if len(old) > 0 {
		return old, nil
	}
	if len(undated) == 0 || slices.ContainsFunc(slices.Concat(state.Published, state.Revoked), baseStartsWith) {
		return nil, fault.BadInputf("the other plan does not start from %s, and the responses begin after the switch",
			strings.Join(state.Signers, " or ")).
			WithFix("add the responses from before the switch, which decide who has learned the new key")
	}
	old = im.firstToStop(undated, bundles)
	if len(old) > 1 {
		return nil, fault.BadInputf("%s sign from the start, and nothing shows which of them is new",
			strings.Join(old, " and ")).
			WithFix("add the earlier responses, or give a --plan that has these keys and dates any new one")
	}
	im.notef("Resolvers are taken to start with %s, unless their rows say otherwise. "+
		"To rehearse its arrival, add the earlier responses.", old[0])
	return old, nil
}

// firstToStop returns those of some signers that stop first, or all if none does.
// To take such a key for the established one is hardest on resolvers.
func (im *planImport) firstToStop(signers []string, bundles []bundle) []string {
	for _, b := range bundles {
		signing := im.state(b).Signers
		stopped := slices.DeleteFunc(slices.Clone(signers), func(name string) bool {
			return slices.Contains(signing, name)
		})
		if len(stopped) > 0 {
			return stopped
		}
	}
	return signers
}

// publishedInBase is firstPublished in the base plan, if that publishes the key at all.
// A plan that starts with the key after the first bundle does not show how old it was then.
func (im *planImport) publishedInBase(name string, first bundle) (since time.Time, known bool) {
	if im.Base == nil {
		return since, false
	}
	since, known = firstPublished(im.Base, im.Base.States(), name)
	return since, known && (!since.IsZero() || im.Base.Start.Unix() <= first.inception)
}
