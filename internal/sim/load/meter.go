package load

import (
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
)

// Meter logs the attempts of one shard's resolvers after another, and enters
// each log in the tables. Use one for each goroutine.
type Meter struct {
	tables *Tables
	lanes  []laneMeter
	// resolver is the position in its shard of the one whose attempts are coming, and touched the lanes that they used.
	resolver int
	touched  []resolver.Lane
	// logged counts the series in the tracks. spilled is set if some of the shard's are no longer there.
	logged  int
	spilled bool
}

type laneMeter struct {
	// open is the latest series, which the next attempts may continue.
	open   struct{ first, period, count, next int64 }
	tracks []Track
	daily  dailyMeter
	// background waits here, so that only the tables need an array for it.
	background []backgroundSeries
}

type backgroundSeries struct{ first, period, count int64 }

// NewMeter returns a meter that fills the tables.
func NewMeter(t *Tables) *Meter {
	m := &Meter{tables: t, lanes: make([]laneMeter, len(t.lanes))}
	if t.survey.Daily {
		for lane := range m.lanes {
			m.lanes[lane].daily = make(dailyMeter, len(t.layout.days))
		}
	}
	return m
}

// Add implements model.Meter.
func (m *Meter) Add(lane resolver.Lane, first, period, count int64) {
	open := &m.lanes[lane].open
	if first != open.next || period != open.period {
		if open.count > 0 {
			m.closeSeries(lane)
		} else {
			m.touched = append(m.touched, lane)
		}
		open.first, open.period = first, period
	}
	open.count, open.next = open.count+count, first+count*period
}

// AddEach implements model.Meter.
func (m *Meter) AddEach(lane resolver.Lane, times resolver.Times, period int64) {
	listed, daily, gap := times.Listed(), m.lanes[lane].daily, times.Gap
	if times.Count == 1 || gap == period {
		daily.addEach(m.tables.layout, listed, period, times.Count)
	} else {
		daily.addRegular(m.tables.layout, listed, gap, times.Count, period)
	}
	if times.Count == 1 {
		gap = 0
	}
	t := m.track(lane, gap)
	all, atZero := slices.Grow(t.series, len(listed)), newSeries(m.resolver, 0, times.Count)
	for _, at := range listed {
		all = append(all, atZero+series(at))
	}
	t.series, m.logged = all, m.logged+len(listed)
}

// AddBackground implements model.Meter.
func (m *Meter) AddBackground(lane resolver.Lane, first, period, count int64) {
	const mostWaiting = 256
	l := &m.lanes[lane]
	l.daily.add(m.tables.layout, first, period, count)
	if !m.tables.survey.background() {
		return
	}
	if l.background = append(l.background, backgroundSeries{first, period, count}); len(l.background) == mostWaiting {
		m.tables.addBackground(lane, l.background)
		l.background = l.background[:0]
	}
}

// EndResolver ends the attempts of one resolver of the shard.
func (m *Meter) EndResolver() {
	for _, lane := range m.touched {
		m.closeSeries(lane)
	}
	m.touched = m.touched[:0]
	m.resolver++
	if m.logged > mostLogged {
		m.measureTracks()
		m.spilled = true
	}
}

// mostLogged bounds a meter's memory when resolvers restart all the time.
const mostLogged = 1 << 20

func (m *Meter) closeSeries(lane resolver.Lane) {
	l := &m.lanes[lane]
	first, period, count := l.open.first, l.open.period, l.open.count
	l.daily.add(m.tables.layout, first, period, count)
	l.open.period, l.open.count = 0, 0
	if count == 1 {
		period = 0
	}
	for t := m.track(lane, period); count > 0; first, count = first+longestSeries*period, count-longestSeries {
		t.series = append(t.series, newSeries(m.resolver, first, min(count, longestSeries)))
		m.logged++
	}
}

func (m *Meter) track(lane resolver.Lane, period int64) *Track {
	l := &m.lanes[lane]
	for i := range l.tracks {
		if l.tracks[i].period == period {
			return &l.tracks[i]
		}
	}
	l.tracks = append(l.tracks, Track{lane: lane, period: period})
	return &l.tracks[len(l.tracks)-1]
}

// EndShard ends a shard. It returns its log if the log has at most the given number of series.
func (m *Meter) EndShard(most int) (log Log) {
	if !m.spilled && m.logged <= most {
		log = Log{}
		all := make([]series, 0, m.logged)
		for lane := range m.lanes {
			for _, t := range m.lanes[lane].tracks {
				all = append(all, t.series...)
				t.series, all = all, all[len(all):]
				log = append(log, t)
			}
		}
	}
	m.measureTracks()
	m.resolver, m.spilled = 0, false
	return log
}

func (m *Meter) measureTracks() {
	for lane := range m.lanes {
		tracks := m.lanes[lane].tracks
		m.tables.Enter(tracks)
		for i := range tracks {
			tracks[i].series = tracks[i].series[:0]
		}
	}
	m.logged = 0
}

// Close enters the daily counts and the background load in the tables.
func (m *Meter) Close() {
	for lane := range m.lanes {
		l := &m.lanes[lane]
		m.tables.addBackground(resolver.Lane(lane), l.background)
		m.tables.addDaily(resolver.Lane(lane), l.daily)
	}
}
