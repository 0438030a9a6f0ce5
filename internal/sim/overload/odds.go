package overload

import "halvard.example/rollcall/keyset"

// A resolver that waits out a burst makes try after try, each in another row. Going through all sites for each, or even
// finding its own among them, is mostly waiting for memory. So each home site's chances are kept together, in order
// of time, and worked out once for all of its resolvers.

const pageRows = 32

type oddsPage [pageRows]homeOdds

// homeOdds is how the tries of one site's resolvers fare in one row.
type homeOdds struct {
	// chances holds those at home and then those of a try that may leave, by Way.
	chances [2][OverUDP | OverTCP]float32
	// bytes is the size of home's reply.
	bytes uint32
}

func (s *Shares) pagesPerSite() int { return len(s.from)/pageRows + 1 }

func (s *Shares) findOdds(home uint8, page int) *oddsPage {
	found, route := new(oddsPage), Route{Home: home}
	var row Row
	for i := range min(pageRows, len(s.from)-page*pageRows) {
		s.fill(page*pageRows+i, &row)
		found[i].bytes = row.services[home].bytes
		for try := range found[i].chances {
			for way := OverUDP; way <= OverUDP|OverTCP; way++ {
				found[i].chances[try][way-1] = float32(row.chanceOver(way, &route, try))
			}
		}
	}
	return found
}

// odds follows the chances of a route's tries through time. It only moves forwards.
type odds struct {
	shares *Shares
	route  *Route
	// present holds those of a row, which lasts until a second.
	present *homeOdds
	row     int
	until   int64
}

func (s *Shares) oddsOf(r *Route) odds { return odds{shares: s, route: r} }

// seek goes to a second that is not negative.
func (o *odds) seek(second int64) {
	if second >= o.until {
		o.find(second)
	}
}

func (o *odds) find(second int64) {
	const nearSeconds = 8
	s := o.shares
	if o.present == nil || second-o.until > nearSeconds {
		o.row = s.index.find(second)
	}
	for o.row+1 < len(s.from) && int64(s.from[o.row+1]) <= second {
		o.row++
	}
	o.until = keyset.Never
	if o.row+1 < len(s.from) {
		o.until = int64(s.from[o.row+1])
	}
	slot := &s.odds[int(o.route.Home)*s.pagesPerSite()+o.row/pageRows]
	page := slot.Load()
	if page == nil {
		page = s.findOdds(o.route.Home, o.row/pageRows)
		slot.Store(page)
	}
	o.present = &page[o.row%pageRows]
}

// chance is Row.chance, to the precision of a float32.
func (o *odds) chance(try int) float64 {
	leaves := try & 1
	if o.route.Pinned {
		leaves = 0
	}
	return float64(o.present.chances[leaves][o.route.Way(try, int(o.present.bytes))-1])
}

// answersNone reports whether no try can get through.
func (o *odds) answersNone() bool {
	for try := range int(o.route.Tries) {
		if o.chance(try) > 0 {
			return false
		}
	}
	return true
}
