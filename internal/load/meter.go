package load

import "halvard.example/rollcall/internal/model"

// Meter logs the attempts of one shard's resolvers after another, and enters
// each log in the tables. Use one for each goroutine.
type Meter struct {
	tables *Tables
	lanes  []laneMeter
	// resolver is the position in its shard of the one whose attempts are coming, and touched the lanes that they used.
	resolver int
	touched  []model.Lane
	// logged counts the series in the tracks. spilled is set if some of the shard's are no longer there.
	logged  int
	spilled bool
}

type laneMeter struct {
	// open is the latest series, which the next attempts may continue.
	open       struct{ first, period, count, next int64 }
	tracks     []Track
	daily      []int64
	background Background
}

// NewMeter returns a meter that fills the tables.
func NewMeter(t *Tables) *Meter {
	m := &Meter{tables: t, lanes: make([]laneMeter, len(t.lanes))}
	if t.survey.Daily {
		for lane := range m.lanes {
			m.lanes[lane].daily = make([]int64, 2*len(t.layout.days))
		}
	}
	return m
}

// Add implements model.Meter.
func (m *Meter) Add(lane model.Lane, first, period, count int64) {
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

// AddBackground implements model.Meter.
func (m *Meter) AddBackground(lane model.Lane, first, period, count int64) {
	l := &m.lanes[lane]
	if l.background == nil {
		l.background = NewBackground(m.tables.layout.world.End)
	}
	l.background.Add(first, period, count)
	m.addDaily(l.daily, first, period, count)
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

func (m *Meter) closeSeries(lane model.Lane) {
	l := &m.lanes[lane]
	first, period, count := l.open.first, l.open.period, l.open.count
	m.addDaily(l.daily, first, period, count)
	l.open.period, l.open.count = 0, 0
	if count == 1 {
		period = 0
	}
	i := 0
	for i < len(l.tracks) && l.tracks[i].period != period {
		i++
	}
	if i == len(l.tracks) {
		l.tracks = append(l.tracks, Track{lane: lane, period: period})
	}
	for t := &l.tracks[i]; count > 0; first, count = first+longestSeries*period, count-longestSeries {
		t.series = append(t.series, newSeries(m.resolver, first, min(count, longestSeries)))
		m.logged++
	}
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
		m.tables.addTotals(model.Lane(lane), m.lanes[lane].daily, m.lanes[lane].background)
	}
}

func (m *Meter) addDaily(daily []int64, first, period, count int64) {
	if daily != nil {
		m.changeRate(daily, first, rateOf(period))
		m.changeRate(daily, first+count*period, -rateOf(period))
	}
}

// changeRate keeps two numbers for each day: what the change adds to the rest of it, and to the rate of the next.
func (m *Meter) changeRate(daily []int64, at, change int64) {
	if at < m.tables.layout.world.End {
		i := m.tables.layout.dayOf(at)
		daily[2*i] += change * (m.tables.layout.days[i+1] - at)
		daily[2*i+1] += change
	}
}
