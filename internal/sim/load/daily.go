package load

// dailyMeter sums, for each day, the changes in one lane's rate. A nil one measures nothing.
type dailyMeter []rateChanges

// rateChanges is the sum of some changes, and of each times its second. The latter may wrap around.
type rateChanges struct{ sum, moment int64 }

func (c *rateChanges) add(at, change int64) {
	c.sum += change
	c.moment += change * at
}

func (d dailyMeter) add(l *Layout, first, period, count int64) {
	if d != nil {
		rate, after := rateOf(period), first+count*period
		d[l.dayOf(first)].add(first, rate)
		d[l.dayOf(after)].add(after, -rate)
	}
}

func (d dailyMeter) addEach(l *Layout, times []int32, period, count int64) {
	if d == nil {
		return
	}
	rate := rateOf(period)
	for _, at := range times {
		first, after := int64(at), int64(at)+count*period
		d[l.dayOf(first)].add(first, rate)
		d[l.dayOf(after)].add(after, -rate)
	}
}

// addRegular is addEach for series whose gap is not the period over which each attempt is spread.
func (d dailyMeter) addRegular(l *Layout, times []int32, gap, count, period int64) {
	if d == nil {
		return
	}
	for _, first := range times {
		d.stair(l, int64(first), gap, count, rateOf(period))
		d.stair(l, int64(first)+period, gap, count, -rateOf(period))
	}
}

// stair makes the same change count times, a day's worth at once.
func (d dailyMeter) stair(l *Layout, at, gap, count, change int64) {
	for i := l.dayOf(at); count > 0; i++ {
		n, left := int64(1), l.days[i+1]-at
		if left <= 0 {
			continue
		} else if left > gap {
			n = min((left-1)/gap+1, count)
		}
		d[i].add(at, n*change)
		d[i].moment += change * gap * (n * (n - 1) / 2)
		at, count = at+n*gap, count-n
	}
}

// addTo adds two numbers for each day of the plan: what the changes add to the rest of it, and to the rate of the next.
func (d dailyMeter) addTo(l *Layout, daily []int64) {
	for i := 0; i < len(d) && l.days[i] < l.world.End; i++ {
		daily[2*i] += d[i].sum*l.days[i+1] - d[i].moment
		daily[2*i+1] += d[i].sum
	}
}

// dayOf returns the day of a second. All that comes after the plan is one more day.
func (l *Layout) dayOf(second int64) int64 {
	i := int64(l.dayByBlock[min(int(second>>dayBlockBits), len(l.dayByBlock)-1)])
	i -= (l.days[i+1] - 1 - second) >> 63 // a branch here would often be mispredicted
	for l.days[i+1] <= second {
		i++
	}
	return i
}
