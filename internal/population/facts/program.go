package facts

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

var unvalidated = word(value.Validation, "off")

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

// mayLackSigner reports whether some keys stop verifying while the resolver may hold only them, if it can learn none
// before a date.
func (d *derivation) mayLackSigner(by int64) bool {
	changed := d.replaced | d.replacedDefaults()
	if d.row[value.Validation] == unvalidated && changed&(1<<value.Validation) == 0 &&
		d.row[value.SettingsBefore] == "" {
		return false
	}
	installs, certain := d.installs(d.row[value.Installs])
	if !certain || changed&(1<<value.Installs) != 0 {
		return true
	}
	learnedBy := keyset.Never
	if !slices.ContainsFunc(d.facts, d.mayHinderLearning) {
		learnedBy = by + rfc5011.HoldDown + longestSilence
	}
	var looks []look
	for _, e := range d.events(d.facts, silent) {
		if e.Value+e.With != "" {
			looks = append(looks, d.newLook(e, e.Value, e.With))
		}
	}
	if len(looks) == 0 || looks[0].at >= by {
		looks = slices.Insert(looks, 0, d.newLook(event{at: noDate}, "", ""))
	}
	all := slices.Concat(looks, installs)
	lacks := func(l look, from int64) bool {
		until := learnedBy
		for _, next := range all {
			if next.at > l.at && (next.Fact == nil || !next.isUndated()) {
				until = min(until, next.at)
			}
		}
		return l.drawn || !d.verifiesThroughout(l.trusted, max(from, d.start), until)
	}
	since := noDate
	for _, l := range looks { // What a look shows may have been so since the one before.
		if lacks(l, since) {
			return true
		}
		since = l.at
	}
	return slices.ContainsFunc(installs, func(l look) bool { return lacks(l, l.at) })
}

// verifiesThroughout is verifies for every date from one to another.
func (w *World) verifiesThroughout(held keyset.Keys, from, until int64) bool {
	stops := func(s Signers) bool { return s.From > from-w.start && s.From <= until-w.start && s.Keys&held == 0 }
	return from > until || w.verifies(held, from) && !slices.ContainsFunc(w.plan.Signers, stops)
}

// installs reads a stored list of them. certain is false if any is drawn, or reaches only a share.
func (w *World) installs(stored string) (all []look, certain bool) {
	if given(stored) == "" {
		return nil, true
	}
	entries, certain := value.Split(nil, value.OpList, stored)
	for _, entry := range entries {
		var fields [value.InstallShare + 1]string
		_, plain := value.Split(fields[:0], value.OpRecord, entry)
		at := w.date(fields[value.InstallAt])
		certain = certain && plain && at != noDate && given(fields[value.InstallShare]) == ""
		all = append(all, w.newLook(event{at: at}, given(fields[value.InstallAnchors]), ""))
	}
	return all, certain
}

// mayHinderLearning takes every setting but a default for a hindrance, unless it has no bearing on a hold-down.
func (d *derivation) mayHinderLearning(f Fact) bool {
	const harmless value.FieldSet = 1<<value.Owner | 1<<value.Users | 1<<value.Software | 1<<value.Assumed |
		1<<value.AnchorForm | 1<<value.Restarts | 1<<value.MaxTTL | 1<<value.EDNS |
		1<<value.Forwarding | 1<<value.MaxReply
	return f.setting() < value.FieldCount && harmless&(1<<f.setting()) == 0 && f.Value != "" &&
		d.differ(&f, &Fact{Field: f.Field, Value: value.Default})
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
