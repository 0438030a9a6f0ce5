package observe

import (
	"cmp"
	"math"
	"slices"
)

// falseAlarms bounds the chance that signals which do follow the forecast show a gap anywhere in a comparison.
const falseAlarms = 0.01

// judge works out the shares, and finds the gaps.
//
// The sources and the run's resolvers are both finite samples, so each day and key gets Fisher's exact
// test, against whichever end of the forecast's range is nearer. The same sources signal day after day,
// so the tests are far from independent, and the risk is divided among them by Bonferroni's rule,
// which needs no independence.
func (c *Comparison) judge() {
	risk := threshold(len(c.Days), len(c.Keys))
	c.Gaps = []Gap{}
	for k := range c.Keys {
		parted := ""
		for _, day := range c.Days {
			if day.Sources == 0 || day.Resolvers == 0 {
				continue
			}
			share := &day.Keys[k]
			share.Signalled = float64(share.Sources) / float64(day.Sources)
			share.ForecastLow = float64(share.Least) / float64(day.Resolvers)
			share.ForecastHigh = float64(share.Most) / float64(day.Resolvers)
			lacking := day.Sources - (share.Sources - share.Mixed)
			switch {
			case atMost(share.Sources, day.Sources, share.Least, day.Resolvers) < risk:
				share.Parts = Below
			case atMost(lacking, day.Sources, day.Resolvers-share.Most, day.Resolvers) < risk:
				share.Parts = Above
			}
			if share.Parts != "" && share.Parts != parted {
				c.Gaps = append(c.Gaps, Gap{Key: share.Key, Parts: share.Parts, From: day.Date})
			}
			parted = share.Parts
			if parted != "" {
				gap := &c.Gaps[len(c.Gaps)-1]
				gap.To, gap.Days = day.Date, gap.Days+1
				gap.Widest = max(gap.Widest, 100*(share.ForecastLow-share.Signalled),
					100*(share.Signalled-share.ForecastHigh))
			}
		}
	}
	slices.SortStableFunc(c.Gaps, func(a, b Gap) int { return cmp.Compare(b.Widest, a.Widest) })
}

// clears reports whether a key's share on the day is good news, which takes more than showing no gap. The day must show
// none by itself either, since a long log has a stricter test. And if the forecast leaves most resolvers in doubt,
// hardly any signals could lag it, so they must reach the top of its range.
func (d Day) clears(share Share) bool {
	expected := share.Least
	if 2*(share.Most-share.Least) > d.Resolvers {
		expected = share.Most
	}
	return atMost(share.Sources, d.Sources, expected, d.Resolvers) >= threshold(1, 1)
}

// threshold is the risk that is left for each of the two tests of a key on a day.
func threshold(days, keys int) float64 { return falseAlarms / float64(2*days*keys) }

// atMost is the one-sided p-value of Fisher's exact test: the chance that a sample of n has no more than k hits,
// given that it and another sample, with otherK of otherN, come from one population. It is 1 unless
// the first has the smaller share.
func atMost(k, n, otherK, otherN int64) float64 {
	if k*otherN >= otherK*n {
		return 1
	}
	hits := k + otherK
	var sum float64
	for x := k; x >= max(0, hits-otherN); x-- {
		term := math.Exp(logChoose(n, x) + logChoose(otherN, hits-x) - logChoose(n+otherN, hits))
		sum += term
		if term <= sum*1e-12 { // The terms only shrink from here.
			break
		}
	}
	return sum
}

func logChoose(n, k int64) float64 {
	logFactorial := func(n int64) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}
