package importer

import (
	"cmp"
	"slices"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/plan"
)

// ceremonies makes the plan that a sequence of signed key responses carries out.
func (im *planImport) ceremonies(files []source) error {
	bundles, err := readBundles(files)
	if err != nil {
		return err
	}
	first, last := bundles[0], bundles[len(bundles)-1]
	p := &plan.Plan{
		Name:  "ceremony-" + time.Unix(first.inception, 0).UTC().Format(time.DateOnly),
		Start: time.Unix(first.inception, 0),
		End:   last.expiration - first.inception,
		Zone: plan.Zone{
			DNSKEYTTL: first.ttl, SignatureValidity: first.expiration - first.inception, ResignEvery: usualGap(bundles),
		},
		Keys: im.keys,
	}
	p.Zone.ZSK = newSlots(bundles, p).series()
	p.Initial = im.initial(first)
	for _, b := range bundles {
		im.addStep(p, b)
	}
	if im.Base != nil {
		im.borrow(p)
	}
	im.text.Plan, err = p.Validated()
	if err != nil {
		return fault.BadInputf("the responses do not make a possible plan: %w", err).At(first.file, 0)
	}
	im.notef(
		"Verified the signatures of %d key sets against the keys in them. Compare the key tags with your own record.",
		len(bundles))
	im.notef("A response does not say when a zone-signing key begins to sign, so check each roll's `at`.")
	text, err := im.text.Plan.YAML()
	im.text.YAML = string(text)
	return err
}

// usualGap is the median time between two bundles.
func usualGap(bundles []bundle) int64 {
	if len(bundles) == 1 {
		return (bundles[0].expiration - bundles[0].inception) / 2
	}
	var gaps []int64
	for i, next := range bundles[1:] {
		gaps = append(gaps, next.inception-bundles[i].inception)
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// borrow takes from the base plan what a ceremony does not know. Outages keep their dates.
func (im *planImport) borrow(p *plan.Plan) {
	p.Limits, p.Zone.MaxTTL = im.Base.Limits, im.Base.Zone.MaxTTL
	for _, site := range im.Base.Sites {
		site.Outages = slices.Clone(site.Outages)
		for i := range site.Outages {
			site.Outages[i].From += im.Base.Start.Unix() - p.Start.Unix()
		}
		p.Sites = append(p.Sites, site)
	}
}

// state returns the key-signing keys of a bundle by name.
func (im *planImport) state(b bundle) (state plan.State) {
	for _, m := range b.members {
		switch m.flags {
		case dnskey.Revoked:
			state.Revoked = append(state.Revoked, im.name(m.key))
		case dnskey.KSK:
			state.Published = append(state.Published, im.name(m.key))
			if m.signs {
				state.Signers = append(state.Signers, im.name(m.key))
			}
		}
	}
	state.TTL = b.ttl
	return state
}

// initial counts a key that is already revoked as a signer, which a step at the very start then revokes.
func (im *planImport) initial(first bundle) plan.Initial {
	state := im.state(first)
	initial := plan.Initial{
		Publish: slices.Concat(state.Published, state.Revoked), Sign: slices.Concat(state.Signers, state.Revoked),
		PublishedSince: map[string]int64{},
	}
	for _, name := range state.Published {
		if !slices.Contains(state.Signers, name) {
			initial.PublishedSince[name] = 0
			im.notef("%s is already in the first key set, so it counts as published only from then. "+
				"Correct published_since if you know better.", name)
		}
	}
	return initial
}

// addStep adds the step that leads to a bundle, if the bundle changes anything.
func (im *planImport) addStep(p *plan.Plan, b bundle) {
	step := p.States()[len(p.Steps)].StepTo(im.state(b))
	var action string
	switch {
	case len(step.Revoke) > 0:
		action = "revoke"
	case len(step.Publish) > 0:
		action = "publish"
	case len(step.Sign) > 0:
		action = "switch"
	case len(step.Remove) > 0:
		action = "remove"
	case step.DNSKEYTTL > 0:
		action = "ttl"
	default:
		return
	}
	step.ID = unique(action, func(id string) bool { return p.StepIndex(id) >= 0 })
	step.At = b.inception - p.Start.Unix()
	p.Steps = append(p.Steps, step)
}

// slots infers the zone-signing keys' series from the bundles in which each key appears.
type slots struct {
	// starts has the plan's time for each bundle, and then the plan's end.
	starts []int64
	gap    int64
	// keys is in order of succession.
	keys []zskLife
}

// zskLife has the first and the last bundle that hold a key.
type zskLife struct {
	dnskey.Key
	first, last int
}

func newSlots(bundles []bundle, p *plan.Plan) *slots {
	s := &slots{gap: p.Zone.ResignEvery}
	for i, b := range bundles {
		s.starts = append(s.starts, b.inception-p.Start.Unix())
		for _, m := range b.members {
			known := slices.IndexFunc(s.keys, func(k zskLife) bool { return k.Key == m.key && k.last == i-1 })
			if known >= 0 {
				s.keys[known].last = i
			} else if m.flags == dnskey.ZSK {
				s.keys = append(s.keys, zskLife{m.key, i, i})
			}
		}
	}
	s.starts = append(s.starts, p.End)
	slices.SortStableFunc(s.keys, func(a, b zskLife) int {
		return cmp.Or(cmp.Compare(a.Algorithm, b.Algorithm), cmp.Compare(a.last, b.last), cmp.Compare(a.first, b.first))
	})
	return s
}

// series lets keys of one algorithm succeed each other, and keys of different algorithms sign side by side.
func (s *slots) series() (all []plan.Series) {
	for i, key := range s.keys {
		next := plan.Series{Algorithm: key.Algorithm, Bits: key.Bits, Overlap: s.gap}
		if i == 0 || s.keys[i-1].Algorithm != key.Algorithm {
			if key.first > 0 {
				next.From = &s.starts[key.first]
			}
			all = append(all, next)
		} else if roll, current := s.roll(s.keys[i-1], key), &all[len(all)-1]; current.Bits == key.Bits {
			current.Rolls = append(current.Rolls, roll)
		} else {
			current.Until, current.Overlap = &roll.At, roll.Until-roll.At
			next.From, next.Overlap = &roll.At, roll.At-roll.From
			all = append(all, next)
		}
		all[len(all)-1].Until = nil
		if key.last+2 < len(s.starts) {
			all[len(all)-1].Until = &s.starts[key.last+1]
		}
	}
	return all
}

// roll follows the root's practice: the new key signs from the last bundle that also holds the old one.
func (s *slots) roll(old, next zskLife) plan.Roll {
	roll := plan.Roll{From: s.starts[next.first], At: s.starts[old.last], Until: s.starts[old.last+1]}
	switch {
	case next.first == 0: // it was published in an earlier response
		roll.From -= s.gap
	case next.first < old.last:
	case old.last+2 == len(s.starts): // it takes over in a later response
		roll.At = min(roll.From+s.gap, roll.Until)
	default:
		roll.At = (roll.From + roll.Until) / 2
	}
	return roll
}
