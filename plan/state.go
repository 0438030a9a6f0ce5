package plan

import (
	"slices"

	"halvard.example/rollcall/internal/base/fault"
)

// State is what has become of the keys in one phase. Each list is sorted.
type State struct {
	// Published holds the keys in the set without the revoke bit, and Signers those of them that sign it.
	Published, Signers []string
	// Revoked holds the keys in the set with the revoke bit. They all sign it.
	Revoked []string
	TTL     int64
	// Stolen holds the keys that any step so far has named in Compromise.
	Stolen []string

	// everRevoked includes the revoked keys that have since been removed.
	everRevoked, destroyed []string
}

// States returns the state of each phase: the baseline, then one for each step.
func (p *Plan) States() []State {
	states := []State{{Published: p.Initial.Publish, Signers: p.Initial.Sign, TTL: p.Zone.DNSKEYTTL}}
	for i, step := range p.Steps {
		states = append(states, states[i].after(step))
	}
	return states
}

func (s State) after(step Step) State {
	if len(step.Sign) > 0 {
		s.Signers = step.Sign
	}
	if step.DNSKEYTTL > 0 {
		s.TTL = step.DNSKEYTTL
	}
	leaving := union(step.Revoke, step.Remove)
	s.Published = without(union(s.Published, step.Publish), leaving)
	s.Signers = without(s.Signers, leaving)
	s.Revoked = without(union(s.Revoked, step.Revoke), step.Remove)
	s.everRevoked = union(s.everRevoked, step.Revoke)
	s.destroyed = union(s.destroyed, step.Destroy)
	s.Stolen = union(s.Stolen, step.Compromise)
	return s
}

// StepTo returns the actions that turn s into next, as a step without an id or a time.
func (s State) StepTo(next State) Step {
	before, after := union(s.Published, s.Revoked), union(next.Published, next.Revoked)
	step := Step{
		Publish: union(without(after, before), among(next.Published, s.Revoked)),
		Revoke:  without(next.Revoked, s.Revoked),
		Remove:  without(before, after),
	}
	if signers := union(next.Signers); !slices.Equal(signers, union(s.after(step).Signers)) {
		step.Sign = signers
	}
	if next.TTL != s.TTL {
		step.DNSKEYTTL = next.TTL
	}
	return step
}

// impossible returns the reason why step cannot follow s and the action at fault, or nil.
func (s State) impossible(step Step) (action string, reason *fault.Error) {
	inSet := union(s.Published, s.Revoked, step.Publish)
	next := s.after(step)
	signing := union(next.Signers, next.Revoked)
	for _, rule := range []struct {
		action       string
		culprits     []string
		problem, fix string
	}{
		{"publish", without(among(step.Publish, s.everRevoked), step.Revoke),
			"has been revoked, which cannot be undone", "publish a new key instead"},
		{"sign", among(step.Sign, s.destroyed), "has been destroyed", "destroy it later, or sign with another key"},
		{"sign", among(step.Sign, s.everRevoked),
			"has been revoked, which cannot be undone",
			"leave it out: a revoked key signs anyway while it is published"},
		{"sign", without(step.Sign, inSet), "is not published", "publish it in this step or an earlier one"},
		{"revoke", among(step.Revoke, s.destroyed), "has been destroyed, so it cannot sign its revocation",
			"destroy it later"},
		{"revoke", without(step.Revoke, inSet), "is not published", "also publish it in this step"},
		{"remove", without(step.Remove, inSet), "is not published", "leave it out"},
		{"remove", among(step.Remove, union(step.Publish, step.Sign, step.Revoke)),
			"leaves the set in the very step that uses it", "remove it in a later step"},
		{"destroy", among(step.Destroy, s.destroyed), "has already been destroyed", "leave it out"},
		{"destroy", among(step.Destroy, signing), "still signs the key set, as even a revoked key does",
			"remove it first"},
		{"compromise", among(step.Compromise, s.Stolen), "has already been stolen", "leave it out"},
	} {
		if len(rule.culprits) > 0 {
			return rule.action, fault.BadInputf("in step %q, key %s %s", step.ID, rule.culprits[0], rule.problem).
				WithFix("%s", rule.fix)
		}
	}
	if len(signing) == 0 {
		return "remove", fault.BadInputf("step %q leaves no key to sign the set", step.ID).
			WithFix("sign with another key first")
	}
	return "", nil
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func without(names, unwanted []string) (rest []string) {
	for _, name := range names {
		if !slices.Contains(unwanted, name) {
			rest = append(rest, name)
		}
	}
	return rest
}

func among(names, wanted []string) []string { return without(names, without(names, wanted)) }
