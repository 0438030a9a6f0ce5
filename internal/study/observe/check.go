package observe

import (
	"slices"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// isTelling reports whether a source matters even if its resolver is neither large nor awaited: it is of the days whose
// contradictions are listed, or some signal is without a key that is compared. No other signal can make a lack.
func (c *comparing) isTelling(sent []signals.Signal) bool {
	return slices.ContainsFunc(sent, c.lacksAny) || c.listsContradictions && c.given.hasAny(sent)
}

func (c *comparing) lacksAny(s signals.Signal) bool { return (c.known|c.unnamed)&^c.sets[s.Set] != 0 }

// check sets some sources' signals beside the forecast of the resolver that has their name, and of those behind that.
func (c *comparing) check(t *tally, sources []int, l sender, heard []stretch) {
	sent := c.sentBy(sources)
	if c.given.hasAny(sent) {
		t.registered++
	}
	several := c.neighboursOf(sources)
	var found Contradiction
	var lacks, holds keyset.Keys
	contradict := func(day int, lacking, holding keyset.Keys) {
		found.Days++
		if found.Days == 1 {
			found.From = c.date(day)
		}
		found.To = c.date(day)
		lacks |= lacking
		holds |= holding
	}
	var last lack
	endLack := func(next int) {
		if several == nil && last.keys&c.needed[last.day] != 0 {
			c.carry(t, addressDay{last, sources[0], next})
		}
		until := c.countLack(t, l, last, next)
		if until > last.day {
			t.lasting = append(t.lasting, lasting{report.Lack{ID: l.ID, Users: l.served.Users}, last, until})
		}
		if first := int(c.given.first - c.first); until > first && last.day < first {
			contradict(last.day, last.keys&c.known, 0)
		}
	}
	blind := c.isPostedPrefix(l)
	hear := func(today lack) {
		today, isNews := c.withNeighbours(several, l, last, today)
		if !isNews {
			return
		}
		owed := c.owed(l, today.day)
		blind = blind && today.keys&owed == 0
		if !blind {
			c.hearSignal(t, l, lack{today.day, today.keys & (c.known&c.needed[today.day] | owed)})
		}
		endLack(today.day)
		last = today
	}
	c.eachDay(sent, func(day int, signalled standing) {
		shown, lacking, holding := c.hold(l, heard, day, signalled)
		if l.sendsSignals() {
			unnamed := c.unnamed &^ signalled.ever // A later command may name those keys.
			hear(lack{day, lacking | unnamed | c.owed(l, day)&^shown})
		}
		if lacking|holding != 0 && c.given.has(c.first+signals.Day(day)) {
			contradict(day, lacking, holding)
		}
	})
	endLack(c.days)
	if several != nil {
		for _, own := range several.lacks {
			c.carry(t, own)
		}
	}
	if found.Days > 0 && c.listsContradictions {
		found.place = l.place
		found.Lacks = append([]string{}, c.timeline.Names(lacks)...)
		found.Holds = append([]string{}, c.timeline.Names(holds)...)
		t.contradictions = append(t.contradictions, found)
	}
}

// hold sets one day's signals of an address against what its resolver and those behind it may signal.
func (c *comparing) hold(l sender, heard []stretch, day int, signalled standing) (shown, lacking, holding keyset.Keys) {
	own := l.during(c.second(day)-c.slack, c.second(day+1)+c.slack, c.known, false)
	behind := standing{always: ^keyset.Keys(0)}
	allowOthers(&behind, heard, day)
	// A sound signal may be a neighbour's or a client's, and so makes up for no other of its day.
	// Yet a key that no client holds is the cache's own, and a client that lacks it explains the signals without it.
	shown = signalled.ever & (signalled.always | ^(behind.always | behind.ever))
	lacking = own.always & behind.always &^ shown
	if l.sendsSignals() { // Whatever its clients lack, some signal must have its own keys.
		lacking |= own.always &^ signalled.ever
	}
	return shown, lacking, signalled.ever & c.known &^ (own.ever | behind.ever)
}
