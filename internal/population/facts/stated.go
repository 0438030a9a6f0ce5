package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// statedWays returns what the facts about settings say that the resolver may be. plain is false if that is drawn.
func (d *derivation) statedWays() (ways []value.Row, plain bool) {
	stated := d.latest[value.Updates]
	rivals := d.rivals()
	ways, plain = d.waysOf(d.statedRoom[:0], d.row[value.Updates], stated)
	if !plain {
		if len(rivals) > 0 || d.outranksDrawn(stated) {
			d.row[value.Updates], d.row[value.Candidates] = opaque, ""
		}
		return nil, false
	}
	if byRank(d.answer, stated) > 0 {
		if len(ways) == 0 && !d.isUnread() {
			ways = make([]value.Row, 1)
		}
		for i := range ways {
			if !standsForForwarder(&ways[i]) {
				ways[i][value.Updates] = d.answer.Value
			}
		}
	} else if len(ways) > 0 && d.mayStillBeStuck(stated) {
		ways = append(ways, value.Row{value.Updates: manual})
	}
	return d.withRivals(ways, rivals), true
}

// waysOf returns the ways of a fact about updates, without what later facts have settled.
func (d *derivation) waysOf(room []value.Row, updates string, stated *Fact) (ways []value.Row, plain bool) {
	if updates != opaque {
		return append(room, value.Row{value.Updates: updates}), !mayBe(updates, opaque)
	}
	if stated == nil {
		return nil, true
	}
	ways, plain = waysIn(stated.With)
	for i := range ways {
		for field, f := range &d.latest {
			if field != value.Updates && field != value.Assumed && byRank(f, stated) > 0 && !f.isGuess() &&
				!standsForForwarder(&ways[i]) {
				ways[i][field] = ""
			}
		}
	}
	identified := byRank(d.latest[value.Upstream], stated) > 0
	return slices.DeleteFunc(ways, func(way value.Row) bool { return identified && standsForForwarder(&way) }), plain
}

// outranksDrawn reports whether drawn candidates have a value of their own for a field that was given later.
func (d *derivation) outranksDrawn(stated *Fact) bool {
	var outranked func(n value.Node) bool
	outranked = func(n value.Node) bool {
		field := slices.Index(value.FieldNames, n.Name)
		return field >= 0 && byRank(d.latest[field], stated) > 0 || slices.ContainsFunc(n.Children, outranked)
	}
	candidates, _ := value.DecodeCell(value.Candidates, stated.With) // A damaged value is reported when it is bound.
	return outranked(candidates)
}

// isUnread reports whether the host's files were not understood. No signal settles that.
func (d *derivation) isUnread() bool {
	f := d.latest[value.Updates]
	return f != nil && f.isCopied()
}

// mayStillBeStuck reports whether a copy without a state follows a state that was, or may have been, stuck.
// Only a newer state or the operator can show otherwise.
func (d *derivation) mayStillBeStuck(stated *Fact) bool {
	if stated == nil || stated.Source != Configuration || isFixed(stated.Value) || !d.stateOutlasts(stated) {
		return false
	}
	var before *Fact
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == value.Updates && f.Value != "" && f.Source != Configuration {
			before = later(before, f)
		}
	}
	if before == nil || before.Value != opaque {
		return false
	}
	ways, _ := waysIn(before.With)
	return len(ways) == 0 || slices.ContainsFunc(ways, func(way value.Row) bool {
		return way[value.Updates] == manual && !standsForForwarder(&way)
	})
}

// withRivals adds the ways that the resolver has if facts that contradict the standing ones are right.
func (d *derivation) withRivals(ways []value.Row, rivals []*Fact) []value.Row {
	for _, rival := range rivals {
		if rival.Field == value.Updates && len(ways) > 0 {
			others, plain := d.waysOf(nil, rival.Value, rival)
			if !plain || len(others) == 0 {
				return nil
			}
			ways = append(ways, others...)
		}
	}
	for _, rival := range rivals {
		if rival.Field == value.Updates {
			continue
		}
		for _, way := range ways {
			way[rival.Field] = rival.Value
			if !slices.Contains(ways, way) {
				ways = append(ways, way)
			}
		}
		if len(ways) > value.MaxCandidates {
			return nil
		}
	}
	return ways
}
