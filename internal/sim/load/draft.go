package load

import "slices"

// A Draft gives a page other codes in a part of its seconds. Its cost follows the changes, and not the seconds.
type Draft struct {
	old  *Page
	from int64
	// It has a code for each of its changes, and one for the second from, even if that is none.
	changes Seconds
	codes   []Code
}

var noDrops = newPage(Seconds{1}, []Code{CodeOfAll})

// Begin empties it for a page's seconds from one on, which drop nothing unless they are Set.
func (d *Draft) Begin(old *Page, from int64) {
	if old == nil {
		old = noDrops
	}
	d.old, d.from = old, from
	d.changes, d.codes = Seconds{}, append(d.codes[:0], CodeOfAll)
	d.changes.Add(from)
}

// Set gives a code to the seconds from one up to another, which come after all that were set before.
func (d *Draft) Set(from, to int64, code Code) {
	if code == CodeOfAll {
		return
	}
	if d.changes.Has(from) {
		d.changes.Remove(from)
		d.codes = d.codes[:len(d.codes)-1]
	}
	if len(d.codes) == 0 || code != d.codes[len(d.codes)-1] {
		d.change(from, code)
	}
	if to < PageSeconds {
		d.change(to, CodeOfAll)
	}
}

func (d *Draft) change(at int64, code Code) {
	d.changes.Add(at)
	d.codes = append(d.codes, code)
}

// End ends that part before a second, and gives a revision its Page and what has Changed, if anything has. The later
// seconds stay as they were if it keeps them. Otherwise they get the last code, which keeps the page's band narrow.
func (d *Draft) End(to int64, keeps bool, r *Revision) (differs bool) {
	d.codes = d.codes[:d.changes.Count(d.from, to)]
	d.changes.Clear(to, PageSeconds)
	r.Changed = d.differences(to)
	if r.Changed == (Seconds{}) {
		return false
	}
	old, changes := d.old, d.old.changes
	changes.Clear(d.from, to)
	changes.Join(&d.changes)
	before, own := old.codes[:old.changes.Count(0, d.from)], d.codes
	var after []Code
	if keeps {
		after = old.codes[old.placeOf(to):]
		changes.Add(to)
		after = withoutRepeat(own, after, &changes, to)
	} else {
		changes.Clear(to, PageSeconds)
	}
	own = withoutRepeat(before, own, &changes, d.from)
	if codes := slices.Concat(before, own, after); !slices.Equal(codes, noDrops.codes) {
		r.Page = newPage(changes, codes)
	}
	return true
}

// withoutRepeat drops the first of some codes, and its change at a second, if the earlier ones end with the same.
func withoutRepeat(earlier, codes []Code, changes *Seconds, at int64) []Code {
	if len(earlier) == 0 || earlier[len(earlier)-1] != codes[0] {
		return codes
	}
	changes.Remove(at)
	return codes[1:]
}

// differences returns the seconds before one in which its code is not the old page's.
func (d *Draft) differences(to int64) (differ Seconds) {
	either := d.changes
	either.Join(&d.old.changes)
	own, since := -1, int64(-1)
	for at := range either.Each(d.from, to) {
		if d.changes.Has(at) {
			own++
		}
		switch same := d.codes[own] == d.old.codes[d.old.placeOf(at)]; {
		case same && since >= 0:
			differ.Fill(since, at)
			since = -1
		case !same && since < 0:
			since = at
		}
	}
	if since >= 0 {
		differ.Fill(since, to)
	}
	return differ
}
