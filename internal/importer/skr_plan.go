package importer

import (
	"slices"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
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
		Zone:  plan.Zone{DNSKEYTTL: first.ttl, ResignEvery: usualGap(bundles)},
		Keys:  im.keys,
	}
	p.Zone.SignatureValidity = im.validity(bundles, p.Zone.ResignEvery)
	slots := newSlots(bundles, p)
	p.Zone.ZSK = slots.series()
	if i, found := slots.firstMisplaced(p.Zone); found {
		return fault.BadInputf("a plan cannot describe how the zone-signing keys change from %s on",
			unixDate(bundles[i].inception)).At(bundles[i].file, bundles[i].line).
			WithFix("import the bundles before and after that change apart, or write the plan's zsk by hand")
	}
	p.Initial, err = im.initial(bundles)
	if err != nil {
		return err
	}
	for _, b := range bundles {
		if slices.ContainsFunc(b.members, func(m member) bool { return m.signs && m.flags == dnskey.ZSK }) {
			return fault.BadInputf("a zone-signing key signs this key set, which a plan cannot describe").
				At(b.file, b.line).WithFix("write the plan by hand, with a further key that signs in its place")
		}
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

// validity is that of the bundle which leaves least time, because a plan has one for all its signatures.
func (im *planImport) validity(bundles []bundle, gap int64) int64 {
	first := bundles[0].expiration - bundles[0].inception
	shortest, differ := first, false
	for i, b := range bundles {
		own := b.expiration - b.inception
		// One that is replaced late runs out in caches, as one with a shorter validity would.
		if i+1 < len(bundles) && b.expiration-bundles[i+1].inception < b.ttl {
			own = min(own, gap+b.expiration-bundles[i+1].inception)
		}
		shortest, differ = min(shortest, own), differ || own != first
	}
	if differ {
		im.notef("The bundles differ in validity, or in how much of it is left when they are replaced. "+
			"The plan has the shortest, %s.", input.FormatDuration(shortest))
	}
	return shortest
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

// borrow takes from the base plan what a ceremony does not know. What happens at a site keeps its date.
func (im *planImport) borrow(p *plan.Plan) {
	p.Limits, p.Zone.MaxTTL = im.Base.Limits, im.Base.GivenMaxTTL()
	if len(im.Base.Zone.Faults) > 0 {
		im.notef("Left out the other plan's zone.faults. Add those that still apply.")
	}
	shift := im.Base.Start.Unix() - p.Start.Unix()
	for _, site := range im.Base.Sites {
		if site.From != nil {
			site.From = new(*site.From + shift)
		}
		site.Outages = slices.Clone(site.Outages)
		for i := range site.Outages {
			site.Outages[i].From += shift
		}
		site.Frozen = slices.Clone(site.Frozen)
		for i := range site.Frozen {
			site.Frozen[i].From += shift
		}
		site.Changes = slices.Clone(site.Changes)
		for i := range site.Changes {
			site.Changes[i].At += shift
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
