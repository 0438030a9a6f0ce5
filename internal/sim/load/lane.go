package load

import (
	"iter"
	"slices"

	"halvard.example/rollcall/keyset"
)

// lane holds the shares of one transport at one site.
type lane struct {
	// In the span latest it has latestShare, whatever its pages say.
	latest      keyset.Span
	latestShare Share
	// cycle is as in a Guess.
	cycle int64
	// pages begins with the one numbered first. For each that is nil, so is any before the place in skips.
	first int64
	pages []*Page
	skips []int32
	// bands holds that of each page. It mostly spares a look at the page, which is a wait for memory.
	bands []Band
}

// A Band is the least share of some seconds, and the greatest.
type Band struct{ Least, Most Share }

// Has reports whether a share is in it.
func (b Band) Has(share Share) bool { return share-b.Least <= b.Most-b.Least }

// bandAt returns one that holds a second's share.
func (l *lane) bandAt(now int64) Band {
	if now >= l.latest.From {
		if now < l.latest.To {
			return Band{l.latestShare, l.latestShare}
		}
		now -= l.repeated(now)
	}
	if place := now>>PageBits - l.first; uint64(place) < uint64(len(l.bands)) {
		return l.bands[place]
	}
	return Band{All, All}
}

func newLane() lane {
	return lane{latest: keyset.Span{From: keyset.Never, To: keyset.Never}, latestShare: All}
}

func (l *lane) share(now int64) Share {
	if now >= l.latest.From {
		if now < l.latest.To {
			return l.latestShare
		}
		now -= l.repeated(now)
	}
	place := now>>PageBits - l.first
	if uint64(place) >= uint64(len(l.bands)) {
		return All
	}
	if b := l.bands[place]; b.Least == b.Most {
		return b.Least
	}
	return l.pages[place].share(now & (PageSeconds - 1))
}

// repeated returns how long before a second after the latest span is the one that it repeats.
func (l *lane) repeated(now int64) int64 {
	if l.cycle == 0 {
		return 0
	}
	return ((now-l.latest.From)/l.cycle + 1) * l.cycle
}

// until returns a later second, before which the share does not change.
func (l *lane) until(now int64) int64 {
	until := keyset.Never
	if now < l.latest.From {
		until = l.latest.From
	} else if now < l.latest.To {
		return l.latest.To
	} else if back := l.repeated(now); back > 0 {
		return back + l.until(now-back)
	}
	switch place := now>>PageBits - l.first; {
	case max(place, 0) >= int64(len(l.pages)):
		return until
	case place < 0:
		return min(until, l.first<<PageBits)
	case l.bands[place].Least == All:
		return min(until, (l.first+int64(l.skips[place]))<<PageBits)
	default:
		return min(until, now&-PageSeconds+l.pages[place].next(now&(PageSeconds-1)))
	}
}

// codes yields that of a span's first second, and of each later one in which it may change.
func (l *lane) codes(span keyset.Span) iter.Seq2[int64, Code] {
	return func(yield func(int64, Code) bool) {
		for now := span.From; now < span.To && yield(now, l.share(now).Code()); {
			page, zero := l.page(now>>PageBits), now&-PageSeconds
			if page == nil || now >= l.latest.From {
				now = l.until(now)
				continue
			}
			from, place := now+1-zero, page.placeOf(now-zero)
			now = min(zero+PageSeconds, span.To, l.latest.From)
			for at := range page.changes.Each(from, now-zero) {
				place++
				if !yield(zero+at, page.codes[place]) {
					return
				}
			}
		}
	}
}

// codesIn counts those of the pages from one second up to another.
func (l *lane) codesIn(from, to int64) (count int) {
	for number := from >> PageBits; number<<PageBits < to; number++ {
		if page := l.page(number); page != nil {
			count += len(page.codes)
		}
	}
	return count
}

func (l *lane) page(number int64) *Page {
	if place := number - l.first; uint64(place) < uint64(len(l.pages)) {
		return l.pages[place]
	}
	return nil
}

func (l *lane) leaf(number int64) Leaf {
	if page := l.page(number); page != nil {
		return Leaf{Band: l.bands[number-l.first], first: page}
	}
	return Leaf{Band: Band{All, All}, first: noDrops}
}

func (l *lane) nextDrop(now int64) int64 {
	if len(l.bands) == 0 && l.latestShare == All {
		return keyset.Never
	}
	for now < keyset.Never && l.share(now) == All {
		now = l.until(now)
	}
	return now
}

// calmUntil is nextDrop, or else the beginning of its page. That spares a look at any page.
func (l *lane) calmUntil(now int64) int64 {
	for now < keyset.Never && l.bandAt(now).Least == All {
		now = l.until(now)
	}
	return now
}

func (l *lane) put(number int64, page *Page) {
	if page == nil && l.page(number) == nil {
		return
	}
	if len(l.pages) == 0 || number < l.first {
		l.beginAt(number)
	}
	place := int(number - l.first)
	if place >= cap(l.pages) {
		more := place + 1
		l.pages, l.skips = slices.Grow(l.pages, more), slices.Grow(l.skips, more)
		l.bands = slices.Grow(l.bands, more)
	}
	for len(l.pages) <= place {
		l.pages, l.skips = append(l.pages, nil), append(l.skips, int32(place))
		l.bands = append(l.bands, Band{All, All})
	}
	l.pages[place], l.skips[place] = page, int32(place+1)
	l.bands[place] = page.Band()
	for before := place - 1; before >= 0 && l.skips[before] > int32(place); before-- {
		l.skips[before] = int32(place)
	}
}

// beginAt has its lists do so with an earlier page. Most lanes drop nothing for years, and need no room for those.
func (l *lane) beginAt(number int64) {
	if more := int(l.first - number); len(l.pages) > 0 {
		l.pages = slices.Concat(make([]*Page, more), l.pages)
		l.bands = slices.Concat(slices.Repeat([]Band{{All, All}}, more), l.bands)
		l.skips = slices.Concat(make([]int32, more), l.skips)
		for place := range l.skips {
			l.skips[place] += int32(more)
		}
	}
	l.first = number
}

// set gives the lane a share from a second on, which is not before the last that it was given.
func (l *lane) set(from int64, share Share) {
	if share != l.latestShare {
		l.write(from)
		l.latest.From, l.latestShare = from, share
	}
}

// write enters the latest share in the pages, up to that of the second before a given one.
func (l *lane) write(until int64) {
	for at := l.latest.From; at < until; at = at | (PageSeconds - 1) + 1 {
		if l.page(at>>PageBits) == nil {
			if l.latestShare == All {
				break
			}
			room := 1
			if last := l.page(at>>PageBits - 1); last != nil { // Neighbours are mostly alike.
				room = len(last.codes) * 5 / 4
			}
			l.put(at>>PageBits, newPage(noDrops.changes, append(make([]Code, 0, room), CodeOfAll)))
		}
		place := at>>PageBits - l.first
		page, b := l.pages[place], &l.bands[place]
		page.add(at&(PageSeconds-1), l.latestShare.Code())
		b.Least, b.Most = min(b.Least, l.latestShare), max(b.Most, l.latestShare)
		if len(page.codes) == 1 {
			*b = page.Band()
		}
	}
}
