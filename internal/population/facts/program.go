package facts

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// isReplaced reports whether a later fact is about another program than an earlier one. Another release is the same.
func (d *derivation) isReplaced(earlier, next *Fact) bool {
	programAt := func(at *Fact) string {
		var software *Fact
		for i := range d.facts {
			if f := &d.facts[i]; f.Field == value.Software && f.Value != "" {
				if f.Turn == at.Turn && f.Dates.sharedWith(on(at.Dates.Last())) != "" {
					software = f
					break
				} else if byRank(f, at) <= 0 {
					software = later(software, f)
				}
			}
		}
		if software == nil {
			return ""
		}
		return programOf(software.Value)
	}
	was, is := programAt(earlier), programAt(next)
	return was != "" && is != "" && was != is
}

// withUndatedProgram puts a program that was given without a date before the dated ones, if the first of those follows
// RFC 5011 or sends signals and it does not. A later row cannot show that the resolver did so all along.
func (d *derivation) withUndatedProgram(dated []event) []event {
	var undated *Fact
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == value.Software && f.Value != "" && f.isOn("") && !f.isGuess() {
			undated = later(undated, f)
		}
	}
	if undated == nil || len(dated) == 0 {
		return dated
	}
	at := max(d.start, undated.Dates.Last())
	if at >= dated[0].at || !d.mayDoMore(dated[0].Value, undated.Value) || !d.mayLackSigner(dated[0].at) {
		return dated
	}
	return slices.Insert(dated, 0, event{undated, at})
}

// mayLackSigner reports whether an image from before a date stops verifying, too soon after that to learn another key.
func (d *derivation) mayLackSigner(by int64) bool {
	lacks := func(stored string) bool {
		image, plain := d.anchors(stored)
		return !plain || !d.verifies(image, d.start) || !d.verifies(image, by+rfc5011.HoldDown+longestSilence)
	}
	hasOwn := false
	for i := range d.facts {
		if f := &d.facts[i]; f.isLook() && !f.isSignal() && f.Value != "" && (f.isOn("") || f.Dates.upTo(by-1) != "") {
			if lacks(f.Value) {
				return true
			}
			hasOwn = true
		}
	}
	return !hasOwn && lacks("")
}

// mayDoMore reports whether some stored software may follow RFC 5011 or send signals, where another may not.
func (w *World) mayDoMore(software, other string) bool {
	return anyOutcome(software, func(one string) bool {
		return anyOutcome(other, func(another string) bool {
			p, q := w.profileNamed(nameIn(one)), w.profileNamed(nameIn(another))
			return p.TracksKeys && !q.TracksKeys || p.SendsSignals && !q.SendsSignals
		})
	})
}

func programOf(software string) string { return profile.Program(strings.ToLower(nameIn(software))) }

// stateOutlasts reports whether the last look showed a state, of the same program as a later copy without one.
func (d *derivation) stateOutlasts(copied *Fact) bool {
	var last *Fact
	for i := range d.facts {
		if f := &d.facts[i]; f.Field == fieldKeys && f.Source != Configuration && f.Source != Signal {
			last = later(last, f)
		}
	}
	return last != nil && last.With != "" && !d.isReplaced(last, copied)
}
