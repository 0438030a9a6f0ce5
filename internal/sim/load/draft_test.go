package load

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestADraftRevisesAPageAsIfEachSecondWereWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	codes := []Code{CodeOfAll, (All / 2).Code(), (All / 3).Code()}
	seconds, page := slices.Repeat([]Code{CodeOfAll}, PageSeconds), (*Page)(nil)
	var d Draft
	for turn := range 5000 {
		from := random.Int64N(PageSeconds) >> random.IntN(12)
		to := min(from+1+random.Int64N(2*PageSeconds)>>random.IntN(10), PageSeconds)
		keeps, want := to < PageSeconds && random.IntN(2) == 0, slices.Clone(seconds)
		d.Begin(page, from)
		for at, longest := from, int64(1)<<random.IntN(11); at < to; {
			end, code := min(at+1+random.Int64N(longest), to), codes[random.IntN(len(codes))]
			d.Set(at, end, code)
			at += int64(copy(want[at:end], slices.Repeat([]Code{code}, int(end-at))))
		}
		var r Revision
		var changed Seconds
		for at := from; at < to; at++ {
			if want[at] != seconds[at] {
				changed.Add(at)
			}
		}
		differs := d.End(to, keeps, &r)
		if r.Changed != changed || differs != (changed != Seconds{}) {
			t.Fatalf("turn %d: %x is said to have changed (%t), want %x", turn, r.Changed, differs, changed)
		}
		if !differs {
			continue
		}
		for at := to; at < PageSeconds && !keeps; at++ {
			want[at] = want[to-1]
		}
		seconds, page = want, r.Page
		if !holds(page, want) {
			t.Fatalf("turn %d: got %+v, want %v", turn, page, want)
		}
	}
}

// holds reports whether a page has the code of each second, in the shortest form.
func holds(p *Page, seconds []Code) bool {
	distinct := slices.Compact(slices.Clone(seconds))
	if calm := slices.Equal(distinct, []Code{CodeOfAll}); calm || p == nil {
		return calm && p == nil
	}
	for at, code := range seconds {
		if p.share(int64(at)) != code.Share() {
			return false
		}
	}
	return slices.Equal(p.codes, distinct)
}
