package load

import (
	"sync"

	"halvard.example/rollcall/internal/sim/resolver"
)

// Survey says what to measure.
type Survey struct {
	// Bounds includes the background load, unless NoBackground is set.
	Bounds, NoBackground, Daily bool
	// Counted is where every second is counted. It may be nil.
	Counted Spans
	// Columns is each lane's columns in the bounds. If it is nil, they are the layout's.
	Columns []int
}

// FitsLog reports whether a log holds all that the survey measures.
func (s *Survey) FitsLog() bool { return !s.Daily && !s.background() }

func (s *Survey) background() bool { return s.Bounds && !s.NoBackground }

// Tables holds a survey while it is taken. It is safe for concurrent use. Attempts
// come in by the track, so that one table at a time is in the processor's cache.
type Tables struct {
	layout *Layout
	survey Survey
	lanes  []laneTables
}

type laneTables struct {
	columns    int
	mutex      sync.Mutex
	byPeriod   map[int64]*table
	daily      []int64
	background Background
}

// table is the rows of one period on one lane.
type table struct {
	mutex          sync.Mutex
	bounds, census []row
	series         int64
}

// NewTables starts a survey.
func NewTables(l *Layout, s Survey) *Tables {
	t := &Tables{layout: l, survey: s, lanes: make([]laneTables, len(l.lanes))}
	if s.Counted == nil {
		t.survey.Counted = make(Spans, len(l.lanes))
	}
	for lane := range t.lanes {
		t.lanes[lane].byPeriod, t.lanes[lane].columns = map[int64]*table{}, l.lanes[lane].columns
		if s.Columns != nil {
			t.lanes[lane].columns = s.Columns[lane]
		}
		if s.Daily {
			t.lanes[lane].daily = make([]int64, 2*len(l.days))
		}
	}
	return t
}

// Enter adds the attempts of a log to the bounds and the census.
func (t *Tables) Enter(log Log) {
	for _, track := range log {
		counted := t.survey.Counted[track.lane]
		if len(track.series) == 0 || !t.survey.Bounds && len(counted) == 0 {
			continue
		}
		table := t.table(track)
		table.mutex.Lock()
		if t.survey.Bounds {
			bound(table.bounds, t.lanes[track.lane].columns, track)
			table.series += int64(len(track.series))
		}
		enrol(table.census, counted, track)
		table.mutex.Unlock()
	}
}

func (t *Tables) table(track Track) *table {
	lane := &t.lanes[track.lane]
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	found := lane.byPeriod[track.period]
	if found == nil {
		found = &table{bounds: make([]row, t.layout.windows())}
		if len(t.survey.Counted[track.lane]) > 0 {
			found.census = make([]row, t.layout.pages())
		}
		lane.byPeriod[track.period] = found
	}
	return found
}

func (t *Tables) addDaily(lane resolver.Lane, daily dailyMeter) {
	l := &t.lanes[lane]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	daily.addTo(t.layout, l.daily)
}

func (t *Tables) addBackground(lane resolver.Lane, all []backgroundSeries) {
	l := &t.lanes[lane]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.background == nil && len(all) > 0 {
		l.background = NewBackground(t.layout.world.End)
	}
	for _, s := range all {
		l.background.Add(s.first, s.period, s.count)
	}
}

func addEach(sums, terms []int64) {
	for i, term := range terms {
		sums[i] += term
	}
}

// Reading ends the survey. Every meter must be closed.
func (t *Tables) Reading() Reading {
	r := make(Reading, len(t.lanes))
	r.eachLane(func(lane resolver.Lane) {
		r[lane] = LaneReading{Bounds: Rows{}, Census: Rows{}, Daily: t.lanes[lane].daily}
		if t.survey.Bounds {
			r[lane].Columns, r[lane].Levels = t.lanes[lane].columns, make([]int64, t.layout.windows()-1)
			r[lane].Background = [][]byte{packDense(t.lanes[lane].background)}
		}
		for period, table := range t.lanes[lane].byPeriod {
			r[lane].Series += table.series
			r[lane].Bounds.pack(period, table.bounds)
			r[lane].Census.pack(period, table.census)
		}
	})
	return r
}
