package host

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/profile"
)

// chain orders a machine's resolvers so that each forwards to the next.
// If they do not, nothing shows which one clients ask, and a single doubtful resolver stands for them all.
func chain(resolvers []*Resolver) []*Resolver {
	if len(resolvers) == 1 {
		return resolvers
	}
	var listens []Endpoint
	for _, r := range resolvers {
		listens = append(listens, r.Listens...)
	}
	for _, first := range resolvers {
		if ordered := chainFrom(first, resolvers); ordered != nil {
			return withoutRelays(ordered)
		}
	}
	first, second := resolvers[0], resolvers[1]
	doubt := "the folder has both " + first.Software + " and " + second.Software +
		", and does not show that one forwards to the other (for a folder of hosts, use --hosts)"
	return []*Resolver{{Listens: listens, Doubts: slices.Concat(first.Doubts, second.Doubts, []string{doubt})}}
}

// chainFrom returns all the resolvers in the order in which a query passes them, or nil if it does not pass each once.
func chainFrom(r *Resolver, all []*Resolver) (ordered []*Resolver) {
	for r != nil {
		if slices.Contains(ordered, r) {
			return nil
		}
		ordered = append(ordered, r)
		var next *Resolver
		for _, forwarder := range r.Forwarders {
			switch other := r.neighbourAt(forwarder, all); {
			case other == nil:
			case next != nil && next != other:
				return nil
			default:
				next = other
			}
		}
		r = next
	}
	if len(ordered) < len(all) {
		return nil
	}
	return ordered
}

// neighbourAt returns the one other resolver of the machine that listens at an endpoint, or nil.
func (r *Resolver) neighbourAt(e Endpoint, all []*Resolver) *Resolver {
	local := e.IsLoopback() || slices.ContainsFunc(all, func(other *Resolver) bool {
		return slices.ContainsFunc(other.Listens, func(own Endpoint) bool { return own.Host == e.Host })
	})
	for _, listener := range []Endpoint{e, {Port: e.Port}} {
		found := slices.DeleteFunc(slices.Clone(all), func(other *Resolver) bool {
			return other == r || !slices.Contains(other.Listens, listener)
		})
		if local && len(found) == 1 {
			return found[0]
		}
	}
	return nil
}

// isAskedBy reports whether any of the machine's other resolvers forwards to it.
func (r *resolverDraft) isAskedBy(others []*resolverDraft) bool {
	all := []*Resolver{&r.Resolver}
	for _, other := range others {
		all = append(all, &other.Resolver)
	}
	return slices.ContainsFunc(others, func(other *resolverDraft) bool {
		return slices.ContainsFunc(other.Forwarders, func(e Endpoint) bool {
			return other.neighbourAt(e, all) == all[0]
		})
	})
}

// withoutRelays leaves out each resolver that only hands on what the next has validated.
func withoutRelays(ordered []*Resolver) []*Resolver {
	kept := []*Resolver{ordered[len(ordered)-1]}
	for _, r := range slices.Backward(ordered[:len(ordered)-1]) {
		r.Forwarders = slices.DeleteFunc(r.Forwarders, func(e Endpoint) bool {
			next := r.neighbourAt(e, ordered)
			if next != nil && !next.admitsNeighbour(e) {
				note(&r.Doubts, "the %s on its machine may not admit it", next.Software)
			}
			return next != nil
		})
		if !r.onlyRelays() {
			kept = slices.Insert(kept, 0, r)
			continue
		}
		next := *kept[0]
		next.access = eitherAccess(r, kept[0])
		next.Listens = slices.Concat(next.Listens, r.Listens)
		next.takeLimits(r)
		kept[0] = &next
	}
	return kept
}

// onlyRelays is for a resolver whose forwarders on its own machine have been taken out.
// One that sets the CD bit is handed forged answers too, and one that forwards first fetches them itself.
func (r *Resolver) onlyRelays() bool {
	software, known := profile.Builtin(profile.ForRelease(r.Software, r.Version))
	return known && r.Validation == Off && (r.clearsCD || !software.SetsCD(true)) && !r.ForwardFirst &&
		len(r.Doubts) == 0 && len(r.Forwarders) == 0 && !r.UnnamedForwarder
}

// takeLimits gives a resolver the limits of a relay that is left out, since its clients may be that relay's.
func (r *Resolver) takeLimits(relay *Resolver) {
	r.NoSignatures = r.NoSignatures || relay.NoSignatures
	if relay.NoTCP && !r.NoTCP { // Its own way to the root still has TCP, which one row cannot say.
		r.NoSignatures = true
		r.Remarks = append(slices.Clip(r.Remarks),
			"the "+relay.Software+" before it has no TCP, so its clients may get no signatures")
	}
	software, known := profile.Builtin(profile.ForRelease(r.Software, r.Version))
	if known && relay.MaxReply > 0 && relay.MaxReply < cmp.Or(r.MaxReply, software.MaxReply) {
		r.MaxReply = relay.MaxReply
	}
}
