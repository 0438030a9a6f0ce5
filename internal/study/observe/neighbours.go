package observe

import "halvard.example/rollcall/keyset"

// The addresses of a prefix's row may be different machines. So the lack of one lasts until that address signals again,
// or the row is observed, whatever the others signal.

// An addressDay is the keys that one source did not signal on a day, and the day of its next signal.
type addressDay struct {
	lack
	source, next int
}

// neighbours follows the sources of one resolver through the days.
type neighbours struct {
	sentOn map[int][]addressDay
	// lacks has those against the forecast so far.
	lacks []addressDay
}

// neighboursOf returns nil unless there are several sources.
func (c *comparing) neighboursOf(sources []int) *neighbours {
	if len(sources) < 2 {
		return nil
	}
	n := &neighbours{sentOn: map[int][]addressDay{}}
	for _, source := range sources {
		last := new(addressDay)
		c.eachDay(c.log.Of(source), func(day int, held standing) {
			n.sentOn[day] = append(n.sentOn[day], addressDay{lack{day, ^(held.always & held.ever)}, source, c.days})
			last.next = day
			last = &n.sentOn[day][len(n.sentOn[day])-1]
			last.keys &^= held.ever & c.unnamed
		})
	}
	return n
}

// add takes what the resolver as a whole lacks on a day.
func (n *neighbours) add(found lack) {
	for _, sent := range n.sentOn[found.day] {
		sent.keys &= found.keys
		if sent.keys != 0 {
			n.lacks = append(n.lacks, sent)
		}
	}
}

// withNeighbours adds to a day's lack those of a resolver's silent addresses. Good signals that may all be another
// machine's or program's are no news.
func (c *comparing) withNeighbours(n *neighbours, l sender, last, today lack) (_ lack, isNews bool) {
	if c.mayBeAnothers(l, last, today) {
		return today, false
	}
	if n == nil {
		return today, true
	}
	n.add(today)
	unheard := c.unheard(n, l, today.day)
	isNews = unheard&c.known == 0 || unheard&c.known != last.keys&c.known || today.keys&c.known != 0
	return lack{today.day, today.keys | unheard}, isNews
}

// unheard returns the keys that are still lacking on a day at the addresses which are silent on it.
func (c *comparing) unheard(n *neighbours, l sender, day int) (keys keyset.Keys) {
	for _, sent := range n.lacks {
		if sent.day < day && day < sent.next && !c.isObservedFrom(l, c.second(sent.day+1)) {
			keys |= sent.keys
		}
	}
	return keys
}
