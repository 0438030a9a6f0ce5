package keyset

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/plan"
)

// Build returns the timeline of a plan. It generates no keys, so it is quick and always gives the same answer.
//
// What the root serves up to any moment does not depend on later steps or faults, or on the plan's end.
func Build(p *plan.Plan) (*Timeline, error) {
	p, err := p.Validated()
	if err != nil {
		return nil, err
	}
	return buildFrom(p, p.Lookback())
}

// buildFrom begins with the last turn of the signing cycle that is so long before the start.
func buildFrom(p *plan.Plan, lookback int64) (*Timeline, error) {
	t := &Timeline{Start: p.Start, Keys: keys(p), DataTTL: p.Zone.MaxTTL, Layouts: layouts(p), End: p.End}
	t.Sites = t.Layouts[0].Sites
	t.InitialSigners, t.ResignEvery = t.Named(p.Initial.Established()...), p.Zone.ResignEvery
	states := p.States()
	t.Phases = t.phases(p, states)

	cycles := (lookback + p.Zone.ResignEvery - 1) / p.Zone.ResignEvery
	served := Span{From: -cycles * p.Zone.ResignEvery, To: p.End}
	t.ZoneKeys = zoneKeys(p.Zone, served)
	t.BadData = faults(p.Zone, plan.BadDataSignatures)
	return t, t.sign(p.Zone, states, served)
}

// AsOf returns a set from before the plan's start without the keys that appeared after a moment.
func (t *Timeline) AsOf(set KeySet, at int64) KeySet {
	for i := range t.Keys {
		if at < t.Keys[i].PublishedSince {
			set.Published &^= 1 << i
			set.Signers &^= 1 << i
		}
	}
	return set
}

func keys(p *plan.Plan) (keys []Key) {
	for _, name := range p.KeyNames() {
		key := Key{Name: name, Key: p.Keys[name], PublishedSince: Never}
		if since, dated := p.Initial.PublishedSince[name]; dated {
			key.PublishedSince = since
		} else if slices.Contains(p.Initial.Sign, name) {
			key.PublishedSince = Always
		}
		keys = append(keys, key)
	}
	return keys
}

// Merge sorts spans and joins those that overlap or touch, in place.
func Merge(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	merged := spans[:0]
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span.From <= merged[last].To {
			merged[last].To = max(merged[last].To, span.To)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

func (t *Timeline) phases(p *plan.Plan, states []plan.State) []Phase {
	phases := []Phase{{Step: plan.Baseline, Span: Span{To: p.End}}}
	for i, step := range p.Steps {
		phases[i].To = step.At
		phases = append(phases,
			Phase{Step: step.ID, Span: Span{From: step.At, To: p.End}, Stolen: t.Named(states[i+1].Stolen...)})
	}
	// A revoked key's signature validates nothing, so its removal drops no signer.
	var remaining Keys
	for i := len(phases) - 2; i >= 0; i-- {
		now, next := t.Named(states[i].Signers...), t.Named(states[i+1].Signers...)
		if now&^next != 0 {
			remaining = next
		}
		if remaining&^t.Named(states[i].Published...) == 0 {
			phases[i].NextSigners = remaining
		}
	}
	return phases
}

// faults returns the merged times of one kind of fault.
func faults(zone plan.Zone, kind string) (spans []Span) {
	for _, fault := range zone.Faults {
		if fault.Kind == kind {
			spans = append(spans, Span{From: fault.From, To: fault.From + fault.For})
		}
	}
	return Merge(spans)
}

// resumed returns when the signer does what is due at a moment: then, or at the end of the stop that it falls in.
func resumed(stopped []Span, at int64) int64 {
	if inside, until := Within(stopped, at); inside {
		return until
	}
	return at
}

// sign makes a set at each turn of the signing cycle and at each change. A signer that has been
// stopped catches up at once.
func (t *Timeline) sign(zone plan.Zone, states []plan.State, served Span) error {
	var last KeySet
	var lastZoneKeys []ZoneKey
	var bytes int
	stopped := faults(zone, plan.SignerStopped)
	bad := faults(zone, plan.BadSignatures)
	due := false
	for _, at := range t.moments(zone, served) {
		due = due || at%zone.ResignEvery == 0
		if resumed(stopped, at) > at {
			continue
		}
		zoneKeys := t.PublishedZoneKeys(at)
		content := t.content(at, states[t.PhaseAt(at)], zoneKeys)
		if wrong, _ := Within(bad, at); wrong {
			content.Signers, content.BadSigners = 0, content.Signers
		}
		changed := content != last || !slices.Equal(zoneKeys, lastZoneKeys) || t.zoneSignerChanged(zoneKeys, at)
		if !changed && !due {
			continue
		}
		set := content
		set.From = at
		set.Inception = at - zone.InceptionOffset
		set.Expiration = at + zone.SignatureValidity
		if changed {
			var err error
			bytes, err = t.size(set)
			if err != nil {
				return err
			}
		}
		set.Bytes = bytes
		t.Sets = append(t.Sets, set)
		last = content
		lastZoneKeys = zoneKeys
		due = false
	}
	return nil
}

// moments returns, in order, every moment at which the set may be signed.
func (t *Timeline) moments(zone plan.Zone, served Span) (moments []int64) {
	for at := served.From; at < served.To; at += zone.ResignEvery {
		moments = append(moments, at)
	}
	for _, phase := range t.Phases {
		moments = append(moments, phase.From)
	}
	for _, key := range t.Keys {
		moments = append(moments, key.PublishedSince)
	}
	for _, key := range t.ZoneKeys {
		moments = append(moments, key.Published.From, key.Published.To)
		if key.SignsKeySet {
			moments = append(moments, key.Signing.From, key.Signing.To)
		}
	}
	for _, fault := range zone.Faults {
		moments = append(moments, fault.From, fault.From+fault.For)
	}
	moments = slices.DeleteFunc(moments, func(at int64) bool { return !served.Contains(at) })
	slices.Sort(moments)
	return slices.Compact(moments)
}

// content returns the set at the given moment, without its times and size.
func (t *Timeline) content(at int64, state plan.State, zoneKeys []ZoneKey) KeySet {
	set := KeySet{
		Published: t.Named(state.Published...), Revoked: t.Named(state.Revoked...),
		TTL: state.TTL, ZoneSince: Never, ZoneUntil: Always,
	}
	set.Signers = t.Named(state.Signers...) | set.Revoked
	if at < 0 {
		set = t.AsOf(set, at)
	}
	for _, key := range zoneKeys {
		set.ZoneSince, set.ZoneUntil = min(set.ZoneSince, key.Signing.From), max(set.ZoneUntil, key.Signing.To)
	}
	return set
}

func valueOr(value *int64, otherwise int64) int64 { return *cmp.Or(value, &otherwise) }

// Without returns the parts of some spans that are in none of some others. Both are in order.
func Without(spans, others []Span) (rest []Span) {
	for _, span := range spans {
		for span.From < span.To {
			inside, until := Within(others, span.From)
			if !inside {
				rest = append(rest, Span{From: span.From, To: min(until, span.To)})
			}
			span.From = until
		}
	}
	return rest
}
